"""The resources that all parts of a session share."""

from collections.abc import Callable
from dataclasses import dataclass

from splittune.config.phone import PhoneSettings
from splittune.phone.client.shard_client import ShardClient
from splittune.phone.history import HistoryWriter
from splittune.phone.hooks import PhoneHooks
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.state.directory import PhoneState
from splittune.phone.state.references import BatchReferences
from splittune.phone.workers import Workers
from splittune.protocol.messages import Message, MessageType


@dataclass(frozen=True, kw_only=True)
class SessionContext:
    """Only the session's event loop uses `state`, `references`, `history` and `client`."""

    runtime: PhoneRuntime
    settings: PhoneSettings
    hooks: PhoneHooks
    state: PhoneState
    references: BatchReferences
    history: HistoryWriter
    client: ShardClient
    workers: Workers
    enrolment_token: str | None = None
    report_sent_batch: Callable[[bytes], None] = lambda batch_id: None
    """Called before a batch is added to `state.sent_batches`. An exception prevents its request."""

    async def call_shard(
        self,
        path: str,
        message: Message,
        reply_type: type[MessageType],
        *,
        step_count: int | None = None,
        on_progress: Callable[[int], None] | None = None,
    ) -> MessageType:
        """`ShardClient.send_request` to the shard that `join` selected, with the phone's credential."""
        progress = self.state.progress
        assert progress.enrolment is not None
        return await self.client.send_request(
            progress.shards[0].url,
            path,
            message,
            reply_type,
            token=progress.enrolment.credential,
            step_count=step_count,
            on_progress=on_progress,
        )
