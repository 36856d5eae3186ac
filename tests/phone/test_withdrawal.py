import errno
import os

import pytest

from splittune import withdraw_phone
from splittune.errors import ConfigurationError, ShardUnreachableError
from splittune.files import replace_file
from splittune.phone.client.transport import Connection
from splittune.phone.state.directory import PhoneState
from tests.cluster_harness import list_files, start_harness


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
    snapshot = PhoneState(phone.directory, phone.harness.runtime).snapshot
    with monkeypatch.context() as patch:
        patch.setattr("splittune.phone.session.withdrawal.WITHDRAWAL_TIMEOUT_SECONDS", 0.2)
        raise_in_requests(patch, ShardUnreachableError(), 1000)
        assert [call_withdrawal(phone), call_withdrawal(phone)] == [False, False]
    (path,) = list_files(phone.directory)
    assert not phone.has_text_on_disk("hello there")
    assert not any(key in path.read_bytes() for key in (snapshot.secret, snapshot.batches[0].reference_key))
    assert call_withdrawal(phone)
    assert phone.harness.ledger.read_phone(phone_id).is_revoked
    assert not list_files(phone.directory)


def test_killed_withdrawal_is_completed_with_that_of_a_later_identity(phone, phone_id, monkeypatch):
    raise_in_requests(monkeypatch, SystemError(), 1)
    with pytest.raises(SystemError):
        call_withdrawal(phone)
    phone.train(["opted in again"], max_epochs=1)
    phone_ids = {phone_id, phone.phone_id}
    assert call_withdrawal(phone)
    assert [phone.harness.ledger.read_phone(item).is_revoked for item in phone_ids] == [True, True]


@pytest.mark.parametrize("blocking_name", ["progress.msgpack", "snapshot.msgpack"])
def test_withdrawal_on_full_storage_survives_a_kill(phone, phone_id, monkeypatch, blocking_name):
    def replace_unless_full(path, content):
        if (phone.directory / blocking_name).exists():
            raise OSError(errno.ENOSPC, "No space left on device")
        replace_file(path, content)

    monkeypatch.setattr("splittune.phone.state.withdrawals.replace_file", replace_unless_full)
    raise_in_requests(monkeypatch, SystemError(), 1)
    with pytest.raises(SystemError):
        call_withdrawal(phone)
    assert call_withdrawal(phone)
    assert phone.harness.ledger.read_phone(phone_id).is_revoked


@pytest.mark.parametrize("has_earlier_withdrawal", [False, True])
def test_offline_withdrawal_keeps_its_key_if_no_space_is_ever_freed(
    phone, monkeypatch, has_earlier_withdrawal
):
    def fail_write(path, content):
        raise OSError(errno.ENOSPC, "No space left on device")

    if has_earlier_withdrawal:
        phone.train(["first opt-in"], max_epochs=1)
        assert call_withdrawal(phone)
    phone.train(["hello there"], max_epochs=1)
    phone_id = phone.phone_id
    with monkeypatch.context() as patch:
        patch.setattr("splittune.phone.state.withdrawals.replace_file", fail_write)
        patch.setattr("splittune.phone.session.withdrawal.WITHDRAWAL_TIMEOUT_SECONDS", 0.2)
        raise_in_requests(patch, ShardUnreachableError(), 1000)
        assert [call_withdrawal(phone), call_withdrawal(phone)] == [False, False]
    assert not phone.has_text_on_disk("hello there")
    assert [call_withdrawal(phone), call_withdrawal(phone)] == [True, True]
    assert phone.harness.ledger.read_phone(phone_id).is_revoked
    assert not list_files(phone.directory)


def flip_snapshot_bit(phone, field_name, offset):
    path = phone.directory / "snapshot.msgpack"
    content = bytearray(path.read_bytes())
    content[content.index(field_name) + len(field_name) + offset] ^= 1
    path.write_bytes(content)


def test_phone_with_corrupt_text_is_revoked(phone, phone_id):
    flip_snapshot_bit(phone, b"segments", 3)
    assert call_withdrawal(phone)
    assert phone.harness.ledger.read_phone(phone_id).is_revoked


def test_corrupt_key_is_never_confirmed_and_does_not_block_a_later_phone(phone, phone_id):
    flip_snapshot_bit(phone, b"secret", 10)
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


def test_phone_without_its_snapshot_never_claims_a_confirmation(phone, phone_id):
    (phone.directory / "snapshot.msgpack").unlink()
    assert [call_withdrawal(phone), call_withdrawal(phone)] == [False, False]
    assert [path.suffix for path in list_files(phone.directory)] == [".pending"]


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
    assert durable_entries[-1] == {"splittune-withdrawals"}
