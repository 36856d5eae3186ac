"""Text is erased although no new file can be written."""

import errno
import functools
import os
import threading
from types import SimpleNamespace

import msgspec
import pytest

from splittune.errors import DataError, PhoneStorageError
from splittune.files import get_partial_path, replace_file
from splittune.phone.download import download_phone_package
from splittune.phone.hooks import PhoneHooks
from splittune.phone.session.withdrawal import withdraw_phone
from splittune.phone.state.directory import PROGRESS_FILE_NAME, PhoneState, _overwrite_record
from splittune.phone.state.records import encode_record
from tests.cluster_harness import create_messages, list_files, start_harness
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


def interrupt_erasure(phone, messages, write_index, sector_index):
    """Lose power during overwrite number `write_index`, of which only one sector reaches the disk."""
    paths = []

    def write_one_sector(path, data):
        previous_data = bytearray(path.read_bytes())
        _overwrite_record(path, data)
        paths.append(path)
        if len(paths) > write_index:
            sector = slice(512 * sector_index, 512 * (sector_index + 1))
            previous_data[sector] = path.read_bytes()[sector]
            path.write_bytes(previous_data)
            raise SimulatedCrashError

    with pytest.MonkeyPatch.context() as patch, pytest.raises(SimulatedCrashError):
        fill_storage(patch)
        patch.setattr("splittune.phone.state.directory._overwrite_record", write_one_sector)
        phone.train(messages)


@pytest.mark.parametrize("write_index", range(3))
@pytest.mark.parametrize("sector_index", range(2))
def test_power_loss_during_an_erasure_keeps_the_identity(phone, monkeypatch, write_index, sector_index):
    messages = [KEPT, *create_messages(100)]
    phone.train([DELETED, *messages], max_epochs=1)
    phone_id = phone.phone_id
    batch_ids = {step.batch_id for step in phone.list_saved_steps()}
    interrupt_erasure(phone, messages, write_index, sector_index)
    fill_storage(monkeypatch)
    assert phone.train(messages[1:]).is_finished
    assert phone.phone_id == phone_id
    assert {step.batch_id for step in phone.list_saved_steps()} == batch_ids
    assert not (phone.has_text_on_disk(DELETED) or phone.has_text_on_disk(KEPT))


@pytest.mark.parametrize("write_index", range(3))
def test_second_power_loss_during_the_recovery_keeps_the_text(phone, write_index):
    phone.train([DELETED, KEPT], max_epochs=1)
    interrupt_erasure(phone, [KEPT], 1, 0)
    interrupt_erasure(phone, [KEPT], write_index, 0)
    phone.train([KEPT], max_bytes=0)
    assert list_trained_messages(phone, None) == {KEPT}


def test_withdrawal_after_an_interrupted_erasure_erases_both_copies(phone):
    phone.train([DELETED, KEPT], max_epochs=1)
    interrupt_erasure(phone, [KEPT], 1, 0)
    (phone.directory / PROGRESS_FILE_NAME).unlink()
    assert withdraw_phone(phone.harness.runtime, phone.directory)
    assert not list_files(phone.directory)


def test_directory_of_an_earlier_release_gets_a_redo_file(phone):
    phone.train([DELETED, KEPT], max_epochs=1)
    (phone.directory / "splittune-snapshot-redo").unlink()
    phone.train(None, max_bytes=0)
    interrupt_erasure(phone, [KEPT], 1, 0)
    assert list_trained_messages(phone, None) == {KEPT}


def remove_redo_file(phone, monkeypatch):
    def fail_allocation(path, byte_count):
        raise OSError(errno.ENOSPC, "No space left on device")

    (phone.directory / "splittune-snapshot-redo").unlink()
    monkeypatch.setattr("splittune.phone.state.directory._allocate_file", fail_allocation)


def convert_to_release_0_3_0(phone):
    fields = msgspec.to_builtins(read_snapshot(phone), builtin_types=[bytes])
    batch_names = ("batch_id", "reference_key", "cohort_index", "segments", "repetitions")
    fields["batches"] = [{name: batch[name] for name in batch_names} for batch in fields["batches"]]
    content = {name: fields[name] for name in ("run_id", "secret", "batches", "phrase_counts", "former_role")}
    (phone.directory / "snapshot.msgpack").write_bytes(encode_record(content, b""))


def read_snapshot(phone):
    return PhoneState(phone.directory, phone.harness.runtime).snapshot


def list_power_loss_contents(path, write_file):
    """Return the contents of `path` after each sync in `write_file`, and with only one sector of each."""
    contents = [path.read_bytes()]

    def record_contents(descriptor):
        old, new = contents[-1], path.read_bytes()
        offsets = range(0, len(new), 512)
        torn = {old[:offset] + new[offset : offset + 512] + old[offset + 512 :] for offset in offsets}
        if old != new:
            contents.extend([*(torn - {old, new}), new])

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "fsync", record_contents)
        write_file()
    return contents[1:]


@pytest.mark.parametrize("is_release_0_3_0", [False, True])
def test_erasure_on_storage_that_is_full_since_the_upgrade(phone, monkeypatch, is_release_0_3_0):
    def read_without_keys():
        snapshot = read_snapshot(phone)
        batches = [msgspec.structs.replace(batch, reference_key=b"") for batch in snapshot.batches]
        return msgspec.structs.replace(snapshot, batches=batches, phrase_filter=b"")

    messages = [KEPT, DELETED, *create_messages(100)]
    phone.train(messages, max_epochs=1)
    path = phone.directory / "snapshot.msgpack"
    if is_release_0_3_0:
        convert_to_release_0_3_0(phone)
    initial_content, initial_key = path.read_bytes(), read_snapshot(phone).batches[0].reference_key
    stop_event = threading.Event()
    stop_event.set()
    del messages[1::30]
    erase_messages = functools.partial(phone.train, messages, stop_event=stop_event)
    erase_messages()
    expected = read_without_keys()
    path.write_bytes(initial_content)
    remove_redo_file(phone, monkeypatch)
    contents = list_power_loss_contents(path, erase_messages)
    assert len(contents) > 3
    # The later contents differ only in the phrase filter.
    for content in contents[:20] + contents[20::100] + contents[-2:]:
        path.write_bytes(content)
        erase_messages()
        assert read_without_keys() == expected
        assert not (phone.has_text_on_disk(DELETED) or initial_key in path.read_bytes())
        assert b"erasure in progress" not in path.read_bytes()
    phone.train([KEPT], stop_event=stop_event)
    monkeypatch.undo()
    assert list_trained_messages(phone, None) == {KEPT}


def test_erasure_needs_no_space_for_the_fields_that_an_upgrade_adds(phone, monkeypatch):
    messages = ["ok", *create_messages(100)]
    phone.train(messages, max_bytes=0)
    convert_to_release_0_3_0(phone)
    path = phone.directory / "snapshot.msgpack"
    fields = msgspec.msgpack.decode(msgspec.msgpack.decode(path.read_bytes())["content"])
    contents = (encode_record(fields | {"phrase_counts": bytes(count)}, b"") for count in range(1024))
    path.write_bytes(next(content for content in contents if not len(content) % 512))
    fill_storage(monkeypatch)
    assert [phone.train(messages[1:], max_bytes=0).deleted_message_count for _ in range(2)] == [1, 0]


def test_run_closes_on_storage_that_is_full_since_the_upgrade(phone, monkeypatch):
    def close_run():
        PhoneState(phone.directory, phone.harness.runtime).close_run()

    phone.train([*create_messages(30), KEPT], max_epochs=1)
    convert_to_release_0_3_0(phone)
    initial = read_snapshot(phone)
    remove_redo_file(phone, monkeypatch)
    path = phone.directory / "snapshot.msgpack"
    for content in list_power_loss_contents(path, close_run):
        path.write_bytes(content)
        close_run()
        assert read_snapshot(phone).secret == initial.secret
        assert not (phone.has_text_on_disk(KEPT) or initial.phrase_counts[:64] in path.read_bytes())
    assert read_snapshot(phone).is_run_closed


def test_failed_write_does_not_enlarge_the_redo_file(phone, monkeypatch):
    phone.train([KEPT], max_bytes=0)
    path = phone.directory / "splittune-snapshot-redo"
    expected_size = path.stat().st_size
    fill_storage(monkeypatch)
    with pytest.raises(PhoneStorageError):
        phone.train([KEPT, *create_messages(100)], max_bytes=0)
    assert path.stat().st_size == expected_size


def test_redo_file_of_an_interrupted_write_is_truncated(phone):
    phone.train([KEPT], max_bytes=0)
    path = phone.directory / "splittune-snapshot-redo"
    expected_size = path.stat().st_size
    path.write_bytes(bytes(2 * expected_size))
    phone.train(None, max_bytes=0)
    assert path.stat().st_size == expected_size


def test_failed_allocation_after_an_upgrade_frees_its_blocks(phone, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.ENOSPC, "No space left on device")

    phone.train([KEPT], max_bytes=0)
    path = phone.directory / "splittune-snapshot-redo"
    path.unlink()
    monkeypatch.setattr(
        "splittune.phone.state.directory.os", SimpleNamespace(**vars(os) | {"fsync": fail_sync})
    )
    PhoneState(phone.directory, phone.harness.runtime)
    assert path.stat().st_size == 0


def test_download_of_an_installed_package_needs_no_space(harness, tmp_path, monkeypatch):
    def fail_write(path):
        raise OSError(errno.ENOSPC, "No space left on device")

    download_phone_package(harness.run.enrolment_path, tmp_path)
    monkeypatch.setattr("splittune.files.get_partial_path", fail_write)
    assert download_phone_package(harness.run.enrolment_path, tmp_path).is_complete
