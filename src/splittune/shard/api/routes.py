"""The HTTP routes of a shard: those of the deployment, and the dispatch to its runs."""

import functools
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from aiohttp import web

from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.rotations import SecretKind
from splittune.protocol.messages import PATH_PREFIX, PROTOCOL_VERSION, AdminRequest, Message, WithdrawRequest
from splittune.protocol.phone_ids import derive_phone_id
from splittune.protocol.runs import RunsRequest
from splittune.shard.api.admin_service import apply_admin_action
from splittune.shard.api.authentication import Authenticator, get_token
from splittune.shard.api.deployment_service import DeploymentService
from splittune.shard.api.package_files import FILE_ROUTE, PackageFileService
from splittune.shard.api.request_reader import RequestReader, read_message
from splittune.shard.api.response_writer import Handler, ResponseWriter, remove_optional_headers
from splittune.shard.api.run_routes import RunApi
from splittune.shard.refusals import build_retryable_refusal
from splittune.shard.store_client import StoreClient

RUN_ROUTES = (
    PATH_PREFIX + "/{run_id:[0-9a-f]{32}}/{name:forward|backward}/{attempt_id:[0-9a-f]{16}}",
    PATH_PREFIX + "/{run_id:[0-9a-f]{32}}/{name:(?!forward|backward)[a-z/]+}",
)


@dataclass(frozen=True, kw_only=True)
class HttpApi:
    url_path: str
    """Of the shard's URL. A proxy may pass it on or remove it."""
    authenticator: Authenticator
    admin_store: StoreClient
    """Phones' requests cannot fill its queue."""
    reader: RequestReader
    writer: ResponseWriter
    deployment: DeploymentService
    package_files: PackageFileService
    find_run: Callable[[bytes], RunApi | None]
    _pending_counts: Counter[tuple[str, str]] = field(default_factory=Counter)
    """Of the runs' requests that are being handled, by `Authorization` header and path after the run's ID."""

    def build_application(self) -> web.Application:
        handlers: dict[str, Handler] = {
            f"{PATH_PREFIX}/ping": self._handle_ping,
            f"{PATH_PREFIX}/runs": self._handle_runs,
            f"{PATH_PREFIX}/withdraw": self._handle_withdraw,
            f"{PATH_PREFIX}/admin": self._handle_admin,
            f"/v{{version:[1-{PROTOCOL_VERSION - 1}]}}/{{path:.*}}": self._refuse_old_protocol,
        }
        application = web.Application()
        for prefix in {"", self.url_path}:
            for path in RUN_ROUTES:
                application.router.add_post(prefix + path, self._answer_run_request)
            for path, handler in handlers.items():
                application.router.add_post(
                    prefix + path, functools.partial(self.writer.build_response, handler)
                )
            application.router.add_get(prefix + FILE_ROUTE, self.package_files.serve_file, allow_head=False)
        application.on_response_prepare.append(remove_optional_headers)
        return application

    async def _answer_run_request(self, request: web.Request) -> web.Response:
        run_id = request.match_info["run_id"]
        key = (request.headers.get("Authorization", ""), request.path.rpartition(f"{run_id}/")[2])
        self._pending_counts[key] += 1
        try:
            await self._recheck_halt()
            if run := self.find_run(bytes.fromhex(run_id)):
                return await run.answer_request(request)
            return await self.writer.build_response(self._refuse_unserved_run, request)
        finally:
            self._pending_counts[key] -= 1
            if not self._pending_counts[key]:
                del self._pending_counts[key]

    async def _recheck_halt(self) -> None:
        if self.deployment.tracker.halt_reason:
            await self.deployment.tracker.recheck_halt()

    async def _refuse_unserved_run(self, request: web.Request) -> Message:
        await self.authenticator.identify_phone(request)
        raise await self.deployment.build_unserved_refusal(bytes.fromhex(request.match_info["run_id"]))

    async def _handle_ping(self, request: web.Request) -> Message:
        path = request.query.get("pending")
        if path is not None and (request.headers.get("Authorization", ""), path) not in self._pending_counts:
            raise build_retryable_refusal(RefusalCode.ATTEMPT_EXPIRED, "no such request is pending")
        return Message()

    async def _refuse_old_protocol(self, request: web.Request) -> Message:
        # Clients of all earlier versions stop on this code and print its detail.
        raise RefusalError(
            RefusalCode.UNAUTHORIZED,
            f"the client uses wire protocol {request.match_info['version']}, "
            f"and this shard serves {PROTOCOL_VERSION}; upgrade the client",
        )

    async def _handle_runs(self, request: web.Request) -> Message:
        await self._recheck_halt()
        phone_id = await self.authenticator.identify_phone(request)
        async with (
            self.reader.receive_anonymous_message(request, RunsRequest)
            if phone_id is None
            else self.reader.receive_message(request, phone_id, RunsRequest)
        ) as message:
            proven_id = derive_phone_id(message.enrolment_key) if message.enrolment_key else None
            return await self.deployment.list_runs(proven_id, message.held_runs, get_token(request))

    async def _handle_withdraw(self, request: web.Request) -> Message:
        await self._recheck_halt()
        if await self.authenticator.identify_phone(request) is not None:
            raise RefusalError(RefusalCode.UNAUTHORIZED, "the token of `withdraw` is the enrolment secret")
        async with self.reader.receive_anonymous_message(request, WithdrawRequest) as message:
            return await self.deployment.withdraw_phone(derive_phone_id(message.enrolment_key))

    async def _handle_admin(self, request: web.Request) -> Message:
        self.authenticator.require_secret(request, SecretKind.ADMIN_SECRET)
        message = await read_message(request, AdminRequest)
        return await apply_admin_action(self.admin_store, message)
