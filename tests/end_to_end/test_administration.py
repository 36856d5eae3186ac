from concurrent.futures import ThreadPoolExecutor

import pytest

from splittune.errors import RefusalError
from splittune.ledger.records import RunState
from splittune.phone.history import GrantEvent, JoinEvent, RefusalEvent
from splittune.simulation.local_cluster import reserve_shard_urls
from tests.cluster_harness import (
    create_messages,
    list_reference_files,
    read_events,
    run_command,
    start_harness,
)
from tests.polling import wait_until

MESSAGES = create_messages(30)
NEXT_RUN_URL = "https://example.invalid/enrolment.json"


def run_admin(harness, *arguments):
    result = run_command("admin", harness.run.path, *arguments)
    assert result.returncode == 0, result.stderr


def test_pause_resume_and_finish(tmp_path):
    with start_harness(tmp_path) as harness, ThreadPoolExecutor(1) as executor:
        run_admin(harness, "pause")
        future = executor.submit(harness.train_phone, 0, MESSAGES, max_epochs=1)
        wait_until(lambda: "run_paused" in {event.code for event in read_events(tmp_path, RefusalEvent)})
        assert harness.ledger.read_status().update_count == 0

        run_admin(harness, "resume")
        step_count = future.result().acknowledged_step_count
        run_admin(harness, "announce-next-run", NEXT_RUN_URL)
        run_admin(harness, "finish")
        harness.train_phone(0, MESSAGES, max_epochs=1)
        wait_until(lambda: harness.ledger.read_status().state is RunState.SEALED)
        result = harness.train_phone(0, MESSAGES)

        assert (result.is_finished, result.is_run_closed, result.next_run_url) == (True, True, NEXT_RUN_URL)
        assert step_count == result.planned_step_count // 3
        assert step_count < result.acknowledged_step_count <= 2 * step_count
        assert "cannot be set to open" in run_command("admin", harness.run.path, "resume").stderr


def test_a_new_shard_moves_nobody_and_draining_moves_phones_to_it(tmp_path):
    with start_harness(tmp_path) as harness, reserve_shard_urls(1) as (new_url,):
        harness.train_phone(0, MESSAGES, max_epochs=1)
        run_admin(harness, "renew-certificate", "127.0.0.1")
        harness.start_shard(1, new_url)
        harness.wait_for_shards(2)
        harness.train_phone(0, MESSAGES, max_epochs=1)
        assert {event.shard_id for event in read_events(tmp_path, GrantEvent)} == {"shard-0"}

        run_admin(harness, "drain-shard", "shard-0")
        assert harness.cluster.processes["shard-0"].wait() == 0
        result = harness.train_phone(0, MESSAGES)

        assert result.acknowledged_step_count == result.planned_step_count
        assert read_events(tmp_path, GrantEvent)[-1].shard_id == "shard-1"


def test_restart_ends_the_drain_of_a_killed_shard(tmp_path):
    def list_draining_shards():
        return [lease.shard_id for lease in harness.ledger.read_status().shards if lease.is_draining]

    with start_harness(tmp_path, {"store.lease_seconds": 600}, shard_count=2) as harness:
        process = harness.cluster.processes["shard-0"]
        process.kill()
        process.wait()
        # The same state as after a kill during the drain, without a race with the shard's exit.
        harness.drain_shard("shard-0")
        assert list_draining_shards() == ["shard-0"]

        harness.start_shard(0)
        wait_until(lambda: not list_draining_shards())
        harness.stop_shard(1)
        assert harness.train_phone(0, MESSAGES[:1], max_epochs=1).acknowledged_step_count == 1


def test_a_draining_shard_refers_a_waiting_phone_to_a_shard_that_the_phone_does_not_know(tmp_path):
    with (
        start_harness(tmp_path) as harness,
        reserve_shard_urls(1) as (new_url,),
        ThreadPoolExecutor(1) as executor,
    ):
        run_admin(harness, "pause")
        future = executor.submit(harness.train_phone, 0, MESSAGES)
        wait_until(lambda: "run_paused" in {event.code for event in read_events(tmp_path, RefusalEvent)})
        harness.start_shard(1, new_url)
        harness.wait_for_shards(2)

        run_admin(harness, "drain-shard", "shard-0")
        assert harness.cluster.processes["shard-0"].wait() == 0
        harness.ledger.set_run_state(RunState.OPEN)

        assert future.result().is_finished
        assert {event.shard_id for event in read_events(tmp_path, GrantEvent)} == {"shard-1"}


def test_references_are_deleted_and_a_revoked_phone_is_refused(tmp_path):
    with start_harness(tmp_path) as harness:
        harness.train_phone(0, MESSAGES, max_epochs=1)
        phone_id = read_events(tmp_path, JoinEvent)[0].phone_id
        for action in ("delete-references", "revoke-phone"):
            assert list_reference_files(harness.run)
            run_admin(harness, action, phone_id)
            wait_until(lambda: not list_reference_files(harness.run))
            if action == "delete-references":
                harness.train_phone(0, MESSAGES, max_epochs=1)

        with pytest.raises(RefusalError, match="revoked"):
            harness.train_phone(0, MESSAGES)
        assert "no such phone" in run_command("admin", harness.run.path, "revoke-phone", "00" * 16).stderr
