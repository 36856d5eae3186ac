"""Operator actions on a run or its deployment."""

from splittune.errors import ConfigurationError, FrameError
from splittune.protocol import aggregation
from splittune.protocol.messages import AdminRequest, Message
from splittune.run.admin_actions import DRAIN_ACTION, select_operation
from splittune.shard.store_client import StoreClient


async def apply_admin_action(store: StoreClient, request: AdminRequest) -> Message:
    try:
        if request.action == DRAIN_ACTION:
            await store.call_method(aggregation.DRAIN_SHARD, request.target)
        else:
            operation, arguments = select_operation(request)
            await store.select_run(request.run_id).call_ledger(operation, *arguments)
    except ConfigurationError as error:
        raise FrameError(str(error)) from error
    return Message()
