"""The ledger's operations: functions of a `LedgerState` that do no I/O, and can be called remotely."""

from splittune.ledger.operations import enrolment, evaluation, lifecycle, phones, rounds, updates
from splittune.ledger.operations.definition import OPERATIONS, Operation, OperationKind

__all__ = [
    "OPERATIONS",
    "Operation",
    "OperationKind",
    "enrolment",
    "evaluation",
    "lifecycle",
    "phones",
    "rounds",
    "updates",
]
