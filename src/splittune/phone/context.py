"""The resources that all parts of a session share."""

from collections.abc import Callable
from dataclasses import dataclass

from splittune.config.phone import PhoneSettings
from splittune.phone.client.retry_policy import RetryPolicy
from splittune.phone.client.shard_client import ShardClient
from splittune.phone.data.batches import Sample
from splittune.phone.data.dataset import list_samples
from splittune.phone.history import HistoryWriter
from splittune.phone.hooks import PhoneHooks
from splittune.phone.observer import ProgressObserver
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.state.phone_state import PhoneState
from splittune.phone.state.records import BatchText
from splittune.phone.state.references import BatchReferences
from splittune.phone.state.run import PhoneRun
from splittune.phone.step.marking import PhraseMarker
from splittune.phone.step.plan import StepPlan
from splittune.phone.workers import Workers
from splittune.protocol.messages import Message, MessageType


@dataclass(frozen=True, kw_only=True)
class SessionContext:
    """The threads of `workers` use only `runtime` and `hooks`."""

    runtime: PhoneRuntime
    settings: PhoneSettings
    hooks: PhoneHooks
    observer: ProgressObserver
    state: PhoneState
    run: PhoneRun
    plan: StepPlan
    marker: PhraseMarker
    references: BatchReferences
    history: HistoryWriter
    client: ShardClient
    retries: RetryPolicy
    workers: Workers
    enrolment_token: str | None
    listed_urls: tuple[str, ...]
    report_sent_batch: Callable[[bytes], None]
    """Tells the app before a batch is first sent. An exception prevents the request."""

    @property
    def attempt_key(self) -> bytes:
        return self.state.identity.derive_key(b"attempts" + self.run.run_id)

    def build_samples(self, text: BatchText) -> list[Sample]:
        samples = list_samples(text.segments, self.run.record.samples)
        return [[self.runtime.spec.bos_token_id, *token_ids] for token_ids in samples]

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
        self.state.require_current()
        progress = self.run.progress
        assert progress.enrolment is not None
        url, token = progress.shards[0].url, progress.enrolment.credential
        return await self.client.send_request(
            url, path, message, reply_type, token=token, step_count=step_count, on_progress=on_progress
        )
