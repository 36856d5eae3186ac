"""How many threads a calibration may use, given the memory that each holds."""

import torch

from splittune.config.model import ComputeSettings
from splittune.model.backend import select_backend
from splittune.model.checkpoint import Checkpoint
from splittune.model.spec import ModelSpec
from splittune.processes import count_usable_cores, measure_available_bytes, release_free_memory

# For each weight of the model. They fit pythia-1b in bfloat16 (journal/bugs/calibration-memory.md).
_FIXED_BYTES = 8
_FIRST_THREAD_VALUE_COUNT = 2
_FURTHER_THREAD_VALUE_COUNT = 1.25


def select_calibration_thread_count(spec: ModelSpec, max_thread_count: int) -> int:
    """Return at least 1, and at most `max_thread_count` and the caller's own thread count."""
    return min(_count_fitting_threads(spec, 1), max_thread_count, torch.get_num_threads())


def has_memory_for_concurrent_calibrations(spec: ModelSpec) -> bool:
    """Return whether two calibrations fit with a thread for each core, and each has a core."""
    core_count = count_usable_cores()
    return 1 < core_count <= _count_fitting_threads(spec, 2)


def _count_fitting_threads(spec: ModelSpec, calibration_count: int) -> int:
    checkpoint = Checkpoint(spec.directory, spec.architecture)
    weight_count = sum(checkpoint.map_tensor(f"{name}.weight").numel() for name in checkpoint.list_modules())
    value_bytes = select_backend(ComputeSettings()).matrix_dtype.itemsize
    release_free_memory()
    spare_bytes = measure_available_bytes() // calibration_count - weight_count * (
        _FIXED_BYTES + _FIRST_THREAD_VALUE_COUNT * value_bytes
    )
    return 1 + int(max(spare_bytes, 0) / (weight_count * _FURTHER_THREAD_VALUE_COUNT * value_bytes))
