"""The requests that belong to one run."""

import functools
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from aiohttp import web

from splittune.codec.frames import get_max_frame_bytes
from splittune.codec.half_precision import count_half_precision_bytes
from splittune.config.data import SampleSettings
from splittune.config.phone import MAX_PIPELINE_DEPTH
from splittune.errors import FrameError, RefusalCode, RefusalError
from splittune.model.spec import ModelSpec
from splittune.protocol.messages import (
    AdmitRequest,
    JoinRequest,
    LeaveRequest,
    Message,
    StepRequest,
    UpdateRequest,
    decode_message,
)
from splittune.protocol.phone_ids import derive_phone_id
from splittune.protocol.runs import RunDescription
from splittune.shard.api.authentication import Authenticator, get_token
from splittune.shard.api.listener import mark_authenticated
from splittune.shard.api.membership_service import MembershipService
from splittune.shard.api.request_reader import RequestReader, get_body_size, read_body, watch_connection
from splittune.shard.api.response_writer import Handler, ResponseWriter
from splittune.shard.api.traffic_meter import TRAFFIC_METER_KEY, TrafficMeter
from splittune.shard.run_gate import MIN_STORE_WAIT_SECONDS
from splittune.shard.step.attempts import RequestName
from splittune.shard.step.service import StepService


class PhoneRoute(NamedTuple):
    """A request that needs a phone's credential, and belongs to no attempt."""

    path: str
    request_type: type[Message]
    handler: Callable[[bytes, Any], Awaitable[Message]]
    """Takes the phone's ID and the request."""
    payload_bytes: int = 0
    """Limit on the frames in the request."""


@dataclass(frozen=True, kw_only=True)
class RunApi:
    description: RunDescription
    spec: ModelSpec
    samples: SampleSettings
    is_proxied: bool
    authenticator: Authenticator
    reader: RequestReader
    writer: ResponseWriter
    traffic: TrafficMeter
    steps: StepService
    membership: MembershipService
    extra_routes: Sequence[PhoneRoute]

    async def answer_request(self, request: web.Request) -> web.Response:
        if (handler := self._handlers.get(request.match_info["name"])) is None:
            raise web.HTTPNotFound()
        request[TRAFFIC_METER_KEY] = self.traffic
        tracker = self.membership.gate.tracker
        if tracker.halt_reason and not tracker.deployment.halt_reason:
            # `HttpApi` has rechecked a halt of the deployment.
            await tracker.deployment.recheck_halt()
        return await self.writer.build_response(handler, request)

    @functools.cached_property
    def _handlers(self) -> dict[str, Handler]:
        routes = (
            PhoneRoute(
                "update", UpdateRequest, self.steps.updates.save_phone_update, self._max_gradient_bytes
            ),
            PhoneRoute("leave", LeaveRequest, self.membership.leave_run, self._max_gradient_bytes),
            *self.extra_routes,
        )
        return {
            "describe": self._handle_describe,
            "join": self._handle_join,
            "check": self._handle_check,
            "admit": self._handle_admit,
            "extend": self._handle_extend,
            "forward": functools.partial(self._handle_step, "forward"),
            "backward": functools.partial(self._handle_step, "backward"),
            **{route.path: functools.partial(self._handle_phone_route, route) for route in routes},
        }

    @property
    def _max_gradient_bytes(self) -> int:
        return get_max_frame_bytes(1, self.spec.phone_layout.value_count)

    @property
    def _max_row_count_list_bytes(self) -> int:
        return MAX_PIPELINE_DEPTH * self.samples.max_batch_token_count

    async def _handle_describe(self, request: web.Request) -> Message:
        self.authenticator.authorize_download(request)
        return self.description

    async def _handle_join(self, request: web.Request) -> Message:
        phone_id = await self.authenticator.identify_phone(request)
        if phone_id is not None:
            async with self.reader.receive_message(request, phone_id, JoinRequest) as message:
                if message.enrolment_key and derive_phone_id(message.enrolment_key) != phone_id:
                    raise FrameError("enrolment_key is not that of the credential's phone")
                return await self.membership.join_run(phone_id, message, None)
        async with self.reader.receive_anonymous_message(request, JoinRequest) as message:
            if message.enrolment_key is None:
                raise FrameError("enrolment_key must be set if the token is the enrolment secret")
            phone_id = derive_phone_id(message.enrolment_key)
            mark_authenticated(request, phone_id)
            try:
                self.authenticator.require_not_revoked(phone_id)
                return await self.membership.join_run(phone_id, message, get_token(request))
            except RefusalError as refusal:
                # Any key yields an ID, so only an enrolled one gets a phone's allowance of connections.
                mark_authenticated(request, phone_id, is_enrolled=False)
                raise self.membership.convert_join_refusal(refusal, message) from None

    async def _handle_check(self, request: web.Request) -> Message:
        self.authenticator.authenticate_phone(request)
        self.membership.gate.require_future_steps()
        self.membership.gate.tracker.require_current()
        return Message()

    async def _handle_admit(self, request: web.Request) -> Message:
        phone_id = self.authenticator.authenticate_phone(request)
        is_connected = watch_connection(request, is_proxied=self.is_proxied)
        payload_bytes = self._max_row_count_list_bytes
        async with self.reader.receive_message(request, phone_id, AdmitRequest, payload_bytes) as message:
            reply = await self.steps.grants.admit_steps(phone_id, message, is_connected, may_wait=True)
        return reply.refusal if reply.refusal and not reply.grants else reply

    async def _handle_extend(self, request: web.Request) -> Message:
        phone_id = self.authenticator.authenticate_phone(request)
        self.steps.attempts.extend_turns(phone_id, watch_connection(request, is_proxied=self.is_proxied))
        return Message()

    async def _handle_step(self, name: RequestName, request: web.Request) -> Message:
        phone_id = self.authenticator.authenticate_phone(request)
        attempt_id = bytes.fromhex(request.match_info["attempt_id"])
        is_connected = watch_connection(request, is_proxied=self.is_proxied)
        attempt = self.steps.attempts.claim_attempt(phone_id, attempt_id, name, is_connected)
        with self.steps.attempts.remove_on_error(attempt):
            max_frame_bytes = get_max_frame_bytes(attempt.context.layout.row_count, self.spec.hidden_size)
            audit_bytes = count_half_precision_bytes(self.samples.max_sample_tokens, self.spec.hidden_size)
            other_bytes = audit_bytes + self._max_gradient_bytes + self._max_row_count_list_bytes
            byte_count = get_body_size(request, max_frame_bytes + other_bytes)
            timeout_seconds = attempt.compute_upload_timeout(byte_count)
            message = decode_message(await read_body(request, byte_count, timeout_seconds), StepRequest)
            if len(message.frame) > max_frame_bytes:
                detail = f"the frame has {len(message.frame)} bytes; at most {max_frame_bytes}"
                raise RefusalError(RefusalCode.TOO_LARGE, detail)
        return await self.steps.handle_request(attempt, message)

    async def _handle_phone_route(self, route: PhoneRoute, request: web.Request) -> Message:
        phone_id = self.authenticator.authenticate_phone(request)
        async with (
            self.reader.receive_message(
                request, phone_id, route.request_type, route.payload_bytes
            ) as message,
            self.membership.gate.require_store_contact(MIN_STORE_WAIT_SECONDS),
        ):
            return await route.handler(phone_id, message)
