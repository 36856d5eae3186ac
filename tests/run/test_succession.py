"""What `init --after` carries over, and concurrent rotations."""

import pytest
import torch

from splittune.cli.init import _read_previous_run
from splittune.cli.main import build_parser
from splittune.config.store_url import get_store_directory
from splittune.errors import ConfigurationError, RefusalError, SplittuneError
from splittune.files import lock_directory
from splittune.ledger.opening import open_ledger
from splittune.ledger.records import EnrolmentPolicy, Revocation, RevokedPhone, RunState
from splittune.ledger.rotations import SecretKind
from splittune.run import rotation
from splittune.run.credentials import hash_secret
from splittune.run.directory import RunDirectory
from splittune.run.initialization import initialize_run
from splittune.run.keyring import list_valid_values
from splittune.run.rotation import require_tokens, retire_previous_values, rotate_secret
from tests.ledger.fixtures import RUN_ID, build_settings, copy_store, create_small_run
from tests.model.test_tokenizer import create_run
from tests.tiny_models import create_tiny_model

KIND = SecretKind.ENROLMENT_SECRET
ABSENT = RevokedPhone(phone_id=b"absent", token_id=b"token")


@pytest.fixture
def run(tmp_path):
    create_tiny_model("gpt2", tmp_path / "model")
    return create_run(tmp_path)


@pytest.fixture
def ledger(tmp_path):
    """That of a run which follows one with the phone `ABSENT`."""
    policy = EnrolmentPolicy(rotations=(), revoked_phones=[], former_phones=[ABSENT])
    create_small_run(build_settings(tmp_path), policy=policy)
    with open_ledger(build_settings(tmp_path), RUN_ID) as opened:
        yield opened


def get_store_path(run):
    return get_store_directory(run.ledger_access.store.url)


def seal_run(run):
    with run.open_ledger() as ledger:
        ledger.set_run_state(RunState.DRAINING)
        assert ledger.seal_run() is RunState.SEALED


def assert_only_the_stored_secret_is_valid(run):
    with run.open_ledger() as ledger:
        values = list_valid_values(ledger.list_rotations(), KIND)
    assert values == [hash_secret(RunDirectory(run.path).bundle.enrolment_secret)]


@pytest.mark.parametrize("change_secret", [require_tokens, lambda run: rotate_secret(run, KIND)])
def test_next_run_is_refused_until_a_lost_rotation_is_repeated(run, change_secret):
    seal_run(run)
    copy_store(get_store_path(run), run.path / "backup")
    change_secret(run)
    copy_store(run.path / "backup", get_store_path(run))
    with pytest.raises(ConfigurationError, match="old copy"):
        _read_previous_run(run.path)
    change_secret(RunDirectory(run.path))
    assert len(_read_previous_run(run.path).policy.rotations) == 1


def test_next_run_with_an_initial_adapter_does_not_read_damaged_weights(run, monkeypatch):
    seal_run(run)
    weights = torch.tensor(_read_previous_run(run.path).weights)
    for path in get_store_path(run).glob("*/blobs/*"):
        path.write_bytes(bytes(path.stat().st_size))
    monkeypatch.setattr("splittune.run.initialization.load_initial_adapter", lambda spec, path: weights)
    with pytest.raises(SplittuneError, match="damaged"):
        _read_previous_run(run.path)

    adapter_path = run.path / "export"
    created = initialize_run(
        run.path.with_name("next"),
        run.bundle.manifest.settings,
        run.server_configuration.store,
        shard_urls=run.bundle.shard_urls,
        initial_adapter=adapter_path,
        previous=_read_previous_run(run.path, adapter_path),
    )
    with created.open_ledger() as ledger:
        assert ledger.read_adapters().weights == pytest.approx(weights.numpy(), abs=1e-6)


def test_next_run_is_refused_after_a_halt(run):
    with run.open_ledger() as ledger:
        ledger.halt_run("test")
    with pytest.raises(ConfigurationError, match="may lack revocations"):
        _read_previous_run(run.path)


def test_revocations_of_a_whole_fleet_are_carried_over(tmp_path):
    revoked = [
        RevokedPhone(phone_id=index.to_bytes(16), token_id=index.to_bytes(16) if index % 2 else None)
        for index in range(40_000)
    ]
    create_small_run(build_settings(tmp_path), policy=EnrolmentPolicy(rotations=(), revoked_phones=revoked))
    with open_ledger(build_settings(tmp_path), RUN_ID) as ledger:
        assert set(ledger.read_enrolment_policy().revoked_phones) == set(revoked)


def test_rotation_during_another_is_refused(run, monkeypatch):
    create_value = rotation._create_value

    def rotate_after_creation(*arguments):
        monkeypatch.undo()
        value = create_value(*arguments)
        with pytest.raises(ConfigurationError, match="another process"):
            rotate_secret(run, KIND)
        return value

    monkeypatch.setattr(rotation, "_create_value", rotate_after_creation)
    rotate_secret(run, KIND)
    assert_only_the_stored_secret_is_valid(run)


@pytest.mark.parametrize("is_token_taken", [False, True])
def test_phone_of_an_earlier_run_can_be_revoked_before_it_returns(ledger, is_token_taken):
    if is_token_taken:
        ledger.enrol_phone(b"reinstalled", token_id=b"token")
    for _ in range(2):
        ledger.revoke_phone(b"absent")
    policy = ledger.read_enrolment_policy()
    assert policy.revoked_phones == [
        RevokedPhone(phone_id=b"absent", token_id=None if is_token_taken else b"token")
    ]
    assert ABSENT not in policy.former_phones
    assert ledger.enrol_phone(b"absent").is_revoked
    with pytest.raises(ConfigurationError, match="no such phone"):
        ledger.revoke_phone(b"misspelled")


@pytest.mark.parametrize("phone_id", [b"absent", b"unknown"])
def test_withdrawal_revokes_a_phone_that_has_not_enrolled(ledger, phone_id):
    progress = ledger.read_status().progress
    for _ in range(2):
        ledger.withdraw_phone(phone_id)
    assert ledger.list_revocations() == [Revocation(phone_id=phone_id, is_revoked=True)]
    assert ledger.enrol_phone(phone_id, planned_token_count=100).is_revoked
    assert ledger.read_status().progress == progress
    assert not ledger.enrol_phone(b"opted in again", token_id=b"token").is_revoked
    assert ledger.read_enrolment_policy().revoked_phones == []


def test_withdrawal_before_enrolment_does_not_protect_a_token_from_revocation(ledger):
    ledger.withdraw_phone(b"absent")
    ledger.revoke_phone(b"absent")
    assert ledger.read_enrolment_policy().revoked_phones == [ABSENT]


def test_withdrawal_limit_refuses_only_unknown_phones(ledger, monkeypatch):
    monkeypatch.setattr("splittune.ledger.operations.enrolment.MAX_WITHDRAWN_PHONE_COUNT", 1)
    ledger.enrol_phone(b"enrolled")
    for phone_id in (b"unknown", b"absent", b"enrolled", b"unknown"):
        ledger.withdraw_phone(phone_id)
        assert ledger.read_phone(phone_id).is_revoked
    with pytest.raises(RefusalError, match="never enrolled"):
        ledger.withdraw_phone(b"above the limit")
    assert ledger.read_phone(b"above the limit") is None


def test_phone_that_missed_a_run_can_be_revoked(run):
    with run.open_ledger() as ledger:
        ledger.enrol_phone(b"absent")
    for name in ("second", "third"):
        seal_run(run)
        arguments = (run.path.with_name(name), run.bundle.manifest.settings, run.server_configuration.store)
        run = initialize_run(
            *arguments, shard_urls=run.bundle.shard_urls, previous=_read_previous_run(run.path)
        )
    with run.open_ledger() as ledger:
        ledger.revoke_phone(b"absent")
        assert [(entry.phone_id, entry.is_revoked) for entry in ledger.list_revocations()] == [
            (b"absent", True)
        ]


def test_signing_key_is_rotated_during_another_rotation(run):
    with lock_directory(run.admin_secret_path.parent):
        rotate_secret(run, SecretKind.SIGNING_KEY)
    with run.open_ledger() as ledger:
        assert [rotation.kind for rotation in ledger.list_rotations()] == [SecretKind.SIGNING_KEY]


@pytest.mark.parametrize("lost_change", ["revocation", KIND, SecretKind.TOKEN_KEY])
def test_next_run_is_refused_after_a_restore_that_readmits_phones(run, lost_change, monkeypatch):
    def apply_request(urls, authority_pem, secret, request):
        with run.open_ledger() as ledger:
            ledger.revoke_phone(bytes.fromhex(request.target))

    def apply_change():
        if lost_change == "revocation":
            command = ["admin", str(run.path), "revoke-phone", b"phone".hex().upper()]
            arguments = build_parser().parse_args(command)
            arguments.run_command(arguments)
        else:
            retire_previous_values(run, lost_change)

    monkeypatch.setattr("splittune.cli.admin_client.send_admin_request", apply_request)
    require_tokens(run)
    for kind in (KIND, SecretKind.TOKEN_KEY):
        rotate_secret(run, kind, keeps_previous=True)
    with run.open_ledger() as ledger:
        ledger.enrol_phone(b"phone")
    seal_run(run)
    copy_store(get_store_path(run), run.path / "backup")
    apply_change()
    expected_policy = _read_previous_run(run.path).policy
    copy_store(run.path / "backup", get_store_path(run))
    with pytest.raises(ConfigurationError, match="old copy"):
        _read_previous_run(run.path)
    apply_change()
    assert _read_previous_run(run.path).policy == expected_policy
