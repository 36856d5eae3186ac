"""An aggregator process."""

import gc
import signal
import threading

import numpy as np
import torch

from splittune.aggregator.optimizer_process import move_to_child_process
from splittune.aggregator.server import AggregatorAddress, AggregatorServer
from splittune.codec.registry import create_adapter_codec
from splittune.event_loop import run_server_loop
from splittune.model.spec import ModelSpec
from splittune.monitoring import collect_process_metrics, serve_monitoring
from splittune.protocol.manifest import predates_size_rules
from splittune.run.directory import RunDirectory
from splittune.store.records import Stream
from splittune.training.stream_optimizer import StreamOptimizer, create_optimizers
from splittune.training.traffic_plan import create_traffic_planner


def create_run_optimizers(run: RunDirectory, spec: ModelSpec) -> dict[Stream, StreamOptimizer]:
    settings = run.bundle.manifest.settings
    optimizers = create_optimizers(
        settings.training,
        spec,
        run.server_configuration.has_initial_adapter,
        create_traffic_planner(settings, spec),
        predates_size_rules=predates_size_rules(run.bundle.manifest_json),
    )
    return {Stream.SHARD: optimizers.shard, Stream.PHONE: optimizers.phone}


def install_stop_handlers() -> threading.Event:
    """Return an event that SIGTERM and SIGINT set."""
    stop = threading.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        # A handler can interrupt `stop.wait` while that holds the event's lock, which `set` needs too.
        signal.signal(signal_number, lambda number, frame: threading.Thread(target=stop.set).start())
    return stop


def run_aggregator(
    run: RunDirectory,
    model_name: str | None = None,
    monitoring_address: tuple[str, int] | None = None,
    address: AggregatorAddress | None = None,
) -> None:
    """Serve shards and commit rounds until the run is sealed or halted, or until SIGTERM or SIGINT."""
    torch.set_num_threads(1)
    spec = run.bundle.inspect_model(model_name)
    settings = run.bundle.manifest.settings
    adapter_codec = create_adapter_codec(settings.codec, spec)
    optimizers = create_run_optimizers(run, spec)
    stop = install_stop_handlers()
    for optimizer in optimizers.values():
        move_to_child_process(optimizer)

    def quantize_phone_adapters(weights: np.ndarray, previous: bytes) -> bytes:
        return adapter_codec.quantize(weights, previous)

    async def serve() -> None:
        server = AggregatorServer(
            run.open_ledger(), settings.training, optimizers, quantize_phone_adapters, stop
        )
        with serve_monitoring(
            monitoring_address,
            "aggregator",
            lambda: collect_process_metrics() | server.collect_metrics(),
            server.has_store_contact,
        ):
            await server.serve(address or AggregatorAddress(), run.server_configuration.signing_key)

    # A full collection of the objects that torch creates on import would stall every commit for 0.1 s.
    gc.freeze()
    run_server_loop(serve())
