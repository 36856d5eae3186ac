"""The main job on one machine: start the cluster, train, export and evaluate."""

import contextlib
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from splittune.config.audience import Audience
from splittune.config.loading import Settings, build_settings, format_settings, load_settings
from splittune.errors import DataError
from splittune.files import lock_directory, replace_file
from splittune.ledger.client import Ledger
from splittune.ledger.records import RunState
from splittune.model.backend import select_backend
from splittune.model.spec import ModelSpec, inspect_checkpoint
from splittune.phone.data.reader import split_users
from splittune.phone.observer import ProgressObserver
from splittune.processes import count_usable_cores
from splittune.report.held_out import (
    HELD_OUT_FILE_NAME,
    TRAINING_TEXT_PATH,
    HeldOutText,
    Locales,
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
from splittune.simulation.corpus import (
    Corpus,
    LocaleLists,
    ObservedCorpus,
    PackedMessages,
    read_corpus,
    split_by_locale,
)
from splittune.simulation.fleet_status import FleetStatus, write_fleet_status
from splittune.simulation.held_out_users import select_held_out_users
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
    mark_locale_directory,
    open_run,
    read_used_settings,
)
from splittune.simulation.population import Population
from splittune.simulation.preparation import (
    EpochSize,
    divide_cores,
    measure_epoch,
    plan_training,
    require_file_descriptors,
    select_evaluating_users,
)
from splittune.simulation.progress import ProgressTracker
from splittune.simulation.supervision import RunSupervisor, wait_for_runs

EVALUATING_TEXT_PATH = TRAINING_TEXT_PATH.with_name("evaluating.jsonl")
FLEET_PROCESS_NAME = "fleet"
MAX_LOCALE_COUNT = 64


@dataclass(kw_only=True)
class _Job:
    """One run of the simulation."""

    directory: Path
    audience: Audience
    corpus: Mapping[str, PackedMessages]
    held_out: Mapping[str, PackedMessages]
    settings: Settings


@dataclass(frozen=True, kw_only=True)
class _PreparedRun:
    run: RunDirectory
    held_out_text: HeldOutText
    tracker: ProgressTracker
    is_finished: bool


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

    Without `evaluation_data`, about a tenth of the users is held out of training.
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
        )[directory]


def run_simulation(
    cluster: LocalCluster,
    data: str | Path,
    directory: Path,
    requested: Settings,
    *,
    evaluation_data: str | Path | None,
    initial_adapter: str | Path | None,
    observer: ProgressObserver,
    has_run_per_locale: bool = False,
) -> dict[Path, Summary]:
    """`simulate`, for a caller that starts the standbys of `cluster` before it imports this module.

    Return each run's summary by its directory, which with `has_run_per_locale` is named after its locale.
    """
    cluster.start_standbys(requested.cluster)
    # The shards would report a missing device only after the calibration.
    select_backend(requested.compute)
    evaluation_path = None if evaluation_data is None else Path(evaluation_data)
    adapter_path = None if initial_adapter is None else Path(initial_adapter)
    input_paths = [Path(data), evaluation_path, adapter_path]
    check_output_directory(directory, input_paths, has_run_per_locale=has_run_per_locale)
    if directory.exists():
        # Reading large data takes minutes, so a directory that is in use is refused first.
        with lock_directory(directory):
            pass
    jobs = _read_jobs(
        Path(data), evaluation_path, adapter_path, directory, requested, observer, has_run_per_locale
    )
    for job in jobs:
        check_output_directory(job.directory, input_paths)
    phone_counts = [Population(job.corpus, job.settings.fleet).phone_count for job in jobs]
    require_file_descriptors(min(sum(phone_counts), requested.fleet.active_phones))
    spec = _inspect_run_model(jobs, requested)
    epochs = [_plan_job(job, spec) for job in jobs]
    settings = jobs[0].settings
    assert settings.cluster.shards is not None

    with lock_directory(directory), reserve_shard_urls(settings.cluster.shards) as shard_urls:
        if has_run_per_locale:
            mark_locale_directory(directory)
        runs: list[_PreparedRun] = []
        # Once a run is prepared, its fleet reads its own copy of the text.
        jobs_and_epochs = sorted(zip(jobs, epochs, strict=True), key=lambda item: not _has_run(item[0]))
        del jobs
        while jobs_and_epochs:
            job, epoch = jobs_and_epochs.pop(0)
            with compile_during_calibration(settings.codec.name, observer.report_task) as on_progress:
                run = open_run(
                    job.directory,
                    job.settings,
                    job.corpus,
                    shard_urls=shard_urls,
                    initial_adapter=adapter_path,
                    on_progress=on_progress,
                    audience=job.audience,
                    first_run=runs[0].run if runs else None,
                )
            spec = run.bundle.inspect_model()
            runs.append(_prepare_run(run, job, epoch, spec, directory / SHARDS_DIRECTORY_NAME, observer))
            del job
        try:
            if unfinished := [item for item in runs if not item.is_finished]:
                _train_until_sealed(cluster, directory, unfinished, settings, shard_urls, observer)
        finally:
            cluster.stop_processes()
        return {item.run.path: _write_results(item, spec, directory, settings, observer) for item in runs}


def _has_run(job: _Job) -> bool:
    return RunDirectory(job.directory).is_initialized


def _inspect_run_model(jobs: Sequence[_Job], requested: Settings) -> ModelSpec:
    """A stored run has its own commit of a Hub model, which the name may no longer mean."""
    for job in filter(_has_run, jobs):
        return RunDirectory(job.directory).bundle.inspect_model()
    return inspect_checkpoint(requested.model)


def _read_jobs(
    data_path: Path,
    evaluation_path: Path | None,
    adapter_path: Path | None,
    directory: Path,
    settings: Settings,
    observer: ProgressObserver,
    has_run_per_locale: bool,
) -> list[_Job]:
    corpus = read_corpus(data_path, settings.data, observer.report_task)
    held_out = read_corpus(evaluation_path, settings.data, observer.report_task) if evaluation_path else None
    if not has_run_per_locale:
        if held_out is None:
            corpus, held_out = split_users(corpus, select_held_out_users(corpus, directory, adapter_path))
        return [
            _Job(
                directory=directory, audience=Audience(), corpus=corpus, held_out=held_out, settings=settings
            )
        ]
    parts, held_out_parts = split_by_locale(corpus), split_by_locale(held_out or {})
    if "" in parts or len(parts) > MAX_LOCALE_COUNT:
        raise DataError(
            f"--run-per-locale needs a locale in every row of {data_path}, and at most {MAX_LOCALE_COUNT} "
            f"different ones; the column {settings.data.locale_column!r} has "
            + ("empty or missing values" if "" in parts else str(len(parts)))
        )
    jobs, user_count = [], sum(map(len, parts.values()))
    for locale, users in parts.items():
        if held_out is None and len(users) > 1:
            selected = select_held_out_users(users, directory / locale, adapter_path)
            users, held_out_parts[locale] = split_users(users, selected)
        if locale not in held_out_parts:
            raise DataError(
                f"locale {locale} has no held-out text; it needs rows in --eval-data, or two users"
            )
        active_count = math.ceil(settings.fleet.active_phones * len(parts[locale]) / user_count)
        jobs.append(
            _Job(
                audience=Audience((locale,)),
                directory=directory / locale,
                corpus=users,
                held_out=held_out_parts[locale],
                settings=build_settings({"fleet.active_phones": active_count}, settings),
            )
        )
    return jobs


def _plan_job(job: _Job, spec: ModelSpec) -> EpochSize:
    """Complete the job's settings."""
    population = Population(job.corpus, job.settings.fleet)
    epoch = measure_epoch(population, spec, job.settings)
    settings = adopt_stored_settings(
        job.directory, job.settings, plan_training(job.settings, population, epoch)
    )
    job.settings = build_settings(
        divide_cores(settings, epoch, spec.hidden_size, count_usable_cores()), settings
    )
    return epoch


def _prepare_run(
    run: RunDirectory,
    job: _Job,
    epoch: EpochSize,
    spec: ModelSpec,
    shards_directory: Path,
    observer: ProgressObserver,
) -> _PreparedRun:
    settings, held_out = job.settings, job.held_out
    evaluating = select_evaluating_users(held_out, settings, epoch)
    with run.open_ledger() as ledger:
        is_sealed = ledger.read_status().state is RunState.SEALED
        is_finished = is_sealed and _count_final_evaluations(ledger) >= len(evaluating)
    has_trained = is_sealed and (run.path / SETTINGS_FILE_NAME).exists()
    _write_settings(run.path, read_used_settings(run.path, settings) if has_trained else settings)
    locales = {user: messages.list_locales() for user, messages in held_out.items()}
    copied = ObservedCorpus(job.corpus, "Copying the data", observer.report_task)
    _write_inputs(run.path, copied, held_out, evaluating, locales, LocaleLists(job.corpus))
    texts = iterate_texts(ObservedCorpus(job.corpus, "Checking the held-out text", observer.report_task))
    return _PreparedRun(
        run=run,
        held_out_text=HeldOutText(held_out, measure_overlap(iterate_texts(held_out), texts), locales),
        tracker=ProgressTracker(
            shards_directory,
            spec,
            phone_count=Population(job.corpus, settings.fleet).phone_count,
            download_bytes=run.bundle.count_download_bytes(spec),
            planned_token_count=epoch.token_count * settings.training.epochs,
            run_id=run.bundle.run_id,
        ),
        is_finished=is_finished,
    )


def _write_results(
    prepared: _PreparedRun, spec: ModelSpec, directory: Path, settings: Settings, observer: ProgressObserver
) -> Summary:
    run = prepared.run
    summary = write_report(
        run,
        spec,
        prepared.held_out_text,
        record_directories=[run.path, *directory.glob(SHARDS_DIRECTORY_NAME)],
        output_directory=run.path,
        device=settings.compute.device,
        on_progress=observer.report_task,
    )
    with run.open_ledger() as ledger:
        selection = select_version(ledger, settings.evaluation)
    export_selection(run, spec, selection, list_verdicts(run, selection), run.path / ADAPTER_DIRECTORY_NAME)
    return summary


def _count_final_evaluations(ledger: Ledger) -> int:
    """Return the number of phones that have evaluated the final candidate."""
    indexes = {candidate.candidate_index for candidate in ledger.list_candidates() if candidate.is_final}
    reports = ledger.list_evaluation_reports()
    return len({report.phone_id for report in reports if report.candidate_index in indexes})


def _write_settings(directory: Path, settings: Settings) -> None:
    overrides = {"data.user_column": "user", "data.text_column": "text", "data.locale_column": "locale"}
    replace_file(
        directory / SETTINGS_FILE_NAME, format_settings(build_settings(overrides, settings)).encode()
    )


def _write_inputs(
    directory: Path,
    corpus: Corpus,
    held_out: Corpus,
    evaluating: Corpus,
    locales: Locales,
    training_locales: Locales,
) -> None:
    """Write the files that the child processes and later commands read."""
    write_messages(directory / HELD_OUT_FILE_NAME, held_out, locales)
    training_path = directory / TRAINING_TEXT_PATH
    training_path.parent.mkdir(exist_ok=True)
    # The training text is part of the run's identity, so an existing copy is current.
    if not training_path.exists():
        write_messages(training_path, corpus, training_locales)
    write_messages(directory / EVALUATING_TEXT_PATH, evaluating, locales)


def _train_until_sealed(
    cluster: LocalCluster,
    directory: Path,
    runs: Sequence[_PreparedRun],
    settings: Settings,
    shard_urls: Sequence[str],
    observer: ProgressObserver,
) -> None:
    with contextlib.ExitStack() as stack:
        _start_servers(cluster, runs[0].run, directory / SHARDS_DIRECTORY_NAME, settings, shard_urls)
        supervisors = []
        for item in runs:
            run, fleet_directory = item.run, item.run.path / FLEET_DIRECTORY_NAME
            name = FLEET_PROCESS_NAME if run.path == directory else f"{FLEET_PROCESS_NAME}-{run.path.name}"
            # The fleet loads its model while the shards do. A phone first needs a compute slot.
            held_slots = stack.enter_context(contextlib.ExitStack())
            fleet_settings = load_settings(run.path / SETTINGS_FILE_NAME).fleet
            held_slots.enter_context(ComputeSlots(fleet_directory, fleet_settings).hold_all_slots())
            write_fleet_status(fleet_directory, FleetStatus())
            _start_fleet(cluster, name, run)
            supervisors.append(
                RunSupervisor(
                    ledger=stack.enter_context(run.open_ledger()),
                    fleet_name=name,
                    fleet_directory=fleet_directory,
                    shard_urls=shard_urls,
                    release_phones=held_slots.close,
                    tracker=item.tracker,
                    evaluation=settings.evaluation,
                )
            )
        wait_for_runs(cluster, supervisors, observer, settings.cluster.stall_timeout_seconds)


def _start_servers(
    cluster: LocalCluster,
    run: RunDirectory,
    shards_directory: Path,
    settings: Settings,
    shard_urls: Sequence[str],
) -> None:
    for index, url in enumerate(shard_urls):
        name = f"shard-{index}"
        options: list[object] = ["--url", url, "--id", name, "--listen", LOOPBACK_HOST]
        options += ["--config", run.path / SETTINGS_FILE_NAME, "--state-dir", shards_directory / name]
        cluster.start_process(name, ["shard", run.path, *options])
    for index in range(settings.cluster.aggregators):
        cluster.start_process(f"aggregator-{index}", ["aggregator", run.path])


def _start_fleet(cluster: LocalCluster, name: str, run: RunDirectory) -> None:
    options = ["--data", run.path / TRAINING_TEXT_PATH, "--config", run.path / SETTINGS_FILE_NAME]
    # A resumed simulation may have other held-out users.
    options += ["--state-dir", run.path / FLEET_DIRECTORY_NAME, "--replace-users"]
    if (run.path / EVALUATING_TEXT_PATH).stat().st_size:
        options += ["--eval-data", run.path / EVALUATING_TEXT_PATH]
    cluster.start_process(name, ["fleet", run.phone_path, *options])
