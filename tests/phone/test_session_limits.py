"""What ends a session early: `stop_event`, `max_bytes`, hints and the state of the run."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import psutil
import pytest

from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.records import RunState
from splittune.phone.client.shard_client import ShardClient
from splittune.phone.client.transport import Connection, Link
from splittune.phone.data import batches
from splittune.phone.history import AnyEvent, ExitEvent, GrantEvent, ReceiptEvent, StepEndEvent
from splittune.phone.hooks import PhoneHooks
from splittune.phone.step.scheduler import StepScheduler
from tests.cluster_harness import create_messages, run_command, start_harness, write_data_file
from tests.phone.harness_phone import HarnessPhone
from tests.polling import wait_until


def test_stop_does_not_wait_for_a_computation(phone):
    stop_event = threading.Event()
    has_returned = threading.Event()

    def block_computation(gradient):
        stop_event.set()
        has_returned.wait()
        return gradient

    hooks = PhoneHooks(transform_gradient=block_computation)
    result = phone.train(create_messages(30), stop_event=stop_event, hooks=hooks)
    has_returned.set()
    assert (result.acknowledged_step_count, result.is_finished) == (0, False)
    assert phone.train(None).is_finished


def test_stop_does_not_wait_for_tokenization_after_the_change_is_applied(phone, monkeypatch):
    stop_event = threading.Event()
    stop_event.set()
    encode_text = batches._split_text
    messages = ["call me when free on my way home", *create_messages(29)]
    snapshot_states = []

    def record_snapshot_state(*arguments):
        snapshot_states.append(phone.has_text_on_disk(messages[0]))
        return encode_text(*arguments)

    monkeypatch.setattr(batches, "_split_text", record_snapshot_state)
    result = phone.train(messages, stop_event=stop_event)
    assert phone.has_text_on_disk(messages[0])
    assert result.untrained_message_indexes == tuple(range(30))
    assert snapshot_states == [False] * 30


def test_stop_does_not_wait_for_the_network(phone):
    stop_event = threading.Event()
    has_returned = threading.Event()

    class BlockedLink(Link):
        def wait_for_upload(self, byte_count):
            if phone.read_events(ReceiptEvent):
                stop_event.set()
                has_returned.wait()

    result = phone.train(create_messages(30), stop_event=stop_event, link=BlockedLink())
    has_returned.set()
    assert 0 < result.acknowledged_step_count < result.planned_step_count


def test_stopped_session_sends_its_summed_gradient(phone, monkeypatch):
    monkeypatch.setattr("splittune.phone.session.training.STOP_TIMEOUT_SECONDS", 60)
    stop_event = threading.Event()
    send_request = ShardClient.send_request

    async def stop_at_second_step(client, url, path, *arguments, **options):
        if path == "admit" and phone.read_events(ReceiptEvent):
            stop_event.set()
            await asyncio.Event().wait()
        return await send_request(client, url, path, *arguments, **options)

    monkeypatch.setattr(ShardClient, "send_request", stop_at_second_step)
    assert phone.train(["hello"], stop_event=stop_event).acknowledged_step_count == 1
    assert phone.list_covered_step_indexes() == [0]


def test_phone_is_not_finished_until_its_last_update_is_acknowledged(phone, monkeypatch):
    stop_event = threading.Event()
    send_request = ShardClient.send_request

    async def stop_without_reply(client, url, path, *arguments, **options):
        if path == "leave" and not phone.read_events(ExitEvent):
            stop_event.set()
            await asyncio.Event().wait()
        return await send_request(client, url, path, *arguments, **options)

    monkeypatch.setattr(ShardClient, "send_request", stop_without_reply)
    result = phone.train(["hello"], stop_event=stop_event)
    step_indexes = list(range(result.planned_step_count))
    assert result.acknowledged_step_count == result.planned_step_count and not result.is_finished
    assert phone.list_covered_step_indexes() != step_indexes
    result = phone.train(["hello"], max_bytes=100)
    assert result.is_byte_limit_too_low and not result.is_finished
    assert phone.train(["hello"]).is_finished and phone.list_covered_step_indexes() == step_indexes


def test_step_that_the_shard_saves_during_a_stop_gets_its_phone_update(phone, monkeypatch):
    monkeypatch.setattr("splittune.phone.session.training.STOP_TIMEOUT_SECONDS", 120)
    monkeypatch.setattr("splittune.phone.step.stop_timing.MIN_GRACE_SECONDS", 60)
    stop_event = threading.Event()
    send_request = ShardClient.send_request
    run_steps = StepScheduler.run_steps
    session_tasks = []

    def record_session_task(scheduler):
        session_tasks.append(asyncio.current_task())
        return run_steps(scheduler)

    async def delay_receipt_until_stop(*arguments, **options):
        reply = await send_request(*arguments, **options)
        if getattr(reply, "shard_version", None):
            stop_event.set()
            while not session_tasks[0].cancelling():
                await asyncio.sleep(0.01)
        return reply

    monkeypatch.setattr(StepScheduler, "run_steps", record_session_task)
    monkeypatch.setattr(ShardClient, "send_request", delay_receipt_until_stop)
    result = phone.train(create_messages(100), {"pipeline_depth": 1}, stop_event=stop_event)
    assert 0 < result.acknowledged_step_count < result.planned_step_count
    assert phone.list_covered_step_indexes() == [step.step_index for step in phone.list_saved_steps()]


def test_deletion_applies_even_if_the_session_is_already_stopped(phone):
    stop_event = threading.Event()
    stop_event.set()
    phone.train(["keep this", "delete this"], stop_event=stop_event)
    assert phone.train(["keep this"], stop_event=stop_event).uplink_bytes == 0
    assert phone.has_text_on_disk("keep this") and not phone.has_text_on_disk("delete this")


def test_sessions_never_exceed_max_bytes_and_together_finish_the_run(phone, monkeypatch):
    post = Connection.post
    outcomes = []

    def record_outcome(*arguments, **options):
        outcomes.append("no complete reply")
        status, reply = post(*arguments, **options)
        outcomes.remove("no complete reply")
        return status, reply

    monkeypatch.setattr(Connection, "post", record_outcome)
    results = []
    for max_bytes in range(0, 200_000, 1500):
        results.append(phone.train(create_messages(100), max_bytes=max_bytes))
        assert results[-1].uplink_bytes + results[-1].downlink_bytes <= max_bytes
        if results[-1].is_finished:
            break
    assert results[-1].is_finished
    assert len({result.acknowledged_step_count for result in results}) > 3
    assert not outcomes, "the bytes of a reply that the phone did not read would be uncounted"
    events = phone.read_events(AnyEvent)
    assert sum(result.uplink_bytes for result in results) == sum(event.uplink_bytes for event in events)
    assert sum(result.downlink_bytes for result in results) == sum(event.downlink_bytes for event in events)


def test_long_hint_is_returned_after_the_summed_gradient_is_saved(phone, monkeypatch):
    send_request = ShardClient.send_request

    async def refuse_second_step(client, url, path, *arguments, **options):
        if path == "admit" and phone.read_events(ReceiptEvent):
            raise RefusalError(RefusalCode.AHEAD_OF_RUN, retry_after_seconds=3600)
        return await send_request(client, url, path, *arguments, **options)

    monkeypatch.setattr(ShardClient, "send_request", refuse_second_step)
    result = phone.train(["hello"], {"max_wait_seconds": 3599})
    assert (result.acknowledged_step_count, result.retry_after_seconds, result.is_finished) == (
        1,
        3600,
        False,
    )
    assert phone.list_covered_step_indexes() == [0]


def test_phone_learns_of_a_pause_of_the_end_and_of_the_next_run(tmp_path):
    next_run_url = "https://runs.test/next/enrolment.json"
    with start_harness(tmp_path) as harness:
        phone = HarnessPhone(harness)
        finished_phone = HarnessPhone(harness)
        phone.train(["hello"], max_epochs=1)
        assert not finished_phone.train(["hello"]).is_run_closed

        harness.ledger.set_run_state(RunState.PAUSED)
        result = phone.train(None, {"max_wait_seconds": 3600})
        assert result.retry_after_seconds > 0 and not result.is_finished

        harness.seal_run()
        assert run_command("admin", harness.run.path, "announce-next-run", next_run_url).returncode == 0
        for result in (phone.train(None), finished_phone.train(None)):
            assert (result.is_finished, result.is_run_closed, result.next_run_url) == (
                True,
                True,
                next_run_url,
            )
        assert not phone.list_own_references() and not phone.list_shard_references()
    assert phone.train(None).next_run_url == next_run_url


def test_command_waits_for_a_paused_run_to_resume(phone, tmp_path):
    harness = phone.harness
    options = ["--data", write_data_file(tmp_path / "data.jsonl", [3]), "--state-dir", phone.directory]
    harness.ledger.set_run_state(RunState.PAUSED)
    with ThreadPoolExecutor(1) as executor:
        command = executor.submit(run_command, "phone", harness.run.phone_path, *options)
        try:
            wait_until(lambda: phone.read_events(ExitEvent))
        finally:
            harness.ledger.set_run_state(RunState.OPEN)
    assert "3 of 3 steps are acknowledged" in command.result().stdout


def test_command_finds_a_user_that_is_spelled_as_in_the_file(phone, tmp_path):
    user = "Zoe\N{COMBINING DIAERESIS}"
    data_path = tmp_path / "data.csv"
    data_path.write_text(f"user,text\n{user},hello\nother,goodbye\n", encoding="utf-8")
    options = ["--data", data_path, "--user", user, "--state-dir", phone.directory]
    assert "3 of 3 steps" in run_command("phone", phone.harness.run.phone_path, *options).stdout


def test_audited_steps_stay_within_pipeline_depth(tmp_path):
    with start_harness(tmp_path, {"shard.audit_fraction": 100}) as harness:
        phone = HarnessPhone(harness)
        phone.train(create_messages(60), {"pipeline_depth": 1})
    assert any(event.audit_bytes for event in phone.read_events(StepEndEvent) if event.epoch_index == 1)
    events = phone.read_events(GrantEvent | ReceiptEvent)
    assert list(map(type, events)) == [GrantEvent, ReceiptEvent] * (len(events) // 2)


def test_observer_sees_the_fraction_of_the_plan_that_is_saved(phone):
    fractions = []
    observer = SimpleNamespace(report_task=lambda task, fraction: fractions.append(fraction))
    phone.train(["hello"], observer=observer)
    assert fractions == pytest.approx([1 / 3, 2 / 3, 1])


def test_session_leaves_no_thread_or_descriptor_and_runs_inside_an_event_loop(phone):
    async def train_in_loop():
        return phone.train(None)

    phone.train(create_messages(60), max_epochs=1)
    threads = set(threading.enumerate())
    descriptor_count = psutil.Process().num_fds()
    assert asyncio.run(train_in_loop()).is_finished
    wait_until(
        lambda: set(threading.enumerate()) <= threads and psutil.Process().num_fds() <= descriptor_count
    )


@pytest.mark.parametrize("codec_name", ["none", "svd"])
def test_step_that_exceeds_max_bytes_is_not_uploaded_repeatedly(tmp_path, caplog, codec_name):
    values = {"codec.name": codec_name, "samples.batch_token_count": 2048}
    messages = create_messages(90)
    with start_harness(tmp_path, values) as harness:
        unlimited = HarnessPhone(harness).train(messages, max_epochs=1)
        assert unlimited.acknowledged_step_count == 1
        max_bytes = (unlimited.uplink_bytes + unlimited.downlink_bytes) * 3 // 4
        phone = HarnessPhone(harness)
        results = [phone.train(messages, max_bytes=max_bytes) for _ in range(6)]
        assert not results[-1].acknowledged_step_count
        assert len(phone.read_events(GrantEvent)) == (0 if codec_name == "none" else 2)
        assert all(result.is_byte_limit_too_low for result in results)
        assert caplog.text.count(f"max_bytes is {max_bytes}") == len(results)
        result = phone.train(messages, max_bytes=2 * max_bytes)
        assert result.acknowledged_step_count and not result.is_byte_limit_too_low
