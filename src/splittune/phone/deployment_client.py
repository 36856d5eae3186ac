"""What an app's directory knows of its deployment: the servers, the runs and their shared package."""

import contextlib
import hashlib
import logging
import threading
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splittune.errors import ConfigurationError, RefusalCode, RefusalError, ShardUnreachableError
from splittune.files import DECODE_ERRORS, replace_file
from splittune.phone.client.downloader import Downloader
from splittune.phone.client.hedged_request import send_hedged_request
from splittune.phone.client.shard_order import list_shard_urls, order_shard_urls
from splittune.phone.client.stopping import StopEvent
from splittune.phone.client.transport import Link
from splittune.phone.download import fetch_enrolment_file, fetch_files
from splittune.phone.package_directory import STATE_FILE_NAME
from splittune.phone.state.phone_state import is_same_deployment
from splittune.phone.state.records import Identity
from splittune.phone.storage import report_storage_errors
from splittune.protocol.enrolment_file import EnrolmentFile, read_enrolment_file
from splittune.protocol.manifest import FILES_DIRECTORY_NAME, PhoneBundle, decode_manifest
from splittune.protocol.messages import Message, MessageType
from splittune.protocol.runs import ListedRun, RunDescription, RunsReply, RunsRequest, build_request_path

_CURRENT_FILE_NAME = "current-enrolment.json"
_DIGEST_FILE_NAME = "shipped-enrolment-digest"
"""Of the app's enrolment file at the last call, since only a changed one replaces the current one."""

logger = logging.getLogger(__name__)


def select_enrolment(shipped_path: Path, directory: Path) -> EnrolmentFile:
    """Install the app's file if it has changed. Otherwise return the one that the phone has followed."""
    current = None
    with contextlib.suppress(ConfigurationError), report_storage_errors(directory):
        current = read_enrolment_file(directory / _CURRENT_FILE_NAME)
    try:
        shipped = read_enrolment_file(shipped_path)
    except ConfigurationError as error:
        if current is None:
            raise
        logger.warning("keeping the current enrolment file: %s", error)
        return current
    digest, digest_path = hashlib.sha256(shipped_path.read_bytes()).digest(), directory / _DIGEST_FILE_NAME
    if current and digest_path.exists() and digest_path.read_bytes() == digest:
        return current
    # Full storage must not stop a withdrawal.
    with contextlib.suppress(OSError):
        _replace_enrolment(directory, current, shipped)
        replace_file(digest_path, digest)
    return shipped


def find_deployment(shipped_path: Path, directory: Path, deployment_id: bytes) -> PhoneBundle:
    """Return the bundle of the current enrolment file, unless only a former one is of that deployment."""
    bundles = [select_enrolment(shipped_path, directory).create_bundle(directory)]
    for path in directory.glob("*-enrolment.json"):
        with contextlib.suppress(ConfigurationError):
            bundles.append(read_enrolment_file(path).create_bundle(directory))
    return max(bundles, key=lambda bundle: is_same_deployment(deployment_id, bundle))


def _replace_enrolment(directory: Path, previous: EnrolmentFile | None, enrolment: EnrolmentFile) -> None:
    """Keep the file of a deployment that the app leaves, since only that one can confirm a withdrawal."""
    if previous is not None:
        identifier = previous.create_bundle(directory).manifest.get_deployment_id()
        if identifier != enrolment.create_bundle(directory).manifest.get_deployment_id():
            replace_file(directory / f"{identifier}-enrolment.json", msgspec.json.encode(previous))
    replace_file(directory / _CURRENT_FILE_NAME, msgspec.json.encode(enrolment))


@dataclass(kw_only=True)
class DeploymentClient:
    """The methods raise CallStoppedError or ByteLimitError at `stop_event` and `max_bytes`."""

    directory: Path
    enrolment: EnrolmentFile
    link: Link
    max_bytes: int | None
    stop_event: StopEvent | None
    timeout_seconds: float
    _credential: str | None = None
    _followed_urls: tuple[str, ...] = ()

    @property
    def unspent_bytes(self) -> int | None:
        spent_bytes = self.link.uplink_bytes + self.link.downlink_bytes
        return None if self.max_bytes is None else max(self.max_bytes - spent_bytes, 0)

    def list_runs(
        self,
        identity: Identity | None,
        known_urls: Iterable[str] = (),
        held_runs: dict[bytes, bool] | None = None,
    ) -> RunsReply:
        urls = order_shard_urls(known_urls, self.enrolment.shard_urls)
        path = build_request_path(b"", "runs")
        self._credential = identity.enrolment.credential if identity and identity.enrolment else None
        try:
            if self._credential:
                return self._send_request(urls, path, RunsRequest(None, held_runs), RunsReply)
        except RefusalError as refusal:
            if refusal.code is not RefusalCode.UNAUTHORIZED:
                raise
            self._credential = None
        reply = self._send_request(
            urls, path, RunsRequest(identity.enrolment_key if identity else None, held_runs), RunsReply
        )
        self._credential = reply.credential
        return reply

    def follow_announcement(self, url: str) -> bool:
        """Install the enrolment file at `url`, unless this call has already done so."""
        if url in self._followed_urls:
            return False
        self._followed_urls += (url,)
        with self._open_downloader() as downloader:
            bundle = self.enrolment.create_bundle(self.directory)
            self._install_enrolment(fetch_enrolment_file(downloader, url, bundle))
        return True

    def describe_run(self, run: ListedRun) -> EnrolmentFile:
        """Return the run's own enrolment file. Its description is fetched once."""
        if (description := self._read_descriptions().get(run.manifest_digest)) is None:
            urls = order_shard_urls(list_shard_urls(run), self.enrolment.shard_urls)
            path = build_request_path(run.run_id, "describe")
            description = self._send_request(urls, path, Message(), RunDescription)
            if hashlib.sha256(description.manifest).digest() != run.manifest_digest:
                raise ShardUnreachableError(
                    f"the manifest of run {run.run_id.hex()} does not match its digest"
                )
            if description.authority_pem not in (known_pem := self.enrolment.authority_pem):
                self._install_enrolment(
                    replace(self.enrolment, authority_pem=known_pem + description.authority_pem)
                )
            (self.directory / "package").mkdir(exist_ok=True)
            replace_file(self._get_description_path(run.manifest_digest), msgspec.msgpack.encode(description))
        try:
            decode_manifest(description.manifest)
        except ValueError as error:
            raise ConfigurationError(f"cannot join run {run.run_id.hex()}: {error}") from None
        package_urls = tuple(dict.fromkeys(description.package_urls + self.enrolment.package_urls))
        return replace(self.enrolment, manifest=description.manifest.decode(), package_urls=package_urls)

    def download_package(self, run: ListedRun) -> PhoneBundle:
        """Fetch the files that no other run has brought, and repair damaged ones."""
        enrolment = self.describe_run(run)
        authorized = replace(enrolment, enrolment_secret=self._credential or enrolment.enrolment_secret)
        with self._open_downloader() as downloader:
            fetch_files(downloader, authorized, self.directory / "package", None, list_shard_urls(run))
        return enrolment.create_bundle(self.directory / "package")

    def delete_unused_files(self, runs: Sequence[ListedRun]) -> None:
        """Keep the files of `runs`, and for each other locale those of its last runs, for their successor."""
        digests = {STATE_FILE_NAME}
        for digest, description in self._read_descriptions().items():
            with contextlib.suppress(ValueError):
                manifest = decode_manifest(description.manifest)
                siblings = [
                    run.manifest_digest for run in runs if run.audience.locales == manifest.audience.locales
                ]
                if digest in siblings or not siblings:
                    digests |= {entry.digest for entry in manifest.files.values()}
                    continue
            self._get_description_path(digest).unlink(missing_ok=True)
        for path in (self.directory / "package" / FILES_DIRECTORY_NAME).glob("*"):
            if digests.isdisjoint((path.name, path.name.partition(".")[0])):
                path.unlink(missing_ok=True)

    def _send_request(
        self, urls: Sequence[str], path: str, message: Message, reply_type: type[MessageType]
    ) -> MessageType:
        return send_hedged_request(
            urls,
            self.enrolment.authority_pem,
            self.link,
            path,
            message,
            reply_type,
            token=self._credential or self.enrolment.enrolment_secret,
            stop_event=self.stop_event,
            max_bytes=self.unspent_bytes,
        )

    def _open_downloader(self) -> contextlib.closing[Downloader]:
        stop_event = self.stop_event or threading.Event()
        return contextlib.closing(Downloader(self.link, self.unspent_bytes, stop_event, self.timeout_seconds))

    def _install_enrolment(self, enrolment: EnrolmentFile) -> None:
        if enrolment != self.enrolment:
            _replace_enrolment(self.directory, self.enrolment, enrolment)
            self.enrolment = enrolment

    def _get_description_path(self, manifest_digest: bytes) -> Path:
        return self.directory / "package" / f"{manifest_digest.hex()}.run"

    def _read_descriptions(self) -> dict[bytes, RunDescription]:
        """By the digest of the stored manifest, so a damaged one is fetched again."""
        descriptions = {}
        for path in (self.directory / "package").glob("*.run"):
            with contextlib.suppress(*DECODE_ERRORS):
                description = msgspec.msgpack.decode(path.read_bytes(), type=RunDescription)
                descriptions[hashlib.sha256(description.manifest).digest()] = description
        return descriptions
