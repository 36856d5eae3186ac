"""What `init --after` takes from the run before."""

import dataclasses
import logging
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
from splittune.errors import ConfigurationError
from splittune.files import compute_file_digest
from splittune.ledger.records import EnrolmentPolicy
from splittune.ledger.rotations import INHERITED_SECRET_KINDS, SecretKind
from splittune.model.boundary_tokens import find_eos_defect
from splittune.model.checkpoint import Checkpoint
from splittune.model.spec import ModelSpec, load_tokenizer
from splittune.run.certificates import read_certificate_chain
from splittune.run.credentials import hash_secret
from splittune.run.directory import RunDirectory
from splittune.run.enrolment_tokens import read_public_key
from splittune.run.keyring import list_valid_values, prepend_initial_secrets
from splittune.run.phone_files import read_package_urls
from splittune.run.revocation_records import PHONE_KIND, read_revoked_values

logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class PreviousRun:
    directory: RunDirectory
    weights: np.ndarray | None
    """The adapters that `export` writes, or None if the next run has an `initial_adapter`."""
    policy: EnrolmentPolicy
    next_run_url: str
    explicit_file_names: tuple[str | None, ...] = ()
    """The prior and calibration files that the next run's command names, instead of inheriting them."""

    def __post_init__(self) -> None:
        """The next run gets its secrets from the directory, and their validity from the store."""
        run = self.directory
        rotations = prepend_initial_secrets(run.server_configuration, self.policy.rotations)
        if hash_secret(run.bundle.enrolment_secret) not in list_valid_values(
            rotations, SecretKind.ENROLMENT_SECRET
        ):
            raise _build_mismatch_error(run, run.phone_path / "enrolment.secret", "rotate enrolment-secret")
        token_keys = list_valid_values(rotations, SecretKind.TOKEN_KEY)
        if run.token_key_path.exists() and read_public_key(run.token_key_path) not in token_keys:
            raise _build_mismatch_error(
                run, run.token_key_path, "rotate token-key" if token_keys else "require-tokens"
            )
        for kind in INHERITED_SECRET_KINDS:
            paths = read_revoked_values(run, kind)
            for value in list_valid_values(rotations, kind):
                if value.hex() in paths:
                    raise _build_lost_revocation_error(run, paths[value.hex()], f"retire-previous {kind}")
        revoked_ids = {phone.phone_id.hex() for phone in self.policy.revoked_phones}
        for phone_id, path in read_revoked_values(run, PHONE_KIND).items():
            if phone_id not in revoked_ids:
                raise _build_lost_revocation_error(run, path, f"revoke-phone {phone_id}")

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
        """Return the next manifest's `previous_runs`."""
        bundle = self.directory.bundle
        return bundle.manifest.previous_runs | {bundle.manifest.run_id: bundle.manifest_digest.hex()}

    def inspect_model(self, settings: ModelSettings) -> ModelSpec:
        """Raises unless `settings` differ from this run's in the checkpoint's location at most."""
        values = flatten_table(dataclasses.asdict(settings))
        for name, expected in flatten_table(dataclasses.asdict(self.settings.model)).items():
            if name != "name" and values[name] != expected:
                raise ConfigurationError(
                    f"model.{name} is {values[name]!r}; after {self.directory.path} it must be {expected!r}"
                )
        spec = self.directory.bundle.inspect_model(settings.name)
        tokenizer = load_tokenizer(spec)
        if cause := find_eos_defect(
            Checkpoint(spec.directory, spec.architecture), tokenizer, spec.eos_token_id
        ):
            logger.warning(
                "--after keeps the EOS token %r, %s; a run without --after selects another",
                tokenizer.id_to_token(spec.eos_token_id),
                cause,
            )
        return spec

    def _has_new_text(self, file_name: str | None, stored_digest: str) -> bool:
        """An absent file or an inherited descriptor counts as unchanged. A pipe has no digest."""
        is_explicit = file_name in self.explicit_file_names
        if not is_explicit and str(file_name).startswith(("/dev/stdin", "/dev/fd/", "/proc/self/fd/")):
            return False
        is_new_pipe = is_explicit and Path(file_name or "").is_fifo()
        return is_new_pipe or compute_file_digest(file_name) not in ("", stored_digest)

    def read_profile(self, settings: RunSettings) -> dict[str, bytes]:
        """Return the profile by its logical name, or nothing if `settings` need another."""
        bundle = self.directory.bundle
        is_reusable = bundle.has_package and settings.codec == self.settings.codec
        digest = self.directory.server_configuration.calibration_digest
        is_reusable &= not self._has_new_text(settings.codec.calibrated.calibration_file, digest)
        return {PROFILE_FILE: bundle.read_profile()} if is_reusable else {}

    def read_model_files(self, settings: RunSettings) -> ModelFiles | None:
        """Return the package's other files, or None if `settings` need others."""
        own = self.settings
        is_unchanged = (settings.package, settings.quantizes_weights) == (own.package, own.quantizes_weights)
        prior_digest = self.directory.server_configuration.prior_digest
        is_unchanged &= not self._has_new_text(settings.package.prior_file, prior_digest)
        if not (is_unchanged and self.directory.bundle.has_package):
            return None
        files = self.directory.bundle.files
        contents = {name: files.read_file(name) for name in files.entries if name != PROFILE_FILE}
        return ModelFiles(contents, read_repair(files, self.directory.repair_path))


def _build_lost_revocation_error(run: RunDirectory, path: Path, action: str) -> ConfigurationError:
    return ConfigurationError(
        f"the run's store lacks the revocation that {path} records, so it is an old copy. Use the current "
        f"one, or run `splittune admin {run.path} {action}`. To discard the revocation, delete that file"
    )


def _build_mismatch_error(run: RunDirectory, path: Path, action: str) -> ConfigurationError:
    return ConfigurationError(
        f"the run's store does not accept {path}, so one of them is an old copy. Use the current one, or "
        f"run `splittune admin {run.path} {action}`. An old store may also lack revocations"
    )
