import json
import socket
import subprocess
import sys

import pytest

from benchmarks.timeline.phone import Span
from benchmarks.timeline.record import Header, Sample
from benchmarks.timeline.records import ProcessRecord, measure_shares, read_records
from tests.benchmarks.commands import ROOT


def measure_nonzero_shares(role, core_count, samples, spans=()):
    record = ProcessRecord(role, Header(role, "host", core_count, 0.0), samples, list(spans), 1e9)
    shares = measure_shares(record, 0.0, 10.0)
    return {state.removeprefix("waiting: "): share for state, share in shares.items() if share > 1e-9}


def test_overlapping_spans_of_a_phone_count_once():
    samples = [Sample(0.0, 0.0, 0, False, 0, {}), Sample(9.0, 2.0, 0, False, 0, {})]
    spans = [
        Span("request forward", 0, 6),
        Span("link", 1, 4),
        Span("compute", 0, 2),
        Span("request admit", 5, 8),
    ]
    assert measure_nonzero_shares("phone", 1, samples, spans) == pytest.approx(
        {
            "computing": 0.2,
            "sending": 0.2,
            "for the shard's reply in a step": 0.2,
            "for admission, in a request": 0.2,
            "for admission, between requests": 0.1,
            "finished": 0.1,
        }
    )


def test_idle_cores_of_a_shard_are_divided_by_cause():
    running = {"workers": 1, "busy_workers": 1}
    limited = {"workers": 1, "busy_workers": 0, "queued_passes": 2, "pending_updates": 1}
    samples = [Sample(0.0, 0.0, 0, False, 0, running), Sample(10.0, 8.0, 0, False, 0, limited, None, 1.0)]
    assert measure_nonzero_shares("shard", 4, samples) == pytest.approx(
        {
            "computing": 0.2,
            "for the hypervisor": 0.1,
            "idle threads of a running pass": 0.2,
            "at the limit on gradient passes, held by a commit": 0.5,
        }
    )


@pytest.mark.skipif(sys.platform != "linux", reason="the benchmark reads /proc")
def test_record_keeps_the_exit_status(tmp_path):
    (tmp_path / "machine.rate.json").write_text(
        json.dumps({"host": socket.gethostname(), "flops_per_core_second": {"int8": 4.0, "float32": 1.0}})
    )
    command = [sys.executable, "-m", "benchmarks.timeline.record", "--role", "export"]
    command += [
        "--output",
        tmp_path / "export.samples.jsonl",
        "--",
        sys.executable,
        "-c",
        "raise SystemExit(3)",
    ]
    assert subprocess.run(command, cwd=ROOT).returncode == 3
    (record,) = read_records(tmp_path)
    assert (record.header.role, record.samples[-1].exit_status, record.flops_per_core_second) == (
        "export",
        3,
        4,
    )
