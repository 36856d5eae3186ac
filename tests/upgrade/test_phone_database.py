"""App directories that release 0.5.0 wrote (create_phone_fixture.py) open without their package."""

import contextlib
import json
import shutil
import tarfile
from pathlib import Path

import msgspec
import pytest

import splittune
from splittune import Message
from splittune.phone.state.database import Database
from splittune.phone.state.files import (
    CREATED_FILE_NAME,
    DATABASE_FILE_NAME,
    MARKER_FILE_NAME,
    STATE_FORMAT_VERSION,
)
from splittune.phone.state.withdrawals import read_withdrawals
from tests.phone.small_storage import call_with_private_mounts, fill_storage, mount_small_storage
from tests.phone.test_keyboard_app import AppPhone, start_own_harness


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    with start_own_harness(tmp_path_factory.mktemp("run")) as harness:
        yield harness


def extract_fixture(directory, is_copy=False):
    """Return the messages `sent`, `long` and `unsent`."""
    with tarfile.open(Path(__file__).with_name("phone_format_3.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    for path in () if is_copy else directory.glob("*/state"):
        # The extraction has changed the stamp, as a restore does.
        with contextlib.closing(Database(path)) as database:
            identity = database.read_record("identity", b"", dict)
            change_time = (path / CREATED_FILE_NAME).stat().st_ctime_ns
            database.stage_record("identity", b"", identity | {"stamp_change_time": change_time})
            database.commit()
    return [Message(*item) for item in json.loads((directory / "texts.json").read_text()).items()]


def apply_messages(directory, messages):
    splittune.run_phone_session(directory / "current-enrolment.json", messages, directory, max_bytes=0)


def test_open_run_keeps_its_identity_progress_and_filter(harness, tmp_path):
    messages = extract_fixture(tmp_path)
    phone = AppPhone(harness, tmp_path / "open")
    old_marker = msgspec.msgpack.decode((phone.directory / MARKER_FILE_NAME).read_bytes())

    apply_messages(phone.app.directory, messages[:2])

    with phone.edit_state() as state:
        assert (state.identity.secret, state.run.run_id) == (old_marker["secret"], old_marker["run_id"])
        assert sorted(batch.saved_epoch_count for batch in state.run.batches.values()) == [0, 0, 1, 2]
        assert state.run.remaining_step_count == 3 and state.run.progress.last_receipt
        assert state.read_filter() and state.run.read_count_tables()
    assert phone.has_text_on_disk(messages[0].text) and not phone.has_text_on_disk(messages[2].text)
    marker = msgspec.msgpack.decode((phone.directory / MARKER_FILE_NAME).read_bytes())
    assert marker["format_version"] == STATE_FORMAT_VERSION > old_marker["format_version"]


@pytest.mark.parametrize("is_edited", [False, True])
def test_later_run_gets_only_the_unsent_tokens(tmp_path, is_edited):
    sent, long, unsent = extract_fixture(tmp_path)
    # Each case needs its own ledger, since the fixture's phones have fixed identities.
    with start_own_harness(tmp_path) as harness:
        for name in ("open", "withdrawing", "withdrawn"):
            phone = AppPhone(harness, tmp_path / name)

            texts = phone.run_app([sent, long._replace(text=long.text + "!" * is_edited), unsent])

            remainders = texts - {unsent.text}
            assert unsent.text in texts and len(remainders) == (not is_edited)
            assert remainders <= {long.text[:128], long.text[128:]}
            assert len(read_withdrawals(phone.directory)) == (name == "withdrawing")


def test_restored_copy_skips_one_list_if_its_run_cannot_list_the_lost_steps(tmp_path):
    messages = [*extract_fixture(tmp_path, is_copy=True), Message("lost", "from a lost session")]
    with start_own_harness(tmp_path) as harness:
        phone = AppPhone(harness, tmp_path / "open")
        assert not phone.run_app(messages)
        assert phone.run_app([*messages, Message("new", "a new one")]) == {"a new one"}


def test_marker_alone_keeps_the_identity(harness, tmp_path):
    messages = extract_fixture(tmp_path)
    phone = AppPhone(harness, tmp_path / "open")
    secret = msgspec.msgpack.decode((phone.directory / MARKER_FILE_NAME).read_bytes())["secret"]
    (phone.directory / DATABASE_FILE_NAME).unlink()

    assert not phone.run_app(messages)
    with phone.edit_state() as state:
        assert state.identity.secret == secret and len(state.identity.message_secret) == 32


def erase_on_full_storage(directory):
    messages = extract_fixture(directory)
    storage = mount_small_storage(directory / "storage")
    app_directory = shutil.copytree(directory / "open", storage / "open")
    with fill_storage(storage):
        apply_messages(app_directory, messages[:1])
    content = b"".join(path.read_bytes() for path in app_directory.glob("state/*.db*"))
    assert content.count(b"segments") == 1


def test_conversion_and_erasure_need_no_free_space(tmp_path):
    call_with_private_mounts(erase_on_full_storage, tmp_path)
