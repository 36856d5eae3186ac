"""The main job on one machine: start the cluster, train, export and evaluate."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from splittune.config.loading import Settings, build_settings, format_settings
from splittune.files import lock_directory, replace_file
from splittune.ledger.client import Ledger
from splittune.ledger.records import RunState
from splittune.model.spec import inspect_checkpoint
from splittune.phone.data.reader import hold_out_users
from splittune.phone.observer import ProgressObserver
from splittune.processes import count_usable_cores
from splittune.report.held_out import (
    HELD_OUT_FILE_NAME,
    TRAINING_TEXT_PATH,
    HeldOutText,
    iterate_texts,
    write_messages,
)
from splittune.report.overlap import measure_overlap
from splittune.report.results import write_report
from splittune.report.run_export import export_selection
from splittune.report.summary import Summary
from splittune.report.verdicts import list_verdicts
from splittune.report.version_selection import select_version
from splittune.run.directory import RunDirectory
from splittune.simulation.compute_slots import ComputeSlots
from splittune.simulation.corpus import Corpus, ObservedCorpus, read_corpus
from splittune.simulation.fleet_status import FleetStatus, write_fleet_status
from splittune.simulation.kernel_compilation import compile_during_calibration
from splittune.simulation.local_cluster import (
    LOG_DIRECTORY_NAME,
    LOOPBACK_HOST,
    LocalCluster,
    reserve_shard_urls,
)
from splittune.simulation.output_directory import (
    ADAPTER_DIRECTORY_NAME,
    FLEET_DIRECTORY_NAME,
    SETTINGS_FILE_NAME,
    SHARDS_DIRECTORY_NAME,
    adopt_stored_settings,
    check_output_directory,
    open_run,
    warn_about_unused_settings,
)
from splittune.simulation.population import Population
from splittune.simulation.preparation import (
    divide_cores,
    measure_epoch,
    plan_training,
    require_file_descriptors,
    select_evaluating_users,
)
from splittune.simulation.progress import ProgressTracker
from splittune.simulation.supervision import FLEET_PROCESS_NAME, Supervisor

EVALUATING_TEXT_PATH = TRAINING_TEXT_PATH.with_name("evaluating.jsonl")
HOLD_OUT_SEED = 0
"""Fixed, so that runs with different seeds are evaluated on the same users."""


def simulate(
    data: str | Path,
    output_directory: str | Path,
    settings: Settings | None = None,
    *,
    evaluation_data: str | Path | None = None,
    initial_adapter: str | Path | None = None,
    observer: ProgressObserver | None = None,
) -> Summary:
    """Run a federated training on this machine, or resume the one in `output_directory`.

    Without `evaluation_data`, a tenth of the users is held out of training.
    """
    directory = Path(output_directory)
    with LocalCluster(directory / LOG_DIRECTORY_NAME) as cluster:
        return run_simulation(
            cluster,
            data,
            directory,
            settings or Settings(),
            evaluation_data=evaluation_data,
            initial_adapter=initial_adapter,
            observer=observer or ProgressObserver(),
        )


def run_simulation(
    cluster: LocalCluster,
    data: str | Path,
    directory: Path,
    requested: Settings,
    *,
    evaluation_data: str | Path | None,
    initial_adapter: str | Path | None,
    observer: ProgressObserver,
) -> Summary:
    """`simulate`, for a caller that starts the standbys of `cluster` before it imports this module."""
    cluster.start_standbys(requested.cluster)
    evaluation_path = None if evaluation_data is None else Path(evaluation_data)
    adapter_path = None if initial_adapter is None else Path(initial_adapter)
    check_output_directory(directory, [Path(data), evaluation_path, adapter_path])
    if directory.exists():
        # Reading large data takes minutes, so a directory that is in use is refused first.
        with lock_directory(directory):
            pass
    corpus = read_corpus(Path(data), requested.data, observer.report_task)
    held_out: Corpus
    if evaluation_path is None:
        corpus, held_out = hold_out_users(corpus, HOLD_OUT_SEED)
    else:
        held_out = read_corpus(evaluation_path, requested.data, observer.report_task)
    population = Population(corpus, requested.fleet)
    require_file_descriptors(min(population.phone_count, requested.fleet.active_phones))
    spec = inspect_checkpoint(requested.model)
    epoch = measure_epoch(population, spec, requested)
    settings = adopt_stored_settings(directory, requested, plan_training(requested, population, epoch))
    settings = build_settings(divide_cores(settings, epoch, spec.hidden_size, count_usable_cores()), settings)
    assert settings.cluster.shards is not None

    with lock_directory(directory), reserve_shard_urls(settings.cluster.shards) as shard_urls:
        with compile_during_calibration(settings.codec.name, observer.report_task) as on_progress:
            run = open_run(
                directory,
                settings,
                corpus,
                shard_urls=shard_urls,
                initial_adapter=adapter_path,
                on_progress=on_progress,
            )
        spec = run.bundle.apply_eos_token(spec)
        evaluating = select_evaluating_users(held_out, settings, epoch)
        with run.open_ledger() as ledger:
            is_sealed = ledger.read_status().state is RunState.SEALED
            is_finished = is_sealed and _count_final_evaluations(ledger) >= len(evaluating)
        if is_sealed and (directory / SETTINGS_FILE_NAME).exists():
            warn_about_unused_settings(directory, settings)
        else:
            _write_settings(directory, settings)
        _write_inputs(
            directory,
            ObservedCorpus(corpus, "Copying the data", observer.report_task),
            held_out,
            evaluating,
        )
        training_texts = iterate_texts(
            ObservedCorpus(corpus, "Checking the held-out text", observer.report_task)
        )
        held_out_text = HeldOutText(held_out, measure_overlap(iterate_texts(held_out), training_texts))
        # The fleet reads its own copy.
        phone_count = population.phone_count
        del corpus, population
        tracker = ProgressTracker(
            directory / SHARDS_DIRECTORY_NAME,
            spec,
            phone_count=phone_count,
            download_bytes=run.bundle.count_download_bytes(spec),
            planned_token_count=epoch.token_count * settings.training.epochs,
        )
        try:
            if not is_finished:
                _train_until_sealed(cluster, run, settings, shard_urls, tracker=tracker, observer=observer)
        finally:
            cluster.stop_processes()
        summary = write_report(
            run,
            spec,
            held_out_text,
            record_directories=[directory],
            output_directory=directory,
            device=settings.compute.device,
            on_progress=observer.report_task,
        )
        with run.open_ledger() as ledger:
            selection = select_version(ledger, settings.evaluation)
        export_selection(
            run, spec, selection, list_verdicts(run, selection), directory / ADAPTER_DIRECTORY_NAME
        )
        return summary


def _count_final_evaluations(ledger: Ledger) -> int:
    """Return the number of phones that have evaluated the final candidate."""
    indexes = {candidate.candidate_index for candidate in ledger.list_candidates() if candidate.is_final}
    reports = ledger.list_evaluation_reports()
    return len({report.phone_id for report in reports if report.candidate_index in indexes})


def _write_settings(directory: Path, settings: Settings) -> None:
    overrides = {"data.user_column": "user", "data.text_column": "text"}
    replace_file(
        directory / SETTINGS_FILE_NAME, format_settings(build_settings(overrides, settings)).encode()
    )


def _write_inputs(directory: Path, corpus: Corpus, held_out: Corpus, evaluating: Corpus) -> None:
    """Write the files that the child processes and later commands read."""
    write_messages(directory / HELD_OUT_FILE_NAME, held_out)
    training_path = directory / TRAINING_TEXT_PATH
    training_path.parent.mkdir(exist_ok=True)
    # The training text is part of the run's identity, so an existing copy is current.
    if not training_path.exists():
        write_messages(training_path, corpus)
    write_messages(directory / EVALUATING_TEXT_PATH, evaluating)


def _train_until_sealed(
    cluster: LocalCluster,
    run: RunDirectory,
    settings: Settings,
    shard_urls: Sequence[str],
    *,
    tracker: ProgressTracker,
    observer: ProgressObserver,
) -> None:
    fleet_directory = run.path / FLEET_DIRECTORY_NAME
    with run.open_ledger() as ledger, contextlib.ExitStack() as held_slots:
        # The fleet loads its model while the shards do. A phone first needs a compute slot.
        held_slots.enter_context(ComputeSlots(fleet_directory, settings.fleet).hold_all_slots())
        write_fleet_status(fleet_directory, FleetStatus())
        _start_processes(cluster, run, settings, shard_urls)
        Supervisor(
            cluster=cluster,
            ledger=ledger,
            fleet_directory=fleet_directory,
            shard_urls=shard_urls,
            release_phones=held_slots.close,
            tracker=tracker,
            observer=observer,
            evaluation=settings.evaluation,
            stall_timeout_seconds=settings.cluster.stall_timeout_seconds,
        ).wait_for_end()


def _start_processes(
    cluster: LocalCluster, run: RunDirectory, settings: Settings, shard_urls: Sequence[str]
) -> None:
    settings_path = run.path / SETTINGS_FILE_NAME
    for index, url in enumerate(shard_urls):
        name = f"shard-{index}"
        options = ["--url", url, "--id", name, "--listen", LOOPBACK_HOST, "--config", settings_path]
        options += ["--state-dir", run.path / SHARDS_DIRECTORY_NAME / name]
        cluster.start_process(name, ["shard", run.path, *options])
    for index in range(settings.cluster.aggregators):
        cluster.start_process(f"aggregator-{index}", ["aggregator", run.path])
    options = ["--data", run.path / TRAINING_TEXT_PATH, "--config", settings_path]
    # A resumed simulation may have other held-out users.
    options += ["--state-dir", run.path / FLEET_DIRECTORY_NAME, "--replace-users"]
    if (run.path / EVALUATING_TEXT_PATH).stat().st_size:
        options += ["--eval-data", run.path / EVALUATING_TEXT_PATH]
    cluster.start_process(FLEET_PROCESS_NAME, ["fleet", run.phone_path, *options])
