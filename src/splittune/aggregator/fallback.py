"""Answers phones while no shard runs, and counts them, so that an autoscaler can start the first shard."""

import bisect
import contextlib
import math
import random
import ssl
import time
from collections.abc import Callable
from typing import NoReturn

from aiohttp import web

from splittune.aggregator.leadership import LEASE_KEY_PREFIX
from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.deployment_state import DeploymentState
from splittune.ledger.rotations import Rotation
from splittune.protocol.messages import Refusal, encode_message
from splittune.protocol.refusals import REFUSAL_RULES, draw_backoff_seconds
from splittune.run.keyring import Keyring
from splittune.shard.api import listener

HINT_RANGE_SECONDS = (20.0, 60.0)
"""About the start of a shard. The maximum is the default of `phone.max_wait_seconds`."""
COUNTED_SECONDS = 120.0
MAX_COUNTED_PHONE_COUNT = 100_000


class FallbackService:
    """Refuses every request with a hint. It reads no request's body, and sends nothing to the leader."""

    def __init__(
        self,
        keyring: Keyring,
        get_deployment: Callable[[], DeploymentState],
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._keyring = keyring
        self._get_deployment = get_deployment
        self._clock = clock
        self._rotations: tuple[Rotation, ...] = ()
        self._request_times: dict[bytes | str | None, float] = {}
        """By phone ID, or by the address of a phone without a credential. The latest is last."""

    async def serve_phones(self, host: str | None, port: int, ssl_context: ssl.SSLContext) -> NoReturn:
        application = web.Application()
        application.router.add_route("*", "/{path:.*}", self._answer_request)
        runner = await listener.start_listener(application, host, port, ssl_context, grace_seconds=0.25)
        try:
            await listener.enforce_connection_limits(runner)
        finally:
            await runner.cleanup()

    def defer_phone(self, token: str, address: str | None) -> float:
        """Return the hint in seconds. Only a valid token counts, so that a port scan starts no shard."""
        deployment = self._get_deployment()
        if any(key.startswith(LEASE_KEY_PREFIX) for key in deployment.metadata):
            return draw_backoff_seconds(0.0)
        if deployment.summary.rotations != self._rotations:
            self._rotations = deployment.summary.rotations
            self._keyring.apply_rotations(self._rotations)
        with contextlib.suppress(RefusalError):
            is_anonymous = self._keyring.is_known_enrolment_secret(token)
            key = address if is_anonymous else self._keyring.signer.authenticate_phone(token.split(".")[0])
            self._request_times.pop(key, None)
            self._request_times[key] = self._clock()
            if len(self._request_times) > MAX_COUNTED_PHONE_COUNT:
                del self._request_times[next(iter(self._request_times))]
        return random.uniform(*HINT_RANGE_SECONDS)

    def count_phones(self) -> int:
        """Count those refused in the last `COUNTED_SECONDS` while no shard had a lease. Thread-safe."""
        times = list(self._request_times.values())
        return len(times) - bisect.bisect_left(times, self._clock() - COUNTED_SECONDS)

    async def _answer_request(self, request: web.Request) -> web.Response:
        token = request.headers.get("Authorization", "").removeprefix("Bearer ")
        hint_seconds = self.defer_phone(token, request.remote)
        code = RefusalCode.STORE_UNAVAILABLE
        response = web.Response(
            body=encode_message(Refusal(code, math.ceil(1000 * hint_seconds), "this server is no shard")),
            status=REFUSAL_RULES[code].http_status,
            headers={"Retry-After": str(math.ceil(hint_seconds))},
        )
        # The phone's next connection may reach a shard.
        response.force_close()
        return response
