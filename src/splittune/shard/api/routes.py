"""The HTTP routes of a shard."""

import functools
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from aiohttp import web

from splittune.codec.frames import get_max_frame_bytes
from splittune.codec.half_precision import count_half_precision_bytes
from splittune.config.data import SampleSettings
from splittune.config.phone import MAX_PIPELINE_DEPTH
from splittune.errors import FrameError, RefusalCode, RefusalError
from splittune.ledger.rotations import SecretKind
from splittune.model.spec import ModelSpec
from splittune.protocol.enrolment_file import ENROLMENT_FILE_NAME
from splittune.protocol.messages import (
    PATH_PREFIX,
    PROTOCOL_VERSION,
    AdminRequest,
    AdmitRequest,
    JoinRequest,
    LeaveRequest,
    Message,
    StepRequest,
    UpdateRequest,
    WithdrawRequest,
    decode_message,
)
from splittune.run.credentials import derive_phone_id
from splittune.shard.api.admin_service import apply_admin_action
from splittune.shard.api.authentication import Authenticator, get_token
from splittune.shard.api.listener import mark_authenticated
from splittune.shard.api.membership_service import MembershipService
from splittune.shard.api.package_files import FILE_ROUTE, PackageFileService
from splittune.shard.api.request_reader import (
    RequestReader,
    get_body_size,
    read_body,
    read_message,
    watch_connection,
)
from splittune.shard.api.response_writer import Handler, ResponseWriter, remove_optional_headers
from splittune.shard.api.succession import SuccessionService
from splittune.shard.refusals import build_retryable_refusal
from splittune.shard.step.attempts import RequestName
from splittune.shard.step.service import StepService
from splittune.shard.store_client import StoreClient

ATTEMPT_PATTERN = "{attempt_id:[0-9a-f]{16}}"


class PhoneRoute(NamedTuple):
    """A request that needs a phone's credential, and belongs to no attempt."""

    path: str
    request_type: type[Message]
    handler: Callable[[bytes, Any], Awaitable[Message]]
    """Takes the phone's ID and the request."""
    payload_bytes: int = 0
    """Limit on the frames in the request."""


@dataclass(frozen=True, kw_only=True)
class HttpApi:
    spec: ModelSpec
    samples: SampleSettings
    url_path: str
    """Of the shard's URL. A proxy may pass it on or remove it."""
    authenticator: Authenticator
    admin_store: StoreClient
    """Phones' requests cannot fill its queue."""
    reader: RequestReader
    writer: ResponseWriter
    steps: StepService
    membership: MembershipService
    package_files: PackageFileService
    succession: SuccessionService
    _pending_counts: Counter[tuple[str, str]] = field(default_factory=Counter)
    """Of the requests that are being handled, by `Authorization` header and path after `PATH_PREFIX`."""

    def build_application(self, extra_routes: Sequence[PhoneRoute] = ()) -> web.Application:
        handlers: dict[str, Handler] = {
            "ping": self._handle_ping,
            "join": self._handle_join,
            "withdraw": self._handle_withdraw,
            "check": self._handle_check,
            "admit": self._handle_admit,
            "extend": self._handle_extend,
            f"forward/{ATTEMPT_PATTERN}": functools.partial(self._handle_step, "forward"),
            f"backward/{ATTEMPT_PATTERN}": functools.partial(self._handle_step, "backward"),
            "admin": self._handle_admin,
        }
        for route in (
            PhoneRoute(
                "update", UpdateRequest, self.steps.updates.save_phone_update, self._max_gradient_bytes
            ),
            PhoneRoute("leave", LeaveRequest, self.membership.leave_run, self._max_gradient_bytes),
            *extra_routes,
        ):
            handlers[route.path] = functools.partial(self._handle_phone_route, route)
        handlers = {f"{PATH_PREFIX}/{path}": handler for path, handler in handlers.items()}
        handlers["/v{version:[123]}/{path:.*}"] = self._refuse_old_protocol
        application = web.Application()
        for prefix in {"", self.url_path}:
            for path, handler in handlers.items():
                respond = functools.partial(self._track_request, handler)
                application.router.add_post(prefix + path, respond)
            application.router.add_get(prefix + FILE_ROUTE, self.package_files.serve_file, allow_head=False)
            application.router.add_get(
                f"{prefix}/{ENROLMENT_FILE_NAME}", self.succession.serve_enrolment_file
            )
        application.on_response_prepare.append(remove_optional_headers)
        return application

    @property
    def _max_gradient_bytes(self) -> int:
        return get_max_frame_bytes(1, self.spec.phone_layout.value_count)

    @property
    def _max_row_count_list_bytes(self) -> int:
        return MAX_PIPELINE_DEPTH * self.samples.max_batch_token_count

    async def _track_request(self, handler: Handler, request: web.Request) -> web.Response:
        key = (request.headers.get("Authorization", ""), request.path.rpartition(f"{PATH_PREFIX}/")[2])
        self._pending_counts[key] += 1
        try:
            return await self.writer.build_response(handler, request)
        finally:
            self._pending_counts[key] -= 1
            if not self._pending_counts[key]:
                del self._pending_counts[key]

    async def _handle_ping(self, request: web.Request) -> Message:
        path = request.query.get("pending")
        if path is not None and (request.headers.get("Authorization", ""), path) not in self._pending_counts:
            raise build_retryable_refusal(RefusalCode.ATTEMPT_EXPIRED, "no such request is pending")
        return Message()

    async def _refuse_old_protocol(self, request: web.Request) -> Message:
        # Clients of versions 1 to 3 stop on this code and print its detail.
        raise RefusalError(
            RefusalCode.UNAUTHORIZED,
            f"the client uses wire protocol {request.match_info['version']}, "
            f"and this shard serves {PROTOCOL_VERSION}; upgrade the client",
        )

    async def _handle_join(self, request: web.Request) -> Message:
        phone_id = await self.authenticator.authenticate_join(request)
        async with (
            self.reader.receive_anonymous_message(request, JoinRequest)
            if phone_id is None
            else self.reader.receive_message(request, phone_id, JoinRequest)
        ) as message:
            if phone_id is not None and message.enrolment_key is None:
                return await self.membership.join_run(phone_id, message, None)
            if phone_id is not None or message.enrolment_key is None:
                raise FrameError("enrolment_key must be set if and only if the token is the enrolment secret")
            if reply := self.succession.build_closure_reply(message.manifest_digest):
                return reply
            phone_id = derive_phone_id(message.enrolment_key)
            mark_authenticated(request, phone_id)
            try:
                self.authenticator.require_not_revoked(phone_id)
                return await self.membership.join_run(phone_id, message, get_token(request))
            except RefusalError as refusal:
                # Any key yields an ID, so only an enrolled one gets a phone's allowance of connections.
                mark_authenticated(request, phone_id, is_enrolled=False)
                return self.succession.report_closure_or_raise(refusal, message.manifest_digest)

    async def _handle_withdraw(self, request: web.Request) -> Message:
        if await self.authenticator.authenticate_join(request) is not None:
            raise RefusalError(RefusalCode.UNAUTHORIZED, "the token of `withdraw` is the enrolment secret")
        async with self.reader.receive_anonymous_message(request, WithdrawRequest) as message:
            self.succession.require_known_run(message.run_id)
            await self.membership.withdraw_phone(derive_phone_id(message.enrolment_key))
        return Message()

    async def _handle_check(self, request: web.Request) -> Message:
        self.authenticator.authenticate_phone(request)
        self.membership.gate.require_future_steps()
        return Message()

    async def _handle_admit(self, request: web.Request) -> Message:
        phone_id = self.authenticator.authenticate_phone(request)
        is_connected = watch_connection(request, is_proxied=bool(self.url_path))
        payload_bytes = self._max_row_count_list_bytes
        async with self.reader.receive_message(request, phone_id, AdmitRequest, payload_bytes) as message:
            reply = await self.steps.grants.admit_steps(phone_id, message, is_connected, may_wait=True)
        return reply.refusal if reply.refusal and not reply.grants else reply

    async def _handle_extend(self, request: web.Request) -> Message:
        phone_id = self.authenticator.authenticate_phone(request)
        self.steps.attempts.extend_turns(phone_id, watch_connection(request, is_proxied=bool(self.url_path)))
        return Message()

    async def _handle_step(self, name: RequestName, request: web.Request) -> Message:
        phone_id = self.authenticator.authenticate_phone(request)
        attempt_id = bytes.fromhex(request.match_info["attempt_id"])
        is_connected = watch_connection(request, is_proxied=bool(self.url_path))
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
        async with self.reader.receive_message(
            request, phone_id, route.request_type, route.payload_bytes
        ) as message:
            return await route.handler(phone_id, message)

    async def _handle_admin(self, request: web.Request) -> Message:
        self.authenticator.require_secret(request, SecretKind.ADMIN_SECRET)
        message = await read_message(request, AdminRequest)
        return await apply_admin_action(self.admin_store, message)
