"""A phone whose computation outlasts the shard's turn timeout."""

import contextlib
import time

import pytest

from splittune.errors import RefusalCode, RefusalError
from splittune.phone.history import GrantEvent
from splittune.phone.hooks import PhoneHooks
from splittune.protocol.messages import Message
from splittune.shard.step.attempts import MAX_TURN_TIMEOUT_FACTOR
from tests.cluster_harness import create_messages, start_harness
from tests.end_to_end.manual_phone import ManualPhone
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
