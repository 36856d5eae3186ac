"""The model, codec and tokenizer of a run. Simulated phones share one copy."""

import gc
from collections.abc import Sequence
from pathlib import Path

from splittune.codec.blas_threads import use_single_blas_thread
from splittune.codec.decoded_file import DECODED_DIRECTORY_NAME
from splittune.codec.products import NUMPY_PRODUCTS, Products
from splittune.codec.registry import create_codec
from splittune.codec.stored_products import StoredProducts
from splittune.codec.weights.package import PackageTensors, read_model_spec, read_tokenizer
from splittune.config.loading import Settings
from splittune.config.model import ComputeSettings
from splittune.errors import ConfigurationError, ModelError
from splittune.model.checkpoint_files import (
    compute_checkpoint_digest,
    list_weight_files,
    locate_checkpoint,
    read_json_object,
)
from splittune.model.phone.matrices import select_matrix_options
from splittune.model.phone.model import NumpyPhoneModel
from splittune.model.spec import ModelSpec, build_model_spec, flag_boundary_tokens, load_tokenizer
from splittune.model.tensor_files import RowSource, TensorFiles
from splittune.phone.arguments import parse_path
from splittune.phone.client.stopping import StopEvent, raise_if_stopped
from splittune.phone.client.transport import create_client_context
from splittune.phone.data.batches import Sample, group_samples, tokenize_messages
from splittune.phone.storage import report_storage_errors
from splittune.phone.workers import use_default_arithmetic
from splittune.processes import share_one_heap
from splittune.protocol.enrolment_file import read_enrolment_file
from splittune.protocol.manifest import PhoneBundle, read_phone_bundle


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
            self.spec = _read_checkpoint_spec(bundle, model_name)
            self.tokenizer = load_tokenizer(self.spec)


def _read_checkpoint_spec(bundle: PhoneBundle, model_name: str | None) -> ModelSpec:
    """For a run without a package. The digest proves that `init` has validated these files."""
    settings = bundle.select_model(model_name)
    try:
        directory = locate_checkpoint(settings.name, settings.revision)
    except ModelError as error:
        raise ModelError(f"cannot use model {settings.name!r}: {error}") from error
    config = read_json_object(directory / "config.json")
    digest = compute_checkpoint_digest(directory)
    return bundle.adopt_model(
        build_model_spec(settings, config, directory=directory, digest=digest, phone_weight_bytes=0)
    )


class PhoneRuntime(TextRuntime):
    @use_default_arithmetic()
    @use_single_blas_thread()
    def __init__(
        self,
        bundle: PhoneBundle,
        compute: ComputeSettings | None = None,
        model_name: str | None = None,
        *,
        expands_weights: bool = False,
        decoded_directory: str | Path | None = None,
        stop_event: StopEvent | None = None,
    ) -> None:
        """Raises CallStoppedError between two stages or tensors of the load once `stop_event` is set."""
        raise_if_stopped(stop_event)
        super().__init__(bundle, model_name)
        raise_if_stopped(stop_event)
        if not expands_weights:
            share_one_heap()
        self.compute = compute or ComputeSettings()
        options = select_matrix_options(self.compute, retains_tiles=expands_weights)
        directory = (
            None if expands_weights else Path(decoded_directory or bundle.directory / DECODED_DIRECTORY_NAME)
        )

        class StoppableTensors(PackageTensors):
            def open_tensor(self, name: str) -> RowSource:
                raise_if_stopped(stop_event)
                return super().open_tensor(name)

        weights: TensorFiles
        products: Products
        if bundle.has_package:
            weights = StoppableTensors(bundle.files, self.spec.architecture, directory)
            products = StoredProducts(weights.decoded_directory, bundle.manifest.profile_digest, options)
        else:
            weights = TensorFiles(list_weight_files(self.spec.directory), self.spec.architecture)
            products = NUMPY_PRODUCTS
        self.model = NumpyPhoneModel(self.spec, weights, options)
        raise_if_stopped(stop_event)
        self.codec = create_codec(
            self.settings.codec, self.spec, bundle.read_profile(), self.settings.training, products=products
        )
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

    `expands_weights` holds the weights and whole forward passes in memory, for faster steps. It is off
    because that takes several times the memory. Set it where many phones share one runtime.
    See journal/phone-speed.md.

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
