"""Builds a model's codec profile, and caches it on disk."""

from pathlib import Path

from splittune.codec.calibrated.basis_fit import fit_basis
from splittune.codec.calibrated.calibration_text import (
    build_calibration_batches,
    generate_messages,
    read_public_messages,
)
from splittune.codec.calibrated.profile import PROFILE_FORMAT_VERSION, serialize_profile
from splittune.codec.calibrated.statistics import TensorStatistics, measure_statistics
from splittune.codec.calibration_cache import load_or_calibrate
from splittune.codec.calibration_threads import select_calibration_thread_count
from splittune.codec.interface import ProgressCallback, TensorKind
from splittune.config.calibrated import CalibratedSettings
from splittune.config.model import ComputeSettings
from splittune.errors import DataError
from splittune.model.backend import use_threads
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import ModelSpec

_CALIBRATION_VERSION = 3
"""Part of the cache key. It changes whenever the same inputs would give another profile."""
_TOKENS_PER_DIMENSION = 32
_TOKEN_COUNT_RANGE = (3072, 40960)
_MIN_TOKENS_PER_DIMENSION = 4
_MAX_THREAD_COUNT = 12
"""A thread holds about 1 GB for a 1B model."""


def load_or_build_profile(
    settings: CalibratedSettings, spec: ModelSpec, on_progress: ProgressCallback
) -> bytes:
    file_name = settings.calibration_file
    messages = None if file_name is None else read_public_messages(Path(file_name))

    def calibrate_profile() -> bytes:
        with use_threads(select_calibration_thread_count(spec, _MAX_THREAD_COUNT)):
            statistics = measure_model(spec, messages, on_progress)
        return fit_profile(spec, statistics, on_progress)

    model = spec.settings
    adapters = (model.cut_block, model.lora_rank, model.lora_alpha, spec.lora_targets)
    key = (PROFILE_FORMAT_VERSION, _CALIBRATION_VERSION, spec.digest, adapters, messages)
    return load_or_calibrate("profiles", key, calibrate_profile)


def measure_model(
    spec: ModelSpec, messages: list[str] | None, on_progress: ProgressCallback
) -> dict[TensorKind, TensorStatistics]:
    """Return the statistics on `messages`, or on generated text."""
    min_token_count, max_token_count = _TOKEN_COUNT_RANGE
    token_count = min(max(_TOKENS_PER_DIMENSION * spec.hidden_size, min_token_count), max_token_count)
    if messages is None:
        messages = generate_messages(spec, token_count, lambda done: on_progress("Sampling text", done))
    batches = build_calibration_batches(spec, messages, token_count)
    if sum(batch.layout.token_count for batch in batches) < _MIN_TOKENS_PER_DIMENSION * spec.hidden_size:
        raise DataError(f"the calibration text is too short; calibration_file needs {token_count} tokens")
    phone = PhoneModel(spec, ComputeSettings())
    shard = ShardModel(spec, ComputeSettings(), head=phone.head)
    return measure_statistics(phone, shard, batches, lambda done: on_progress("Calibrating", done))


def fit_profile(
    spec: ModelSpec,
    statistics: dict[TensorKind, TensorStatistics],
    on_progress: ProgressCallback,
) -> bytes:
    """Return the serialized profile."""
    bases = {}
    for kind in TensorKind:
        bases[kind] = fit_basis(kind, statistics[kind])
        on_progress("Fitting bases", len(bases) / len(TensorKind))
    return serialize_profile(bases)
