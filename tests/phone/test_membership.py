"""The order in which a phone asks shards after a failure or a rebalancing."""

import asyncio

import pytest

from splittune.errors import RefusalCode, RefusalError, ShardUnreachableError, SplittuneError
from splittune.phone.session.shard_selection import MAX_SEED_URL_COUNT, ShardSelector
from splittune.protocol.messages import PROTOCOL_VERSION, JoinReply, ShardAddress
from splittune.protocol.replies import decode_reply

URLS = {name: f"https://{name[0]}.test:{name[1]}" for name in ("a1", "a2", "b1", "b2", "c1")}


def create_unreachable_error(is_timeout):
    error = ShardUnreachableError("no reply")
    error.is_timeout = is_timeout
    return error


def list_joins(error, silent_names, lost_names=()):
    """Return the asked and the preferred shard of each `join` that follows `error` on shard a1."""
    joins = []

    async def answer_join(url, preferred_shard_id, unusable_urls):
        name = next(name for name in URLS if URLS[name] == url)
        joins.append((name, preferred_shard_id))
        if name in silent_names:
            raise create_unreachable_error(is_timeout=True)
        return JoinReply([ShardAddress(name, url)], None)

    async def answer_ping(url):
        if url in map(URLS.get, lost_names):
            await asyncio.Future()

    selector = ShardSelector((), answer_ping)
    selector.record_failure(URLS["a1"], error)
    asyncio.run(selector.ask_shards([ShardAddress(*item) for item in URLS.items()], answer_join))
    return joins


@pytest.mark.parametrize(
    ("is_timeout", "silent_names", "expected_names"),
    [
        (False, [], ["a1"]),
        (True, [], ["b1"]),
        (True, ["b1"], ["b1", "c1"]),
        (True, ["a2", "b1", "b2", "c1"], ["b1", "c1", "a2", "b2", "a1"]),
    ],
)
def test_silent_shard_and_its_machine_are_asked_last(is_timeout, silent_names, expected_names):
    joins = list_joins(create_unreachable_error(is_timeout), silent_names)
    assert [name for name, _ in joins] == expected_names


def test_listed_shards_are_asked_after_the_phones_own_and_before_the_enrolment_files():
    asked_urls = []

    async def fail_join(url, *_):
        asked_urls.append(url)
        raise create_unreachable_error(is_timeout=False)

    seed_urls = [f"https://{index}.test" for index in range(100)]
    selector = ShardSelector(seed_urls, None, [URLS["b1"], URLS["a1"]])
    with pytest.raises(ShardUnreachableError):
        asyncio.run(selector.ask_shards([ShardAddress("a1", URLS["a1"])], fail_join))
    assert asked_urls[:2] == [URLS["a1"], URLS["b1"]]
    assert set(asked_urls[2:]) < set(seed_urls) and len(asked_urls) == 2 + MAX_SEED_URL_COUNT


def test_fallbacks_in_a_lost_zone_cost_no_timeout():
    assert list_joins(create_unreachable_error(True), [], lost_names=["b1", "b2"]) == [("c1", "a1")]


@pytest.mark.parametrize(
    ("silent_names", "expected_joins"), [([], [("c1", "c1")]), (["c1"], [("c1", "c1"), ("a1", "a1")])]
)
def test_rebalanced_phone_keeps_its_shard_if_the_target_is_silent(silent_names, expected_joins):
    refusal = RefusalError(RefusalCode.REBALANCED, f"{URLS['c1']} c1")
    assert list_joins(refusal, silent_names) == expected_joins


def test_shard_that_has_just_refused_is_reported_also_after_a_refusal_of_another():
    reported_urls = []

    async def answer_join(url, preferred_shard_id, unusable_urls):
        reported_urls.extend(unusable_urls)
        return JoinReply([ShardAddress("b1", url)], None)

    selector = ShardSelector((), None)
    for name in ("a2", "a1"):
        selector.record_failure(URLS[name], RefusalError(RefusalCode.STORE_UNAVAILABLE))
    asyncio.run(selector.ask_shards([ShardAddress(*item) for item in URLS.items()], answer_join))
    assert reported_urls == [URLS["a1"]]


def test_shard_of_an_earlier_release_is_named_as_the_cause():
    with pytest.raises(
        SplittuneError, match=f"without wire protocol {PROTOCOL_VERSION} must be upgraded"
    ) as caught:
        decode_reply(404, b"404: Not Found", JoinReply)
    assert caught.value.is_retryable
