"""Operator actions on a run."""

from splittune.errors import ConfigurationError, FrameError
from splittune.ledger.client import Ledger
from splittune.ledger.records import RunState
from splittune.protocol import aggregation
from splittune.protocol.enrolment_file import require_enrolment_url, require_no_credentials
from splittune.protocol.messages import AdminRequest, Message
from splittune.shard.store_client import StoreClient

RUN_STATES = {"pause": RunState.PAUSED, "resume": RunState.OPEN}


async def apply_admin_action(store: StoreClient, request: AdminRequest) -> Message:
    try:
        if request.action in RUN_STATES:
            await store.call_ledger(Ledger.set_run_state, RUN_STATES[request.action])
        elif request.action == "finish":
            await store.call_ledger(Ledger.finish_run)
        elif request.action == "announce-next-run":
            if request.target:
                require_enrolment_url(request.target)
                require_no_credentials(request.target)
            await store.call_ledger(Ledger.announce_next_run, request.target)
        elif request.action == "drain-shard":
            await store.call_method(aggregation.DRAIN_SHARD, request.target)
        elif request.action == "revoke-phone":
            await store.call_ledger(Ledger.revoke_phone, _parse_phone_id(request.target))
        else:
            await store.call_ledger(Ledger.delete_phone_references, _parse_phone_id(request.target))
    except ConfigurationError as error:
        raise FrameError(str(error)) from error
    return Message()


def _parse_phone_id(text: str) -> bytes:
    try:
        return bytes.fromhex(text)
    except ValueError:
        raise FrameError(f"the phone ID {text!r} is not hexadecimal") from None
