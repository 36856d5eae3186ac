"""A simulation's output directory: its entries, and the run that it creates or resumes there."""

import json
import logging
import tomllib
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import numpy as np

from splittune.config.audience import Audience
from splittune.config.loading import Settings, build_settings, flatten_settings, flatten_table
from splittune.config.run import RunSettings
from splittune.config.store import StoreSettings
from splittune.errors import ConfigurationError
from splittune.files import compute_file_digest, read_text_file, replace_file, require_separate_paths
from splittune.model.export import load_adapter
from splittune.report.comparison import SUMMARY_FILE_NAME
from splittune.report.held_out import HELD_OUT_FILE_NAME, TRAINING_TEXT_PATH
from splittune.report.results import REPORT_FILE_NAME
from splittune.report.user_sums import USER_SUMS_FILE_NAME
from splittune.run.directory import RunDirectory
from splittune.run.initialization import initialize_run
from splittune.run.previous_run import PreviousRun
from splittune.simulation.corpus import Corpus, ObservedCorpus, compute_corpus_digest

SIMULATION_FORMAT_VERSION = 3
IDENTITY_FILE_NAME = "simulation.json"
LOCALES_FILE_NAME = "run-per-locale"
"""An empty file in a directory whose subdirectories are the runs."""
SETTINGS_FILE_NAME = "settings.toml"
ADAPTER_DIRECTORY_NAME = "adapter"
FLEET_DIRECTORY_NAME = "phones"
SHARDS_DIRECTORY_NAME = "shards"
_ENTRY_NAMES = (
    *(IDENTITY_FILE_NAME, SETTINGS_FILE_NAME, HELD_OUT_FILE_NAME, SUMMARY_FILE_NAME, REPORT_FILE_NAME),
    USER_SUMS_FILE_NAME,
    *(ADAPTER_DIRECTORY_NAME, FLEET_DIRECTORY_NAME, SHARDS_DIRECTORY_NAME, TRAINING_TEXT_PATH.parent.name),
    *("phone", "server", "admin", "enrolment.json", "store"),
)
"""Those that a simulation overwrites. It only appends to logs."""
_FORMER_DEFAULT_STORE_URL = "sqlite:///store.sqlite"
_DIGEST_KEY = "the training data's digest"
_DERIVED_SETTING_NAMES = (
    "training.planned_token_count",
    "training.pace_phones",
    "training.active_phone_limit",
)

logger = logging.getLogger(__name__)


def check_output_directory(
    directory: Path, input_paths: Iterable[Path | None], *, has_run_per_locale: bool = False
) -> None:
    """Raise if a simulation in `directory` would overwrite an input, or a file that it did not write."""
    entry_paths = [directory / name for name in _ENTRY_NAMES]
    require_separate_paths(input_paths, entry_paths)
    is_for_locales, is_for_one_run = (directory / LOCALES_FILE_NAME).exists(), bool(_read_identity(directory))
    if is_for_locales or is_for_one_run:
        if has_run_per_locale != is_for_locales:
            raise ConfigurationError(
                f"{directory} holds a simulation {'with' if is_for_locales else 'without'} --run-per-locale; "
                "repeat the original command to resume it, or choose another output directory"
            )
        return
    if RunDirectory(directory).is_initialized:
        raise ConfigurationError(
            f"{directory} holds a run from `splittune init`; choose another output directory"
        )
    for path in entry_paths:
        if path.exists():
            raise ConfigurationError(
                f"the simulation would overwrite {path}; choose another output directory"
            )


def mark_locale_directory(directory: Path) -> None:
    (directory / LOCALES_FILE_NAME).touch()


def adopt_stored_settings(directory: Path, requested: Settings, planned: Settings) -> Settings:
    """Return `planned`, with the stored run's value for each setting that `requested` leaves to `simulate`.

    A run in an older format also keeps the defaults that it was created with.
    """
    run = RunDirectory(directory)
    identity = _read_identity(directory)
    if identity is None or not run.is_initialized:
        return planned
    stored = flatten_settings(run.bundle.manifest.settings)
    defaults = flatten_settings(RunSettings())
    values = flatten_settings(requested)
    names = _DERIVED_SETTING_NAMES if identity["format_version"] == SIMULATION_FORMAT_VERSION else defaults
    return build_settings({name: stored[name] for name in names if values[name] == defaults[name]}, planned)


def open_run(
    directory: Path,
    settings: Settings,
    corpus: Corpus,
    *,
    shard_urls: Sequence[str],
    initial_adapter: Path | None,
    on_progress: Callable[[str, float], None],
    audience: Audience | None = None,
    first_run: RunDirectory | None = None,
) -> RunDirectory:
    """Create the run, beside any `first_run`, or reopen it if all that determines its result is unchanged."""
    run = RunDirectory(directory)
    identity = {
        _DIGEST_KEY: compute_corpus_digest(ObservedCorpus(corpus, "Hashing the data", on_progress)),
        "fleet.phones": settings.fleet.phones or len(corpus),
        "fleet.mean_messages_per_phone": settings.fleet.mean_messages_per_phone,
        "the initial adapter": initial_adapter and str(initial_adapter.resolve()),
    }
    for name, file_name in (
        ("package.prior_file", settings.package.prior_file),
        ("codec.calibrated.calibration_file", settings.codec.calibrated.calibration_file),
    ):
        if digest := compute_file_digest(file_name):
            identity[f"the digest of {name}"] = digest
    if not run.is_initialized:
        content = json.dumps({"format_version": SIMULATION_FORMAT_VERSION} | identity, indent=2)
        directory.mkdir(exist_ok=True)
        replace_file(directory / IDENTITY_FILE_NAME, content.encode())
        return initialize_run(
            directory,
            settings.get_run_settings(),
            first_run.server_configuration.store if first_run else settings.store,
            shard_urls=shard_urls,
            initial_adapter=initial_adapter,
            previous=PreviousRun(directory=first_run) if first_run else None,
            audience=audience,
            on_progress=on_progress,
        )
    stored = (_read_identity(directory) or {}) | flatten_settings(run.bundle.manifest.settings)
    for name, value in (identity | flatten_settings(settings.get_run_settings())).items():
        # Earlier releases stored no digests of those files.
        if stored.get(name, value) != value:
            raise ConfigurationError(
                f"{name} is {value!r}, but the run in {directory} was created with {stored[name]!r}; "
                "repeat the original command to resume it, or choose another output directory"
            )
    stored_url = run.server_configuration.store.url
    # A later run names the first one's default store by another relative path.
    if not run.server_configuration.log_id and settings.store.url not in (
        stored_url,
        stored_url.replace(_FORMER_DEFAULT_STORE_URL, StoreSettings.url),
    ):
        raise ConfigurationError(
            f"the run in {directory} was created with another store; repeat the original --store"
        )
    run.upgrade_store()
    spec = run.bundle.inspect_model()
    if initial_adapter is not None and initial_adapter.exists():
        with run.open_ledger() as ledger:
            initial_weights = ledger.read_adapters(0).weights
        if not np.array_equal(load_adapter(spec, initial_adapter).numpy(), initial_weights):
            raise ConfigurationError(
                f"the initial adapter in {initial_adapter} has changed since the run in {directory} was "
                "created; restore it to resume, or choose another output directory"
            )
    return run.replace_shard_urls(shard_urls)


def read_used_settings(directory: Path, settings: Settings) -> Settings:
    """Return those that the sealed run in `directory` trained with, and log where `settings` differ."""
    stored = flatten_table(tomllib.loads(read_text_file(directory / SETTINGS_FILE_NAME)))
    # An earlier release may have written settings that no longer exist.
    used_settings = build_settings(
        {name: stored[name] for name in flatten_settings(settings) if name in stored}
    )
    used = flatten_settings(used_settings)
    differences = [
        f"{name}={used[name]!r}, not {value!r}"
        for name, value in flatten_settings(settings).items()
        if name.startswith(("fleet.", "phone.", "shard.", "cluster.")) and value != used[name]
    ]
    if differences:
        logger.warning(
            "the run in %s has already finished training, so its figures are for %s; "
            "choose another output directory to train again",
            directory,
            "; ".join(differences),
        )
    return used_settings


def _read_identity(directory: Path) -> dict[str, object] | None:
    """Return None unless a simulation wrote the file."""
    try:
        identity = json.loads((directory / IDENTITY_FILE_NAME).read_bytes())
    except (OSError, ValueError):
        return None
    return identity if isinstance(identity, dict) and _DIGEST_KEY in identity else None
