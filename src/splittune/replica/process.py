"""The process of one member: its server, its repair, and its health."""

import asyncio
import contextlib
import logging
import shutil
import signal
import sys
import time
from collections.abc import Callable

from splittune.config.replicated_store import MemberSettings
from splittune.event_loop import run_server_loop
from splittune.files import lock_directory, replace_file
from splittune.futures import run_until_first_ends
from splittune.monitoring import serve_monitoring
from splittune.objects.files import ObjectDirectory
from splittune.objects.replica_client import create_replica_clients
from splittune.objects.replica_protocol import (
    MemberStatus,
    build_store_url,
    create_tls_context,
    derive_password,
)
from splittune.processes import configure_allocator, raise_open_file_limit, release_free_memory
from splittune.replica.api import MemberApi
from splittune.replica.cache_process import CacheProcess
from splittune.replica.disk import MemberDisk
from splittune.replica.listener import accept_forever, open_listener
from splittune.replica.member import Member
from splittune.replica.repair import MAX_LAG_SECONDS, Repairer
from splittune.replica.scrub import Scrubber
from splittune.replica.server import RequestServer

logger = logging.getLogger(__name__)

URL_FILE_NAME = "url"
PROBE_INTERVAL_SECONDS = 1.0
PROBES_PER_MEMORY_RELEASE = 60
STALL_SECONDS = 10.0
"""A member whose disk completes no write for this long reports it."""
ACTIVE_LOG_SECONDS = 3.0
SWITCH_INTERVAL_SECONDS = 0.0005
"""A write takes the GIL about ten times, and waits this long for it each time while a thread scans."""


def run_member(
    settings: MemberSettings, export_old_data: Callable[[MemberSettings, ObjectDirectory], None]
) -> None:
    """Serve until SIGTERM or SIGINT. Before that, `export_old_data` converts what an earlier release left."""
    raise_open_file_limit()
    configure_allocator()
    sys.setswitchinterval(SWITCH_INTERVAL_SECONDS)
    with lock_directory(settings.directory):
        disk = MemberDisk(settings.directory, derive_password(settings.secret))
        disk.require_own_store()
        export_old_data(settings, disk.objects)
        run_server_loop(_MemberProcess(settings, disk).serve())


class _MemberProcess:
    def __init__(self, settings: MemberSettings, disk: MemberDisk) -> None:
        self._settings = settings
        self._password = derive_password(settings.secret)
        self._disk = disk
        self._member = Member(self._disk)
        self._peers = create_replica_clients(settings.peers, self._password, settings.peer_timeout_seconds)
        self._repairer = Repairer(self._member, self._peers)
        self._api = MemberApi(self._member, self._update_status, self._repairer.measure_lag_seconds)
        self._scrubber = Scrubber(self._member, self._repairer)
        self._cache = CacheProcess(disk.directory, str(settings.address), self._password)
        self._disk_error = ""
        self._disk_metrics: dict[str, float] = {}
        self._probe_time = time.monotonic()
        self._status = MemberStatus(problems=["it is starting"], metrics={})
        """Replaced as a whole, since the threads of the metrics server read it."""
        self._healthy_until_time = 0.0
        """Those threads may answer before the event loop runs again after a pause."""

    async def serve(self) -> None:
        settings, stop = self._settings, asyncio.Event()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, stop.set)
        self._probe_disk()
        with contextlib.suppress(OSError):
            self._disk.objects.delete_partial_files(0)
        context = create_tls_context(self._password, is_server=True)
        server = RequestServer(str(settings.address), self._api.routes, context)
        async with contextlib.AsyncExitStack() as stack:
            stack.callback(self._member.close)
            for peer in self._peers:
                stack.push_async_callback(peer.close)
            stack.push_async_callback(server.close)
            listener = stack.enter_context(open_listener(settings.listen_host, settings.address.port))
            stack.enter_context(
                serve_monitoring(
                    settings.metrics_address,
                    "store",
                    lambda: self._status.metrics,
                    lambda: time.monotonic() < self._healthy_until_time,
                )
            )
            logger.info("store member %s is serving %s", settings.address, settings.directory)
            await run_until_first_ends(
                stop.wait(),
                self._cache.run_forever(),
                accept_forever(listener, server, self._cache.send_connection),
                self._repairer.repair_forever(),
                self._scrubber.scan_forever(),
                self._scrubber.scrub_forever(),
                self._probe_forever(),
                self._report_forever(),
            )

    async def _probe_forever(self) -> None:
        while True:
            for _ in range(PROBES_PER_MEMORY_RELEASE):
                await asyncio.sleep(PROBE_INTERVAL_SECONDS)
                await self._member.run_in_thread(self._probe_disk)
            release_free_memory()

    async def _report_forever(self) -> None:
        while True:
            self._update_status()
            await asyncio.sleep(0.1)

    def _probe_disk(self) -> None:
        directory = self._settings.directory
        self._disk.require_own_store()
        url = f"{build_store_url(self._settings.members, self._settings.secret)}\n".encode()
        try:
            with contextlib.suppress(FileNotFoundError):
                usage = shutil.disk_usage(directory)
                self._disk_metrics = {"disk_free_bytes": usage.free, "disk_size_bytes": usage.total}
            self._disk.probe_writes()
            url_path = directory / URL_FILE_NAME
            if not url_path.exists() or url_path.read_bytes() != url:
                replace_file(url_path, url)
            self._disk_error = "" if self._disk.has_reserve else "its disk is full"
        except OSError as error:
            self._disk_error = f"its disk accepts no write: {error.strerror}"
        self._probe_time = time.monotonic()

    def _update_status(self) -> MemberStatus:
        repairer, now = self._repairer, time.monotonic()
        is_stalled = now - self._probe_time > STALL_SECONDS
        damaged_count = len(self._member.damaged_names - repairer.lost_names)
        missing_count, checkpoint = repairer.count_missing_objects(), repairer.find_checkpoint()
        is_behind = now > checkpoint.time + MAX_LAG_SECONDS or repairer.has_overdue_objects()
        has_unconfirmed_log = any(
            now - write_time < ACTIVE_LOG_SECONDS and not self._member.is_confirmed(prefix)
            for prefix, write_time in self._api.write_times.items()
        )
        reachable_count = len(self._peers) - len(repairer.peer_errors)
        conditions = {
            self._disk_error: bool(self._disk_error),
            f"its disk has not responded for {STALL_SECONDS:g} s": is_stalled,
            f"it is repairing {damaged_count} damaged objects": damaged_count > 0,
            f"it is copying {missing_count} missing objects": is_behind and missing_count > 0,
            f"it has not compared its objects with a complete peer for {MAX_LAG_SECONDS:g} s": (
                is_behind and reachable_count > 0 and not missing_count
            ),
            "it awaits a leader's confirmation": has_unconfirmed_log,
            f"it has compared its objects with no peer ({'; '.join(repairer.peer_errors.values())})": (
                not reachable_count
            ),
        }
        problems = [problem for problem, is_present in conditions.items() if is_present]
        metrics: dict[str, float] = {
            "copies": reachable_count + (not self._disk_error and not is_stalled),
            "member_counted": not problems,
            "member_stalled": is_stalled,
            "reachable_peers": reachable_count,
            "missing_objects": missing_count,
            "damaged_objects": damaged_count,
            "lost_objects": len(repairer.lost_names & self._member.damaged_names),
            "repaired_objects_total": repairer.copied_count,
            "scrubs_total": self._scrubber.scrub_count,
            **self._disk_metrics,
        }
        self._healthy_until_time = 0.0 if problems else checkpoint.time + MAX_LAG_SECONDS
        self._status = MemberStatus(
            problems=problems,
            metrics={name: float(metrics[name]) for name in metrics},
            last_entry_names=sorted(checkpoint.entry_names.values()),
        )
        return self._status
