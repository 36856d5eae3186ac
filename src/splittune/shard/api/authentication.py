"""Checks a request's bearer token against the deployment's current secrets."""

from dataclasses import dataclass

from aiohttp import web

from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.rotations import SecretKind
from splittune.run.keyring import Keyring
from splittune.shard.api.listener import mark_authenticated
from splittune.shard.deployment_tracker import DeploymentTracker
from splittune.shard.refusals import build_retryable_refusal


def get_token(request: web.Request) -> str:
    return request.headers.get("Authorization", "").removeprefix("Bearer ")


@dataclass(frozen=True)
class Authenticator:
    """Accepts nothing before the shard's first view, since the secrets in `server.json` may be retired."""

    keyring: Keyring
    tracker: DeploymentTracker

    def require_secret(self, request: web.Request, kind: SecretKind) -> None:
        self.tracker.require_recent_view()
        if not self.keyring.is_valid_secret(kind, get_token(request)):
            raise RefusalError(RefusalCode.UNAUTHORIZED, f"the token is not this deployment's current {kind}")
        mark_authenticated(request)

    def authorize_download(self, request: web.Request) -> None:
        """Accept a credential, or a current enrolment secret. The bytes count as no phone's traffic."""
        self.tracker.require_recent_view()
        if not self.keyring.is_valid_secret(SecretKind.ENROLMENT_SECRET, get_token(request)):
            self._verify_credential(request, get_token(request).partition(".")[0])
        mark_authenticated(request)

    def authenticate_phone(self, request: web.Request) -> bytes:
        if not self.tracker.has_view:
            self.tracker.require_current()
        return self._verify_credential(request, get_token(request))

    async def identify_phone(self, request: web.Request) -> bytes | None:
        """Return the phone's ID, or None if the token is an enrolment secret, which may be retired."""
        self.tracker.require_recent_view()
        token = get_token(request)
        if self.keyring.is_known_enrolment_secret(token):
            mark_authenticated(request)
            return None
        credential, *proofs = token.split(".")
        if self.keyring.is_signing_key_retired(proofs):
            await self.tracker.refresh_view()
            if self.keyring.is_signing_key_retired(proofs):
                await self.tracker.halt_deployment("the store lacks a rotation of the signing key")
        return self._verify_credential(request, credential)

    def require_not_revoked(self, phone_id: bytes) -> None:
        if phone_id in self.tracker.revoked_phone_ids:
            raise RefusalError(RefusalCode.UNAUTHORIZED, "the phone is revoked")

    def _verify_credential(self, request: web.Request, credential: str) -> bytes:
        try:
            phone_id = self.keyring.signer.authenticate_phone(credential)
        except RefusalError as refusal:
            # The phone joins again. The hint limits its rate if that does not help.
            raise build_retryable_refusal(refusal.code, refusal.detail) from None
        self.require_not_revoked(phone_id)
        mark_authenticated(request, phone_id)
        return phone_id
