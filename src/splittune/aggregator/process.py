"""An aggregator process."""

import asyncio
import contextlib
import dataclasses
import functools
import gc
import logging
import signal
import threading
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import torch

from splittune.aggregator.fallback import FallbackService
from splittune.aggregator.open_round import Quantize
from splittune.aggregator.optimizer_process import OptimizerProcesses
from splittune.aggregator.served_run import CreateCommitters, LoadRun
from splittune.aggregator.server import RETRY_SECONDS, AggregatorAddress, AggregatorServer
from splittune.aggregator.service import Aggregator
from splittune.codec.registry import create_adapter_codec
from splittune.config.training import TrainingSettings
from splittune.errors import StoreUnavailableError
from splittune.event_loop import run_server_loop
from splittune.futures import run_until_first_ends
from splittune.ledger.client import Ledger
from splittune.ledger.events import RunHeader
from splittune.ledger.records import Stream
from splittune.model.spec import ModelSpec
from splittune.monitoring import collect_process_metrics, serve_monitoring
from splittune.processes import raise_open_file_limit, schedule_exit
from splittune.protocol.manifest import PhoneBundle, predates_size_rules
from splittune.rpc.watermark import WATERMARK_FILE_NAME, Watermark
from splittune.run.certificates import create_server_context
from splittune.run.directory import RunDirectory
from splittune.run.keyring import Keyring
from splittune.training.stream_optimizer import StreamOptimizer, create_optimizers
from splittune.training.traffic_plan import create_traffic_planner

EXIT_TIMEOUT_SECONDS = 5.0
"""After a signal, the process ends then, even if a call to the store has not returned."""

logger = logging.getLogger(__name__)


def create_run_optimizers(
    run: RunDirectory, spec: ModelSpec, bundle: PhoneBundle | None = None
) -> dict[Stream, StreamOptimizer]:
    """`bundle` describes another run of the deployment."""
    bundle = bundle or run.bundle
    settings = bundle.manifest.settings
    optimizers = create_optimizers(
        settings.training,
        spec,
        run.has_initial_adapter(bundle.manifest),
        create_traffic_planner(settings, spec),
        predates_size_rules=predates_size_rules(bundle.manifest_json),
    )
    return {Stream.SHARD: optimizers.shard, Stream.PHONE: optimizers.phone}


def bind_committers(
    settings: TrainingSettings, optimizers: Mapping[Stream, StreamOptimizer], quantize: Quantize
) -> CreateCommitters:
    """Each stream gets its own thread. With differential privacy, the rounds of both close together."""
    parts = [dict([item]) for item in optimizers.items()]
    if settings.differential_privacy.is_enabled and optimizers:
        parts = [dict(optimizers)]

    def create_committers(ledger: Ledger, **keywords: Any) -> list[Aggregator]:
        return [Aggregator(ledger, settings, part, quantize, **keywords) for part in parts]

    return create_committers


def run_aggregator(
    run: RunDirectory,
    model_name: str | None = None,
    monitoring_address: tuple[str, int] | None = None,
    address: AggregatorAddress | None = None,
    state_directory: Path | None = None,
) -> None:
    """Serve until SIGTERM or SIGINT."""
    torch.set_num_threads(1)
    raise_open_file_limit()
    processes = OptimizerProcesses()
    own_manifest = run.bundle.manifest

    @functools.lru_cache(maxsize=1)
    def load_run(manifest_json: bytes) -> CreateCommitters:
        bundle = dataclasses.replace(run.bundle, manifest_json=manifest_json)
        settings = bundle.manifest.settings
        spec = bundle.inspect_model(
            model_name if bundle.manifest.model_digest == own_manifest.model_digest else None
        )
        optimizers = create_run_optimizers(run, spec, bundle)
        for optimizer in optimizers.values():
            processes.attach_optimizer(optimizer)
        return bind_committers(
            settings.training, optimizers, create_adapter_codec(settings.codec, spec).quantize
        )

    def load_one_run(header: RunHeader) -> CreateCommitters:
        """One at a time, since each reads the model's blocks."""
        with lock:
            return load_run(header.manifest)

    lock = threading.Lock()
    # A wrong `model_name` ends the process before it can lead.
    load_run(run.bundle.manifest_json)
    _upgrade_store(run)
    # A full collection of the objects that torch creates on import would stall every commit for 0.1 s.
    gc.freeze()
    serve_run(run, load_one_run, monitoring_address, address, state_directory)


def _upgrade_store(run: RunDirectory) -> None:
    """Wait for a store that starts later than this process."""
    has_warned = False
    while True:
        try:
            return run.upgrade_store()
        except StoreUnavailableError as error:
            if not has_warned:
                logger.warning("no contact with the store: %s", error)
            has_warned = True
            time.sleep(RETRY_SECONDS)


def serve_run(
    run: RunDirectory,
    load_run: LoadRun,
    monitoring_address: tuple[str, int] | None = None,
    address: AggregatorAddress | None = None,
    state_directory: Path | None = None,
) -> None:
    watermark_path = (state_directory or run.aggregator_state_path) / WATERMARK_FILE_NAME
    own_address = address or AggregatorAddress()

    async def serve(watermark: Watermark) -> None:
        stop = asyncio.Event()

        def request_stop() -> None:
            stop.set()
            schedule_exit(EXIT_TIMEOUT_SECONDS)

        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, request_stop)
        server = AggregatorServer(run.ledger_access, watermark, load_run)
        keyring = Keyring(run.server_configuration, run.ledger_access.log_id)
        fallback = FallbackService(keyring, server.get_deployment)

        def collect_metrics() -> dict[str, float]:
            metrics = collect_process_metrics() | server.collect_metrics()
            metrics["demand_phones"] += fallback.count_phones()
            return metrics

        async def serve_fallback() -> None:
            if own_address.fallback_port is not None:
                context = create_server_context(run.certificate_path, run.certificate_key_path)
                await fallback.serve_phones(own_address.listen_host, own_address.fallback_port, context)
            await asyncio.Future()

        with serve_monitoring(monitoring_address, "aggregator", collect_metrics, server.has_store_contact):
            await run_until_first_ends(server.serve(own_address), serve_fallback(), stop.wait())

    with contextlib.closing(Watermark(watermark_path, run.ledger_access.log_id)) as watermark:
        run_server_loop(serve(watermark))
