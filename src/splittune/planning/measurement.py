"""A short simulation with the coding of a larger run, and what its records say that a token costs."""

import contextlib
import itertools
import os
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

from splittune.config.loading import Settings, build_settings, flatten_settings, reset_settings
from splittune.model.spec import ModelSpec
from splittune.monitoring import METRICS_FILE_NAME
from splittune.objects.cache import CACHE_DIRECTORY_NAME
from splittune.phone.history import HISTORY_FILE_NAME, GrantEvent, PhoneUpdateEvent, read_history
from splittune.phone.observer import ProgressObserver, TrainingProgress
from splittune.planning.workload import Workload
from splittune.references.names import parse_reference_name
from splittune.references.pages import list_page_ids
from splittune.report.held_out import write_messages
from splittune.report.records import MetricsLog
from splittune.report.summary import Summary
from splittune.simulation.output_directory import FLEET_DIRECTORY_NAME, SHARDS_DIRECTORY_NAME
from splittune.simulation.simulate import simulate

_SIZE_SETTING_NAMES = (
    "training.planned_token_count",
    "training.round_token_count",
    "training.phone_round_token_count",
    "training.computing_token_count",
    "training.in_flight_token_count",
)


@dataclass(frozen=True, kw_only=True)
class Measurement:
    token_count: int
    """Of all phones over all epochs. The fields up to `page_bytes` are totals for these tokens."""
    step_bytes: int
    """All training traffic except the adapter gradients and syncs."""
    phone_cpu_seconds: float
    shard_cpu_seconds: float
    reference_bytes: int
    """The peak in the store, without that of the dictionaries' pages, which is `page_bytes`."""
    page_bytes: int
    adapter_frame_bytes: float
    """One mean adapter gradient and one mean sync."""
    download_bytes: int
    store_bytes: int
    """The peak of the package, the retained versions, the log and the uncollected garbage."""


class StoreSampler(ProgressObserver):
    """Records the peak sizes in a store's directory during training, and passes all progress on."""

    def __init__(self, directory: Path, observer: ProgressObserver) -> None:
        self.peak_bytes = Counter[str]()
        """Of `references`, `pages` and `ledger`."""
        self._directory = directory
        self._observer = observer

    def report_task(self, task: str, fraction: float) -> None:
        self._observer.report_task(task, fraction)

    def report_training(self, progress: TrainingProgress) -> None:
        self._observer.report_training(progress)
        byte_counts = Counter[str]()
        for parent, _, names in os.walk(self._directory):
            for path in (Path(parent, name) for name in names):
                with contextlib.suppress(FileNotFoundError):
                    byte_counts[self._classify_file(path)] += path.stat().st_size
        self.peak_bytes |= byte_counts

    def _classify_file(self, path: Path) -> str:
        name = path.relative_to(self._directory).as_posix().removeprefix(f"{CACHE_DIRECTORY_NAME}/")
        if (owner := parse_reference_name(name)) is None:
            return "ledger"
        return "pages" if owner.batch_id in list_page_ids(owner.run_id) else "references"


def measure_workload(
    workload: Workload, spec: ModelSpec, settings: Settings, directory: Path, observer: ProgressObserver
) -> Measurement:
    """Train `workload.measured_phones` on real servers, with all files in the empty `directory`."""
    data_path, held_out_path, run_path = directory / "data.jsonl", directory / "eval.jsonl", directory / "run"
    write_messages(data_path, workload.measured_phones)
    write_messages(held_out_path, {"held-out": ["See you soon."]})
    sampler = StoreSampler(run_path / "store", observer)
    summary = simulate(
        data_path,
        run_path,
        build_measured_settings(workload, spec, settings),
        evaluation_data=held_out_path,
        observer=sampler,
    )
    return read_measurement(run_path, summary, sampler.peak_bytes)


def build_measured_settings(workload: Workload, spec: ModelSpec, settings: Settings) -> Settings:
    """Keep the run's model, samples and codec. No setting of the operator's store or machines applies."""
    epoch_token_count = workload.phone_count * workload.phone_token_count
    tokens_per_weight = settings.codec.calibrated.assumed_tokens_per_weight
    values = {
        "codec.calibrated.assumed_tokens_per_weight": epoch_token_count / spec.full_layout.value_count
        if tokens_per_weight is None
        else tokens_per_weight,
        # All references then exist at the same time, as they do in a fleet.
        "fleet.arrivals": "nightly",
        "cluster.shards": 1,
        "cluster.aggregators": 1,
        "cluster.evaluating_phones": 0,
        "compute.precision": settings.compute.precision,
        # A busy shard gives a pass one core, and a phone's records count the time of one thread.
        "compute.threads_per_step": 1,
    }
    run_settings = reset_settings(settings, _SIZE_SETTING_NAMES).get_run_settings()
    return build_settings(flatten_settings(run_settings) | values)


def read_measurement(directory: Path, summary: Summary, peak_bytes: Counter[str]) -> Measurement:
    """`directory` holds a finished simulation with one shard."""
    history_paths = (directory / FLEET_DIRECTORY_NAME).rglob(HISTORY_FILE_NAME)
    events = list(itertools.chain.from_iterable(map(read_history, history_paths)))
    update_sizes = [event.frame_bytes for event in events if isinstance(event, PhoneUpdateEvent)]
    sync_sizes = [event.sync_bytes for event in events if isinstance(event, GrantEvent) and event.sync_bytes]
    (metrics_path,) = (directory / SHARDS_DIRECTORY_NAME).glob(f"*/{METRICS_FILE_NAME}")
    # The first sample has the shard's start, in which it loads the model.
    _, *samples = MetricsLog(metrics_path).read_new_samples()
    return Measurement(
        token_count=summary.acknowledged_token_count,
        step_bytes=summary.training_bytes - sum(update_sizes) - sum(sync_sizes),
        phone_cpu_seconds=summary.phone_compute_seconds,
        shard_cpu_seconds=sum(sample.increases["cpu_seconds_total"] for sample in samples),
        reference_bytes=peak_bytes["references"],
        page_bytes=peak_bytes["pages"],
        adapter_frame_bytes=fmean(update_sizes or [0]) + fmean(sync_sizes or [0]),
        download_bytes=summary.one_time_download_bytes,
        store_bytes=peak_bytes["ledger"],
    )
