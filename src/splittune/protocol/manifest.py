"""The description of a run, and the directory of files that ships to phones."""

import dataclasses
import hashlib
import re
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from splittune.codec.weights.package_files import PROFILE_FILE, FileEntry, PackageFiles
from splittune.config.audience import Audience
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.config.run import RunSettings
from splittune.config.training import ClipNorms
from splittune.errors import ConfigurationError, ModelError
from splittune.files import DECODE_ERRORS, replace_file

if TYPE_CHECKING:
    from splittune.codec.interface import Codec
    from splittune.model.spec import ModelSpec

MANIFEST_FORMAT_VERSION = 3
"""Format 2 has no `clip_norms`. Format 1 has no package either: its phones read the checkpoint, and
`profile.bin` beside the manifest."""
FILES_DIRECTORY_NAME = "files"
_CERTIFICATE_PATTERN = re.compile(
    r"(?:^|(?<=^\ufeff)|(?<=CERTIFICATE-----))-----BEGIN ([A-Z0-9 ]*CERTIFICATE)-----[^-#]+-----END \1-----",
    re.MULTILINE,
)
"""OpenSSL ignores a certificate with text before BEGIN. Concatenated files can put a BOM or an END there."""


class _FormatHeader(msgspec.Struct):
    format_version: int


class RunManifest(msgspec.Struct, frozen=True, kw_only=True):
    """Everything that phones and servers must agree on. Identifiers and digests are hexadecimal.

    A manifest never changes, since its digest identifies the run. Readers ignore unknown settings.
    """

    format_version: int = MANIFEST_FORMAT_VERSION
    run_id: str
    deployment_id: str = ""
    """Absent up to release 0.4.0, so use `get_deployment_id`."""
    audience: Audience = Audience()
    has_initial_adapter: bool | None = None
    """Up to release 0.4.0, only `server.json` had it."""
    model_digest: str
    model_revision: str | None = None
    """The base model's commit on the Hugging Face Hub, unless it is a directory."""
    eos_token_id: int | None = None
    """The token that ends each message. Without this field, it is the first one in `config.json`."""
    profile_digest: str
    files: dict[str, FileEntry] = {}
    """The phone package, by logical name."""
    previous_runs: dict[str, str] = {}
    """The manifest digests of the runs that this one was created from, by run ID, oldest first."""
    clip_norms: ClipNorms | None = None
    """Without this field, each shard measures them when it starts."""
    settings: RunSettings

    def get_deployment_id(self) -> str:
        """A chain of runs from release 0.4.0 or earlier is one deployment, with the ID of its first run."""
        return self.deployment_id or next(iter(self.previous_runs), self.run_id)


def encode_manifest(manifest: RunManifest) -> bytes:
    """Write every setting, so that neither other clients nor later releases depend on today's defaults."""
    # msgspec omits the defaulted fields of a dataclass that it constructed itself.
    fields = msgspec.structs.asdict(manifest) | {"settings": dataclasses.asdict(manifest.settings)}
    fields["audience"] = dataclasses.asdict(manifest.audience)
    return msgspec.json.format(msgspec.json.encode(fields)) + b"\n"


def predates_size_rules(manifest_json: bytes) -> bool:
    """Return whether a release before 0.3.0, which had no rules for a run's size, wrote the manifest."""
    stored_targets = msgspec.json.decode(manifest_json)["settings"].get("codec", {}).get("calibrated", {})
    return "data_rich_noise_factor" not in stored_targets


def _drop_uncapped_plan(manifest: RunManifest, manifest_json: bytes) -> RunManifest:
    """Up to 0.3.0, `planned_token_count` also counted tokens past `max_phone_token_count`.

    A private run's rounds would be too large with it. 0.4.0 marked a plan that it could use.
    """
    training = manifest.settings.training
    if manifest.format_version > 2 or not training.differential_privacy.is_enabled:
        return manifest
    stored_privacy = msgspec.json.decode(manifest_json)["settings"]["training"]["differential_privacy"]
    if stored_privacy.get("use_planned_token_count"):
        return manifest
    training = dataclasses.replace(training, planned_token_count=None)
    return msgspec.structs.replace(
        manifest, settings=dataclasses.replace(manifest.settings, training=training)
    )


def decode_manifest(manifest_json: bytes) -> RunManifest:
    """Raises ValueError."""
    try:
        format_version = msgspec.json.decode(manifest_json, type=_FormatHeader).format_version
        if not 1 <= format_version <= MANIFEST_FORMAT_VERSION:
            raise ValueError(f"its manifest has format version {format_version}; upgrade splittune")
        manifest = msgspec.json.decode(manifest_json, type=RunManifest)
        is_old = predates_size_rules(manifest_json)
    except DECODE_ERRORS as error:
        raise ValueError(f"its manifest is malformed: {error}") from None
    manifest = _drop_uncapped_plan(manifest, manifest_json)
    if not is_old:
        return manifest
    # A run that was created without this setting keeps its noise targets at every size.
    calibrated = dataclasses.replace(manifest.settings.codec.calibrated, data_rich_noise_factor=1.0)
    codec = dataclasses.replace(manifest.settings.codec, calibrated=calibrated)
    return msgspec.structs.replace(manifest, settings=dataclasses.replace(manifest.settings, codec=codec))


def extract_certificates(pem: str) -> str:
    """An operator's PEM file may also hold comments, and private keys, which must never reach a phone."""
    return "".join(split_certificates(pem))


def split_certificates(pem: str) -> list[str]:
    return [f"{match[0]}\n" for match in _CERTIFICATE_PATTERN.finditer(pem)]


@dataclass(frozen=True, kw_only=True)
class PhoneBundle:
    """Everything that a phone needs to take part in a run."""

    directory: Path
    manifest_json: bytes
    authority_pem: str
    enrolment_secret: str
    shard_urls: tuple[str, ...]
    """Shards to ask first. Any of them names the others."""

    def __post_init__(self) -> None:
        object.__setattr__(self, "authority_pem", extract_certificates(self.authority_pem))

    @cached_property
    def manifest(self) -> RunManifest:
        return decode_manifest(self.manifest_json)

    @cached_property
    def manifest_digest(self) -> bytes:
        return hashlib.sha256(self.manifest_json).digest()

    @property
    def run_id(self) -> bytes:
        return bytes.fromhex(self.manifest.run_id)

    @property
    def has_package(self) -> bool:
        return bool(self.manifest.files)

    @property
    def files(self) -> PackageFiles:
        return PackageFiles(self.directory / FILES_DIRECTORY_NAME, self.manifest.files)

    def count_download_bytes(self, spec: "ModelSpec") -> int:
        """Return the size of all that a phone fetches before it trains. `spec` is the base model's."""
        byte_count = sum(map(len, self.encode_run_files().values()))
        if self.has_package:
            return byte_count + sum(entry.byte_count for entry in set(self.manifest.files.values()))
        from splittune.model.checkpoint_files import list_checkpoint_files

        checkpoint_bytes = sum(path.stat().st_size for path in list_checkpoint_files(spec.directory))
        return byte_count + len(self.read_profile()) + checkpoint_bytes

    def encode_run_files(self) -> dict[str, bytes]:
        """Return the files beside the package. The manifest, which is last, marks a complete directory."""
        return {
            "authority.pem": self.authority_pem.encode(),
            "enrolment.secret": self.enrolment_secret.encode(),
            "shards.txt": "".join(f"{url}\n" for url in self.shard_urls).encode(),
            "manifest.json": self.manifest_json,
        }

    def read_profile(self) -> bytes:
        if self.has_package:
            return self.files.read_file(PROFILE_FILE)
        path = self.directory / PROFILE_FILE
        profile = path.read_bytes() if path.is_file() else b""
        if hashlib.sha256(profile).hexdigest() != self.manifest.profile_digest:
            raise ConfigurationError(f"{path} is not the run's codec profile; copy it again")
        return profile

    def inspect_model(self, model_name: str | None = None) -> "ModelSpec":
        """Return the run's base model, from `model_name` if this machine keeps it under another name."""
        from splittune.model.spec import inspect_checkpoint

        return self.adopt_model(inspect_checkpoint(self.select_model(model_name)))

    def select_model(self, model_name: str | None) -> ModelSettings:
        settings = dataclasses.replace(self.manifest.settings.model, revision=self.manifest.model_revision)
        if model_name and model_name != settings.name:
            return dataclasses.replace(settings, name=model_name, revision=None)
        return settings

    def adopt_model(self, spec: "ModelSpec") -> "ModelSpec":
        """Return `spec` with the run's EOS token. Raises ModelError unless it is the run's model."""
        if spec.digest.hex() != self.manifest.model_digest:
            raise ModelError(
                f"the weights of {spec.settings.name} differ from those that the run was created with; "
                "pass the original checkpoint as --model"
            )
        return self.apply_eos_token(spec)

    def apply_eos_token(self, spec: "ModelSpec") -> "ModelSpec":
        eos_token_id = self.manifest.eos_token_id
        return spec if eos_token_id is None else dataclasses.replace(spec, eos_token_id=eos_token_id)

    def create_codec(self, spec: "ModelSpec", compute: ComputeSettings | None = None) -> "Codec":
        from splittune.codec.registry import create_codec

        settings = self.manifest.settings
        return create_codec(settings.codec, spec, self.read_profile(), settings.training, compute)


def write_phone_bundle(bundle: PhoneBundle) -> None:
    """The package's files must be in the directory already."""
    for name, content in bundle.encode_run_files().items():
        replace_file(bundle.directory / name, content)


def read_phone_bundle(directory: Path) -> PhoneBundle:
    try:
        bundle = PhoneBundle(
            directory=directory,
            manifest_json=(directory / "manifest.json").read_bytes(),
            authority_pem=(directory / "authority.pem").read_text(encoding="utf-8-sig"),
            enrolment_secret=(directory / "enrolment.secret").read_text(encoding="utf-8-sig").strip(),
            shard_urls=tuple((directory / "shards.txt").read_text(encoding="utf-8-sig").split()),
        )
        decode_manifest(bundle.manifest_json)
    except (OSError, ValueError) as error:
        raise ConfigurationError(
            f"{directory} is not a phone bundle written by `splittune init`: {error}"
        ) from error
    return bundle
