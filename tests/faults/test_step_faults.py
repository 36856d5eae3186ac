"""Shards, phones and aggregators fail at named points, while other phones keep training."""

import pytest

from splittune.phone.history import (
    CommitEvent,
    FailureEvent,
    GrantEvent,
    PhoneReceiptEvent,
    PhoneUpdateEvent,
    ReceiptEvent,
    RefusalEvent,
)
from splittune.protocol.messages import StepStage
from splittune.shard.deployment_tracker import MAX_VIEW_AGE_SECONDS
from tests.faults.cluster import TIMEOUT_SECONDS, FaultCluster
from tests.faults.processes import RoundStage

ONE_STEP_AT_A_TIME = {"phone.pipeline_depth": 1}
LONG_LEASES = {"store.lease_seconds": TIMEOUT_SECONDS}
"""A held shard renews no lease, and its attempt can commit only while that lasts."""
LATER_EPOCH_STEP_INDEX = 5
MAX_BACKLOG_TOKEN_COUNT = 2048


def assert_one_replay(cluster, events):
    """Only the step whose reply was lost has a second attempt, which gives it its phone update."""
    expected_indexes = sorted([*range(len(list(cluster.ledger.iterate_updates()))), LATER_EPOCH_STEP_INDEX])
    assert [event.step_index for event in events] == expected_indexes
    assert not cluster.list_steps_without_phone_update()


def test_shard_killed_at_every_stage(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.running_phone_count = 3
        for index, stage in enumerate(StepStage):
            cluster.wait_for_breakpoint(cluster.shards[index % 2], stage)
            cluster.shards.pop(index % 2).kill()
            cluster.wait_for_progress()
            cluster.start_shard(index % 2)
        cluster.finish_and_check()


def test_only_shard_killed_after_commit_keeps_its_references(tmp_path):
    with FaultCluster(tmp_path, ONE_STEP_AT_A_TIME, shard_count=1) as cluster:
        cluster.shards[0].set_breakpoint(StepStage.COMMITTED, LATER_EPOCH_STEP_INDEX)
        cluster.start_phone(0)
        cluster.wait_until(cluster.shards[0].is_held)
        cluster.start_shard(0)
        cluster.finish_and_check()
        grants = cluster.read_events(0, GrantEvent)
        assert_one_replay(cluster, grants)
        assert all(grant.shard_reference_version for grant in grants[LATER_EPOCH_STEP_INDEX:])


@pytest.mark.parametrize(
    ("fault", "codec", "audit_fraction"),
    [("pause", "calibrated", 1), ("partition", "calibrated", 1), ("partition", "svd", 0.5)],
)
def test_shard_silent_at_each_request_then_returns(tmp_path, fault, codec, audit_fraction):
    """Under `calibrated`, only an audit makes a later visit commit in a request of its own."""
    stages = [
        StepStage.ADMITTED,
        StepStage.FORWARD_DONE,
        StepStage.BEFORE_COMMIT,
        StepStage.COMMITTED,
        StepStage.BEFORE_PHONE_UPDATE,
    ]
    with FaultCluster(tmp_path, {"codec.name": codec, "shard.audit_fraction": audit_fraction}) as cluster:
        cluster.running_phone_count = 2
        shard = cluster.shards[0]
        proxy = cluster.shard_proxies[0]

        def iterate_stages():
            """A stage can occur inside another request, so it recurs until its own request has failed."""
            yield from stages
            for request, stage in 4 * [("admit", StepStage.ADMITTED), ("backward", StepStage.BEFORE_COMMIT)]:
                if request not in list_failed_requests(cluster):
                    yield stage

        for stage in iterate_stages():
            cluster.wait_for_breakpoint(shard, stage)
            if fault == "pause":
                shard.pause()
            else:
                proxy.start_partition()
            shard.release()
            cluster.wait_for_progress()
            shard.resume()
            proxy.heal_partition()
        cluster.finish_and_check()
        assert {"admit", "forward", "backward"} <= set(list_failed_requests(cluster))


def list_failed_requests(cluster):
    return [event.request for index in cluster.phones for event in cluster.read_events(index, FailureEvent)]


@pytest.mark.parametrize("stage", [StepStage.BEFORE_COMMIT, StepStage.COMMITTED])
def test_shard_silent_at_a_commit_within_the_forward_request(tmp_path, stage):
    with FaultCluster(tmp_path, ONE_STEP_AT_A_TIME | {"shard.audit_fraction": 0}) as cluster:
        cluster.start_phone(0, max_epochs=1)
        cluster.wait_for_phones()
        shard = cluster.shards[cluster.find_current_shard(0)]
        shard.set_breakpoint(stage)
        cluster.start_phone(0)
        cluster.wait_until(shard.is_held)
        shard.pause()
        shard.release()
        cluster.wait_for_progress()
        shard.resume()
        cluster.finish_and_check()
        assert "forward" in {failure.request for failure in cluster.read_events(0, FailureEvent)}


def test_phone_killed_at_every_stage(tmp_path):
    with FaultCluster(tmp_path, {"training.epochs": 24}) as cluster:
        cluster.start_phone(1)
        # The second pass starts in a later epoch, where a codec may have no backward request.
        for stage in [*StepStage, *(stage for stage in StepStage if stage is not StepStage.BACKWARD_DONE)]:
            skip_count = 1 if stage in (StepStage.COMMITTED, StepStage.REFERENCE_STORED) else 0
            cluster.wait_until(cluster.start_phone(0, breakpoint_at=(stage, skip_count)).is_held)
        cluster.start_phone(0)
        cluster.finish_and_check()


def test_phone_killed_between_the_two_updates_of_a_step_replays_only_that_step(tmp_path):
    with FaultCluster(tmp_path, ONE_STEP_AT_A_TIME, shard_count=1) as cluster:
        phone = cluster.start_phone(0, breakpoint_at=(StepStage.COMMITTED, LATER_EPOCH_STEP_INDEX))
        cluster.wait_until(phone.is_held)
        uncovered_indexes = [step.step_index for step in cluster.list_steps_without_phone_update()]
        assert max(uncovered_indexes) == LATER_EPOCH_STEP_INDEX
        cluster.start_phone(0)
        cluster.finish_and_check()

        saved_indexes = [step.step_index for step in cluster.ledger.iterate_updates()]
        assert saved_indexes == list(range(len(saved_indexes)))
        assert_one_replay(cluster, cluster.read_events(0, CommitEvent))


@pytest.mark.parametrize("stage", [StepStage.BEFORE_PHONE_UPDATE, StepStage.PHONE_UPDATE_COMMITTED])
def test_phone_update_is_saved_once_although_its_shard_is_killed(tmp_path, stage):
    with FaultCluster(tmp_path, ONE_STEP_AT_A_TIME, shard_count=1) as cluster:
        cluster.shards[0].set_breakpoint(stage)
        cluster.start_phone(0)
        cluster.wait_until(cluster.shards[0].is_held)
        cluster.start_shard(0)
        cluster.finish_and_check()

        updates = cluster.read_events(0, PhoneUpdateEvent)
        assert len(updates[0].step_indexes) > 1
        sent_ids = sorted(update.update_id for update in updates)
        assert sorted(event.update_id for event in cluster.read_events(0, PhoneReceiptEvent)) == sent_ids
        assert (
            sorted(record.attempt_id.hex() for record in cluster.ledger.iterate_phone_updates()) == sent_ids
        )


def test_lost_acknowledgement_is_recovered_and_the_reference_prefix_matches(tmp_path):
    with FaultCluster(tmp_path, ONE_STEP_AT_A_TIME, shard_count=1) as cluster:
        shard = cluster.shards[0]
        shard.set_breakpoint(StepStage.REFERENCE_STORED, LATER_EPOCH_STEP_INDEX)
        cluster.start_phone(0)
        cluster.wait_until(shard.is_held)
        cluster.shard_proxies[0].reset_connections()
        shard.release()
        cluster.finish_and_check()
        assert {"forward", "backward"} & {failure.request for failure in cluster.read_events(0, FailureEvent)}
        commits = cluster.read_events(0, CommitEvent)
        assert_one_replay(cluster, commits)
        lost = commits[LATER_EPOCH_STEP_INDEX]
        next_visit = next(item for item in commits[lost.step_index + 2 :] if item.batch_id == lost.batch_id)
        assert next_visit.reference_digest == lost.reference_digest
        assert next_visit.reference_version > 0


@pytest.mark.parametrize("winner", ["first", "second", "either"])
def test_two_attempts_of_one_step_on_two_shards(tmp_path, winner):
    with FaultCluster(tmp_path, ONE_STEP_AT_A_TIME | LONG_LEASES) as cluster:
        check_two_attempts(cluster, winner)


def test_second_attempt_wins_if_the_first_commits_after_its_lease_has_expired(tmp_path):
    with FaultCluster(tmp_path, ONE_STEP_AT_A_TIME) as cluster:
        phone, first_shard, _ = hold_first_attempt(cluster)
        cluster.wait_until(lambda: len(cluster.ledger.read_status().shards) < 2)
        first_shard.release()
        cluster.wait_until(lambda: len(cluster.ledger.read_status().shards) == 2)
        phone.release()
        cluster.finish_and_check()
        assert list_attempt_ids(cluster, ReceiptEvent) == list_attempt_ids(cluster, CommitEvent)[1:]


def list_attempt_ids(cluster, event_type):
    events = cluster.read_events(0, event_type)
    return [event.attempt_id for event in events if event.step_index == LATER_EPOCH_STEP_INDEX]


def hold_first_attempt(cluster):
    """Hold a shard before a step's commit, and the phone before its second attempt's."""
    phone = cluster.start_phone(0, breakpoint_at=(StepStage.BEFORE_COMMIT, LATER_EPOCH_STEP_INDEX))
    cluster.wait_until(phone.is_held)
    first_index = cluster.find_current_shard(0)
    first_shard = cluster.shards[first_index]
    second_shard = cluster.shards[1 - first_index]
    first_shard.set_breakpoint(StepStage.BEFORE_COMMIT)
    phone.set_breakpoint(StepStage.BEFORE_COMMIT)
    phone.release()
    cluster.wait_until(first_shard.is_held)
    cluster.wait_until(phone.is_held)
    return phone, first_shard, second_shard


def check_two_attempts(cluster, winner):
    phone, first_shard, second_shard = hold_first_attempt(cluster)
    second_shard.set_breakpoint(StepStage.BEFORE_COMMIT)
    first_shard.set_breakpoint(StepStage.COMMITTED)
    if winner == "first":
        first_shard.release()
        cluster.wait_until(first_shard.is_held)
    phone.release()
    cluster.wait_until(second_shard.is_held)
    second_shard.release()
    if winner == "second":
        cluster.wait_for_progress()
    if winner != "first":
        first_shard.release()
        cluster.wait_until(first_shard.is_held)
    first_shard.release()
    cluster.finish_and_check()
    first_id, second_id = list_attempt_ids(cluster, CommitEvent)
    (winning_id,) = list_attempt_ids(cluster, ReceiptEvent)
    assert winning_id in {"first": [first_id], "second": [second_id], "either": [first_id, second_id]}[winner]


def test_aggregator_killed_or_paused_at_every_stage(tmp_path):
    with FaultCluster(tmp_path, aggregator_count=1) as cluster:
        cluster.running_phone_count = 2
        for stage in RoundStage:
            cluster.wait_for_breakpoint(cluster.aggregators[0], stage)
            cluster.start_aggregator(0)
        for stage in (RoundStage.BEFORE_TRANSACTION, RoundStage.AFTER_TRANSACTION):
            cluster.wait_for_breakpoint(cluster.aggregators[0], stage)
            cluster.start_aggregator(1)
            cluster.wait_for_rounds(2)
            cluster.aggregators.pop(1).kill()
            cluster.aggregators[0].release()
            cluster.wait_for_rounds(2)
        cluster.finish_and_check()


def test_shards_refuse_with_a_hint_while_no_round_is_committed(tmp_path):
    with FaultCluster(tmp_path, {"training.computing_token_count": 512}, aggregator_count=0) as cluster:
        # Together, they have about twice the limit's tokens.
        for index in range(3):
            cluster.start_phone(index)
        cluster.wait_until(
            lambda: (
                sum(update.token_count for update in cluster.ledger.iterate_updates())
                > MAX_BACKLOG_TOKEN_COUNT
            )
        )
        # After this time, a shard has either polled the backlog or stopped serving.
        cluster.wait_for_duration(MAX_VIEW_AGE_SECONDS)
        cluster.start_phone(3)

        def is_refused():
            refusals = cluster.read_events(3, RefusalEvent)
            assert not cluster.read_events(3, GrantEvent)
            return any(
                event.code == "aggregation_backlog" and event.retry_after_seconds > 0 for event in refusals
            )

        cluster.wait_until(is_refused)
        assert not cluster.verify_run().violation_counts
        cluster.start_aggregator(0)
        cluster.finish_and_check()
