"""An erasure needs no package, no current enrolment file and no intact database."""

import dataclasses
import json
import sqlite3

import pytest

from splittune import Message, erase_deleted_messages, withdraw_phone
from splittune.errors import ConfigurationError, PhoneStorageError
from splittune.phone.state.files import DATABASE_FILE_NAME, JOURNAL_FILE_NAME, MARKER_FILE_NAME
from tests.cluster_harness import create_messages

KEPT = "see you at dinner"
DELETED = "the code for the safe is 4821"


@pytest.mark.parametrize("lost_names", [[DATABASE_FILE_NAME], [DATABASE_FILE_NAME, MARKER_FILE_NAME]])
@pytest.mark.parametrize("withdraws", [False, True])
def test_journal_without_its_database_is_erased(phone, lost_names, withdraws):
    phone.train([DELETED], max_bytes=0)
    # The journal has a copy of each page that the last commits have changed.
    (phone.directory / DATABASE_FILE_NAME).replace(phone.directory / JOURNAL_FILE_NAME)
    for name in lost_names:
        (phone.directory / name).unlink(missing_ok=True)
    assert phone.has_text_on_disk(DELETED)
    if withdraws:
        withdraw_phone(phone.harness.runtime, phone.directory)
    else:
        erase_deleted_messages(phone.harness.run.enrolment_path, [], phone.directory)
    assert not phone.has_text_on_disk(DELETED)


@pytest.mark.parametrize("content", [None, "{"], ids=["missing", "damaged"])
def test_erasure_needs_no_enrolment_file(phone, tmp_path, content):
    phone.train([KEPT, DELETED], max_bytes=0)
    if content:
        (tmp_path / "enrolment.json").write_text(content)
    erase_deleted_messages(tmp_path / "enrolment.json", [KEPT], phone.directory)
    assert phone.has_text_on_disk(KEPT) and not phone.has_text_on_disk(DELETED)


@pytest.mark.parametrize("has_runtime", [False, True])
def test_files_of_a_replaced_run_still_erase(phone, has_runtime):
    bundle = phone.harness.run.bundle
    manifest = json.loads(bundle.manifest_json) | {"run_id": "ab" * 16}
    successor = dataclasses.replace(bundle, manifest_json=json.dumps(manifest).encode())
    phone.train([KEPT], max_bytes=0)
    with phone.edit_state() as state:
        state.close_run(state.run)

        listed = state.messages.list_messages([(None, DELETED, "")])
        state.add_messages(state.select_run(successor), listed, phone.harness.runtime)
    assert phone.has_text_on_disk(DELETED)
    if has_runtime:
        with pytest.raises(ConfigurationError, match="has replaced this one"):
            phone.train([KEPT])
    else:
        erase_deleted_messages(phone.harness.run.enrolment_path, [KEPT], phone.directory)
    assert not phone.has_text_on_disk(DELETED)


def test_withdrawal_with_a_damaged_database_deletes_the_pages_of_the_dictionary(phone):
    phone.train(create_messages(60), max_epochs=1)
    names = phone.list_own_references()
    assert names - phone.select_batches(names)
    (phone.directory / DATABASE_FILE_NAME).write_bytes(bytes(4096))
    assert withdraw_phone(phone.harness.runtime, phone.directory) and not phone.list_own_references()


def test_withdrawal_erases_the_highest_id(phone):
    phone.train([Message("sms/+15550100", KEPT)], max_bytes=0)
    assert phone.has_text_on_disk("sms/+15550100")
    assert withdraw_phone(phone.harness.runtime, phone.directory)
    assert not phone.has_text_on_disk("sms/+15550100")


def test_phone_trains_again_after_damage_to_both_its_database_and_its_marker(phone):
    phone.train([Message(1, DELETED)])
    for name in (DATABASE_FILE_NAME, MARKER_FILE_NAME):
        with (phone.directory / name).open("r+b") as file:
            file.write(bytes(512))
    with pytest.raises(PhoneStorageError, match="call again"):
        phone.train([])
    assert not phone.list_trained_texts([Message(1, DELETED)])
    assert phone.list_trained_texts([Message(2, KEPT)]) == {KEPT} and not phone.has_text_on_disk(DELETED)


def test_read_only_database_is_not_taken_for_a_corrupt_one(phone, monkeypatch):
    """SQLite gives the same primary code if it cannot create the journal. The file stays writable."""
    phone.train([KEPT], max_epochs=1)
    connect = sqlite3.connect
    with monkeypatch.context() as patch, pytest.raises(PhoneStorageError, match="readonly"):
        patch.setattr(
            sqlite3, "connect", lambda path, **options: connect(f"file:{path}?mode=ro", uri=True, **options)
        )
        phone.train([KEPT, "a new one"], max_bytes=0)
    assert phone.list_trained_texts([KEPT, "a new one"]) == {KEPT, "a new one"}
