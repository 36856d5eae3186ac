import json
import subprocess
import sys

import msgspec
import numpy as np
import pytest

from benchmarks.scale.peak.summary import summarize_check_ins, summarize_fault
from benchmarks.scale.summary import (
    split_latencies,
    summarize_aggregator_loss,
    summarize_shard_loss,
    summarize_store_loss,
)
from benchmarks.scale.timeline import Timeline, pair_receipts_with_waits
from splittune.phone.history import DatasetEvent, ExitEvent, ReceiptEvent, RefusalEvent
from tests.cluster_harness import run_command, start_harness, write_config_file, write_data_file
from tests.phone.test_download import count_package_bytes
from tests.polling import wait_until

SHARD_IDS = ["kept", "lost"]


def create_timeline(times_by_phone, get_shard_index):
    """The first two phones request each step at once. Any other sleeps until 4 s before its next receipt."""
    rows = [
        (time, phone, latency if phone < 2 else 4)
        for phone, times in enumerate(times_by_phone)
        for time, latency in zip(times, np.diff(times, prepend=-1), strict=True)
    ]
    times, phones, latencies = np.array(rows, float).T
    steps = {
        "time": times,
        "phone": phones,
        "shard": np.array([get_shard_index(time, phone) for time, phone, _ in rows]),
        "latency": latencies,
        "tokens": np.where(phones < 2, 100, 0),
        **dict.fromkeys(
            ["service_seconds", "compute_seconds", "failed_requests", "gap_seconds"], np.zeros(len(rows))
        ),
    }
    sessions = {"start": np.zeros(3), "end": np.full(3, 300), "phone": np.arange(3)}
    return Timeline(steps=steps, sessions=sessions, shard_ids=SHARD_IDS, shard_logs=[], totals={})


def build_delays(seconds):
    return {"phones": 1, **dict.fromkeys(["p50", "p90", "p99", "p100"], seconds)}


def test_shard_loss_separates_waiting_sleeping_and_other_phones():
    timeline = create_timeline(
        [range(300), [*range(101), *range(112, 300)], [50, 200]],
        lambda time, phone: int(phone > 0 and time <= 100),
    )
    summary = summarize_shard_loss(timeline, ["lost"])

    assert summary["at_seconds"] == 100
    assert summary["remaining_tokens_per_second"] == 100
    assert summary["other_phones_p99_after_seconds"] == 1
    assert summary["waiting_phones_seconds_from_fault"] == build_delays(12)
    assert summary["returning_phones_seconds_from_request"] == build_delays(4)
    assert summary["running_phones_seconds_from_fault"]["p100"] == 100


def test_store_loss_lasts_until_the_throughput_has_returned():
    timeline = create_timeline(
        [[*range(101), *range(125, 300)], [*range(101), *range(140, 300)], [50, 200]], lambda time, phone: 0
    )
    summary = summarize_store_loss(timeline)

    assert (summary["at_seconds"], summary["outage_seconds"]) == (100, 25)
    assert summary["recovery_seconds"] == pytest.approx(44.5, abs=0.5)
    assert summary["waiting_phones_seconds_from_fault"]["phones"] == 2
    assert summary["waiting_phones_seconds_from_fault"]["p100"] == 40
    assert summary["running_phones_seconds_from_fault"]["p100"] == 100


def test_steps_that_an_aggregator_loss_delays_count_for_that_fault_only():
    timeline = create_timeline([range(300), [*range(101), *range(107, 300)]], lambda time, phone: 0)
    summary = summarize_aggregator_loss(timeline, 100)
    latencies = split_latencies(timeline, {"aggregator_loss": summary})

    assert summary["waiting_phones_seconds_from_fault"]["p100"] == 7
    assert (latencies["aggregator_loss"]["p100"], latencies["no_fault"]["p100"]) == (7, 1)
    assert split_latencies(timeline, {})["no_fault"]["p100"] == 7


def test_wait_that_no_receipt_ends_counts_against_a_fault():
    timeline = create_timeline(
        [[*range(101), *range(106, 300)], [*range(101), *range(112, 300)]], lambda *_: 0
    )
    timeline.open_waits = {"start": np.array([110.0, 290.0])}
    summary = summarize_fault(timeline, timeline, 100, rate=200, end=300)

    assert (summary["longest_receipt_gap_seconds"], summary["waits_over_20_seconds"]) == (6, 1)
    assert summary["step_wait_seconds"]["p100"] == 190


def test_check_in_without_an_answer_is_late():
    rows = [
        {"time": 0, "answer": ["grant", 1.0, 0]},
        {"time": 0, "answer": ["overloaded", 3.0, 9]},
        {"time": 0},
    ]
    assert summarize_check_ins(rows)["fraction_within_2_seconds"] == pytest.approx(1 / 3, abs=1e-4)


@pytest.mark.parametrize(("code", "expected_start_time"), [("overloaded", 0), ("ahead_of_run", 50)])
def test_wait_spans_sessions_unless_the_step_was_not_due(code, expected_start_time):
    dataset = DatasetEvent(
        batch_sizes={}, excluded_sample_count=0, added_message_count=0, deleted_message_count=0
    )
    events = [
        dataset,
        RefusalEvent(time=1, request="admit", code=code, retry_after_seconds=49, request_bytes=0),
        ExitEvent(time=1, is_finished=False),
        msgspec.structs.replace(dataset, time=50),
        ReceiptEvent(time=52, step_index=0, attempt_id="", latency_seconds=1),
    ]
    ((_, wait),) = pair_receipts_with_waits(events)
    assert wait.start_time == expected_start_time


def test_refused_phone_update_starts_no_wait_for_a_step():
    events = [
        RefusalEvent(
            time=time, request=request, code="store_unavailable", retry_after_seconds=1, request_bytes=0
        )
        for time, request in ((1, "update"), (30, "admit"))
    ]
    receipt = ReceiptEvent(time=32, step_index=0, attempt_id="", latency_seconds=1)
    ((_, wait),) = pair_receipts_with_waits([*events, receipt])
    assert wait.start_time == 30


def test_summary_and_plot_of_a_fleet_whose_phones_each_download_once(tmp_path):
    with start_harness(tmp_path, {"training.epochs": 2, "codec.name": "none"}) as harness:
        result = run_command(
            "fleet",
            harness.run.enrolment_path,
            *("--data", write_data_file(tmp_path / "messages.jsonl", [5, 5, 5])),
            *("--state-dir", harness.phones_directory),
            *("--config", write_config_file(tmp_path / "fleet.toml", {"fleet.epochs_per_launch": 1})),
        )
        assert result.returncode == 0, result.stderr
        harness.seal_run()
        status = harness.ledger.read_status()
        # One copy is that of the fleet's shared runtime.
        expected_bytes = 4 * count_package_bytes(harness.run)
        wait_until(lambda: harness.read_metrics(0)[-1]["acknowledged_steps_total"] == status.update_count)

    summary_path = tmp_path / "run.json"
    for arguments in (
        ["benchmarks.scale.summary", harness.run.path, "--output", summary_path],
        ["benchmarks.scale.plot", summary_path, tmp_path / "run.png"],
    ):
        subprocess.run([sys.executable, "-m", *arguments], check=True)
    totals = json.loads(summary_path.read_text())["totals"]
    assert (totals["finished_phones"], totals["sessions"]) == (3, 6)
    assert (totals["receipts"], totals["tokens"]) == (status.update_count, status.token_count)
    assert totals["phone_updates"] == status.phone_stream.update_count
    assert totals["package_bytes"] == expected_bytes
    assert (tmp_path / "run.png").read_bytes().startswith(b"\x89PNG")
