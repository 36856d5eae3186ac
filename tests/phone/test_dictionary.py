"""The pages of a phone's dictionary on both sides, with a real shard that audits the error bound."""

import shutil

import pytest

from splittune.codec.interface import TensorKind
from splittune.errors import RefusalCode
from splittune.phone.history import CommitEvent, GrantEvent, RefusalEvent
from splittune.protocol.messages import StepStage
from splittune.references.chain import compute_root_digest
from splittune.references.file_format import decrypt_reference
from splittune.references.pages import MERGED_PAGE_COUNT, list_page_ids
from tests.cluster_harness import create_messages, list_files, list_reference_files, start_harness
from tests.phone.harness_phone import SimulatedCrashError, assert_run_verifies, create_crash_hooks
from tests.polling import wait_until

FIRST_MESSAGES, LATER_MESSAGES = create_messages(70, 1), create_messages(30, 2)
SEQUENTIAL = {"pipeline_depth": 1}


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    values = {
        "training.epochs": 2,
        "samples.batch_token_count": 128,
        "shard.audit_fraction": 100,
    }
    with start_harness(tmp_path_factory.mktemp("run"), values) as harness:
        yield harness
        assert_run_verifies(harness)
        assert not harness.read_metrics(0)[-1]["audit_violations_total"]


def list_page_files(phone, side):
    """Return the paths by page ID."""
    paths = (
        list_files(phone.directory)
        if side == "phone"
        else list_reference_files(phone.harness.run, phone.phone_id)
    )
    page_ids = list_page_ids(phone.harness.run.bundle.run_id)
    return {page_id: path for path in paths for page_id in page_ids if path.stem.endswith(page_id.hex())}


def list_page_counts(phone, start_index=0):
    """Return the offered and the granted pages of each grant that asks for keyframes."""
    grants = phone.read_events(GrantEvent)[start_index:]
    return [
        (item.offered_page_count, item.shard_page_count)
        for item in grants
        if not item.shard_reference_version
    ]


def count_keyframe_steps(phone):
    commits = phone.read_events(CommitEvent)
    return len({(event.batch_id, event.epoch_index) for event in commits if not event.reference_version})


def count_batches(phone):
    return len({event.batch_id for event in phone.read_events(CommitEvent)})


@pytest.mark.parametrize("pipeline_depth", [1, 8])
def test_later_batches_are_predicted_and_a_finished_phone_leaves_no_page(phone, pipeline_depth):
    phone.train(FIRST_MESSAGES, {"pipeline_depth": pipeline_depth}, max_epochs=1)
    start_index = len(phone.read_events(GrantEvent))
    assert phone.train(FIRST_MESSAGES + LATER_MESSAGES, {"pipeline_depth": pipeline_depth}).is_finished
    assert all(offered == granted > 0 for offered, granted in list_page_counts(phone, start_index))
    assert count_keyframe_steps(phone) == count_batches(phone) > 6
    sizes = [
        event.frame_bytes[TensorKind.HEAD_GRADIENT] / event.row_count
        for event in phone.read_events(CommitEvent)
        if event.epoch_index == 0 and event.row_count > 100
    ]
    assert sizes[-1] < 0.9 * sizes[0]
    assert not list_page_files(phone, "phone")
    wait_until(lambda: not list_page_files(phone, "shard"))


def test_shard_deletes_the_pages_that_a_merge_has_replaced(phone):
    phone.train(FIRST_MESSAGES, SEQUENTIAL, max_epochs=1)
    with pytest.raises(SimulatedCrashError):
        phone.train(FIRST_MESSAGES, SEQUENTIAL, hooks=create_crash_hooks(StepStage.ADMITTED))
    assert count_batches(phone) > len(list_page_files(phone, "phone"))
    wait_until(lambda: list_page_files(phone, "shard").keys() == list_page_files(phone, "phone").keys())


def test_phone_with_one_batch_builds_no_page(phone):
    phone.train(FIRST_MESSAGES[:3], max_epochs=1)
    assert phone.list_own_references() and not list_page_files(phone, "phone") | list_page_files(
        phone, "shard"
    )


@pytest.mark.parametrize("side", ["phone", "shard"])
@pytest.mark.parametrize("damage", ["deleted", "corrupt", "swapped"])
def test_damaged_pages_cost_no_keyframe_and_no_retry(phone, side, damage):
    phone.train(FIRST_MESSAGES[:35], SEQUENTIAL, max_epochs=1)
    start_index = len(phone.read_events(GrantEvent))
    # The shard also has pages that were replaced.
    first, second, *others = (list_page_files(phone, side)[key] for key in list_page_files(phone, "phone"))
    if damage == "deleted":
        first.unlink()
    else:
        first.write_bytes(second.read_bytes() if damage == "swapped" else first.read_bytes()[:-1] + b"damage")
    assert phone.train(FIRST_MESSAGES[:35] + LATER_MESSAGES, SEQUENTIAL).is_finished
    counts = list_page_counts(phone, start_index)
    assert counts[0] == (1 + len(others) + (side == "shard"), 1 + len(others))
    assert all(offered == granted for offered, granted in counts[1:])
    assert count_keyframe_steps(phone) == count_batches(phone)
    assert RefusalCode.REFERENCE_MISMATCH not in [event.code for event in phone.read_events(RefusalEvent)]


@pytest.mark.parametrize("stage", [StepStage.BEFORE_COMMIT, StepStage.COMMITTED])
@pytest.mark.parametrize("step_count", [3, 6], ids=["own page", "merged page"])
def test_killed_step_costs_only_its_own_keyframe_and_page(phone, stage, step_count):
    messages = FIRST_MESSAGES + LATER_MESSAGES
    with pytest.raises(SimulatedCrashError):
        phone.train(messages, SEQUENTIAL, hooks=create_crash_hooks(stage, step_count))
    start_index = len(phone.read_events(GrantEvent))
    # A step that is admitted only after its predecessor's end is offered one more page, and merges earlier.
    has_merged = list_page_counts(phone)[step_count - 2][0] >= MERGED_PAGE_COUNT
    page_count = 1 if has_merged else step_count - 1
    assert phone.train(messages, SEQUENTIAL).is_finished
    assert list_page_counts(phone, start_index)[0] == (page_count, page_count)
    assert count_keyframe_steps(phone) == count_batches(phone) + (stage is StepStage.COMMITTED)


def read_shard_pages(phone):
    return {page_id: path.read_bytes() for page_id, path in list_page_files(phone, "shard").items()}


def count_readable_pages(phone, contents):
    """Return how many of the shard's `contents` the phone's current key decrypts."""
    with phone.edit_state() as state:
        key = state.run.record.dictionary_key
    bundle = phone.harness.run.bundle
    names = (bundle.run_id, bytes.fromhex(bundle.manifest.profile_digest), phone.phone_id)
    return sum(
        bool(
            decrypt_reference(
                content, phone.phone_id, bundle.run_id + page_id, compute_root_digest(*names, page_id), key
            )
        )
        for page_id, content in contents.items()
    )


def test_deletion_makes_every_page_unusable_on_both_sides_and_costs_one_keyframe(phone):
    messages = [*FIRST_MESSAGES, "a message that is deleted"]
    phone.train(messages, SEQUENTIAL, max_epochs=1)
    contents = read_shard_pages(phone)
    assert count_readable_pages(phone, contents) == len(contents) > 0
    phone.train(messages[:-1], max_epochs=0)
    assert not count_readable_pages(phone, contents)
    assert not list_page_files(phone, "phone") | list_page_files(phone, "shard")
    assert phone.train(messages[:-1]).is_finished
    assert count_keyframe_steps(phone) == count_batches(phone) + 1


def test_restored_phone_has_no_key_to_the_pages_of_text_that_it_has_lost(phone, tmp_path):
    phone.train(FIRST_MESSAGES[:3], max_epochs=1)
    shutil.copytree(phone.directory, tmp_path / "backup")
    phone.train(FIRST_MESSAGES[:20], SEQUENTIAL, max_epochs=1)
    contents = read_shard_pages(phone)
    phone.directory = tmp_path / "backup"
    assert count_readable_pages(phone, contents) == len(contents) > 0
    phone.train(FIRST_MESSAGES[:3], max_epochs=0)
    assert not count_readable_pages(phone, contents)
