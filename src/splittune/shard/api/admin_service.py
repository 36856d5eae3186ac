"""Operator actions on a run."""

from collections.abc import Iterable

from splittune.errors import ConfigurationError, FrameError
from splittune.protocol.enrolment_file import require_enrolment_url, require_no_credentials
from splittune.protocol.messages import AdminRequest, Message
from splittune.shard.store_client import StoreClient
from splittune.store.records import RunState

RUN_STATES = {"pause": RunState.PAUSED, "resume": RunState.OPEN}


async def apply_admin_action(
    store: StoreClient, request: AdminRequest, previous_runs: Iterable[str] = ()
) -> Message:
    ledger = store.ledger
    try:
        if request.action in RUN_STATES:
            await store.call_ledger(ledger.set_run_state, RUN_STATES[request.action])
        elif request.action == "finish":
            await store.call_ledger(ledger.finish_run)
        elif request.action == "announce-next-run":
            if request.target:
                require_enrolment_url(request.target)
                require_no_credentials(request.target)
            await store.call_ledger(ledger.announce_next_run, request.target)
        elif request.action == "drain-shard":
            await store.call_ledger(ledger.drain_shard, request.target)
        elif request.action == "revoke-phone":
            previous_run_ids = list(map(bytes.fromhex, previous_runs))
            await store.call_ledger(ledger.revoke_phone, _parse_phone_id(request.target), previous_run_ids)
        else:
            await store.call_ledger(ledger.delete_phone_references, _parse_phone_id(request.target))
    except ConfigurationError as error:
        raise FrameError(str(error)) from error
    return Message()


def _parse_phone_id(text: str) -> bytes:
    try:
        return bytes.fromhex(text)
    except ValueError:
        raise FrameError(f"the phone ID {text!r} is not hexadecimal") from None
