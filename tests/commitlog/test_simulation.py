import collections
import contextlib

import pytest

from tests.commitlog.mutations import MUTATIONS, apply_mutation
from tests.commitlog.simulation import simulate
from tests.commitlog.test_interleavings import SEQUENCES
from tests.commitlog.test_merged_store import MERGE_MUTATIONS
from tests.commitlog.test_replaced_store import REPLACED_STORE_MUTATIONS

MAX_SEED_COUNT = 400


@pytest.mark.parametrize(("replica_count", "first_seed"), [(1, 0), (3, 0), (3, 20), (3, 40), (4, 0), (5, 0)])
def test_random_faults_break_no_promise(replica_count, first_seed):
    counts = collections.Counter()
    for seed in range(first_seed, first_seed + 20):
        counts += simulate(replica_count, seed)
    for event in (
        "takeovers",
        "snapshots",
        "deletions",
        "stale blobs",
        "backups",
        "packs",
        "reported losses",
    ):
        assert counts[event] >= 10, event


@pytest.mark.parametrize(
    "mutation", sorted(MUTATIONS.keys() - {*SEQUENCES, *REPLACED_STORE_MUTATIONS, *MERGE_MUTATIONS})
)
def test_random_faults_detect_mutation(mutation):
    with apply_mutation(mutation), contextlib.suppress(AssertionError):
        for seed in range(MAX_SEED_COUNT):
            simulate(3, seed)
        pytest.fail(f"none of {MAX_SEED_COUNT} seeds detects the mutation")


def test_abandoned_entries_may_remain_until_the_next_pack():
    """This seed has 19 unpacked entries, the last packed one, and two abandoned ones."""
    assert simulate(1, 1103)["packs"]
