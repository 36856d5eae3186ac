"""Orders operators' commands, so that one which arrives twice, or after a later one, does nothing.

Each names the command that it follows. Its sender repeats it with the current name for as long as it runs,
and a copy that is delayed in the network cannot.
"""

import secrets
from collections.abc import Callable
from typing import NamedTuple

from splittune.ledger import events
from splittune.ledger.encoding import decode_value, encode_value
from splittune.ledger.state import LedgerState

COMMAND_ID_BYTES = 16
RECENT_COMMAND_COUNT = 64
"""A sender whose reply was lost learns that its command was applied, unless this many have followed it."""
_METADATA_KEY = "recent-commands"


class CommandOrder(NamedTuple):
    command_id: bytes
    previous_id: bytes
    """Empty before a deployment's first command."""


def create_command_id() -> bytes:
    return secrets.token_bytes(COMMAND_ID_BYTES)


def send_in_order(send_command: Callable[[CommandOrder], bytes], command_id: bytes = b"") -> None:
    """`send_command` returns the result of `run_in_order`."""
    command_id, last_id = command_id or create_command_id(), b""
    while last_id != command_id:
        last_id = send_command(CommandOrder(command_id, last_id))


def run_in_order(state: LedgerState, order: CommandOrder, run_command: Callable[[], object]) -> bytes:
    """Call `run_command` if it follows the last command. Return its own ID once applied, else the last."""
    stored = state.deployment.metadata.get(_METADATA_KEY)
    recent_ids = decode_value(stored, list[bytes]) if stored else []
    if order.command_id not in recent_ids:
        if (last_id := recent_ids[-1] if recent_ids else b"") != order.previous_id:
            return last_id
        run_command()
        encoded = encode_value([*recent_ids, order.command_id][-RECENT_COMMAND_COUNT:])
        state.record_event(events.MetadataWritten(_METADATA_KEY, encoded))
    return order.command_id
