import collections
import contextlib

import pytest

from tests.commitlog.mutations import MUTATIONS, apply_mutation
from tests.commitlog.simulation import simulate
from tests.commitlog.test_interleavings import SEQUENCES

MAX_SEED_COUNT = 400


@pytest.mark.parametrize(("replica_count", "first_seed"), [(1, 0), (3, 0), (3, 20), (3, 40), (4, 0), (5, 0)])
def test_random_faults_break_no_promise(replica_count, first_seed):
    counts = collections.Counter()
    for seed in range(first_seed, first_seed + 20):
        counts += simulate(replica_count, seed)
    for event in ("takeovers", "snapshots", "deletions", "stale blobs", "backups"):
        assert counts[event] >= 10, event


@pytest.mark.parametrize("mutation", sorted(MUTATIONS.keys() - SEQUENCES.keys()))
def test_random_faults_detect_mutation(mutation):
    with apply_mutation(mutation), contextlib.suppress(AssertionError):
        for seed in range(MAX_SEED_COUNT):
            simulate(3, seed)
        pytest.fail(f"none of {MAX_SEED_COUNT} seeds detects the mutation")
