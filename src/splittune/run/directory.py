"""The directory that `splittune init` writes. Its three parts go to phones, servers and operators."""

import contextlib
import dataclasses
import hmac
import os
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import msgspec

from splittune.config.store import StoreSettings
from splittune.config.store_url import resolve_store_url
from splittune.errors import ConfigurationError
from splittune.files import DECODE_ERRORS, get_partial_path, read_text_file, replace_file, sync_directory
from splittune.ledger.client import Ledger
from splittune.protocol.enrolment_file import ENROLMENT_FILE_NAME, read_enrolment_file, write_enrolment_file
from splittune.protocol.manifest import PhoneBundle, RunManifest, read_phone_bundle, write_phone_bundle
from splittune.rpc.access import RunAccess
from splittune.rpc.commands import open_command_ledger
from splittune.run.certificates import find_authority, is_issued_by
from splittune.run.store_copies import move_run
from splittune.upgrade.store.migration import open_readable_store, upgrade_store

SERVER_CONFIGURATION_FORMAT_VERSION = 1


class ServerConfiguration(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = SERVER_CONFIGURATION_FORMAT_VERSION
    signing_key: bytes
    enrolment_secret_hash: str
    admin_secret_hash: str
    store: StoreSettings
    log_id: str = ""
    """The ID of the first run in the deployment's log, unless that is this directory's run."""
    has_initial_adapter: bool = False
    """Of the log's first run, if release 0.4.0 or earlier created it."""
    package_urls: tuple[str, ...] = ()
    inherited_filter_seed: bytes = b""
    """Set in a chain of runs from release 0.4.0 or earlier, each of which had its own `signing_key`."""
    prior_digest: str = ""
    """Of the `package.prior_file` that the package was built with. Absent up to release 0.3.0."""
    calibration_digest: str = ""
    """Likewise, of the profile's `calibration_file`."""

    def get_filter_seed(self) -> bytes:
        """Return the secret behind the keys of the phones' phrase filters."""
        return self.inherited_filter_seed or hmac.digest(
            self.signing_key, b"seed of phrase filters", "sha256"
        )


@dataclass(frozen=True)
class RunDirectory:
    path: Path

    @property
    def phone_path(self) -> Path:
        return self.path / "phone"

    @property
    def enrolment_path(self) -> Path:
        return self.path / ENROLMENT_FILE_NAME

    @property
    def server_configuration_path(self) -> Path:
        return self.path / "server" / "server.json"

    @property
    def certificate_path(self) -> Path:
        return self.path / "server" / "certificate.pem"

    @property
    def certificate_key_path(self) -> Path:
        return self.path / "server" / "key.pem"

    @property
    def repair_path(self) -> Path:
        return self.path / "server" / "repair.safetensors"

    @property
    def admin_secret_path(self) -> Path:
        return self.path / "admin" / "admin.secret"

    @property
    def authority_key_path(self) -> Path:
        return self.path / "admin" / "authority_key.pem"

    @property
    def removed_keys_path(self) -> Path:
        return self.path / "admin" / "removed_keys.pem"

    @property
    def revocation_records_path(self) -> Path:
        return self.path / "admin" / "revoked"

    @property
    def token_key_path(self) -> Path:
        return self.path / "admin" / "token_key.pem"

    @property
    def aggregator_state_path(self) -> Path:
        return self.path / "aggregator"

    @property
    def manifest_path(self) -> Path:
        return self.phone_path / "manifest.json"

    @property
    def is_initialized(self) -> bool:
        return self.manifest_path.exists()

    def require_unused(self) -> None:
        """Raise if initialization would replace any file, except those of an interrupted initialization."""
        if self.is_initialized:
            raise ConfigurationError(f"{self.path} already holds a run; choose a new directory")
        if get_partial_path(self.manifest_path).exists():
            return
        for path in (
            *(
                self.server_configuration_path,
                self.certificate_path,
                self.certificate_key_path,
                self.repair_path,
            ),
            *(self.admin_secret_path, self.authority_key_path, self.token_key_path, self.enrolment_path),
            *self.phone_path.rglob("*"),
        ):
            if os.path.lexists(path):
                raise ConfigurationError(f"a new run would overwrite {path}; choose a new directory")

    def begin_initialization(self) -> None:
        """Create the manifest's partial file as an empty marker. It becomes the manifest at the end."""
        self.phone_path.mkdir(parents=True, exist_ok=True)
        get_partial_path(self.manifest_path).touch(mode=0o600)
        os.truncate(get_partial_path(self.manifest_path), 0)
        sync_directory(self.phone_path)
        for path in (self.certificate_path, self.admin_secret_path):
            path.parent.mkdir(mode=0o700, exist_ok=True)

    @cached_property
    def bundle(self) -> PhoneBundle:
        return read_phone_bundle(self.phone_path)

    @cached_property
    def server_configuration(self) -> ServerConfiguration:
        path = self.server_configuration_path
        try:
            configuration = msgspec.json.decode(path.read_bytes(), type=ServerConfiguration)
        except (OSError, *DECODE_ERRORS) as error:
            raise ConfigurationError(
                f"{self.path} is not a run directory from `splittune init`: cannot read {path}: {error}"
            ) from None
        if configuration.format_version != SERVER_CONFIGURATION_FORMAT_VERSION:
            raise ConfigurationError(
                f"{path} has format version {configuration.format_version}; upgrade splittune"
            )
        return configuration

    def has_initial_adapter(self, manifest: RunManifest | None = None) -> bool:
        """`manifest` is that of another run of the deployment."""
        stated = (manifest or self.bundle.manifest).has_initial_adapter
        return self.server_configuration.has_initial_adapter if stated is None else stated

    def resolve_store(self, settings: StoreSettings) -> StoreSettings:
        """A relative path starts at this directory, wherever the directory is moved."""
        return dataclasses.replace(settings, url=resolve_store_url(settings.url, self.path.resolve()))

    def write_server_configuration(self, configuration: ServerConfiguration) -> None:
        content = msgspec.json.format(msgspec.json.encode(configuration)) + b"\n"
        replace_file(self.server_configuration_path, content)

    def uses_own_authority(self) -> bool:
        """Return whether `admin/authority_key.pem` signed the certificate that the shards use."""
        if not self.authority_key_path.exists():
            return False
        authority = find_authority(self.bundle.authority_pem, read_text_file(self.authority_key_path))
        return authority is not None and is_issued_by(self.certificate_path, authority)

    def replace_shard_urls(self, urls: Sequence[str]) -> "RunDirectory":
        """Change the shards that phones ask first, and return the directory read anew."""
        self._write_bundle(dataclasses.replace(self.bundle, shard_urls=tuple(urls)))
        return RunDirectory(self.path)

    def replace_enrolment_secret(self, secret: str) -> None:
        self._write_bundle(dataclasses.replace(self.bundle, enrolment_secret=secret))

    def _write_bundle(self, bundle: PhoneBundle) -> None:
        if self.enrolment_path.exists():
            write_enrolment_file(
                self.enrolment_path, bundle, read_enrolment_file(self.enrolment_path).package_urls
            )
        write_phone_bundle(bundle)

    def replace_store_url(self, url: str, *, is_old_store_lost: bool = False) -> str | None:
        """Do `move_run` to the store at `url`, record the URL, and return the result of `move_run`."""
        store = dataclasses.replace(self.server_configuration.store, url=url)
        source_error = move_run(
            self.ledger_access, self.resolve_store(store), is_source_lost=is_old_store_lost
        )
        self.write_server_configuration(msgspec.structs.replace(self.server_configuration, store=store))
        return source_error

    @property
    def ledger_access(self) -> RunAccess:
        return self.build_access(self.bundle)

    def build_access(self, bundle: PhoneBundle) -> RunAccess:
        configuration = self.server_configuration
        store = self.resolve_store(configuration.store)
        return RunAccess(
            store,
            bundle.run_id,
            bundle.manifest_json,
            configuration.signing_key,
            bytes.fromhex(configuration.log_id),
        )

    def upgrade_store(self, *, keeps_log: bool = False) -> None:
        """Convert the store of an older release. Only a command that is meant to write calls this."""
        upgrade_store(self.ledger_access.store, self.ledger_access.log_id, keeps_log=keeps_log)

    def open_ledger(self) -> Ledger:
        """The store of an older release is read through a temporary copy, which refuses writes."""
        access = self.ledger_access
        with contextlib.ExitStack() as stack:
            store = stack.enter_context(open_readable_store(access.store, access.log_id))
            readable = dataclasses.replace(access, store=store)
            return open_command_ledger(readable, stack.pop_all(), is_read_only=store != access.store)
