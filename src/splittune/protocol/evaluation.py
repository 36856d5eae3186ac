"""Messages of the routes under `evaluation/`. A phone has at most one evaluation in progress."""

from splittune.evaluation.sums import PhoneReport
from splittune.protocol.messages import Bytes16, Count, Message


class EvaluationRequest(Message, frozen=True):
    batch_id: Bytes16
    """Changes whenever the evaluated text does."""
    sample_row_counts: tuple[Count, ...]


class EvaluationGrant(Message, frozen=True):
    adapter_frame: bytes | None
    """The phone's adapters of the next candidate. None if the phone has evaluated the newest one."""
    return_delay_milliseconds: Count | None = None
    """Without `adapter_frame`: when to ask again, or None after the run's final candidate."""


class EvaluationFrame(Message, frozen=True):
    frame: bytes
    """The cut activation."""


class EvaluationOutput(Message, frozen=True):
    frame: bytes
    """The final hidden state."""
    excess_loss: float
    """The phone subtracts it from its summed loss."""


class EvaluationResult(Message, frozen=True):
    sums: PhoneReport
