import errno
import os
import resource
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from splittune.config.run import RunSettings
from splittune.errors import ConfigurationError, DataError
from splittune.phone.runtime import PhoneRuntime
from splittune.phone.session.trainer import train_phone
from splittune.phone.state.directory import PROGRESS_FILE_NAME, SNAPSHOT_FILE_NAME, PhoneState
from splittune.phone.state.ownership import REDO_FILE_NAME, SENT_BATCHES_FILE_NAME
from splittune.phone.state.records import PENDING_CHECKSUM, Progress, decode_record, encode_record
from splittune.phone.state.withdrawals import prepare_withdrawal
from splittune.protocol.messages import Enrolment, Receipt

RUN_ID = bytes(16)
ENROLMENT = Enrolment(bytes(16), "credential")
RECEIPT = Receipt(2, bytes(8), bytes(16))
# As splittune 0.1.0 wrote them, with the batch IDs that it derived.
FORMAT_1_SNAPSHOT = {
    "format_version": 1,
    "run_id": RUN_ID,
    "secret": bytes(range(32)),
    "batches": [[[0, 2, 1], [0, 3, 2, 1]], [[0, 3, 1]]],
}
FORMAT_1_PROGRESS = {
    "format_version": 1,
    "enrolment": [bytes(16), "credential"],
    "shards": [["shard-0", "https://127.0.0.1:1"]],
    "last_receipt": [2, bytes(8), bytes(16)],
    "highest_version": [7, b"digest", bytes(16)],
    "held_version_number": 7,
    "held_canonical": b"canonical",
}
FORMAT_1_BATCH_IDS = ["b675b23d495a2812d5bbfb8cdb1f2de5", "75ffa6ce2f7a7450948870a92be69dd6"]


def create_runtime(run_id=RUN_ID):
    runtime = mock.NonCallableMock(PhoneRuntime)
    runtime.configure_mock(
        bundle=SimpleNamespace(run_id=run_id, manifest=SimpleNamespace(previous_runs={})),
        spec=SimpleNamespace(eos_token_id=1, vocabulary_size=4),
        settings=RunSettings(),
    )
    return runtime


def open_state(directory, run_id=RUN_ID):
    return PhoneState(directory, create_runtime(run_id))


def test_empty_placeholder_of_a_0_1_0_program_erases_no_text_of_format_1(tmp_path):
    data = msgspec.msgpack.encode(FORMAT_1_SNAPSHOT)
    (tmp_path / SNAPSHOT_FILE_NAME).write_bytes(data)
    with pytest.raises(DataError, match="Pass None to keep the text"):
        train_phone(create_runtime(), (), tmp_path)
    assert (tmp_path / SNAPSHOT_FILE_NAME).read_bytes() == data


def test_every_flipped_bit_of_a_record_is_detected():
    progress = Progress(enrolment=ENROLMENT, last_receipt=RECEIPT)
    data = encode_record(progress, b"key")
    assert decode_record(data, Progress, b"key") == progress
    for bit_index in range(8 * len(data)):
        corrupt = (int.from_bytes(data) ^ (1 << bit_index)).to_bytes(len(data))
        assert decode_record(corrupt, Progress, b"key") is None


def test_only_the_snapshot_file_may_have_a_pending_checksum(tmp_path):
    def replace_checksum(data):
        return data.replace(msgspec.msgpack.decode(data)["checksum"], PENDING_CHECKSUM)

    assert decode_record(replace_checksum(encode_record(Progress(), b"key")), Progress, b"key") is None
    expected = open_state(tmp_path).snapshot
    other_data = encode_record(msgspec.structs.replace(expected, secret=bytes(32)), b"")
    (tmp_path / REDO_FILE_NAME).write_bytes(replace_checksum(other_data))
    path = tmp_path / SNAPSHOT_FILE_NAME
    path.write_bytes(replace_checksum(path.read_bytes()))
    assert prepare_withdrawal(tmp_path).enrolment_key == expected.enrolment_key
    assert open_state(tmp_path).snapshot == expected


def test_damaged_record_of_sent_batches_counts_every_batch_as_sent(tmp_path):
    (tmp_path / SNAPSHOT_FILE_NAME).write_bytes(msgspec.msgpack.encode(FORMAT_1_SNAPSHOT))
    batch_ids = list(map(bytes.fromhex, FORMAT_1_BATCH_IDS))
    open_state(tmp_path).sent_batches.add_batch(batch_ids[0])
    assert list(map(open_state(tmp_path).may_be_trained, batch_ids)) == [True, False]
    (tmp_path / SENT_BATCHES_FILE_NAME).write_bytes(b"")
    assert list(map(open_state(tmp_path).may_be_trained, batch_ids)) == [True, True]


def test_sent_batches_are_read_again_after_an_error(tmp_path):
    read_bytes = Path.read_bytes
    errors = [OSError(errno.EIO, "Input/output error")]

    def fail_first_read(path):
        if path.name == SENT_BATCHES_FILE_NAME and errors:
            raise errors.pop()
        return read_bytes(path)

    (tmp_path / SNAPSHOT_FILE_NAME).write_bytes(msgspec.msgpack.encode(FORMAT_1_SNAPSHOT))
    batch_ids = list(map(bytes.fromhex, FORMAT_1_BATCH_IDS))
    open_state(tmp_path).sent_batches.add_batch(batch_ids[0])
    with mock.patch.object(Path, "read_bytes", fail_first_read):
        assert list(map(open_state(tmp_path).may_be_trained, batch_ids)) == [True, False]
    assert not errors


def add_batch_without_space(directory):
    """Return whether each of two batches counts as sent after the first was added on full storage."""
    (directory / SNAPSHOT_FILE_NAME).write_bytes(msgspec.msgpack.encode(FORMAT_1_SNAPSHOT))
    batch_ids = list(map(bytes.fromhex, FORMAT_1_BATCH_IDS))
    state = open_state(directory)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        state.sent_batches.add_batch(batch_ids[0])
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    return list(map(open_state(directory).may_be_trained, batch_ids))


def test_record_that_does_not_fit_covers_the_sent_batch(tmp_path):
    assert add_batch_without_space(tmp_path)[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a damaged record covers all stored batches")
def test_record_that_does_not_fit_covers_no_unsent_batch(tmp_path):
    assert not add_batch_without_space(tmp_path)[1]


@pytest.mark.parametrize(
    "is_full_since_upgrade",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a missing record covers no batch"
            ),
        ),
    ],
)
def test_record_that_cannot_be_created_covers_the_sent_batch(tmp_path, is_full_since_upgrade):
    open_descriptor = os.open

    def open_existing_file(path, *arguments, **options):
        if not Path(path).exists():
            raise OSError(errno.ENOSPC, "No space left on device")
        return open_descriptor(path, *arguments, **options)

    (tmp_path / SNAPSHOT_FILE_NAME).write_bytes(msgspec.msgpack.encode(FORMAT_1_SNAPSHOT))
    batch_id = bytes.fromhex(FORMAT_1_BATCH_IDS[0])
    state = open_state(tmp_path)
    if is_full_since_upgrade:
        (tmp_path / SENT_BATCHES_FILE_NAME).unlink(missing_ok=True)
    with mock.patch("os.open", open_existing_file):
        state.sent_batches.add_batch(batch_id)
    assert open_state(tmp_path).may_be_trained(batch_id)


@given(st.binary())
def test_arbitrary_bytes_are_no_record(data):
    assert decode_record(data, Progress, b"key") is None


def test_corrupt_snapshot_and_another_run_are_refused(tmp_path):
    open_state(tmp_path)
    with pytest.raises(ConfigurationError, match="belongs to another run"):
        open_state(tmp_path, run_id=b"other")
    path = tmp_path / SNAPSHOT_FILE_NAME
    path.write_bytes(path.read_bytes()[:-1] + b"\x01")
    with pytest.raises(ConfigurationError, match="is corrupt"):
        open_state(tmp_path)


def test_copy_from_an_interrupted_write_is_deleted(tmp_path):
    open_state(tmp_path)
    (tmp_path / f"{SNAPSHOT_FILE_NAME}.partial").write_bytes(b"a deleted message")
    open_state(tmp_path)
    assert {path.name for path in tmp_path.iterdir()} == {
        SNAPSHOT_FILE_NAME,
        REDO_FILE_NAME,
        SENT_BATCHES_FILE_NAME,
    }
    assert not any((tmp_path / REDO_FILE_NAME).read_bytes())


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_format_1_keeps_its_identity_batch_ids_and_receipt(tmp_path, is_interrupted):
    (tmp_path / PROGRESS_FILE_NAME).write_bytes(msgspec.msgpack.encode(FORMAT_1_PROGRESS))
    for _ in range(1 + is_interrupted):
        (tmp_path / SNAPSHOT_FILE_NAME).write_bytes(msgspec.msgpack.encode(FORMAT_1_SNAPSHOT))
        open_state(tmp_path)
    state = open_state(tmp_path)
    assert state.snapshot.secret == FORMAT_1_SNAPSHOT["secret"]
    assert [batch.batch_id.hex() for batch in state.snapshot.batches] == FORMAT_1_BATCH_IDS
    assert [batch.segments for batch in state.snapshot.batches] == [[[2, 1], [3, 2, 1]], [[3, 1]]]
    assert (state.progress.enrolment, state.progress.last_receipt) == (ENROLMENT, RECEIPT)
    assert state.progress.highest_phone_version.number == 7


@pytest.mark.parametrize("sample", [[], [0, -1, 1], [0, 4, 1], [0, 2**40, 1]])
def test_damaged_sample_of_format_1_is_reported_as_corruption(tmp_path, sample):
    (tmp_path / SNAPSHOT_FILE_NAME).write_bytes(
        msgspec.msgpack.encode(FORMAT_1_SNAPSHOT | {"batches": [[sample]]})
    )
    with pytest.raises(ConfigurationError, match="is corrupt"):
        open_state(tmp_path)
