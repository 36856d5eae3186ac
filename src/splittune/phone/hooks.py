"""Callbacks through which simulations and tests pace, observe and disturb a phone."""

import contextlib
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass

import numpy as np

from splittune.phone.data.batches import Sample
from splittune.protocol.messages import StepStage


@dataclass(frozen=True, kw_only=True)
class PhoneHooks:
    """An exception in a hook ends the session, with no further request."""

    enter_compute: Callable[[], AbstractContextManager[object]] = contextlib.nullcontext
    """Entered around each computation."""
    computation_count: int = 1
    """Computations that may run at once. Each has its own threads and temporary tensors."""
    observe_stage: Callable[[StepStage], None] = lambda stage: None
    observe_samples: Callable[[Sequence[Sample]], None] = lambda samples: None
    """Called with the samples of each admitted attempt."""
    transform_gradient: Callable[[np.ndarray], np.ndarray] = lambda gradient: gradient
    """Applied to the head gradient and to the summed adapter gradient before they are encoded."""
