"""Text is erased, and no unrecorded step is sent, although the file system has no free block or inode."""

import contextlib
import mmap
import os
import resource
import shutil
import signal
import sqlite3
import unittest.mock

import pytest

from splittune import Message, download_phone_package, withdraw_phone
from splittune.errors import ConfigurationError, DataError, PhoneStorageError
from splittune.phone.data.dataset import parse_messages
from splittune.phone.hooks import PhoneHooks
from splittune.phone.state.database import RESERVED_PAGE_COUNT
from splittune.phone.state.files import DATABASE_FILE_NAME
from splittune.protocol.messages import StepStage
from tests.cluster_harness import create_messages, start_harness
from tests.phone.harness_phone import HarnessPhone
from tests.phone.small_storage import call_with_private_mounts, fill_storage, mount_small_storage

KEPT = "see you at dinner"
DELETED = "the code for the safe is 4821"


def check_deletion(phone, fill):
    messages = [KEPT, *create_messages(300)]
    phone.train(messages[:1], max_epochs=1)
    phone.train([DELETED, *messages], max_bytes=0)
    # Each call needs the reserved pages again, and the storage takes back what it has freed.
    while len(messages) > 1:
        del messages[-60:]
        with fill():
            assert phone.train(messages, max_bytes=0).deleted_message_count >= 60
    assert not phone.has_text_on_disk(DELETED)
    assert phone.list_trained_texts(None) == {KEPT}


def check_deletion_of_sent_messages(phone, fill):
    """Each one changes the phrase filter, which is far larger than the reserved pages."""
    messages = [f"{DELETED} or {index}" for index in range(20)]
    phone.train(messages, max_epochs=1)
    for index in range(len(messages)):
        with fill():
            assert phone.train(messages[index + 1 :], max_bytes=0).deleted_message_count == 1
    assert not phone.has_text_on_disk(DELETED)


def check_deletion_with_mobile_defaults(phone, fill):
    """Those of Apple's and Android's libraries."""
    connect = sqlite3.connect

    def connect_with_defaults(path, **options):
        is_new = not path.stat().st_size
        connection = connect(path, **options)
        connection.execute("PRAGMA journal_size_limit=32768")
        if is_new:
            connection.execute("PRAGMA auto_vacuum=FULL")
        return connection

    with unittest.mock.patch("sqlite3.connect", connect_with_defaults):
        check_deletion(phone, fill)
        phone.train([KEPT, "a new one"], max_bytes=0)
    with contextlib.closing(connect(phone.directory / DATABASE_FILE_NAME)) as connection:
        assert connection.execute("PRAGMA freelist_count").fetchone()[0] >= RESERVED_PAGE_COUNT


def check_new_directory(phone, fill):
    """With one free block, SQLite writes its journal, and then fails to write the database."""
    for block_count in range(4):
        phone.directory.mkdir(exist_ok=True)
        for name in (DATABASE_FILE_NAME, f"{DATABASE_FILE_NAME}-journal"):
            (phone.directory / name).write_bytes(b"")
        (spare_path := phone.directory.parent / "spare").write_bytes(bytes(block_count * mmap.PAGESIZE))
        with fill(), pytest.raises(PhoneStorageError, match=r"disk is full|No space left"):
            spare_path.unlink()
            phone.train([KEPT], max_bytes=0)
    assert phone.list_trained_texts([KEPT]) == {KEPT}


def check_deletion_beside_an_addition(phone, fill):
    phone.train([KEPT, DELETED], max_bytes=0)
    with fill(), pytest.raises(PhoneStorageError):
        phone.train([KEPT, *create_messages(2000)], max_bytes=0)
    assert not phone.has_text_on_disk(DELETED)
    assert phone.list_trained_texts(None) == {KEPT}


def check_unrecorded_step_is_not_sent(phone, fill):
    messages = [Message(1, KEPT)]
    phone.train(messages, max_bytes=0)
    with contextlib.ExitStack() as stack, pytest.raises(PhoneStorageError):
        hooks = PhoneHooks(
            observe_stage=lambda stage: stage is StepStage.ADMITTED and stack.enter_context(fill())
        )
        phone.train(messages, hooks=hooks)
    assert not phone.list_saved_steps()
    assert withdraw_phone(phone.harness.runtime, phone.directory)
    assert phone.list_trained_texts(messages) == {KEPT}


def check_sent_batch_continues(phone, fill):
    phone.train([KEPT], max_epochs=1)
    with fill():
        assert phone.train([KEPT]).is_finished
    assert phone.train([KEPT]).acknowledged_step_count == len(phone.list_saved_steps())


def check_withdrawal(phone, fill):
    messages = [Message(1, KEPT), Message(2, DELETED)]
    phone.train(messages[:1], max_epochs=1)
    phone.train(messages, max_bytes=0)
    phone_id = phone.phone_id
    with fill(), pytest.raises(ConfigurationError, match="not a phone bundle"):
        withdraw_phone(phone.directory / "missing", phone.directory)
    assert not (phone.has_text_on_disk(KEPT) or phone.has_text_on_disk(DELETED))
    with fill():
        assert withdraw_phone(phone.harness.runtime, phone.directory)
    assert phone.harness.ledger.read_phone(phone_id).is_revoked
    assert phone.list_trained_texts(messages) == {DELETED}


def check_installed_package(phone, fill):
    download_phone_package(phone.harness.run.enrolment_path, phone.directory)
    with fill():
        assert download_phone_package(phone.harness.run.enrolment_path, phone.directory).is_complete


def check_closed_run(phone, fill):
    phone.train([KEPT], max_epochs=1)
    phone.train([KEPT, DELETED], max_bytes=0)
    phone_id = phone.phone_id
    phone.harness.seal_run()
    with fill():
        result = phone.train([KEPT, DELETED])
    assert (result.is_run_closed, result.untrained_message_indexes) == (True, (1,))
    assert not (phone.has_text_on_disk(KEPT) or phone.list_own_references())
    assert withdraw_phone(phone.harness.runtime, phone.directory)
    assert phone.harness.ledger.read_phone(phone_id).is_revoked


def run_checks(directory, uses_all_inodes):
    storage_directory = mount_small_storage(directory / "storage")
    with start_harness(directory, {"codec.name": "none", "training.pace_phones": False}) as harness:
        harness.phones_directory = storage_directory
        for check in (
            check_deletion,
            check_deletion_of_sent_messages,
            check_deletion_with_mobile_defaults,
            check_new_directory,
            check_deletion_beside_an_addition,
            check_unrecorded_step_is_not_sent,
            check_sent_batch_continues,
            check_withdrawal,
            check_installed_package,
            check_closed_run,
        ):
            phone = HarnessPhone(harness)
            check(phone, lambda: fill_storage(storage_directory, uses_all_inodes=uses_all_inodes))
            shutil.rmtree(phone.directory)


@pytest.mark.parametrize("uses_all_inodes", [False, True])
def test_calls_on_a_full_file_system(tmp_path, uses_all_inodes):
    call_with_private_mounts(run_checks, tmp_path, uses_all_inodes)


@contextlib.contextmanager
def limit_writes(byte_count):
    """Refuse every write at an offset of `byte_count` or more, also an overwrite."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def test_message_that_cannot_be_erased_is_never_trained_on(phone):
    phone.train([KEPT, DELETED], max_bytes=0)
    with pytest.raises(PhoneStorageError), limit_writes(0):
        phone.train([KEPT])
    with pytest.raises(DataError, match="pass the current messages"):
        phone.train(None)
    phone.train([KEPT], max_bytes=0)
    assert phone.list_trained_texts(None) == {KEPT}


def test_withdrawal_erases_and_repeats_no_message_if_even_an_overwrite_is_refused(phone):
    phone.train([Message(1, KEPT)], max_epochs=1)
    phone_id = phone.phone_id
    with limit_writes(0):
        assert withdraw_phone(phone.harness.runtime, phone.directory)
    assert phone.harness.ledger.read_phone(phone_id).is_revoked and not phone.has_text_on_disk(KEPT)
    assert not phone.list_trained_texts([Message(1, KEPT)])
    assert phone.list_trained_texts([Message(1, KEPT), Message(2, DELETED)]) == {DELETED}


def kill_erasure(phone, messages, byte_count):
    """Kill an erasure in its first write at the offset `byte_count`. Return whether there was one."""
    if process_id := os.fork():
        return os.WIFSIGNALED(os.waitpid(process_id, 0)[1])
    try:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
        with limit_writes(byte_count), phone.edit_state() as state:
            state.erase_unlisted(state.messages.list_messages(parse_messages(messages)))
    finally:
        os._exit(0)


def test_torn_writes_of_an_erasure_and_of_its_recovery_keep_the_identity_and_the_other_text(phone, tmp_path):
    messages = [KEPT, *create_messages(100)]
    phone.train([DELETED, *messages], max_epochs=1)
    expected = phone.train([DELETED, *messages], max_bytes=0)
    path = phone.directory / DATABASE_FILE_NAME
    content = path.read_bytes()
    shutil.copytree(phone.directory, tmp_path / "original")
    torn_count = 0
    for byte_count in range(1000, len(content), len(content) // 30):
        shutil.copytree(tmp_path / "original", phone.directory, dirs_exist_ok=True)
        if kill_erasure(phone, messages, byte_count):
            torn_count += path.read_bytes() != content
            kill_erasure(phone, messages, byte_count // 2)
        result = phone.train(messages, max_bytes=0)
        assert (
            result.planned_step_count == expected.planned_step_count and not result.untrained_message_indexes
        )
        assert phone.has_text_on_disk(KEPT) and not phone.has_text_on_disk(DELETED)
    assert torn_count > 5
    assert phone.train(None).acknowledged_step_count == len(phone.list_saved_steps())
