"""A state directory that is damaged, restored from a backup, or from another run or release."""

import contextlib
import copy
import dataclasses
import json
import random
import re
import shutil

import msgspec
import pytest

from splittune import Message, erase_deleted_messages, read_phone_run_id, train_phone, withdraw_phone
from splittune.errors import ConfigurationError, PhoneStorageError
from splittune.phone.state.database import Database
from splittune.phone.state.files import DATABASE_FILE_NAME, MARKER_FILE_NAME
from tests.cluster_harness import list_files
from tests.phone.harness_phone import EPOCH_COUNT, assert_run_verifies, read_batch_texts


@pytest.mark.parametrize("seed", [2, 3])
def test_no_file_keeps_a_deleted_record_although_sqlite_moves_cells(tmp_path, seed):
    """With these seeds, `secure_delete` alone leaves a copy in SQLite 3.40."""
    random_source = random.Random(seed)
    records, deleted = {}, []
    with contextlib.closing(Database(tmp_path)) as database:
        for _ in range(40):
            for _ in range(30):
                key = random_source.randbytes(2)
                deleted += [records[key]] if key in records else []
                records[key] = random_source.randbytes(random_source.randrange(16, 300))
                database.stage_record("text", key, records[key])
            database.commit()
            for key in random_source.sample(list(records), 20):
                deleted.append(records.pop(key))
                database.stage_record("text", key, None)
            database.commit(is_erasure=True)
        assert all(database.read_record("text", key, bytes) == records[key] for key in records)
    content = b"".join(path.read_bytes() for path in list_files(tmp_path))
    assert not [record for record in deleted if record[:16] in content]


def test_every_flipped_byte_of_a_record_is_detected(tmp_path):
    record = random.Random(0).randbytes(100)
    with contextlib.closing(Database(tmp_path)) as database:
        database.stage_record("text", b"key", record)
        database.commit()
    path = tmp_path / DATABASE_FILE_NAME
    content = path.read_bytes()
    for index in range(content.index(record) - 2, content.index(record) + len(record)):
        path.write_bytes(content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :])
        with contextlib.closing(Database(tmp_path)) as database:
            assert database.find_record("text", b"key", bytes) is None


@pytest.mark.parametrize("has_ids", [False, True])
def test_damaged_database_gives_a_retryable_error_and_no_message_is_trained_twice(phone, tmp_path, has_ids):
    def list_messages(*texts):
        return [Message(text, text) if has_ids else text for text in texts]

    phone.train(list_messages("hello there"))
    shutil.copytree(phone.directory, tmp_path / "original")
    path = phone.directory / DATABASE_FILE_NAME
    content = path.read_bytes()
    offsets = [0, 4096, 8192, *(content.index(name) // 4096 * 4096 for name in (b"former_role", b"segments"))]
    damaged_contents = [content[:offset] + bytes(4096) + content[offset + 4096 :] for offset in offsets]
    schema_damages = [
        content.replace(b"CREATE TABLE", b"CREATE \xffABLE"),
        content.replace(b"checksum, content", b"checksun, content"),
    ]
    for damaged in [*damaged_contents, *schema_damages, content[: len(content) // 2], b""]:
        shutil.rmtree(phone.directory)
        shutil.copytree(tmp_path / "original", phone.directory)
        path.write_bytes(damaged)
        with contextlib.suppress(PhoneStorageError):
            assert not phone.list_trained_texts(list_messages("hello there"))
        assert not phone.list_trained_texts(list_messages("hello there"))
    assert phone.list_trained_texts(list_messages("hello there", "a new one")) == {"a new one"}
    assert len(phone.list_saved_steps()) == 2 * EPOCH_COUNT


@pytest.mark.parametrize("has_ids", [False, True])
def test_restored_backup_trains_no_newer_message_twice(phone, tmp_path, caplog, has_ids):
    def list_messages(count):
        return [Message(index, f"number {index}") if has_ids else f"number {index}" for index in range(count)]

    phone.train(list_messages(2), max_epochs=1)
    shutil.copytree(phone.directory, tmp_path / "backup")
    expected_count = phone.train(list_messages(4), max_epochs=1).acknowledged_step_count
    shutil.rmtree(phone.directory)
    shutil.move(tmp_path / "backup", phone.directory)
    assert phone.list_trained_texts(list_messages(4)) == {"number 0", "number 1"}
    assert "older than its saved steps" in caplog.text
    assert len(phone.list_saved_steps()) == expected_count + 1
    assert phone.list_trained_texts(list_messages(5)) == {"number 4"}
    assert_run_verifies(phone.harness)


@pytest.mark.parametrize("first_list", [None, []])
def test_restored_backup_trains_no_message_twice_after_a_call_without_messages(phone, tmp_path, first_list):
    messages = [Message(1, "older"), Message(2, "newer")]
    phone.train(messages[:1])
    shutil.copytree(phone.directory, tmp_path / "backup")
    phone.train(messages)
    phone.directory = tmp_path / "backup"
    phone.train(first_list)
    assert not phone.list_trained_texts(messages)
    assert phone.list_trained_texts([*messages, Message(3, "newest")]) == {"newest"}


@pytest.mark.parametrize("is_lost_first", [False, True])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_no_id_is_trained_again_after_a_withdrawal_and_a_lost_database(phone, is_lost_first, is_deleted):
    phone.train([Message(1, "hello")])
    path = phone.directory / DATABASE_FILE_NAME
    actions = [
        path.unlink if is_deleted else lambda: path.write_bytes(b""),
        lambda: withdraw_phone(phone.harness.runtime, phone.directory),
    ]
    for action in actions if is_lost_first else reversed(actions):
        action()
    phone.train([])
    assert not phone.list_trained_texts([Message(1, "hello")])


@pytest.mark.parametrize(
    ("name", "offset", "value"),
    [
        (DATABASE_FILE_NAME, 18, 3),
        (DATABASE_FILE_NAME, 63, 7),
        (MARKER_FILE_NAME, 16, 7),
        (MARKER_FILE_NAME, 16, 2),
    ],
)
@pytest.mark.parametrize("withdraws", [False, True])
def test_flipped_bit_in_a_version_prevents_no_erasure(phone, name, offset, value, withdraws):
    phone.train(["keep this", "delete that one"], max_bytes=0)
    content = (phone.directory / name).read_bytes()
    (phone.directory / name).write_bytes(content[:offset] + bytes([value]) + content[offset + 1 :])
    if withdraws:
        assert withdraw_phone(phone.harness.runtime, phone.directory)
    else:
        with contextlib.suppress(PhoneStorageError):
            phone.train(["keep this"], max_bytes=0)
    assert not phone.has_text_on_disk("delete that one")
    assert phone.train(["keep this"]).is_finished


@pytest.mark.parametrize("copy_index", [0, 1], ids=["table", "index"])
def test_withdrawal_erases_a_record_whose_key_is_damaged(phone, copy_index):
    phone.train(["never sent"], max_bytes=0)
    with phone.edit_state() as state:
        (batch_id,) = state.run.batches
    path = phone.directory / DATABASE_FILE_NAME
    content = bytearray(path.read_bytes())
    content[
        [match.end() for match in re.finditer(re.escape(b"text" + batch_id), content)][copy_index] - 1
    ] ^= 1
    path.write_bytes(content)
    assert withdraw_phone(phone.harness.runtime, phone.directory)
    assert not phone.has_text_on_disk("never sent")


def test_skip_after_a_restore_ends_with_a_list_that_has_no_new_message(phone, tmp_path):
    phone.train(["older"])
    shutil.copytree(phone.directory, tmp_path / "backup")
    phone.train(["older", "newer"])
    phone.directory = tmp_path / "backup"
    phone.train(None)
    phone.train(["older"], max_bytes=0)
    assert phone.list_trained_texts(["older", "newest"]) == {"newest"}


def test_withdrawal_directly_after_a_restore_repeats_no_message(phone, tmp_path):
    messages = [Message(1, "older"), Message(2, "newer")]
    phone.train(messages[:1])
    shutil.copytree(phone.directory, tmp_path / "backup")
    phone.train(messages)
    phone.directory = tmp_path / "backup"
    assert withdraw_phone(phone.harness.runtime, phone.directory)
    assert not phone.list_trained_texts(messages)


def test_message_that_loses_and_regains_its_id_keeps_its_epochs(phone):
    phone.train([Message(1, "hello")], max_epochs=1)
    erase_deleted_messages(phone.harness.run.phone_path, ["hello"], phone.directory)
    assert phone.train([Message(1, "hello")]).acknowledged_step_count == EPOCH_COUNT
    assert len({step.batch_id for step in phone.list_saved_steps()}) == 1


def test_current_copy_of_a_directory_skips_no_message(phone, tmp_path):
    phone.train([Message(1, "first")], max_epochs=1)
    phone.directory = shutil.copytree(phone.directory, tmp_path / "copy")
    assert phone.list_trained_texts([Message(1, "first"), Message(2, "second")]) == {"first", "second"}


def test_id_is_trained_once_although_it_is_edited_or_listed_again(phone):
    phone.train([Message("sent", "earliest"), Message("deleted", "middle")], max_epochs=1)
    phone.train([Message("sent", "earliest"), Message("unsent", "third")], max_bytes=0)
    messages = [Message("sent", "1st"), Message("deleted", "middle"), Message("unsent", "3rd")]
    assert phone.list_trained_texts(messages) == {"3rd"}
    assert not any(map(phone.has_text_on_disk, ["earliest", "middle", "third"]))


def test_directory_of_an_unrelated_run_is_refused_before_any_erasure(phone):
    phone.train(["hello there"], max_bytes=0)
    runtime = copy.copy(phone.harness.runtime)
    manifest = json.loads(runtime.bundle.manifest_json) | dict.fromkeys(
        ["run_id", "deployment_id"], "ab" * 16
    )
    runtime.bundle = dataclasses.replace(runtime.bundle, manifest_json=json.dumps(manifest).encode())
    with pytest.raises(ConfigurationError, match="belongs to another run"):
        train_phone(runtime, [], phone.directory)
    assert len(read_batch_texts(phone.directory)) == 1
    assert read_phone_run_id(phone.directory) == phone.harness.run.bundle.manifest.run_id


def test_directory_of_a_later_release_is_refused(phone):
    phone.train(["hello there"], max_bytes=0)
    (phone.directory / MARKER_FILE_NAME).write_bytes(msgspec.msgpack.encode({"format_version": 5}))
    with pytest.raises(ConfigurationError, match="upgrade splittune"):
        phone.train([])
    assert phone.has_text_on_disk("hello there")
