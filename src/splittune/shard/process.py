"""A shard process: its start, background tasks and stop."""

import asyncio
import gc
import logging
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn

from splittune.event_loop import run_server_loop
from splittune.files import lock_directory
from splittune.model.backend import set_thread_count
from splittune.monitoring import (
    METRICS_FILE_NAME,
    add_run_label,
    append_metrics,
    collect_process_metrics,
    compute_log_interval,
    measure_child_bytes,
    serve_monitoring,
)
from splittune.processes import raise_open_file_limit, schedule_exit
from splittune.protocol.shard_url import parse_shard_url
from splittune.run.certificates import (
    compute_expiry_time,
    create_server_context,
    require_accepted_certificate,
)
from splittune.run.directory import RunDirectory
from splittune.shard.api.listener import start_listener
from splittune.shard.components import ShardComponents
from splittune.shard.drain import EXIT_MARGIN_SECONDS
from splittune.shard.options import ShardOptions

METRICS_INTERVAL_SECONDS = 1.0
CHILD_MEMORY_INTERVAL_SECONDS = 5.0
CHILD_MEMORY_CORE_FRACTION = 0.01
"""The measurement walks the page tables of every child, each of which maps all weights."""
EXIT_POLL_SECONDS = 0.1
FINAL_UPLOAD_TIMEOUT_SECONDS = 2.0
DRAINED_EXIT_TIMEOUT_SECONDS = 15.0
"""A drained shard ends then, even if its disk has not returned."""

logger = logging.getLogger(__name__)


def run_shard(run: RunDirectory, options: ShardOptions) -> None:
    """Serve until SIGTERM or SIGINT, or until the shard is drained."""
    raise_open_file_limit()
    set_thread_count(1)

    async def serve() -> None:
        # Only workers get OpenMP teams: libgomp stops spinning once it has more threads than cores.
        executor = ThreadPoolExecutor(initializer=set_thread_count, initargs=(1,))
        asyncio.get_running_loop().set_default_executor(executor)
        shard = Shard(run, options)
        # A full collection of the objects that torch creates on import would stall every request for 0.1 s.
        gc.freeze()
        await shard.serve()

    with lock_directory(options.directory):
        run_server_loop(serve())


class Shard:
    def __init__(self, run: RunDirectory, options: ShardOptions) -> None:
        address = parse_shard_url(options.url)
        self._options = options
        self._own_run_id = run.bundle.run_id
        self._port = options.listen_port or address.port
        self._ssl_context = create_server_context(run.certificate_path, run.certificate_key_path)
        require_accepted_certificate(self._ssl_context, run.bundle.authority_pem, address.host)
        self._certificate_expiry_time = compute_expiry_time(run.certificate_path, run.bundle.authority_pem)
        self._components = ShardComponents(run, options)
        self._metrics: dict[str, float] = {}
        self._child_bytes = 0

    async def serve(self) -> None:
        components = self._components
        options = self._options
        shard_id = options.resolved_shard_id
        application = components.build_application()
        runner = await start_listener(application, options.listen_host, self._port, self._ssl_context)
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, self._request_stop)
        logger.info("shard %s serves at %s with %d workers", shard_id, options.url, options.worker_count)
        coroutines = (
            *components.create_background_coroutines(runner),
            self._update_metrics(),
            self._update_child_bytes(),
            self._record_metrics(),
            self._wait_for_exit(),
        )
        with serve_monitoring(
            options.monitoring_address, "shard", lambda: self._metrics, components.has_store_contact
        ):
            done, pending = await asyncio.wait(
                map(asyncio.create_task, coroutines), return_when=asyncio.FIRST_COMPLETED
            )
            for task in pending:
                task.cancel()
        # The disk may hang, so the lease does not wait for it.
        final_write = asyncio.create_task(self._append_metrics(self._collect_log_samples()))
        await components.release_lease()
        await runner.cleanup()
        await components.references.close(FINAL_UPLOAD_TIMEOUT_SECONDS)
        await components.close_connections()
        await final_write
        done.pop().result()
        logger.info("shard %s stopped", shard_id)

    def _request_stop(self) -> None:
        timeout_seconds = self._options.settings.stop_timeout_seconds
        self._components.drain.request_stop(time.monotonic() + timeout_seconds)
        schedule_exit(timeout_seconds + EXIT_MARGIN_SECONDS)

    async def _wait_for_exit(self) -> None:
        components = self._components
        while not components.drain.poll_exit(components.has_attempts, time.monotonic()):
            await asyncio.sleep(EXIT_POLL_SECONDS)
        schedule_exit(DRAINED_EXIT_TIMEOUT_SECONDS)

    async def _update_metrics(self) -> NoReturn:
        """Separate from the log, so that `/metrics` stays current while the disk hangs."""
        while True:
            metrics = self._collect_metrics()
            for run_id, run in self._components.runs.items():
                metrics |= add_run_label(run.collect_metrics(), run_id)
            self._metrics = metrics
            await asyncio.sleep(METRICS_INTERVAL_SECONDS)

    async def _update_child_bytes(self) -> NoReturn:
        def measure_children() -> float:
            start_seconds = time.thread_time()
            self._child_bytes = measure_child_bytes()
            return time.thread_time() - start_seconds

        while True:
            cpu_seconds = await asyncio.to_thread(measure_children)
            await asyncio.sleep(max(CHILD_MEMORY_INTERVAL_SECONDS, cpu_seconds / CHILD_MEMORY_CORE_FRACTION))

    async def _append_metrics(self, samples: dict[bytes, dict[str, float]]) -> None:
        path = self._options.directory / METRICS_FILE_NAME
        for run_id, metrics in samples.items():
            await asyncio.to_thread(append_metrics, path, metrics, run_id)

    async def _record_metrics(self) -> NoReturn:
        start_time = next_log_time = time.monotonic()
        while True:
            now = time.monotonic()
            if now >= next_log_time:
                next_log_time = now + compute_log_interval(now - start_time)
                await self._append_metrics(self._collect_log_samples())
            await asyncio.sleep(METRICS_INTERVAL_SECONDS)

    def _collect_metrics(self) -> dict[str, float]:
        process_metrics = collect_process_metrics()
        if "resident_bytes" in process_metrics:
            process_metrics["resident_bytes"] += self._child_bytes
        process_metrics["certificate_expiry_time_seconds"] = self._certificate_expiry_time
        return _add_metrics(process_metrics, self._components.collect_metrics())

    def _collect_log_samples(self) -> dict[bytes, dict[str, float]]:
        """Each run's sample includes the metrics of the whole process."""
        metrics, runs = self._collect_metrics(), self._components.runs
        samples = {run_id: _add_metrics(metrics, run.collect_metrics()) for run_id, run in runs.items()}
        return samples or {self._own_run_id: metrics}


def _add_metrics(first: dict[str, float], second: dict[str, float]) -> dict[str, float]:
    return first | {name: first.get(name, 0) + value for name, value in second.items()}
