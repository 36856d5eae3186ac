"""A phone whose computation outlasts the shard's turn timeout."""

import asyncio
import contextlib
import itertools
import threading
from types import SimpleNamespace

from splittune.errors import RefusalCode
from splittune.phone.client.transport import Connection
from splittune.phone.history import GrantEvent
from splittune.phone.hooks import PhoneHooks
from splittune.phone.step import turns
from splittune.protocol.messages import Message
from splittune.shard.step.attempts import MAX_TURN_TIMEOUT_FACTOR
from tests.cluster_harness import create_messages
from tests.commitlog.network import on_virtual_clock
from tests.end_to_end.manual_phone import (
    TOKEN_COUNT,
    ManualPhone,
    assert_refused,
    build_admission,
    build_offer,
    retry_refused,
)
from tests.end_to_end.turn_clock import start_clocked_harness
from tests.phone.harness_phone import HarnessPhone

TURN_TIMEOUT_SECONDS = 6
VALUES = {"codec.name": "none", "shard.turn_timeout_seconds": TURN_TIMEOUT_SECONDS}


def extend_turn(phone, clock, timeout_count):
    """Send `extend` after each half of a timeout."""
    for _ in range(round(2 * timeout_count)):
        clock.advance_time(TURN_TIMEOUT_SECONDS / 2)
        phone.send_request("extend", Message(), Message)


@on_virtual_clock
async def test_phone_extends_a_turn_after_each_half_of_its_timeout(monkeypatch):
    loop = asyncio.get_running_loop()
    monkeypatch.setattr(turns, "time", SimpleNamespace(monotonic=loop.time))
    times = [0.0]

    async def record_extension():
        times.append(loop.time())

    extender = turns.TurnExtender(record_extension)
    extender.timeout_seconds = TURN_TIMEOUT_SECONDS
    task = asyncio.create_task(extender.extend_turns())
    await asyncio.sleep(0)
    extender.start_turns([b"attempt"])
    await asyncio.sleep(2.25 * TURN_TIMEOUT_SECONDS)
    task.cancel()
    assert [later - time for time, later in itertools.pairwise(times)] == [TURN_TIMEOUT_SECONDS / 2] * 4


def test_slow_phone_saves_every_step_and_wastes_no_attempt(tmp_path, monkeypatch):
    delay_counts = [2]
    post, has_extended = Connection.post, threading.Event()
    has_extended.set()

    def post_and_report_extension(connection, path, *arguments, **options):
        is_extension = path.endswith("/extend") and not has_extended.is_set()
        reply = post(connection, path, *arguments, **options)
        if is_extension:
            has_extended.set()
        return reply

    @contextlib.contextmanager
    def delay_computation():
        """A delay lasts 1.2 timeouts of the shard's clock, so only an extension keeps the attempt."""
        if phone.read_events(GrantEvent) and delay_counts[0]:
            delay_counts[0] -= 1
            for _ in range(2):
                clock.advance_time(0.6 * TURN_TIMEOUT_SECONDS)
                has_extended.clear()
                assert has_extended.wait(180)
        yield

    monkeypatch.setattr(Connection, "post", post_and_report_extension)
    values = VALUES | {"training.epochs": 2, "samples.batch_token_count": 128}
    with start_clocked_harness(tmp_path, values) as (harness, clock):
        phone = HarnessPhone(harness)
        result = phone.train(create_messages(20), hooks=PhoneHooks(enter_compute=delay_computation))
        assert result.is_finished and delay_counts == [0]
        assert len(phone.read_events(GrantEvent)) == len(phone.list_saved_steps()) > 2


def test_silent_phone_loses_its_attempt_and_gets_no_longer_timeout(tmp_path):
    with (
        start_clocked_harness(tmp_path, VALUES, has_aggregator=False) as (harness, clock),
        ManualPhone(harness) as phone,
    ):
        reply = retry_refused(phone.start_step, RefusalCode.OVERLOADED)
        clock.advance_time(TURN_TIMEOUT_SECONDS + 0.5)

        assert_refused(RefusalCode.ATTEMPT_EXPIRED, phone.backward, reply)
        assert not phone.list_saved_steps()
        admission = retry_refused(phone.admit, RefusalCode.OVERLOADED)
        assert admission.turn_timeout_milliseconds == 1000 * TURN_TIMEOUT_SECONDS


def test_extensions_keep_an_attempt_only_for_a_limited_time(tmp_path):
    with (
        start_clocked_harness(tmp_path, VALUES, has_aggregator=False) as (harness, clock),
        ManualPhone(harness) as phone,
    ):
        retry_refused(phone.admit, RefusalCode.OVERLOADED)
        extend_turn(phone, clock, MAX_TURN_TIMEOUT_FACTOR - 0.5)
        reply = phone.forward()
        extend_turn(phone, clock, MAX_TURN_TIMEOUT_FACTOR + 0.5)
        assert_refused(RefusalCode.ATTEMPT_EXPIRED, phone.backward, reply)


def test_phone_that_extends_its_turn_loses_the_share_and_still_saves_its_step(tmp_path):
    values = VALUES | {"training.in_flight_token_count": TOKEN_COUNT}
    with (
        start_clocked_harness(tmp_path, values, has_aggregator=False) as (harness, clock),
        ManualPhone(harness) as slow_phone,
        ManualPhone(harness) as other_phone,
    ):
        retry_refused(slow_phone.admit, RefusalCode.OVERLOADED)
        extend_turn(slow_phone, clock, 1.5)
        assert retry_refused(other_phone.run_step, RefusalCode.OVERLOADED).receipt is not None

        next_admission = build_admission(build_offer(1))
        assert_refused(RefusalCode.OVERLOADED, slow_phone.send_request, "admit", next_admission)
        assert slow_phone.backward(slow_phone.forward()).receipt is not None
        assert retry_refused(lambda: slow_phone.run_step(1), RefusalCode.OVERLOADED).receipt is not None
