"""Operator actions on a run or its deployment."""

from splittune.errors import ConfigurationError, FrameError
from splittune.ledger.operations.routing import apply_in_order
from splittune.ledger.ordering import CommandOrder
from splittune.protocol import aggregation
from splittune.protocol.messages import AdminReply, AdminRequest
from splittune.run.admin_actions import DRAIN_ACTION, select_operation
from splittune.shard.store_client import StoreClient


async def apply_admin_action(store: StoreClient, request: AdminRequest) -> AdminReply:
    order = CommandOrder(request.command_id, request.previous_command_id)
    try:
        if request.action == DRAIN_ACTION:
            return AdminReply(await store.call_method(aggregation.DRAIN_SHARD, (order, request.target)))
        operation, arguments = select_operation(request)
        encoded = operation.encode_arguments(request.run_id, arguments)
        return AdminReply(await store.call_ledger(apply_in_order, order, operation.name, encoded))
    except ConfigurationError as error:
        raise FrameError(str(error)) from error
