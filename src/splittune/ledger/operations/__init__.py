"""The ledger's operations: functions of a `LedgerState` or `RunLedger` without I/O, callable remotely."""

from splittune.ledger.operations import deployment, enrolment, evaluation, lifecycle, phones, rounds, updates
from splittune.ledger.operations.definition import OPERATIONS, Operation, OperationKind

__all__ = [
    "OPERATIONS",
    "Operation",
    "OperationKind",
    "deployment",
    "enrolment",
    "evaluation",
    "lifecycle",
    "phones",
    "rounds",
    "updates",
]
