"""Orders operators' commands, so that one which arrives twice, or after a later one, does nothing.

Each names the command that it follows. Its sender repeats it with the current name for as long as it runs,
and a copy that is delayed in the network cannot.
"""

import secrets
from collections.abc import Callable
from typing import NamedTuple

from splittune.ledger import events
from splittune.ledger.state import LedgerState

COMMAND_ID_BYTES = 16
_METADATA_KEY = "last-command"


class CommandOrder(NamedTuple):
    command_id: bytes
    previous_id: bytes
    """Empty before a deployment's first command."""


def send_in_order(send_command: Callable[[CommandOrder], bytes]) -> None:
    """`send_command` returns the result of `run_in_order`."""
    command_id, last_id = secrets.token_bytes(COMMAND_ID_BYTES), b""
    while last_id != command_id:
        last_id = send_command(CommandOrder(command_id, last_id))


def run_in_order(state: LedgerState, order: CommandOrder, run_command: Callable[[], object]) -> bytes:
    """Call `run_command` if it follows the last command. Return the ID of the last one after that."""
    if state.deployment.metadata.get(_METADATA_KEY, b"") == order.previous_id:
        run_command()
        state.record_event(events.MetadataWritten(_METADATA_KEY, order.command_id))
    return state.deployment.metadata.get(_METADATA_KEY, b"")
