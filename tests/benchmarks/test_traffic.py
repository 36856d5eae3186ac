import argparse
import contextlib
import json
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.traffic.extrapolation import extrapolate_traffic
from benchmarks.traffic.reference_job import select_messages
from benchmarks.traffic.tables import group_runs, iterate_total_rows
from splittune.phone.client.transport import Link
from splittune.phone.history import HISTORY_FILE_NAME, GrantEvent, HistoryWriter, PhoneUpdateEvent
from tests.cluster_harness import create_messages, write_data_file
from tests.tiny_models import create_tiny_model


def build_record(codec, seed, phone_bytes, perplexity):
    key = {"model": "model", "corpus": "corpus", "case": "default", "overrides": {}, "seed": seed}
    summary = {"codec": codec, "bytes_per_phone_mean": phone_bytes}
    return key | {"summary": summary, "base_perplexity": 40, "perplexity": perplexity}


def test_runs_are_compared_with_the_baseline_of_their_seed():
    records = [build_record("none", 0, 1e6, 20), build_record("none", 1, 5e6, 10)]
    records += [build_record("svd", 0, 1e5, 20.2), build_record("svd", 2, 1, 1)]
    (runs,) = group_runs(records).values()
    expected_row = ["`svd`", "1", "0.100", "10.0x", "20.20", "+1.00% (worst +1.00%), 98.6% kept"]
    assert list(iterate_total_rows(runs))[-1] == expected_row


@pytest.mark.parametrize(("scale", "frame_count"), [(1, 4), (5.632, 2)])
def test_extrapolation_scales_tensors_by_tokens_and_adapter_frames_by_their_count(
    tmp_path, scale, frame_count
):
    payloads = {"cut_activation": [3000, 1000], "adapter_gradient": [50, 0], "adapter_sync": [70, 0]}
    summary = {"uplink_bytes": 5000, "downlink_bytes": 620, "evaluation_bytes": 500, "epoch_count": 2}
    summary |= {"acknowledged_token_count": 2000 * scale, "payload_bytes_by_epoch": payloads}
    (tmp_path / "summary.json").write_text(json.dumps(summary))
    with contextlib.closing(HistoryWriter(tmp_path / HISTORY_FILE_NAME, Link())) as history:
        for sync_bytes in (70, 0):
            history.record_event(GrantEvent(0, "", "", 0, "", sync_bytes, 0, 0, ""))
        history.record_event(
            PhoneUpdateEvent(
                "", [0], token_count=round(1000 * scale), version_number=0, frame_bytes=50, epoch_index=0
            )
        )
    # Half of the tokens train the phone's adapters: 11 small steps that share 4 frames, or 2 large steps.
    expected = {"cut_activation": 45_056 / scale, "overhead": 11_264 / scale}
    expected |= {"adapter_gradient": 50 * frame_count, "adapter_sync": 70 * frame_count}
    expected["total"] = sum(expected.values())
    assert extrapolate_traffic(tmp_path, 11_264)["extrapolated_phone_bytes"] == pytest.approx(expected)


def test_benchmark_runs_a_rival_codec_in_every_process(tmp_path):
    write_data_file(tmp_path / "train.jsonl", [8, 8])
    write_data_file(tmp_path / "held_out.jsonl", [4], seed=10)
    results_path = tmp_path / "runs.jsonl"
    options = ["--corpus", tmp_path, "--results", results_path, "--codec", "int4", "--seed", "0"]
    options += ["--model", create_tiny_model("gpt2", tmp_path / "model"), "--set", "fleet.link=none"]
    command = [sys.executable, "-m", "benchmarks.traffic", *options]
    subprocess.run(command, check=True, cwd=Path(__file__).parents[2])
    summary = json.loads(results_path.read_text())["summary"]
    assert summary["codec"] == "int4"
    assert 0 < sum(summary["payload_bytes_by_epoch"]["cut_activation"]) < summary["uncompressed_bytes"] / 8


def test_reference_job_joins_users_of_one_locale_until_each_phone_is_full(tmp_path):
    model_directory = create_tiny_model("gpt2", tmp_path / "model")
    corpus_path, locales_path = (
        write_data_file(tmp_path / "data.jsonl", [9, 3, 3, 5, 2, 2]),
        tmp_path / "locales.json",
    )
    locales_path.write_text(json.dumps({"user 0": "de"}))
    values = {"model": str(model_directory), "corpus": [corpus_path], "locales": locales_path, "locale": "en"}
    phones, held_out = select_messages(argparse.Namespace(phones=2, samples=4, typed=True, **values))
    assert list(phones.values()) == [create_messages(4, 3), create_messages(3, 1) + create_messages(1, 2)]
    assert list(held_out.values()) == [create_messages(2, 5)]
    with pytest.raises(SystemExit, match="too little text for phone 0 of 1 samples"):
        select_messages(
            argparse.Namespace(
                phones=1,
                samples=1,
                typed=False,
                **values | {"corpus": [write_data_file(corpus_path, [1, 1])]},
            )
        )
