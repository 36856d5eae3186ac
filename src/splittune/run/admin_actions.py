"""The operations of the ledger that an operator's actions stand for."""

from typing import Any

from splittune.errors import ConfigurationError
from splittune.ledger.client import Ledger
from splittune.ledger.operations import Operation
from splittune.ledger.records import RunState
from splittune.protocol.enrolment_file import require_enrolment_url, require_no_credentials
from splittune.protocol.messages import AdminRequest

DRAIN_ACTION = "drain-shard"
"""It changes a lease, which only a leading aggregator has, and so is no operation."""
RUN_STATES = {"pause": RunState.PAUSED, "resume": RunState.OPEN}


def select_operation(request: AdminRequest) -> tuple[Operation[..., None], tuple[Any, ...]]:
    """Return the operation and its arguments."""
    if request.action in RUN_STATES:
        return Ledger.set_run_state, (RUN_STATES[request.action],)
    if request.action == "finish":
        return Ledger.finish_run, ()
    if request.action == "announce-next-run":
        if request.target:
            require_enrolment_url(request.target)
            require_no_credentials(request.target)
        return Ledger.announce_next_run, (request.target,)
    try:
        phone_id = bytes.fromhex(request.target)
    except ValueError:
        raise ConfigurationError(f"the phone ID {request.target!r} is not hexadecimal") from None
    return Ledger.revoke_phone if request.action == "revoke-phone" else Ledger.delete_phone_references, (
        phone_id,
    )
