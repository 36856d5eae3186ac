import asyncio
from types import SimpleNamespace
from unittest import mock

from splittune.config.store import StoreSettings
from splittune.errors import RefusalCode
from splittune.ledger.rotations import Rotation, SecretKind
from splittune.protocol.messages import JoinRequest
from splittune.rpc.watermark import Watermark
from splittune.run.credentials import hash_secret
from splittune.run.directory import ServerConfiguration
from splittune.run.keyring import Keyring
from splittune.shard.api.authentication import Authenticator
from splittune.shard.api.held_records import RecordChecker
from splittune.shard.deployment_tracker import DeploymentTracker
from tests.end_to_end.manual_phone import assert_refused
from tests.ledger.fixtures import LocalStoreClient, build_settings, open_new_run


def build_request(token):
    return SimpleNamespace(headers={"Authorization": f"Bearer {token}"})


def create_keyring():
    secret_hash = hash_secret("secret").hex()
    configuration = ServerConfiguration(
        signing_key=b"key",
        enrolment_secret_hash=secret_hash,
        admin_secret_hash=secret_hash,
        store=StoreSettings(),
    )
    return Keyring(configuration, b"run")


def test_shard_accepts_no_secret_of_its_files_before_it_has_read_the_store():
    keyring = create_keyring()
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


def test_proofs_from_a_log_with_a_repeated_salt_show_no_lost_rotation():
    keyring, later_keyring = create_keyring(), create_keyring()
    rotations = [Rotation(SecretKind.SIGNING_KEY, salt) for salt in (b"a", b"a", b"b", b"c")]
    keyring.apply_rotations(rotations[:2])
    assert not keyring.is_signing_key_retired(keyring.retirement_proofs)
    keyring.apply_rotations(rotations[:3])
    later_keyring.apply_rotations(rotations)
    assert keyring.is_signing_key_retired(later_keyring.retirement_proofs)


def test_token_without_retirement_proofs_needs_no_retirement_signature():
    keyring = create_keyring()
    with mock.patch.object(type(keyring.signer), "sign_retirement") as sign_retirement:
        assert not keyring.is_signing_key_retired([])
    sign_retirement.assert_not_called()


def test_credential_from_another_run_is_refused_and_halts_nothing(tmp_path):
    keyring = create_keyring()
    with open_new_run(build_settings(tmp_path)) as ledger:
        gate = mock.Mock(tracker=mock.AsyncMock(store=LocalStoreClient(ledger)), verify_stamps=lambda _: {})
        joining = RecordChecker(keyring, keyring.signer, gate).resume_phone(
            b"other", JoinRequest(b"", None, 1)
        )
        assert_refused(RefusalCode.UNAUTHORIZED, asyncio.run, joining)
    gate.tracker.halt_run.assert_not_called()
