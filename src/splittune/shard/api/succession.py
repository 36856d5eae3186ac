"""Leads the phones of earlier runs, which still ask at this shard's address, to this run."""

import dataclasses
from dataclasses import dataclass

from aiohttp import web

from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.rotations import SecretKind
from splittune.protocol.enrolment_file import ENROLMENT_FILE_NAME, encode_enrolment_file
from splittune.protocol.messages import JoinReply, ShardAddress
from splittune.run.directory import RunDirectory
from splittune.shard.api.authentication import Authenticator, get_token
from splittune.shard.api.package_files import convert_download_refusal
from splittune.shard.run_gate import RunGate


@dataclass(frozen=True)
class SuccessionService:
    run: RunDirectory
    address: ShardAddress
    authenticator: Authenticator
    gate: RunGate

    def build_closure_reply(self, manifest_digest: bytes) -> JoinReply | None:
        """Return the reply to a `join` for an earlier run, or None for any other."""
        if manifest_digest.hex() not in self.run.bundle.manifest.previous_runs.values():
            return None
        own_url = f"{self.address.url.rstrip('/')}/{ENROLMENT_FILE_NAME}"
        url = self.run.server_configuration.enrolment_url or own_url
        return JoinReply([self.address], None, is_run_closed=True, next_run_url=url)

    def report_closure_or_raise(self, refusal: RefusalError, manifest_digest: bytes) -> JoinReply:
        """A phone that may not enrol must still learn that the run has closed, so that it erases its text."""
        is_own_run = manifest_digest == self.run.bundle.manifest_digest
        if not (refusal.code is RefusalCode.UNAUTHORIZED and is_own_run and self.gate.is_run_closed):
            raise refusal
        url = self.gate.tracker.view.next_run_url or None
        return JoinReply([self.address], None, is_run_closed=True, next_run_url=url)

    def require_known_run(self, run_id: bytes) -> None:
        manifest = self.run.bundle.manifest
        if run_id.hex() not in (manifest.run_id, *manifest.previous_runs):
            raise RefusalError(RefusalCode.UNAUTHORIZED, f"this shard does not serve the run {run_id.hex()}")

    async def serve_enrolment_file(self, request: web.Request) -> web.Response:
        """The file repeats the request's secret, so it reveals no newer one."""
        if not get_token(request):
            raise web.HTTPUnauthorized(headers={"WWW-Authenticate": "Bearer"})
        try:
            self.authenticator.require_secret(request, SecretKind.ENROLMENT_SECRET)
        except RefusalError as refusal:
            raise convert_download_refusal(refusal) from None
        bundle = dataclasses.replace(self.run.bundle, enrolment_secret=get_token(request))
        return web.Response(body=encode_enrolment_file(bundle, self.run.server_configuration.package_urls))
