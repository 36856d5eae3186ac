"""Overload, the reference budget, the keyframe budget and long reference chains."""

import itertools
import random
import shutil
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from splittune.config.phone import MAX_PIPELINE_DEPTH
from splittune.errors import RefusalError
from splittune.phone.client.shard_client import ShardClient
from splittune.phone.history import CommitEvent, GrantEvent, JoinEvent, RefusalEvent
from splittune.phone.hooks import PhoneHooks
from splittune.protocol.messages import AdmitReply, StepReply
from splittune.simulation.link import create_link
from tests.cluster_harness import create_messages, get_reference_directory, read_events, start_harness
from tests.end_to_end.manual_phone import ManualPhone, build_offer
from tests.polling import wait_until


def assert_all_finished(results):
    assert all(result.acknowledged_step_count == result.planned_step_count > 0 for result in results)


@pytest.mark.parametrize(
    ("code", "setting", "metric", "limit"),
    [
        ("overloaded", "training.in_flight_token_count", "in_flight_tokens", 600),
        ("too_many_phones", "training.active_phone_limit", "active_phones", 3),
    ],
)
def test_overload_is_refused_before_the_upload_and_every_phone_finishes(
    tmp_path, code, setting, metric, limit
):
    values = {"training.epochs": 2, "training.in_flight_token_count": 10**6, setting: limit}
    # The first steps hold their slots until another phone has been refused.
    may_continue = threading.Event()
    hooks = PhoneHooks(observe_stage=lambda stage: may_continue.wait())
    with start_harness(tmp_path, values) as harness, ThreadPoolExecutor(24) as executor:
        links = [create_link("wifi" if index else "3g", random.Random(index)) for index in range(24)]
        futures = [
            executor.submit(harness.train_phone, index, create_messages(20, index), link=link, hooks=hooks)
            for index, link in enumerate(links)
        ]
        try:
            wait_until(lambda: code in {event.code for event in read_events(tmp_path, RefusalEvent)})
            harness.wait_for_metric(0, "in_flight_tokens")
        finally:
            may_continue.set()
        assert_all_finished([future.result() for future in futures])

    refusals = [event for event in read_events(tmp_path, RefusalEvent) if event.code != "store_unavailable"]
    assert all(event.request == "admit" and event.retry_after_seconds > 0 for event in refusals)
    assert 0 < max(sample[metric] for sample in harness.read_metrics(0)) <= limit


def test_delay_in_a_grant_postpones_the_next_admission(tmp_path, monkeypatch):
    send_request = ShardClient.send_request

    def add_delay(reply):
        if isinstance(reply, AdmitReply):
            return msgspec.structs.replace(reply, grants=reply.grants[:1], next_step_delay_milliseconds=500)
        if isinstance(reply, StepReply):
            return msgspec.structs.replace(reply, admission=add_delay(reply.admission))
        return reply

    async def send_delayed_request(*arguments, **options):
        return add_delay(await send_request(*arguments, **options))

    monkeypatch.setattr(ShardClient, "send_request", send_delayed_request)
    with start_harness(tmp_path, {"training.epochs": 1}) as harness:
        assert_all_finished([harness.train_phone(0, create_messages(100))])

    grants = read_events(tmp_path, GrantEvent)
    join_time = read_events(tmp_path, JoinEvent)[0].time
    assert len(grants) >= 3
    assert all(grant.time - join_time >= 0.5 * index for index, grant in enumerate(grants))


def test_phone_that_holds_its_grants_does_not_stall_the_others(tmp_path):
    values = {"training.in_flight_token_count": 3072, "shard.turn_timeout_seconds": 3600}
    with start_harness(tmp_path, values) as harness, ManualPhone(harness) as idle_phone:
        offers = [build_offer(index, sample_row_counts=[127] * 3) for index in range(MAX_PIPELINE_DEPTH)]
        reply = idle_phone.admit(*offers)
        assert reply.turn_timeout_milliseconds == 3600 * 1000
        with pytest.raises(RefusalError, match="overloaded"):
            idle_phone.admit(*offers[len(reply.grants) :])

        assert_all_finished(harness.train_phones([create_messages(30, seed) for seed in range(3)]))

        finish_time = time.time()
        wait_until(lambda: harness.read_metrics(0)[-1]["time"] > finish_time)
        metrics = harness.read_metrics(0)[-1]
        assert metrics["expired_attempts_total"] == 0
        assert metrics["in_flight_tokens"] >= 384 * len(reply.grants)


def test_steps_are_refused_while_no_round_is_committed(tmp_path):
    values = {"training.computing_token_count": 600}
    with start_harness(tmp_path, values, has_aggregator=False) as harness, ThreadPoolExecutor(1) as executor:
        future = executor.submit(harness.train_phone, 0, create_messages(200))
        wait_until(
            lambda: "aggregation_backlog" in {event.code for event in read_events(tmp_path, RefusalEvent)}
        )
        assert not future.done()

        harness.start_aggregator()
        assert_all_finished([future.result()])


def test_zero_reference_budget_still_trains(tmp_path):
    with start_harness(tmp_path, {"shard.reference_budget_bytes": 0}) as harness:
        results = harness.train_phones([create_messages(30)])

    assert_all_finished(results)
    assert {event.shard_reference_version for event in read_events(tmp_path, GrantEvent)} == {0}


def measure_disk_bytes(directory):
    return sum(path.stat().st_blocks * 512 for path in directory.rglob("*"))


def test_a_budget_of_40_percent_serves_30_percent_of_later_steps(tmp_path):
    message_lists = [create_messages(80, seed) for seed in range(12)]

    def run_epochs(harness):
        """Return the most disk space that references took after an epoch."""
        sizes = []
        for _ in range(3):
            harness.train_phones(message_lists, max_epochs=1)
            sizes.append(measure_disk_bytes(get_reference_directory(harness.run)))
        return max(sizes)

    with start_harness(tmp_path / "unlimited", {"training.epochs": 4}) as harness:
        budget_bytes = int(0.4 * run_epochs(harness))
    values = {"training.epochs": 4, "shard.reference_budget_bytes": budget_bytes}
    with start_harness(tmp_path / "limited", values) as harness:
        assert run_epochs(harness) <= budget_bytes

    later_steps = [event for event in read_events(tmp_path / "limited", CommitEvent) if event.epoch_index > 0]
    assert 0.3 <= np.mean([event.reference_version > 0 for event in later_steps]) < 0.6


def test_error_does_not_grow_over_20_epochs_and_refreshes_are_spread(tmp_path):
    with start_harness(tmp_path, {"training.epochs": 20, "shard.max_reference_age": 16}) as harness:
        assert_all_finished(harness.train_phones([create_messages(60, seed) for seed in range(3)]))

    commits = read_events(tmp_path, CommitEvent)
    assert max(event.activation_error for event in commits) <= harness.settings.codec.error_bound
    assert max(event.reference_version for event in commits) >= 12
    early, late = (
        max(event.activation_error for event in commits if event.epoch_index in epochs)
        for epochs in (range(5), range(15, 20))
    )
    assert late <= 1.1 * early
    refresh_epochs = {
        event.epoch_index for event in commits if event.epoch_index and not event.reference_version
    }
    assert len(refresh_epochs) >= 4
    metrics = harness.read_metrics(0)[-1]
    assert metrics["audit_violations_total"] == 0


def test_keyframes_stay_within_the_budget_after_a_shard_and_its_references_are_lost(tmp_path):
    bytes_per_second = 40_000
    values = {"codec.name": "svd", "training.epochs": 2, "shard.keyframe_bytes_per_second": bytes_per_second}
    values["training.in_flight_token_count"] = 10**6
    message_lists = [create_messages(10, seed) for seed in range(40)]
    # After the loss, steps hold their reserved bytes until another phone has been refused.
    may_continue = threading.Event()
    hooks = PhoneHooks(observe_stage=lambda stage: may_continue.wait())
    with start_harness(tmp_path, values, shard_count=2) as harness, ThreadPoolExecutor(1) as executor:
        harness.train_phones(message_lists, max_epochs=1)
        # Routing is random. The first steps of the busier shard's phones exceed a window of the whole budget.
        grant_counts = Counter(event.shard_id for event in read_events(tmp_path, GrantEvent))
        lost_shard_id = max(grant_counts, key=grant_counts.get)
        harness.cluster.processes[lost_shard_id].kill()
        for directory in harness.phones_directory.iterdir():
            if read_events(directory, GrantEvent)[-1].shard_id == lost_shard_id:
                phone_id = bytes.fromhex(read_events(directory, JoinEvent)[0].phone_id)
                shutil.rmtree(get_reference_directory(harness.run, phone_id))
        kill_time = time.time()
        future = executor.submit(harness.train_phones, message_lists, hooks=hooks)
        try:
            wait_until(
                lambda: any(
                    event.code == "keyframe_budget" and event.time > kill_time
                    for event in read_events(tmp_path, RefusalEvent)
                )
            )
        finally:
            may_continue.set()
        assert_all_finished(future.result())

    # Cumulative counters, sampled each second: an interval between two samples is a true window.
    increments = [
        (
            earlier["time"],
            later["time"],
            later.get("keyframe_bytes_total", 0) - earlier.get("keyframe_bytes_total", 0),
        )
        for metrics in map(harness.read_metrics, range(2))
        for earlier, later in itertools.pairwise(metrics)
    ]
    window_bytes = [
        sum(
            byte_count
            for start, end, byte_count in increments
            if window_start <= start and end <= window_start + 10
        )
        for window_start, _, _ in increments
    ]
    assert 0 < max(window_bytes) <= 10 * bytes_per_second
    commits = [event for event in read_events(tmp_path, CommitEvent) if event.epoch_index == 1]
    assert sum(event.keyframe_bytes for event in commits) > 10 * bytes_per_second
