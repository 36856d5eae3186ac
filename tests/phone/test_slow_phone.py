"""A phone whose computation outlasts the shard's turn timeout."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from splittune.errors import RefusalCode, RefusalError
from splittune.phone.history import GrantEvent
from splittune.phone.hooks import PhoneHooks
from splittune.protocol.messages import Message
from splittune.shard.step.attempts import MAX_TURN_TIMEOUT_FACTOR
from tests.cluster_harness import create_messages, start_harness
from tests.end_to_end.manual_phone import (
    TOKEN_COUNT,
    ManualPhone,
    assert_refused,
    build_admission,
    build_offer,
    retry_refused,
)
from tests.phone.harness_phone import HarnessPhone
from tests.polling import wait_until

TURN_TIMEOUT_SECONDS = 6


def test_slow_phone_saves_every_step_and_wastes_no_attempt(tmp_path):
    delays_seconds = [TURN_TIMEOUT_SECONDS + 1] * 3

    @contextlib.contextmanager
    def delay_computation():
        if phone.read_events(GrantEvent) and delays_seconds:
            time.sleep(delays_seconds.pop())
        yield

    values = {
        "codec.name": "none",
        "training.epochs": 2,
        "samples.batch_token_count": 128,
        "shard.turn_timeout_seconds": TURN_TIMEOUT_SECONDS,
    }
    with start_harness(tmp_path, values) as harness:
        phone = HarnessPhone(harness)
        result = phone.train(create_messages(20), hooks=PhoneHooks(enter_compute=delay_computation))
        assert result.is_finished and not delays_seconds
        assert len(phone.read_events(GrantEvent)) == len(phone.list_saved_steps()) > 2


def test_extensions_keep_an_attempt_only_for_a_limited_time(tmp_path):
    timeout_seconds = 0.5
    values = {"codec.name": "none", "shard.turn_timeout_seconds": timeout_seconds}
    with start_harness(tmp_path, values, has_aggregator=False) as harness, ManualPhone(harness) as phone:
        phone.admit()

        def extend_and_check_expiry():
            phone.send_request("extend", Message(), Message)
            return any(metrics["expired_attempts_total"] for metrics in harness.read_metrics(0))

        wait_until(extend_and_check_expiry, timeout_seconds=10 * MAX_TURN_TIMEOUT_FACTOR * timeout_seconds)
        with pytest.raises(RefusalError) as refusal:
            phone.forward()
        assert refusal.value.code is RefusalCode.ATTEMPT_EXPIRED


def test_phone_that_extends_its_turn_loses_the_share_and_still_saves_its_step(tmp_path):
    values = {
        "codec.name": "none",
        "shard.turn_timeout_seconds": TURN_TIMEOUT_SECONDS,
        "training.in_flight_token_count": TOKEN_COUNT,
    }
    with (
        start_harness(tmp_path, values, has_aggregator=False) as harness,
        ManualPhone(harness) as slow_phone,
        ManualPhone(harness) as other_phone,
        ThreadPoolExecutor(1) as executor,
    ):
        retry_refused(slow_phone.admit, RefusalCode.OVERLOADED)
        other_step = executor.submit(retry_refused, other_phone.run_step, RefusalCode.OVERLOADED)
        while not wait([other_step], TURN_TIMEOUT_SECONDS / 10).done:
            slow_phone.send_request("extend", Message(), Message)
        assert other_step.result().receipt is not None

        next_admission = build_admission(build_offer(1))
        assert_refused(RefusalCode.OVERLOADED, slow_phone.send_request, "admit", next_admission)
        assert slow_phone.backward(slow_phone.forward()).receipt is not None
        assert retry_refused(lambda: slow_phone.run_step(1), RefusalCode.OVERLOADED).receipt is not None
