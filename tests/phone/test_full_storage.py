"""Text is erased although no new file can be written."""

import errno

import pytest

from splittune.errors import ConfigurationError, DataError, PhoneStorageError
from splittune.files import get_partial_path, replace_file
from splittune.phone.hooks import PhoneHooks
from splittune.phone.state.directory import PhoneState, _overwrite_record
from tests.cluster_harness import create_messages, start_harness
from tests.phone.harness_phone import HarnessPhone, SimulatedCrashError

KEPT = "see you at dinner"
DELETED = "the code for the safe is 4821"


def fill_storage(monkeypatch, is_full=lambda: True):
    def replace_unless_full(path, content, **options):
        if is_full():
            get_partial_path(path).write_bytes(content[:-1])
            raise OSError(errno.ENOSPC, "No space left on device")
        replace_file(path, content, **options)

    monkeypatch.setattr("splittune.phone.state.directory.replace_file", replace_unless_full)


def list_trained_messages(phone, messages):
    samples = []
    phone.train(messages, hooks=PhoneHooks(observe_samples=samples.extend))
    return {phone.harness.runtime.tokenizer.decode(sample[1:-1]) for sample in samples}


@pytest.mark.parametrize("references_suffice", [False, True])
def test_deleted_message_is_erased(phone, monkeypatch, references_suffice):
    phone.train([KEPT], max_epochs=1)
    phone.train([KEPT, DELETED], max_bytes=0)
    with monkeypatch.context() as patch:
        fill_storage(patch, lambda: not references_suffice or phone.list_own_references())
        assert phone.train([KEPT], max_bytes=0).deleted_message_count == 1
    assert not phone.has_text_on_disk(DELETED)
    assert list_trained_messages(phone, None) == {KEPT}


def test_deleted_message_is_erased_although_an_added_one_does_not_fit(phone, monkeypatch):
    phone.train([KEPT, DELETED], max_bytes=0)
    with monkeypatch.context() as patch, pytest.raises(PhoneStorageError):
        fill_storage(patch)
        phone.train([KEPT, "a new message"], max_bytes=0)
    assert not phone.has_text_on_disk(DELETED)
    assert list_trained_messages(phone, None) == {KEPT}


def test_message_that_cannot_be_erased_is_never_trained_on(phone, monkeypatch):
    def fail_write(path, data):
        raise OSError(errno.ENOSPC, "No space left on device")

    phone.train([KEPT, DELETED], max_bytes=0)
    with monkeypatch.context() as patch, pytest.raises(PhoneStorageError):
        fill_storage(patch)
        patch.setattr("splittune.phone.state.directory._overwrite_record", fail_write)
        phone.train([KEPT])
    with pytest.raises(DataError, match="pass the current messages"):
        phone.train(None)
    phone.train([KEPT], max_bytes=0)
    assert list_trained_messages(phone, None) == {KEPT}


def test_closed_run_is_erased_and_the_identity_stays(tmp_path, monkeypatch):
    with start_harness(tmp_path) as harness:
        phone = HarnessPhone(harness)
        phone.train([KEPT], max_epochs=1)
        secret = PhoneState(phone.directory, harness.runtime).snapshot.secret
        harness.seal_run()
        fill_storage(monkeypatch)
        assert phone.train(None).is_run_closed
        assert not (phone.has_text_on_disk(KEPT) or phone.list_own_references())
        assert PhoneState(phone.directory, harness.runtime).snapshot.secret == secret


@pytest.mark.xfail(strict=True, raises=ConfigurationError, reason="the overwrite is not atomic")
def test_power_loss_during_an_erasure_keeps_the_identity(phone, monkeypatch):
    def write_first_sector(path, data):
        previous_data = path.read_bytes()
        _overwrite_record(path, data)
        path.write_bytes(path.read_bytes()[:512] + previous_data[512:])
        raise SimulatedCrashError

    messages = create_messages(100)
    phone.train([DELETED, *messages], max_epochs=1)
    phone_id = phone.phone_id
    with monkeypatch.context() as patch, pytest.raises(SimulatedCrashError):
        fill_storage(patch)
        patch.setattr("splittune.phone.state.directory._overwrite_record", write_first_sector)
        phone.train(messages)
    phone.train(messages)
    assert phone.phone_id == phone_id
