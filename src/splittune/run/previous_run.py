"""What a new run takes from an existing one of its deployment."""

import dataclasses
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from cryptography import x509

from splittune.codec.weights.builder import ModelFiles
from splittune.codec.weights.package_files import PROFILE_FILE
from splittune.codec.weights.shard_model import read_repair
from splittune.config.loading import Settings, flatten_table
from splittune.config.model import ModelSettings
from splittune.config.run import RunSettings
from splittune.config.store import StoreSettings
from splittune.config.store_url import rebase_store_url
from splittune.errors import ConfigurationError
from splittune.files import compute_file_digest
from splittune.model.boundary_tokens import find_eos_defect, select_eos_token
from splittune.model.checkpoint import Checkpoint
from splittune.model.spec import ModelSpec, inspect_model, load_tokenizer
from splittune.run.certificates import read_certificate_chain
from splittune.run.directory import RunDirectory
from splittune.run.phone_files import read_package_urls
from splittune.run.store_copies import describe_store


def _replace_defective_eos(spec: ModelSpec) -> ModelSpec:
    """Release 0.4.0 and earlier may have selected an untrained token. Phones tokenize anew for each run."""
    checkpoint, tokenizer = Checkpoint(spec.directory, spec.architecture), load_tokenizer(spec)
    if find_eos_defect(checkpoint, tokenizer, spec.eos_token_id) is None:
        return spec
    return dataclasses.replace(spec, eos_token_id=select_eos_token(spec.directory, checkpoint, tokenizer))


@dataclass(frozen=True, kw_only=True)
class PreviousRun:
    directory: RunDirectory
    weights: np.ndarray | None = None
    """The adapters that `export` writes, if the new run starts from them."""
    is_continued: bool = False
    """Whether the new run follows this one, which is then archived."""
    explicit_file_names: tuple[str | None, ...] = ()
    """The prior and calibration files that the next run's command names, instead of inheriting them."""

    @property
    def settings(self) -> Settings:
        run_settings = self.directory.bundle.manifest.settings
        values = {field.name: getattr(run_settings, field.name) for field in dataclasses.fields(RunSettings)}
        return Settings(**values, store=self.directory.server_configuration.store)

    def list_package_urls(self) -> tuple[str, ...]:
        return read_package_urls(self.directory)

    def list_host_names(self) -> list[str]:
        certificate = read_certificate_chain(self.directory.certificate_path)[0]
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        return [str(name.value) for name in names]

    def list_manifest_digests(self) -> dict[str, str]:
        """Return the next manifest's `previous_runs`. Apps and states from 0.4.0 look for their run there."""
        bundle = self.directory.bundle
        return bundle.manifest.previous_runs | {bundle.manifest.run_id: bundle.manifest_digest.hex()}

    def select_store(self, settings: StoreSettings, directory: Path) -> StoreSettings:
        """Return `settings` with the deployment's URL, as the new run's `directory` must store it."""
        own = self.directory.server_configuration.store
        url = rebase_store_url(own.url, self.directory.path, directory)
        if settings.url not in (own.url, url):
            raise ConfigurationError(
                f"store.url is {describe_store(settings.url)}, but all runs of a deployment share one store; "
                f"move it first with `splittune admin {self.directory.path} set-store`"
            )
        return dataclasses.replace(settings, url=url, reference_url=own.reference_url)

    def inspect_model(self, settings: ModelSettings) -> ModelSpec:
        """The same name means the same commit of the checkpoint. A continued run keeps all but the name."""
        bundle, own = self.directory.bundle, self.settings.model
        if not self.is_continued:
            is_same = (settings.name, settings.revision) == (own.name, own.revision)
            revision = bundle.manifest.model_revision if is_same else settings.revision
            spec = inspect_model(dataclasses.replace(settings, revision=revision))
            return _replace_defective_eos(bundle.apply_eos_token(spec)) if self.has_same_model(spec) else spec
        values = flatten_table(dataclasses.asdict(settings))
        for name, expected in flatten_table(dataclasses.asdict(own)).items():
            if name != "name" and values[name] != expected:
                raise ConfigurationError(
                    f"model.{name} is {values[name]!r}; after {self.directory.path} it must be {expected!r}. "
                    "For other adapters, use --deployment instead of --after"
                )
        return _replace_defective_eos(bundle.inspect_model(settings.name))

    def has_same_model(self, spec: ModelSpec) -> bool:
        return spec.digest.hex() == self.directory.bundle.manifest.model_digest

    def _has_same_calibration_model(self, spec: ModelSpec) -> bool:
        return self.has_same_model(spec) and self.directory.bundle.apply_eos_token(spec) == spec

    def _has_new_text(self, file_name: str | None, stored_digest: str) -> bool:
        """An absent file or an inherited descriptor counts as unchanged. A pipe has no digest."""
        is_explicit = file_name in self.explicit_file_names
        if not is_explicit and str(file_name).startswith(("/dev/stdin", "/dev/fd/", "/proc/self/fd/")):
            return False
        is_new_pipe = is_explicit and Path(file_name or "").is_fifo()
        return is_new_pipe or compute_file_digest(file_name) not in ("", stored_digest)

    def read_profile(self, settings: RunSettings, spec: ModelSpec) -> dict[str, bytes]:
        """Return the profile by its logical name, or nothing if `settings` need another."""
        bundle = self.directory.bundle
        is_reusable = bundle.has_package and settings.codec == self.settings.codec
        # The calibration averages over random adapters, so their rank and scale hardly change the profile.
        unrelated = {name: getattr(settings.model, name) for name in ("name", "lora_rank", "lora_alpha")}
        model = dataclasses.replace(self.settings.model, **unrelated)
        is_reusable &= self._has_same_calibration_model(spec) and settings.model == model
        digest = self.directory.server_configuration.calibration_digest
        is_reusable &= not self._has_new_text(settings.codec.calibrated.calibration_file, digest)
        return {PROFILE_FILE: bundle.read_profile()} if is_reusable else {}

    def read_model_files(self, settings: RunSettings, spec: ModelSpec) -> ModelFiles | None:
        """Return the package's other files, or None if `settings` need others."""
        own = self.settings
        is_unchanged = (settings.package, settings.quantizes_weights) == (own.package, own.quantizes_weights)
        is_unchanged &= (
            self._has_same_calibration_model(spec) and settings.model.cut_block == own.model.cut_block
        )
        prior_digest = self.directory.server_configuration.prior_digest
        is_unchanged &= not self._has_new_text(settings.package.prior_file, prior_digest)
        if not (is_unchanged and self.directory.bundle.has_package):
            return None
        files = self.directory.bundle.files
        contents = {name: files.read_file(name) for name in files.entries if name != PROFILE_FILE}
        return ModelFiles(contents, read_repair(files, self.directory.repair_path))
