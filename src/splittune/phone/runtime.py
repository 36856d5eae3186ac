"""The model, codec and tokenizer of a run. Simulated phones share one copy."""

import dataclasses
import gc
from collections.abc import Sequence
from pathlib import Path

from splittune.codec.blas_threads import use_single_blas_thread
from splittune.codec.weights.package import PackageWeights, read_model_spec, read_tokenizer
from splittune.config.loading import Settings
from splittune.config.model import ComputeSettings
from splittune.errors import ConfigurationError
from splittune.kernels.library import LIBRARY_DIRECTORY
from splittune.model.backend import use_default_arithmetic
from splittune.model.parts import PhoneModel
from splittune.model.spec import flag_boundary_tokens, load_tokenizer
from splittune.phone.arguments import parse_path
from splittune.phone.client.transport import create_client_context
from splittune.phone.data.batches import Sample, group_samples, tokenize_messages
from splittune.phone.storage import report_storage_errors
from splittune.protocol.enrolment_file import read_enrolment_file
from splittune.protocol.manifest import PhoneBundle, read_phone_bundle

DECODED_DIRECTORY_NAME = "decoded"


class TextRuntime:
    """The part of a runtime that maps messages to a state directory's batches. It reads no weights."""

    def __init__(self, bundle: PhoneBundle, model_name: str | None = None) -> None:
        self.bundle = bundle
        self.settings = bundle.manifest.settings
        if bundle.has_package:
            self.spec = bundle.apply_eos_token(read_model_spec(bundle.files, self.settings.model))
            self.tokenizer = read_tokenizer(bundle.files)
            flag_boundary_tokens(self.tokenizer, self.spec)
        else:
            self.spec = bundle.inspect_model(model_name)
            self.tokenizer = load_tokenizer(self.spec)


class PhoneRuntime(TextRuntime):
    @use_default_arithmetic()
    def __init__(
        self,
        bundle: PhoneBundle,
        compute: ComputeSettings | None = None,
        model_name: str | None = None,
        *,
        expands_weights: bool = False,
        decoded_directory: str | Path | None = None,
    ) -> None:
        super().__init__(bundle, model_name)
        self.compute = compute or ComputeSettings()
        if self.compute.precision == "int8" and LIBRARY_DIRECTORY.is_dir():
            # The phone distribution lacks the shard's 8-bit kernels.
            self.compute = dataclasses.replace(self.compute, precision="auto")
        weights = None
        if bundle.has_package:
            directory = Path(decoded_directory or bundle.directory / DECODED_DIRECTORY_NAME)
            weights = PackageWeights(
                bundle.files, self.spec.architecture, None if expands_weights else directory
            )
        self.model = PhoneModel(self.spec, self.compute, weights, streams_large_head=not expands_weights)
        self.codec = bundle.create_codec(self.spec, None if self.compute.device == "cpu" else self.compute)
        with use_single_blas_thread():
            self.codec.prepare_phone()
        self.ssl_context = create_client_context(bundle.authority_pem)

    def build_batches(self, messages: Sequence[str]) -> list[list[Sample]]:
        samples = tokenize_messages(messages, self.tokenizer, self.spec, self.settings.samples)
        return group_samples(samples, self.settings.samples)


def load_phone_runtime(
    bundle_directory: str | Path,
    compute: Settings | ComputeSettings | None = None,
    model_name: str | None = None,
    *,
    expands_weights: bool = False,
    decoded_directory: str | Path | None = None,
) -> PhoneRuntime:
    """Load the run in the `phone` directory from `init` or `download_phone_package`.

    `model_name` is a local copy of the base model, which only a run without a package needs.

    `expands_weights` holds the weights as floating point, for faster steps. It is off because that takes
    several times the memory. Set it where many phones share one runtime. See journal/phone-memory.md.

    Otherwise the first call decodes the weights into `decoded_directory`, by default `decoded` in
    `bundle_directory`. If that cannot be created, every call decodes them into temporary files.
    """
    compute = compute.compute if isinstance(compute, Settings) else compute
    if not isinstance(compute, ComputeSettings | None):
        raise ConfigurationError(f"compute has type {type(compute).__name__}; pass build_settings(...)")
    directory = parse_path("bundle_directory", bundle_directory)
    for name, value in (("model_name", model_name), ("decoded_directory", decoded_directory)):
        if value is not None:
            parse_path(name, value)
    # An ended session's reference cycles, such as its exceptions' tracebacks, still hold its runtime.
    gc.collect()
    with report_storage_errors(directory):
        bundle = read_phone_bundle(directory)
        return PhoneRuntime(
            bundle, compute, model_name, expands_weights=expands_weights, decoded_directory=decoded_directory
        )


def read_bundle(path: Path) -> PhoneBundle:
    """`path` is an enrolment file or a package directory."""
    return read_enrolment_file(path).create_bundle(path.parent) if path.is_file() else read_phone_bundle(path)
