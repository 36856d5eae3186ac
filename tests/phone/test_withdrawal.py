import os

import pytest

from splittune import withdraw_phone
from splittune.errors import ConfigurationError, ShardUnreachableError
from splittune.phone.client.transport import Connection
from splittune.phone.state.files import DATABASE_FILE_NAME, MARKER_FILE_NAME
from tests.cluster_harness import list_files, start_harness
from tests.phone.harness_phone import read_batch_texts


def call_withdrawal(phone):
    return withdraw_phone(phone.harness.runtime, phone.directory)


def raise_in_requests(monkeypatch, error, request_count, *, is_delivered=False):
    post = Connection.post
    errors = [error] * request_count

    def post_with_fault(*arguments, **options):
        if not errors:
            return post(*arguments, **options)
        if is_delivered:
            post(*arguments, **options)
        raise errors.pop()

    monkeypatch.setattr(Connection, "post", post_with_fault)


@pytest.fixture
def phone_id(phone):
    phone.train(["hello there"], max_epochs=1)
    return phone.phone_id


@pytest.mark.parametrize("is_delivered", [False, True])
def test_lost_requests_and_replies_are_retried(phone, phone_id, monkeypatch, is_delivered):
    raise_in_requests(monkeypatch, ShardUnreachableError(), 2, is_delivered=is_delivered)
    assert call_withdrawal(phone)
    assert phone.harness.ledger.read_phone(phone_id).is_revoked


def test_offline_withdrawal_erases_text_and_keys_and_stays_unconfirmed(phone, phone_id, monkeypatch):
    with phone.edit_state() as state:
        keys = [state.identity.secret, state.read_filter()[:64]]
    keys.append(read_batch_texts(phone.directory)[0].reference_key)
    with monkeypatch.context() as patch:
        patch.setattr("splittune.phone.client.hedged_request.TIMEOUT_SECONDS", 0.2)
        raise_in_requests(patch, ShardUnreachableError(), 1000)
        assert [call_withdrawal(phone), call_withdrawal(phone)] == [False, False]
    assert not phone.has_text_on_disk("hello there")
    assert not any(key in path.read_bytes() for key in keys for path in list_files(phone.directory))
    assert call_withdrawal(phone)
    assert phone.harness.ledger.read_phone(phone_id).is_revoked
    assert not list(phone.directory.glob("*.pending"))


def test_killed_withdrawal_is_completed_with_that_of_a_later_identity(phone, phone_id, monkeypatch):
    raise_in_requests(monkeypatch, SystemError(), 1)
    with pytest.raises(SystemError):
        call_withdrawal(phone)
    phone.train(["opted in again"], max_epochs=1)
    phone_ids = {phone_id, phone.phone_id}
    assert call_withdrawal(phone)
    assert [phone.harness.ledger.read_phone(item).is_revoked for item in phone_ids] == [True, True]


@pytest.mark.parametrize("name", [DATABASE_FILE_NAME, MARKER_FILE_NAME])
@pytest.mark.parametrize("damage", ["flipped secret", "zeros", "deleted"])
def test_phone_with_one_intact_copy_of_its_identity_is_revoked(phone, phone_id, name, damage):
    path = phone.directory / name
    if damage == "flipped secret":
        flip_secret_bit(phone, [name])
    elif damage == "zeros":
        path.write_bytes(bytes(path.stat().st_size))
    else:
        path.unlink()
    assert call_withdrawal(phone)
    assert phone.harness.ledger.read_phone(phone_id).is_revoked
    assert not phone.has_text_on_disk("hello there")


def flip_secret_bit(phone, names):
    with phone.edit_state() as state:
        secret = state.identity.secret
    for path in (phone.directory / name for name in names):
        assert secret in path.read_bytes()
        path.write_bytes(path.read_bytes().replace(secret, bytes([secret[0] ^ 1]) + secret[1:]))


def test_corrupt_key_is_never_confirmed_and_does_not_block_a_later_phone(phone, phone_id):
    flip_secret_bit(phone, [DATABASE_FILE_NAME, MARKER_FILE_NAME])
    assert [call_withdrawal(phone), call_withdrawal(phone)] == [False, False]
    phone.train(["opted in again"], max_epochs=1)
    phone_id = phone.phone_id
    assert call_withdrawal(phone)
    assert phone.harness.ledger.read_phone(phone_id).is_revoked


def test_withdrawal_erases_without_a_package_and_confirms_with_an_enrolment_file(phone, phone_id, tmp_path):
    with pytest.raises(ConfigurationError, match="not a phone bundle"):
        withdraw_phone(tmp_path, phone.directory)
    assert not phone.has_text_on_disk("hello there")
    assert withdraw_phone(phone.harness.run.enrolment_path, phone.directory)
    assert phone.harness.ledger.read_phone(phone_id).is_revoked


def test_phone_without_its_identity_never_claims_a_confirmation(phone, phone_id):
    for name in (DATABASE_FILE_NAME, MARKER_FILE_NAME):
        (phone.directory / name).unlink()
    assert [call_withdrawal(phone), call_withdrawal(phone)] == [False, False]
    assert not phone.has_text_on_disk("hello there") and not phone.list_own_references()


def test_server_of_an_unrelated_run_cannot_confirm(phone, phone_id, tmp_path):
    with start_harness(tmp_path, {"codec.name": "none"}, has_aggregator=False) as other:
        assert not withdraw_phone(other.runtime, phone.directory)
    assert call_withdrawal(phone)
    assert phone.harness.ledger.read_phone(phone_id).is_revoked


def test_revoked_phone_gets_a_confirmation(phone, phone_id):
    phone.harness.ledger.revoke_phone(phone_id)
    assert call_withdrawal(phone)


def test_mistyped_directory_is_refused(harness, tmp_path):
    for directory in (tmp_path / "missing", tmp_path):
        with pytest.raises(ConfigurationError, match="holds no phone's state"):
            withdraw_phone(harness.runtime, directory)
    assert not list(tmp_path.iterdir())


def test_power_loss_after_a_withdrawal_cannot_restore_the_state(phone, phone_id, monkeypatch):
    durable_entries = []

    def record_entries(descriptor):
        if os.path.samestat(os.fstat(descriptor), phone.directory.stat()):
            assert not phone.harness.ledger.read_phone(phone_id).is_revoked
            durable_entries.append({path.name for path in phone.directory.iterdir()})

    monkeypatch.setattr(os, "fsync", record_entries)
    assert call_withdrawal(phone)
    assert [
        name.endswith(".pending")
        for name in durable_entries[-1] - {"splittune-stamp"}
        if DATABASE_FILE_NAME not in name
    ] == [True]
