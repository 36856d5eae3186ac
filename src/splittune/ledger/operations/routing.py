"""Calls a function on the part of the state that it takes."""

from collections.abc import Callable, Sequence
from typing import Any, TypeVar

from splittune.errors import StoreUnavailableError
from splittune.ledger.operations import deployment, lifecycle
from splittune.ledger.operations.definition import OPERATIONS, Operation, OperationKind, command
from splittune.ledger.ordering import CommandOrder, run_in_order
from splittune.ledger.state import LedgerState

Result = TypeVar("Result")


@command
def apply_in_order(state: LedgerState, order: CommandOrder, name: str, encoded_arguments: bytes) -> bytes:
    """Do `run_in_order` with the operation `name`."""
    run_id, arguments = OPERATIONS[name].decode_arguments(encoded_arguments)
    return run_in_order(state, order, lambda: call_on_state(state, OPERATIONS[name], run_id, arguments))


_CLOSED_STORE_FUNCTIONS = (
    apply_in_order,
    deployment.set_moved_to,
    deployment.read_moved_to,
)


def call_on_state(
    state: LedgerState, function: Callable[..., Result], run_id: bytes, args: Sequence[Any]
) -> Result:
    """A function that is no operation takes the run if there is a `run_id`, and else the whole state."""
    moved_to = state.deployment.status.moved_to
    if moved_to and function not in _CLOSED_STORE_FUNCTIONS:
        raise StoreUnavailableError(
            f"the run has moved to {moved_to}; use the server/ directory that `admin set-store` wrote"
        )
    if not isinstance(function, Operation):
        return function(state.get_run(run_id) if run_id else state, *args)
    if not function.is_for_run:
        return function(state, *args)
    is_change = function.kind is OperationKind.COMMAND
    is_removal = function in (lifecycle.archive_run, lifecycle.delete_run)
    return function(state.get_run(run_id, is_live=is_change and not is_removal), *args)
