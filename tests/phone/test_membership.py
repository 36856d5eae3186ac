"""The order in which a phone asks shards after a failure or a rebalancing."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from splittune.errors import RefusalCode, RefusalError, ShardUnreachableError, SplittuneError
from splittune.phone.session.membership import MembershipClient
from splittune.phone.state.records import Progress
from splittune.protocol.messages import Enrolment, JoinReply, ShardAddress
from splittune.protocol.replies import decode_reply

URLS = {name: f"https://{name[0]}.test:{name[1]}" for name in ("a1", "a2", "b1", "b2", "c1")}


def create_unreachable_error(is_timeout):
    error = ShardUnreachableError("no reply")
    error.is_timeout = is_timeout
    return error


def list_joins(error, silent_names):
    """Return the asked and the preferred shard of each `join` that follows `error` on shard a1."""
    joins = []

    async def answer_join(url, path, request, *arguments, **options):
        name = next(name for name in URLS if URLS[name] == url)
        joins.append((name, request.preferred_shard_id))
        if name in silent_names:
            raise create_unreachable_error(is_timeout=True)
        return JoinReply([ShardAddress(name, url)], None)

    progress = Progress(
        shards=[ShardAddress(*item) for item in URLS.items()],
        enrolment=Enrolment(bytes(16), "credential"),
        is_membership_ended=True,
    )
    context = mock.Mock(
        run=mock.Mock(progress=progress, first_listed_index=0),
        plan=SimpleNamespace(planned_token_count=1),
        runtime=SimpleNamespace(bundle=SimpleNamespace(shard_urls=(), manifest_digest=bytes(32))),
        client=mock.Mock(send_request=answer_join),
    )
    membership = MembershipClient(context)
    membership.is_joined = True
    membership.record_failure(error)
    asyncio.run(membership.join_run())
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


@pytest.mark.parametrize(
    ("silent_names", "expected_joins"), [([], [("c1", "c1")]), (["c1"], [("c1", "c1"), ("a1", "a1")])]
)
def test_rebalanced_phone_keeps_its_shard_if_the_target_is_silent(silent_names, expected_joins):
    refusal = RefusalError(RefusalCode.REBALANCED, f"{URLS['c1']} c1")
    assert list_joins(refusal, silent_names) == expected_joins


def test_shard_of_an_earlier_release_is_named_as_the_cause():
    with pytest.raises(SplittuneError, match="without wire protocol 4 must be upgraded") as caught:
        decode_reply(404, b"404: Not Found", JoinReply)
    assert caught.value.is_retryable
