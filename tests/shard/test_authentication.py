import asyncio
from types import SimpleNamespace
from unittest import mock

from splittune.config.store import StoreSettings
from splittune.errors import RefusalCode
from splittune.ledger.rotations import SecretKind
from splittune.rpc.watermark import Watermark
from splittune.run.credentials import hash_secret
from splittune.run.directory import ServerConfiguration
from splittune.run.keyring import Keyring
from splittune.shard.api.authentication import Authenticator
from splittune.shard.deployment_tracker import DeploymentTracker
from tests.end_to_end.manual_phone import assert_refused


def build_request(token):
    return SimpleNamespace(headers={"Authorization": f"Bearer {token}"})


def test_shard_accepts_no_secret_of_its_files_before_it_has_read_the_store():
    secret_hash = hash_secret("secret").hex()
    configuration = ServerConfiguration(
        signing_key=b"key",
        enrolment_secret_hash=secret_hash,
        admin_secret_hash=secret_hash,
        store=StoreSettings(),
    )
    keyring = Keyring(configuration, b"run")
    authenticator = Authenticator(
        keyring, DeploymentTracker("a", mock.Mock(**{"leader.transport.watermark": Watermark()}), None)
    )
    for authenticate in (
        lambda: authenticator.require_secret(build_request("secret"), SecretKind.ADMIN_SECRET),
        lambda: authenticator.authenticate_phone(build_request(keyring.signer.issue_credential(bytes(16)))),
        lambda: asyncio.run(authenticator.identify_phone(build_request("secret"))),
        lambda: authenticator.authorize_download(build_request("secret")),
    ):
        assert_refused(RefusalCode.STORE_UNAVAILABLE, authenticate)
