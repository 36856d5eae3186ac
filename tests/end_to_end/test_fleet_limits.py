"""Admission while shards join and leave the fleet, and while the run pauses."""

import contextlib
import math
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from splittune.codec.half_precision import count_half_precision_bytes
from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.records import RunState
from splittune.phone.history import CommitEvent, JoinEvent
from splittune.simulation.local_cluster import reserve_shard_urls
from tests.cluster_harness import create_messages, read_events, start_harness
from tests.end_to_end.manual_phone import (
    SHAPE,
    TOKEN_COUNT,
    ManualPhone,
    assert_refused,
    build_admission,
    build_offer,
    retry_refused,
)

SETTINGS = {"codec.name": "none", "shard.turn_timeout_seconds": 600, "training.pace_phones": False}
STEP_KEYFRAME_BYTES = count_half_precision_bytes(2 * TOKEN_COUNT, SHAPE[1])
EXPIRED_LEASE_PATTERN = "attempt_expired|store_unavailable"
DELAY_SECONDS = 6
DELAYING_SHARD_SCRIPT = f"""
import functools

from splittune.cli.main import main
from splittune.shard import drain
from splittune.shard.step import grants

drain.DRAIN_GRACE_SECONDS = 0
grants.Slot = functools.partial(grants.Slot, next_step_delay_seconds={DELAY_SECONDS})
main()
"""
PAUSING_SHARD_SCRIPT = """
import os
import signal

from splittune.cli.main import main
from splittune.shard.step.updates import UpdateService

save_shard_update = UpdateService.save_shard_update


async def pause_and_save(service, *arguments):
    os.kill(os.getpid(), signal.SIGSTOP)
    return await save_shard_update(service, *arguments)


UpdateService.save_shard_update = pause_and_save
main()
"""
PRELOADED_SHARD_SCRIPT = """
import sys

import splittune.shard.process
from splittune.cli.main import main

print(flush=True)
sys.stdin.read()
main()
"""


def start_shard_script(harness, script, index, url, **options):
    command = [sys.executable, "-c", script, "shard", harness.run.path, "--url", url]
    command += ["--id", f"shard-{index}", "--listen", "127.0.0.1", "--config", harness.config_path]
    process = subprocess.Popen([*command, "--state-dir", harness.get_shard_directory(index)], **options)
    harness.cluster.processes["scripted-shard"] = process
    return process


def start_limited_harness(directory, step_count, **keywords):
    values = SETTINGS | {"training.in_flight_token_count": step_count * TOKEN_COUNT}
    return start_harness(directory, values, has_aggregator=False, **keywords)


def admit_phones(stack, harness, phone_count, code):
    """Return phones that hold one grant each until `stack` closes."""
    phones = [stack.enter_context(ManualPhone(harness)) for _ in range(phone_count)]
    for phone in phones:
        retry_refused(phone.admit, code)
    return phones


def assert_limit_holds(code, phone, holders):
    """`holders` exhaust the limit. If a lease expires, `phone` may only replace one of them."""
    try:
        retry_refused(phone.admit)
    except RefusalError as error:
        if error.code is not code:
            raise
    else:
        with pytest.raises(RefusalError, match=EXPIRED_LEASE_PATTERN):
            list(map(ManualPhone.forward, holders))


def test_each_shard_admits_at_most_its_share_of_the_limit(tmp_path):
    with start_limited_harness(tmp_path, 8, shard_count=2) as harness, contextlib.ExitStack() as stack:
        urls = 4 * [harness.shard_urls[0]] + 5 * [harness.shard_urls[1]]
        *holders, phone = (stack.enter_context(ManualPhone(harness, url)) for url in urls)
        for holder in holders:
            retry_refused(holder.admit)
        assert_limit_holds(RefusalCode.OVERLOADED, phone, holders)

        holders[-1].connection.close()
        assert retry_refused(phone.admit, RefusalCode.OVERLOADED).grants


def test_new_shard_admits_no_step_while_another_has_the_whole_limit_in_flight(tmp_path):
    with (
        start_limited_harness(tmp_path, 8) as harness,
        reserve_shard_urls(1) as (new_url,),
        contextlib.ExitStack() as stack,
    ):
        with contextlib.ExitStack() as holders:
            admitted_phones = admit_phones(holders, harness, 8, RefusalCode.OVERLOADED)
            harness.start_shard(1, new_url)
            harness.wait_for_shards(2)
            phone = stack.enter_context(ManualPhone(harness, new_url))
            assert_limit_holds(RefusalCode.OVERLOADED, phone, admitted_phones)

        assert retry_refused(phone.admit, RefusalCode.OVERLOADED).grants


def test_offers_are_admitted_up_to_the_share_of_one_phone(tmp_path):
    with start_limited_harness(tmp_path, 10) as harness, ManualPhone(harness) as phone:
        offers = [build_offer(index) for index in range(6)]
        reply = phone.admit(*offers)
        assert (len(reply.grants), reply.refusal.code) == (3, RefusalCode.OVERLOADED)

        phone.attempt_id = offers[2].attempt_id
        assert phone.forward().frame
        phone.attempt_id = offers[3].attempt_id
        assert_refused(RefusalCode.ATTEMPT_EXPIRED, phone.forward)


def test_admission_in_the_last_request_of_a_step_gets_its_slot(tmp_path):
    with start_limited_harness(tmp_path, 1) as harness, ManualPhone(harness) as phone:
        held_version_number = phone.admit().sync.version.number
        offer = build_offer(1)
        admission = build_admission(offer, held_version_number=held_version_number)

        reply = phone.forward(admission=admission)
        assert (reply.admission.grants, reply.admission.refusal.code) == ((), RefusalCode.OVERLOADED)
        reply = phone.backward(reply, admission=admission)
        assert (len(reply.admission.grants), reply.admission.sync) == (1, None)

        phone.attempt_id = offer.attempt_id
        assert phone.backward(phone.forward()).receipt.step_index == 1


def test_drained_shard_outlasts_the_delay_in_a_grant(tmp_path):
    with start_limited_harness(tmp_path, 8) as harness, reserve_shard_urls(1) as (url,):
        process = start_shard_script(harness, DELAYING_SHARD_SCRIPT, 1, url)
        harness.wait_for_shards(2)
        with ManualPhone(harness, url) as phone:
            request_time = time.monotonic()
            assert retry_refused(phone.admit).next_step_delay_milliseconds == 1000 * DELAY_SECONDS
        harness.drain_shard("shard-1")

        assert process.wait() == 0
        assert time.monotonic() >= request_time + DELAY_SECONDS


def test_step_that_waits_for_a_slot_is_not_granted_after_a_pause(tmp_path):
    with (
        start_limited_harness(tmp_path, 1) as harness,
        ManualPhone(harness) as holder,
        ManualPhone(harness) as waiter,
        ThreadPoolExecutor(1) as executor,
    ):
        retry_refused(holder.admit)
        future = executor.submit(retry_refused, waiter.admit, RefusalCode.OVERLOADED)
        harness.wait_for_metric(0, "waiting_steps")
        harness.ledger.set_run_state(RunState.PAUSED)
        # Joining makes the shard read the run's state.
        retry_refused(holder.join)
        holder.connection.close()

        with pytest.raises(RefusalError, match="run_paused"):
            future.result()


def test_step_is_admitted_if_each_share_is_below_one_token(tmp_path):
    values = SETTINGS | {"training.in_flight_token_count": 1}
    with start_harness(tmp_path, values, shard_count=2, has_aggregator=False) as harness:
        for url in harness.shard_urls:
            with ManualPhone(harness, url) as phone:
                assert retry_refused(phone.admit, RefusalCode.OVERLOADED).grants


@pytest.mark.parametrize("waits_for_renewal", [False, True])
def test_step_of_a_shard_that_was_paused_past_its_lease_is_refused(tmp_path, waits_for_renewal):
    with start_limited_harness(tmp_path, 4, shard_count=2) as harness, contextlib.ExitStack() as stack:
        phone = stack.enter_context(ManualPhone(harness, harness.shard_urls[1]))
        reply = retry_refused(phone.start_step, RefusalCode.OVERLOADED, RefusalCode.ATTEMPT_EXPIRED)
        process = harness.cluster.processes["shard-1"]
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        try:
            admit_phones(stack, harness, 4, RefusalCode.OVERLOADED)
        finally:
            process.send_signal(signal.SIGCONT)
        if waits_for_renewal:
            retry_refused(phone.join)

        with pytest.raises(RefusalError, match=EXPIRED_LEASE_PATTERN):
            phone.backward(reply)
        assert not phone.list_saved_steps()


def test_update_that_was_computed_before_the_lease_expired_is_refused(tmp_path):
    with (
        start_limited_harness(tmp_path, 4) as harness,
        reserve_shard_urls(1) as (url,),
        contextlib.ExitStack() as stack,
        ThreadPoolExecutor(1) as executor,
    ):
        process = start_shard_script(harness, PAUSING_SHARD_SCRIPT, 1, url)
        harness.wait_for_shards(2)
        phone = stack.enter_context(ManualPhone(harness, url))
        future = executor.submit(phone.backward, retry_refused(phone.start_step, RefusalCode.OVERLOADED))
        try:
            admit_phones(stack, harness, 4, RefusalCode.OVERLOADED)
        finally:
            process.send_signal(signal.SIGCONT)
        assert isinstance(future.exception(), RefusalError)


@pytest.mark.parametrize("phone_limit", [1, 4])
def test_active_phone_limit_holds_for_the_sum_of_the_shards(tmp_path, phone_limit):
    values = SETTINGS | {"training.active_phone_limit": phone_limit}
    with (
        start_harness(tmp_path, values, shard_count=2, has_aggregator=False) as harness,
        ManualPhone(harness, harness.shard_urls[1]) as phone,
    ):
        with contextlib.ExitStack() as holders:
            admitted_phones = admit_phones(holders, harness, phone_limit, RefusalCode.TOO_MANY_PHONES)
            assert_limit_holds(RefusalCode.TOO_MANY_PHONES, phone, admitted_phones)

        assert retry_refused(phone.admit, RefusalCode.TOO_MANY_PHONES).grants


def start_keyframe_harness(directory, step_count):
    """The budget of one window is that of `step_count` steps."""
    values = SETTINGS | {"shard.keyframe_bytes_per_second": step_count * STEP_KEYFRAME_BYTES // 10}
    return start_harness(directory, values, has_aggregator=False)


def test_new_shard_admits_no_keyframe_while_another_has_reserved_the_whole_budget(tmp_path):
    with (
        start_keyframe_harness(tmp_path, 4) as harness,
        reserve_shard_urls(1) as (new_url,),
        contextlib.ExitStack() as stack,
    ):
        with contextlib.ExitStack() as holders:
            admitted_phones = admit_phones(holders, harness, 4, RefusalCode.KEYFRAME_BUDGET)
            harness.start_shard(1, new_url)
            harness.wait_for_shards(2)
            phone = stack.enter_context(ManualPhone(harness, new_url))
            assert_limit_holds(RefusalCode.KEYFRAME_BUDGET, phone, admitted_phones)

        assert retry_refused(phone.admit, RefusalCode.KEYFRAME_BUDGET).grants


@pytest.mark.parametrize("next_index", [0, 1], ids=["restart", "replacement"])
def test_keyframes_of_a_stopped_shard_count_for_one_window(tmp_path, next_index):
    codes = (RefusalCode.KEYFRAME_BUDGET, RefusalCode.ATTEMPT_EXPIRED)
    with start_keyframe_harness(tmp_path, 1) as harness:
        process = start_shard_script(
            harness,
            PRELOADED_SHARD_SCRIPT,
            next_index,
            harness.shard_urls[0],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        process.stdout.readline()
        with ManualPhone(harness) as phone:
            start_time = time.monotonic()
            retry_refused(phone.run_step, *codes)
        harness.stop_shard(0)
        process.stdin.close()
        process.stdout.close()
        harness.wait_for_shards(1)

        with ManualPhone(harness) as phone:
            retry_refused(phone.admit, *codes)
        assert time.monotonic() - start_time >= 10


def test_keyframes_of_later_visits_stay_within_the_budget(tmp_path, monkeypatch):
    monkeypatch.setattr("splittune.codec.svd.codec.fit_residual", lambda *arguments: None)
    bytes_per_second = 4000
    values = {
        "codec.name": "svd",
        "training.epochs": 3,
        "shard.keyframe_bytes_per_second": bytes_per_second,
    }
    with start_harness(tmp_path, values) as harness:
        harness.train_phone(0, create_messages(8))
        end_time = time.time()

    commits = read_events(tmp_path, CommitEvent)
    assert any(event.reference_version and event.keyframe_bytes for event in commits)
    window_count = math.ceil((end_time - read_events(tmp_path, JoinEvent)[0].time) / 10)
    assert sum(event.keyframe_bytes for event in commits) <= window_count * 10 * bytes_per_second
