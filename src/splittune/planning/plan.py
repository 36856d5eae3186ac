"""Estimates a run: reads its sample text, measures a few phones, and scales the result."""

import tempfile
from pathlib import Path

from splittune.config.loading import Settings
from splittune.errors import ConfigurationError
from splittune.model.spec import inspect_checkpoint
from splittune.phone.observer import ProgressObserver
from splittune.planning.estimate import Estimate, ServerOptions, count_min_nights, estimate_run
from splittune.planning.measurement import measure_workload
from splittune.planning.workload import build_workload
from splittune.simulation.corpus import read_corpus


def plan_run(
    data_path: Path,
    settings: Settings,
    servers: ServerOptions,
    measured_token_count: int,
    observer: ProgressObserver,
) -> Estimate:
    """`measured_token_count` is that of one epoch."""
    if settings.training.differential_privacy.is_enabled:
        raise ConfigurationError(
            f"epsilon is {settings.training.differential_privacy.epsilon:g}, but a few phones cannot "
            "measure a private run; remove it to estimate the run without privacy"
        )
    if settings.compute.device != "cpu":
        raise ConfigurationError(f"device is {settings.compute.device!r}, but only CPU shards are estimated")
    if servers.night_count and servers.night_count < count_min_nights(settings):
        raise ConfigurationError(
            f"--nights is {servers.night_count}, but a phone needs {count_min_nights(settings)} for "
            f"{settings.training.epochs} epochs; lower --epochs or phone.epoch_interval_seconds"
        )
    corpus = read_corpus(data_path, settings.data, observer.report_task)
    spec = inspect_checkpoint(settings.model)
    workload = build_workload(corpus, spec, settings, measured_token_count)
    with tempfile.TemporaryDirectory(prefix="splittune-plan-") as directory:
        measurement = measure_workload(workload, spec, settings, Path(directory), observer)
    return estimate_run(workload, measurement, spec, settings, servers)
