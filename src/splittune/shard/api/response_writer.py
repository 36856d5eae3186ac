"""Turns replies and refusals into HTTP responses, and accounts for their bytes and hints."""

import math
import time
from collections.abc import Awaitable, Callable

from aiohttp import web
from msgspec.structs import replace

from splittune.errors import FrameError, RefusalCode, RefusalError
from splittune.monitoring import create_counters
from splittune.protocol.messages import (
    MAX_REPLY_BYTES_HEADER,
    REPLY_TOO_LARGE_STATUS,
    AdmitReply,
    Message,
    Refusal,
    StepReply,
    UpdateReply,
    encode_message,
)
from splittune.protocol.refusals import REFUSAL_RULES
from splittune.shard.drain import DrainState
from splittune.shard.outage import OutageTimer
from splittune.shard.refusals import build_refusal_message

COUNTER_NAMES = (
    "uplink_body_bytes_total",
    "downlink_body_bytes_total",
    *(f"refusals_total:{code}" for code in RefusalCode),
)

Handler = Callable[[web.Request], Awaitable[Message]]
"""It raises a refusal, or returns it as a `Refusal`."""


class ResponseWriter:
    def __init__(self, drain: DrainState, outage: OutageTimer) -> None:
        self._outage = outage
        self._drain = drain
        self._counters = create_counters(COUNTER_NAMES)

    def collect_metrics(self) -> dict[str, float]:
        return dict(self._counters)

    async def build_response(self, handler: Handler, request: web.Request) -> web.Response:
        try:
            reply = await handler(request)
        except (RefusalError, FrameError) as error:
            reply = build_refusal_message(error)
        reply = self._apply_outage_hint(reply)
        self._record_reply(reply)
        body = encode_message(reply)
        self._counters["uplink_body_bytes_total"] += request.content.total_bytes
        max_reply_bytes = request.headers.get(MAX_REPLY_BYTES_HEADER, "")
        if max_reply_bytes.isdecimal() and len(body) > int(max_reply_bytes):
            return web.Response(status=REPLY_TOO_LARGE_STATUS)
        self._counters["downlink_body_bytes_total"] += len(body)
        if not isinstance(reply, Refusal):
            return web.Response(body=body)
        hint_seconds = math.ceil(reply.retry_after_milliseconds / 1000)
        headers = {"Retry-After": str(hint_seconds)} if hint_seconds else None
        return web.Response(body=body, status=REFUSAL_RULES[reply.code].http_status, headers=headers)

    def _apply_outage_hint(self, reply: Message) -> Message:
        """Any component may refuse because of an outage, but only the timer knows the outage's duration."""
        if isinstance(reply, UpdateReply) and reply.refusal is not None:
            return replace(reply, refusal=self._apply_outage_hint(reply.refusal))
        if isinstance(reply, Refusal) and (hint_seconds := self._outage.draw_hint(reply.code)):
            return replace(reply, retry_after_milliseconds=math.ceil(1000 * hint_seconds))
        return reply

    def _record_reply(self, reply: Message | None) -> None:
        """Count the refusals in `reply`, and record when its hints end."""
        hint_milliseconds = None
        match reply:
            case Refusal():
                self._counters[f"refusals_total:{reply.code}"] += 1
                hint_milliseconds = reply.retry_after_milliseconds
            case AdmitReply():
                self._record_reply(reply.refusal)
                hint_milliseconds = reply.next_step_delay_milliseconds
            case UpdateReply():
                self._record_reply(reply.refusal)
            case StepReply():
                self._record_reply(reply.admission)
                self._record_reply(reply.update)
        if hint_milliseconds:
            self._drain.record_hint(hint_milliseconds / 1000, time.monotonic())


async def remove_optional_headers(request: web.Request, response: web.StreamResponse) -> None:
    for name in ("Server", "Date", "Content-Type"):
        response.headers.popall(name, None)
