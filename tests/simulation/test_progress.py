import io
from types import SimpleNamespace

import pytest
from rich.console import Console
from rich.live import Live

from splittune.cli.progress import LiveObserver
from splittune.evaluation.results import FederatedResults
from splittune.monitoring import METRICS_FILE_NAME, append_metrics
from splittune.report.timeline import build_timeline
from splittune.simulation.progress import ProgressTracker

SPEC = SimpleNamespace(hidden_size=500, phone_layout=SimpleNamespace(value_count=0))


def create_status(token_count, phone_count=5, reported_token_count=500):
    shards = [SimpleNamespace(shard_id="a")]
    return SimpleNamespace(
        token_count=token_count,
        progress=SimpleNamespace(reported_token_count=reported_token_count),
        phone_count=phone_count,
        version_number=2,
        recent_loss=3.25,
        shards=shards,
    )


def write_log(directory):
    """Write the log of a shard that crashed in the middle of a line, and restarted."""
    path = directory / "a" / METRICS_FILE_NAME
    path.parent.mkdir(parents=True)
    gauges = {"active_phones": 4}

    def append_sample(row_count):
        counters = {
            "acknowledged_rows_total": row_count,
            "uplink_body_bytes_total": 400 * row_count,
            "refusals_total:overloaded": row_count // 10,
            "refusals_total:ahead_of_run": row_count,
            "refusals_total:malformed": 0,
        }
        append_metrics(path, counters | gauges, bytes(16))

    for row_count in (0, 50, 70):
        append_sample(row_count)
    with path.open("a") as file:
        file.write('{"time": 1')
    for row_count in (0, 10, 30):
        append_sample(row_count)
    return path


def test_progress_sums_counters_across_a_restart_and_ignores_the_start_up_time(tmp_path):
    write_log(tmp_path)
    times = iter([0, 30, 40])
    tracker = ProgressTracker(
        tmp_path,
        SPEC,
        phone_count=8,
        download_bytes=3000,
        planned_token_count=1000,
        clock=lambda: next(times),
    )

    reports = [
        tracker.measure_progress(create_status(token_count), 4, FederatedResults())
        for token_count in (0, 0, 100)
    ]

    assert [report.remaining_seconds for report in reports] == [None, None, 90]
    console = Console(file=io.StringIO(), width=100)
    live = Live(console=console, auto_refresh=False)
    LiveObserver(live).report_training(reports[-1])
    live.stop()
    rows = [" ".join(line.split()) for line in console.file.getvalue().splitlines()]
    assert rows[1:] == [
        "Tokens 100 of 1,000 at 10/s",
        "Phones 4 active, 5 of 8 enrolled",
        "Rounds 2",
        "Loss 3.250",
        "Traffic 15 kB of downloads; 40 kB of training, 10.0x less than 400 kB",
        "Refusals 10 overloaded",
        "Pacing 100 deferrals of phones that were ahead",
        "Time left 1 min 30 s",
    ]


@pytest.mark.parametrize(
    ("enrolled_count", "reported_token_count", "expected_token_count"),
    [(7, 950, 1000), (7, 1200, 1200), (8, 950, 950), (8, 1200, 1200)],
)
def test_reported_plans_replace_a_wrong_estimate_of_the_tokens(
    tmp_path, enrolled_count, reported_token_count, expected_token_count
):
    tracker = ProgressTracker(tmp_path, SPEC, phone_count=8, download_bytes=0, planned_token_count=1000)
    status = create_status(reported_token_count, enrolled_count, reported_token_count)

    progress = tracker.measure_progress(status, 0, FederatedResults())

    assert progress.planned_token_count == expected_token_count


def test_timeline_sums_counters_across_a_restart(tmp_path):
    assert build_timeline([write_log(tmp_path)]).sum_counters()["acknowledged_rows_total"] == 100
    assert build_timeline([]) is None
    assert build_timeline([write_log(tmp_path / "other")], b"another run") is None
