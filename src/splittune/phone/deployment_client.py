"""What an app's directory knows of its deployment: the servers, the runs and their shared package."""

import contextlib
import dataclasses
import hashlib
import threading
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splittune.errors import (
    ConfigurationError,
    DownloadError,
    RefusalCode,
    RefusalError,
    ShardUnreachableError,
    SplittuneError,
)
from splittune.files import DECODE_ERRORS, replace_file
from splittune.phone.client.downloader import Downloader
from splittune.phone.client.hedged_request import send_hedged_request
from splittune.phone.client.shard_order import list_shard_urls, order_shard_urls
from splittune.phone.client.stopping import StopEvent, raise_if_stopped
from splittune.phone.client.transport import Link
from splittune.phone.download import fetch_enrolment_file, fetch_files
from splittune.phone.package_directory import STATE_FILE_NAME
from splittune.phone.state.phone_state import PhoneState, is_same_deployment
from splittune.phone.stored_enrolment import (
    ANNOUNCED_URL_FILE_NAME,
    FOLLOWED_URL_FILE_NAME,
    find_enrolment,
    list_stored_urls,
    replace_enrolment,
    store_url,
)
from splittune.protocol.enrolment_file import EnrolmentFile
from splittune.protocol.manifest import FILES_DIRECTORY_NAME, PhoneBundle, decode_manifest, split_certificates
from splittune.protocol.messages import Message, MessageType
from splittune.protocol.runs import ListedRun, RunDescription, RunsReply, RunsRequest, build_request_path

_RUNS_PATH = build_request_path(b"", "runs")
_WITHDRAWAL_FETCH_TIMEOUT_SECONDS = 4.0


def find_deployment(shipped_path: Path, directory: Path, deployment_id: bytes) -> PhoneBundle:
    """Return the bundle with which that deployment confirms a withdrawal, also after an announced move."""
    bundle = find_enrolment(shipped_path, directory, deployment_id).create_bundle(directory)
    downloader = Downloader(Link(), None, threading.Event(), _WITHDRAWAL_FETCH_TIMEOUT_SECONDS)
    with contextlib.closing(downloader):
        for url in list_stored_urls(directory):
            with contextlib.suppress(SplittuneError):
                moved = fetch_enrolment_file(downloader, url, bundle).create_bundle(directory)
                if is_same_deployment(deployment_id, moved):
                    return dataclasses.replace(moved, shard_urls=(*moved.shard_urls, *bundle.shard_urls))
    return bundle


def update_authorities(trusted_pem: str, described_pem: str) -> str:
    """Return what to trust after a shard's description, which may be older than the phone's file.

    The operator appends a new authority, and later removes the old one. So the description adds only those
    that follow the trusted ones, and removes only those that precede its own.
    """
    trusted, described = split_certificates(trusted_pem), split_certificates(described_pem)
    common = [certificate for certificate in described if certificate in trusted]
    if not common:
        return trusted_pem
    kept = trusted[min(map(trusted.index, common)) :]
    updated = kept + described[described.index(common[-1]) + 1 :]
    return trusted_pem if updated == trusted else "".join(updated)


@dataclass(kw_only=True)
class DeploymentClient:
    """The methods raise CallStoppedError or ByteLimitError at `stop_event` and the link's `max_bytes`."""

    directory: Path
    enrolment: EnrolmentFile
    link: Link
    stop_event: StopEvent | None
    timeout_seconds: float
    listing: RunsReply | None = None
    """The latest."""
    _credential: str | None = None
    _followed_urls: tuple[str, ...] = ()

    def list_runs(self, state: PhoneState | None, *, may_be_stale: bool = True) -> RunsReply:
        """If no known server accepts the request, ask those of an enrolment file that was announced."""
        try:
            self.listing = self._request_runs(state, may_be_stale)
        except (ShardUnreachableError, RefusalError) as error:
            if isinstance(error, RefusalError) and error.code is not RefusalCode.UNAUTHORIZED:
                raise
            if not (listing := self._request_announced_runs(state)):
                raise
            self.listing = listing
        store_url(self.directory / ANNOUNCED_URL_FILE_NAME, self.listing.next_run_url)
        return self.listing

    def fetch_checkpoint(self, state: PhoneState) -> bytes:
        """A deployment with an announcement returns it without a `join`."""
        self._credential = None
        request = RunsRequest(state.identity.enrolment_key)
        return self._send_request(self._order_urls(state), _RUNS_PATH, request, RunsReply).checkpoint

    def follow_announcement(self, url: str) -> bool:
        """Install the enrolment file at `url`, unless this call has already done so."""
        if url in self._followed_urls:
            return False
        self._followed_urls += (url,)
        self._install_enrolment(self._fetch_enrolment(url, self.timeout_seconds), url)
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
            authority_pem = update_authorities(self.enrolment.authority_pem, description.authority_pem)
            self._install_enrolment(replace(self.enrolment, authority_pem=authority_pem))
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
        with self._open_downloader(self.timeout_seconds) as downloader:
            fetch_files(
                downloader,
                authorized,
                self.directory / "package",
                lambda stored_bytes, total_bytes: raise_if_stopped(self.stop_event),
                list_shard_urls(run),
            )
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

    def _order_urls(self, state: PhoneState | None) -> list[str]:
        """The shards of the open runs are first. Any other known one may have replaced the file's."""
        runs = state.runs.values() if state else ()
        known_urls = [shard.url for run in runs for shard in run.progress.shards]
        preferred_urls = [
            shard.url for run in runs if not run.record.is_text_erased for shard in run.progress.shards[:1]
        ]
        return [*dict.fromkeys([*order_shard_urls(preferred_urls, self.enrolment.shard_urls), *known_urls])]

    def _request_runs(self, state: PhoneState | None, may_be_stale: bool = True) -> RunsReply:
        urls, identity = self._order_urls(state), state.identity if state else None
        held_runs = (
            {run_id: state.has_text(run_id) for run_id in state.runs} if state and may_be_stale else None
        )
        self._credential = identity.enrolment.credential if identity and identity.enrolment else None
        try:
            if self._credential:
                return self._send_request(urls, _RUNS_PATH, RunsRequest(None, held_runs), RunsReply)
        except RefusalError as refusal:
            if refusal.code is not RefusalCode.UNAUTHORIZED:
                raise
            self._credential = None
        request = RunsRequest(identity.enrolment_key if identity else None, held_runs)
        reply = self._send_request(urls, _RUNS_PATH, request, RunsReply)
        self._credential = reply.credential
        return reply

    def _request_announced_runs(self, state: PhoneState | None) -> RunsReply | None:
        """Install an announced file only once its servers have answered."""
        # Earlier releases stored the URL with the run.
        run_urls = [run.progress.next_run_url for run in state.runs.values()] if state else []
        for url in filter(None, dict.fromkeys([*list_stored_urls(self.directory), *run_urls])):
            with contextlib.suppress(DownloadError, ConfigurationError, ShardUnreachableError, RefusalError):
                if (enrolment := self._fetch_enrolment(url, 0)) != self.enrolment:
                    candidate = dataclasses.replace(self, enrolment=enrolment)
                    listing = candidate._request_runs(state)
                    self._credential = candidate._credential
                    self._followed_urls += (url,)
                    self._install_enrolment(enrolment, url)
                    return listing
        return None

    def _fetch_enrolment(self, url: str, timeout_seconds: float) -> EnrolmentFile:
        with self._open_downloader(timeout_seconds) as downloader:
            return fetch_enrolment_file(downloader, url, self.enrolment.create_bundle(self.directory))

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
        )

    def _open_downloader(self, timeout_seconds: float) -> contextlib.closing[Downloader]:
        stop_event = self.stop_event or threading.Event()
        return contextlib.closing(Downloader(self.link, None, stop_event, timeout_seconds))

    def _install_enrolment(self, enrolment: EnrolmentFile, source_url: str | None = None) -> None:
        if source_url:
            store_url(self.directory / FOLLOWED_URL_FILE_NAME, source_url)
        if enrolment != self.enrolment:
            replace_enrolment(self.directory, self.enrolment, enrolment)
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
