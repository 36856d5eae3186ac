"""A phone's state directory of every released format opens with its progress, phrases and withdrawals.

The directories of the interrupted runs are those that the releases wrote. The other tests write the same
formats, to reach states that those runs do not have.
"""

import hmac
import json
import shutil
import struct
import tarfile
from collections import Counter
from pathlib import Path

import msgspec
import pytest

from splittune import (
    Message,
    erase_deleted_messages,
    load_phone_runtime,
    read_phone_run_id,
    train_phone,
    withdraw_phone,
)
from splittune.errors import DataError, PhoneStorageError
from splittune.phone.data.batches import build_samples, group_samples
from splittune.phone.history import CommitEvent
from splittune.phone.state.phone_state import open_database_state
from splittune.protocol.phone_ids import derive_phone_id
from splittune.run.certificates import create_authority
from tests.cluster_harness import create_messages, list_files, read_events
from tests.end_to_end.test_successive_runs import start_next_run
from tests.phone.harness_phone import HarnessPhone, read_marked_batches
from tests.phone.test_full_storage import limit_writes
from tests.phone.test_keyboard_app import MESSAGES, AppPhone, get_texts, start_own_harness

KEPT = "see you at dinner"
DELETED = "the code for the safe is 4821"


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    with start_own_harness(tmp_path_factory.mktemp("run")) as harness:
        yield harness


@pytest.fixture
def phone(harness):
    return HarnessPhone(harness)


def encode_record(content, key=b""):
    content = msgspec.msgpack.encode(content)
    checksum = hmac.digest(key, content, "sha256")
    return msgspec.msgpack.encode({"format_version": 2, "checksum": checksum, "content": content})


def decode_record(path):
    fields = msgspec.msgpack.decode(path.read_bytes())
    return msgspec.msgpack.decode(fields["content"]) if "content" in fields else fields


def decode_counts(table):
    values = struct.unpack(f"<{len(table) // 6}I{len(table) // 6}H", table)
    return Counter(dict(zip(values[: len(table) // 6], values[len(table) // 6 :], strict=True)))


def write_format_2(phone, segment_lists, *, sent_count=0, **fields):
    """Write one batch for each of `segment_lists`, of which the first `sent_count` are sent."""
    secret = hmac.digest(b"", bytes(phone.directory), "sha256")
    batches = [
        {
            "batch_id": bytes([index] * 16),
            "reference_key": bytes(32),
            "cohort_index": index,
            "segments": segments,
        }
        for index, segments in enumerate(segment_lists)
    ]
    snapshot = {"run_id": phone.harness.run.bundle.run_id, "secret": secret, "batches": batches} | fields
    phone.directory.mkdir(parents=True, exist_ok=True)
    (phone.directory / "snapshot.msgpack").write_bytes(encode_record(snapshot))
    sent = {"batch_ids": [batch["batch_id"] for batch in batches[:sent_count]]}
    (phone.directory / "splittune-sent-batches").write_bytes(encode_record(sent, secret))
    return hmac.digest(secret, b"enrolment", "sha256")


def encode_messages(phone, *texts):
    return [[*phone.encode_text(text), phone.harness.runtime.spec.eos_token_id] for text in texts]


@pytest.mark.parametrize("release", ["0_1_0", "0_2_0", "0_3_0", "0_4_0"])
def test_directories_of_a_release_keep_their_batches_progress_marks_and_filter(
    tmp_path, monkeypatch, release
):
    with tarfile.open(Path(__file__).with_name(f"interrupted_run_{release}.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    monkeypatch.chdir(tmp_path)
    Path("run/phone/authority.pem").write_text(create_authority()[0])
    runtime = load_phone_runtime("run/phone")
    rows = [json.loads(line) for line in Path("train.jsonl").read_text().splitlines()]
    directories = [path.parent for path in sorted(Path("run/phones").glob("0*/snapshot.msgpack"))]
    assert len(directories) > 1
    for directory, user in zip(directories, dict.fromkeys(row["user"] for row in rows), strict=False):
        snapshot, progress = (
            decode_record(directory / f"{name}.msgpack") for name in ("snapshot", "progress")
        )
        commit_ids = {bytes.fromhex(event.batch_id) for event in read_events(directory, CommitEvent)}
        messages = [Message(index, row["text"]) for index, row in enumerate(rows) if row["user"] == user]
        assert read_phone_run_id(directory) == runtime.bundle.manifest.run_id

        assert train_phone(runtime, messages, directory, max_bytes=0).deleted_message_count == 0

        with open_database_state(directory) as state:
            batches = state.run.batches
            assert state.identity.secret == snapshot["secret"]
            assert state.run.progress.enrolment.credential == progress["enrolment"][1]
            assert len(batches) == len(snapshot["batches"]) and all(
                batches[key].may_be_trained for key in commit_ids
            )
            saved_counts = {
                key: batch.saved_epoch_count for key, batch in batches.items() if batch.saved_epoch_count
            }
            assert saved_counts == progress.get("saved_epoch_counts", {})
            assert state.read_filter() == snapshot.get("phrase_filter", b"")
            unsent_shares = {
                key: share["phrase_counts"]
                for key, share in snapshot.get("batch_counts", {}).items()
                if not batches[key].may_be_trained
            }
            expected_counts = decode_counts(snapshot.get("phrase_counts", b""))
            expected_counts -= sum(map(decode_counts, unsent_shares.values()), Counter())
            has_sent = any(batch.may_be_trained for batch in batches.values())
            assert decode_counts(b"".join(state.run.read_count_tables())) == (
                expected_counts if has_sent else {}
            )
        if release >= "0_3_0":
            assert [
                list(map(list, batch.layout.repetitions)) for batch in read_marked_batches(directory, runtime)
            ] == [
                batch["repetitions"] if has_sent and batch["batch_id"] not in unsent_shares else []
                for batch in snapshot["batches"]
            ]
        assert release < "0_4_0" or snapshot["phrase_filter"]
        assert {path.name for path in directory.glob("*.msgpack")} == {"snapshot.msgpack"}


@pytest.mark.parametrize(
    "text", ["line one\r\nline two", "one\r\r\ntwo " * 50, "soon" * 64, "a" * 128], ids=len
)
def test_message_of_format_1_keeps_its_batch_and_gains_its_truncated_tokens(phone, text):
    runtime, settings = phone.harness.runtime, phone.harness.settings.samples
    encoded = [item[: settings.max_sample_tokens] for item in encode_messages(phone, text, " \t ", KEPT)]
    batches = group_samples(build_samples(encoded, runtime.spec, settings), settings)
    snapshot = {"format_version": 1, "run_id": runtime.bundle.run_id, "secret": bytes(32), "batches": batches}
    phone.directory.mkdir(parents=True)
    (phone.directory / "snapshot.msgpack").write_bytes(msgspec.msgpack.encode(snapshot))
    with pytest.raises(DataError, match="Pass None to keep the text"):
        phone.train([])
    results = [phone.train(texts, max_bytes=0) for texts in (None, [text, " \t ", KEPT])]
    stored = [batch.layout.token_count for batch in phone.read_marked_batches()]
    results.append(phone.train([KEPT], max_bytes=0))
    # Only the blank message is erased by the first list.
    assert [result.deleted_message_count for result in results] == [0, 1, 1]
    assert stored[0] == len(encoded[0]) + len(encoded[2])
    assert (len(stored) > 1) == (len(text) > settings.max_sample_tokens)


@pytest.mark.parametrize("sample", [[], [0, -1, 1], [0, 2**40, 1]])
def test_snapshot_of_format_1_with_a_damaged_sample_is_erased(phone, sample):
    snapshot = {"format_version": 1, "run_id": phone.harness.run.bundle.run_id, "secret": bytes(32)}
    phone.directory.mkdir(parents=True)
    (phone.directory / "snapshot.msgpack").write_bytes(
        msgspec.msgpack.encode(snapshot | {"batches": [[sample]]})
    )
    assert phone.train(None).planned_step_count == 0
    assert b"batches" not in (phone.directory / "snapshot.msgpack").read_bytes()


@pytest.mark.parametrize("has_progress", [False, True])
def test_damaged_snapshot_is_erased_without_a_package_and_the_phone_trains_again(
    phone, tmp_path, has_progress
):
    key = write_format_2(phone, [encode_messages(phone, KEPT, DELETED)], sent_count=1)
    path = phone.directory / "snapshot.msgpack"
    if has_progress:
        (phone.directory / "progress.msgpack").write_bytes(encode_record({}, decode_record(path)["secret"]))
    path.write_bytes(path.read_bytes()[:-1])
    erase_deleted_messages(tmp_path / "missing", [], phone.directory)
    assert not phone.has_text_on_disk(DELETED) and not phone.list_trained_texts([Message(1, KEPT)])
    assert phone.list_trained_texts([Message(2, "a new one")]) == {"a new one"}
    assert (phone.phone_id == derive_phone_id(key)) == has_progress


def test_counts_of_a_batch_that_0_4_0_has_not_sent_are_dropped(phone):
    def encode_counts(counts):
        return struct.pack(f"<{len(counts)}I{len(counts)}H", *counts, *counts.values())

    shares = [{1: 1, 2: 1}, {2: 2, 3: 1}]
    write_format_2(
        phone,
        [encode_messages(phone, text) for text in (KEPT, DELETED)],
        sent_count=1,
        phrase_counts=encode_counts({1: 1, 2: 3, 3: 1}),
        batch_counts={
            bytes([index] * 16): {"phrase_counts": encode_counts(share)} for index, share in enumerate(shares)
        },
    )
    phone.train([KEPT], max_bytes=0)
    with phone.edit_state() as state:
        assert state.run.read_count_tables() == [encode_counts(shares[0])]


@pytest.mark.parametrize("position", [0, 200])
def test_edit_of_a_sent_message_at_the_upgrade_repeats_no_token(phone, position):
    text = " ".join(create_messages(12))[:240]
    (token_ids,) = encode_messages(phone, text)
    write_format_2(phone, [[token_ids[:128]], [token_ids[128:]]], sent_count=2)
    messages = [Message(1, f"{text[:position]}!{text[position:]}"), Message(2, KEPT)]
    # An unchanged first part keeps its batch, and so its remaining epochs.
    assert phone.list_trained_texts(messages) == {KEPT, *([text[:128]] if position else [])}


def test_backup_from_before_the_upgrade_repeats_no_message_in_the_next_run(tmp_path):
    with start_own_harness(tmp_path) as harness:
        phone = AppPhone(harness, tmp_path / "app")
        write_format_2(phone, [encode_messages(phone, MESSAGES[0].text)])
        shutil.copytree(phone.directory, tmp_path / "backup")
        assert phone.run_app(MESSAGES[:2]) == get_texts(*MESSAGES[:2])
        harness.seal_run()
        start_next_run(harness, "second")
        shutil.copytree(tmp_path / "backup", phone.directory, dirs_exist_ok=True)
        assert phone.run_app(MESSAGES) == get_texts(MESSAGES[2])


def test_parts_that_0_4_0_added_to_a_truncated_message_are_recognized(phone):
    texts = ["x" * 256, " ".join(create_messages(8))[:200], KEPT]
    first, second, short = encode_messages(phone, *texts)
    write_format_2(phone, [[first[:128], second[:128], short], [first[128:256], first[-2:], second[128:]]])
    result = phone.train(texts, max_bytes=0)
    assert (result.deleted_message_count, result.planned_step_count) == (0, 4)
    assert phone.train([KEPT], max_bytes=0).deleted_message_count == 2


@pytest.mark.parametrize("state", ["redo record", "tombstones"])
def test_erasure_that_0_4_0_had_begun_is_completed(phone, state):
    kept, deleted = encode_messages(phone, KEPT, DELETED)
    path = phone.directory / "snapshot.msgpack"
    if state == "redo record":
        write_format_2(phone, [[kept]])
        shutil.copy(path, phone.directory / "splittune-snapshot-redo")
        path.write_bytes(b"torn" + msgspec.msgpack.encode(deleted))
    else:
        write_format_2(phone, [[[-1, *deleted[1:]], kept]])
        checksum = msgspec.msgpack.decode(path.read_bytes())["checksum"]
        path.write_bytes(path.read_bytes().replace(checksum, b"erasure in progress".ljust(32)))
    assert phone.list_trained_texts(None) == {KEPT} and not phone.has_text_on_disk(DELETED[1:])


def test_import_on_full_storage_is_repeated_and_no_deleted_message_is_trained(phone):
    write_format_2(phone, [encode_messages(phone, KEPT, DELETED)])
    with pytest.raises(PhoneStorageError), limit_writes(8192):
        phone.train([KEPT])
    assert phone.has_text_on_disk(KEPT) and not phone.has_text_on_disk(DELETED)
    with pytest.raises(DataError, match="pass the current messages"):
        phone.train(None)
    assert phone.list_trained_texts([KEPT]) == {KEPT} and not phone.has_text_on_disk(DELETED)


def test_batches_of_0_2_0_are_counted_and_its_deleted_numbers_are_assumed(phone):
    write_format_2(
        phone, [encode_messages(phone, "purple rocket ladder")], sent_count=1, has_deleted_messages=True
    )
    phone.train(["purple rocket ladder", "use purple rocket ladder", "my door code is 48213377"])
    counts = [count for _, count in phone.read_marked_batches()[-1].layout.repetitions]
    assert set(counts) == {1, 4}


@pytest.mark.parametrize("form", ["snapshot", "full storage", "directory", "renamed snapshot"])
def test_phone_of_an_earlier_release_is_revoked(phone, form):
    key = write_format_2(phone, [encode_messages(phone, KEPT)])
    run_id, path = phone.harness.run.bundle.run_id, phone.directory / "snapshot.msgpack"
    if form == "directory":
        (phone.directory / "splittune-withdrawals").mkdir()
        content = encode_record({"run_id": run_id, "enrolment_key": key})
        (phone.directory / "splittune-withdrawals" / "0a1b2c3d.pending").write_bytes(content)
        path.unlink()
    elif form == "renamed snapshot":
        path.rename(phone.directory / f"splittune-{run_id.hex()}-{key.hex()}.pending")
    with limit_writes(0 if form == "full storage" else 1 << 40):
        assert withdraw_phone(phone.harness.runtime, phone.directory)
    assert phone.harness.ledger.is_phone_revoked(derive_phone_id(key))
    assert [path.name for path in list_files(phone.directory)] == ["splittune-withdrawn"]
    assert not phone.has_text_on_disk(KEPT) and phone.list_trained_texts([Message(1, KEPT)]) == {KEPT}


@pytest.mark.parametrize(
    "times",
    [{"used-times": "1.0", "sent-times": "2.0"}, {"cutoff-time": "1.0\n", "next-cutoff-time": "2.0\n"}],
    ids=["0.4.0", "0.3.0"],
)
@pytest.mark.parametrize("has_withdrawn", [False, True])
def test_example_app_keeps_its_record_of_trained_messages(harness, tmp_path, times, has_withdrawn):
    phone = AppPhone(harness, tmp_path / "app")
    if not has_withdrawn:
        write_format_2(phone, [encode_messages(phone, MESSAGES[1].text)], sent_count=1)
    phone.app.directory.mkdir(exist_ok=True)
    for name, content in times.items():
        (phone.app.directory / name).write_text(content)
    assert phone.run_app(MESSAGES) == get_texts(*MESSAGES[1 + has_withdrawn :])
    assert not list(phone.app.directory.glob("*time*"))


def test_times_that_the_first_list_lacks_stay_used(harness, tmp_path):
    phone = AppPhone(harness, tmp_path)
    (tmp_path / "used-times").write_text("1.0 2.0")
    assert not phone.run_app(MESSAGES[:1])
    assert phone.run_app(MESSAGES) == get_texts(MESSAGES[2])


def test_app_that_is_upgraded_after_the_library_keeps_its_remaining_epochs(harness, tmp_path):
    phone = AppPhone(harness, tmp_path)
    phone.train([message.text for message in MESSAGES], max_epochs=1)
    (tmp_path / "sent-times").write_text("1.0 2.0 3.0")
    assert phone.run_app(MESSAGES) == get_texts(*MESSAGES)
    assert [step.epoch_index for step in phone.list_saved_steps()] == [0, 1]


def test_next_run_gets_only_the_tokens_that_an_earlier_release_has_not_sent(tmp_path):
    text = " ".join(create_messages(8))[:200]
    with start_own_harness(tmp_path) as harness:
        phone = AppPhone(harness, tmp_path / "app")
        truncated, unsent = encode_messages(phone, text, KEPT)
        write_format_2(phone, [[truncated[:128]], [unsent]], sent_count=1)
        (phone.app.directory / "next-cutoff-time").write_text("2\n")
        harness.seal_run()
        start_next_run(harness, "second")
        phone.ship_enrolment()
        assert phone.run_app([Message(1, text), Message(2, KEPT)]) == {text[128:], KEPT}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the times become IDs, which must be distinct")
def test_example_app_trains_two_old_messages_with_one_time(harness, tmp_path):
    phone = AppPhone(harness, tmp_path)
    (tmp_path / "used-times").write_text("1.0")
    messages = [Message(1.0, "the first"), Message(2.0, "the second"), Message(2.0, "the third")]
    assert phone.run_app(messages) == get_texts(*messages[1:])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.3.0 stored only the highest time")
def test_cutoff_of_a_clock_that_was_ahead_skips_no_later_message(harness, tmp_path):
    phone = AppPhone(harness, tmp_path)
    (tmp_path / "cutoff-time").write_text("100.0\n")
    sent, later = (
        Message(100.0, "sent while the clock was ahead"),
        Message(2.0, "written after its correction"),
    )
    assert phone.run_app([sent, later]) == get_texts(later)
