from collections import Counter

import pytest

from splittune.codec.interface import Reference
from splittune.references.chain import (
    ReferenceName,
    compute_root_digest,
    extend_reference,
    match_reference,
)
from splittune.references.refresh import is_refresh_due

IDENTITY = (b"run", b"profile", b"phone", b"batch")
ROOT_DIGEST = compute_root_digest(*IDENTITY)


def get_reference_name(reference):
    return ReferenceName(reference.version, reference.digest)


def build_versions(links, root_digest=ROOT_DIGEST):
    versions = [Reference(digest=root_digest)]
    for link in links:
        versions.append(extend_reference(versions[-1], link, b"derived"))
    return versions


def test_every_prefix_matches_and_equals_that_version():
    versions = build_versions([b"first", b"", b"third"])
    for expected in versions:
        assert match_reference(versions[-1], ROOT_DIGEST, get_reference_name(expected)) == expected


def test_only_version_zero_matches_a_missing_reference():
    empty, first = build_versions([b"first"])
    assert match_reference(None, ROOT_DIGEST, get_reference_name(empty)) == empty
    assert match_reference(None, ROOT_DIGEST, get_reference_name(first)) is None
    assert match_reference(None, ROOT_DIGEST, ReferenceName(0, bytes(16))) is None


@pytest.mark.parametrize("links", [[b"ab", b"x"], [b"a", b"bc"], [b"ab", b"c", b""], [b"c", b"ab"], [b"abc"]])
def test_divergent_or_newer_chain_does_not_match(links):
    held = build_versions([b"ab", b"c"])[-1]
    assert match_reference(held, ROOT_DIGEST, get_reference_name(build_versions(links)[-1])) is None


def test_digest_with_another_version_does_not_match():
    versions = build_versions([b"a", b"b"])
    for version in (-1, 0, 2, 3):
        assert match_reference(versions[2], ROOT_DIGEST, ReferenceName(version, versions[1].digest)) is None


@pytest.mark.parametrize("index", range(4))
def test_chain_is_bound_to_run_profile_phone_and_batch(index):
    identity = [*IDENTITY]
    identity[index] += b"2"
    other = build_versions([b"a"], compute_root_digest(*identity))[-1]
    assert match_reference(other, ROOT_DIGEST, get_reference_name(other)) is None


@pytest.mark.parametrize(("max_age", "expected_ages"), [(1, {1}), (2, {1, 2}), (8, {4, 5, 6, 7, 8})])
def test_refresh_ages_are_uniform_over_the_upper_half(max_age, expected_ages):
    versions = build_versions([b""] * max_age)
    batch_ids = [index.to_bytes(16) for index in range(1000)]
    ages = Counter(
        next(reference.version for reference in versions if is_refresh_due(reference, batch_id, max_age))
        for batch_id in batch_ids
    )
    assert set(ages) == expected_ages
    assert max(ages.values()) < 1.25 * len(batch_ids) / len(ages)
