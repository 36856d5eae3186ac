"""The federated evaluation, with real shard and aggregator processes."""

import dataclasses
import functools
import json
import math

import msgspec
import pytest
import torch

import splittune
from benchmarks.evaluation.__main__ import measure_run
from splittune.config.phone import PhoneSettings
from splittune.errors import RefusalCode, RefusalError
from splittune.evaluation.coding import encode_activation
from splittune.evaluation.results import read_federated_results
from splittune.evaluation.sums import PhoneReport
from splittune.model.export import load_adapter
from splittune.phone.client.transport import Connection, Link
from splittune.phone.runtime import load_phone_runtime
from splittune.phone.session import evaluation
from splittune.phone.state.phone_state import open_database_state
from splittune.phone.state.records import Identity
from splittune.protocol.evaluation import (
    EvaluationFrame,
    EvaluationGrant,
    EvaluationOutput,
    EvaluationRequest,
    EvaluationResult,
)
from splittune.protocol.messages import Message, encode_message
from splittune.protocol.replies import decode_reply
from splittune.protocol.runs import build_request_path
from splittune.report.version_selection import select_version
from splittune.run.directory import RunDirectory
from splittune.shard.evaluation.service import MAX_GRANT_COUNT
from splittune.simulation.local_cluster import LocalCluster
from tests.cluster_harness import (
    SMALL_SETTINGS,
    create_messages,
    run_command,
    start_harness,
    wait_until,
    write_config_file,
    write_data_file,
)
from tests.model.reference import compute_stock_logits, list_labels, load_stock_model
from tests.tiny_models import create_tiny_model

EVALUATING_PHONE = PhoneSettings(role="evaluate", max_wait_seconds=0)
ADAPTER_SETTINGS = {"model.lora_targets": "all-linear"}


@pytest.fixture(scope="module")
def run_path(tmp_path_factory):
    tmp_path = tmp_path_factory.mktemp("simulation")
    # With fewer columns and adapter values, their rounding errors do not reliably average out to under 1%.
    model_directory = create_tiny_model("llama", tmp_path / "model", hidden_size=128)
    values = {"model.name": str(model_directory), "cluster.evaluating_phones": 6, "cluster.aggregators": 1}
    run_path = tmp_path / "run"
    splittune.simulate(
        write_data_file(tmp_path / "train.jsonl", [100, 50, 20]),
        run_path,
        splittune.build_settings(SMALL_SETTINGS | ADAPTER_SETTINGS | values | {"codec.name": "none"}),
        evaluation_data=write_data_file(tmp_path / "held_out.jsonl", [5] * 6, seed=100),
    )
    return run_path


def test_run_is_judged_with_no_text_on_the_server(run_path):
    (run_path / "held_out.jsonl").unlink()

    assert "Federated perplexity" in run_command("report", run_path).stdout

    summary = json.loads((run_path / "summary.json").read_text())
    runtime = load_phone_runtime(run_path / "phone")
    samples = [
        sample for seed in range(100, 106) for sample in runtime.build_batches(create_messages(5, seed))[0]
    ]
    logits = compute_stock_logits(
        load_stock_model(run_path.with_name("model"), run_path / "adapter"), samples
    )
    expected = torch.nn.functional.cross_entropy(logits, list_labels(samples)).exp().item()
    assert summary["perplexity"] == pytest.approx(expected, rel=0.01)
    assert summary["perplexity"] < 0.9 * summary["initial_perplexity"]
    assert summary["federated_results"][-1]["candidate"]["is_final"]
    assert (summary["phone_count"], summary["recorded_phone_count"], summary["warnings"]) == (3, 3, [])
    assert summary["acknowledged_sample_count"] == 3 * 170
    assert 0 < summary["evaluation_bytes"] < summary["uplink_bytes"]
    assert "Federated evaluation" in (run_path / "report.html").read_text()
    assert "on 6 phones" in run_command("status", run_path).stdout
    verification = run_command("verify", run_path)
    assert verification.returncode == 0, verification.stdout


def test_benchmark_finds_every_candidate_within_one_percent_of_stock_peft(run_path):
    result = measure_run(RunDirectory(run_path))
    assert len(result["candidates"]) >= 2
    assert all(abs(candidate["error"]) < 0.01 for candidate in result["candidates"])
    assert 0 < result["traffic_share"] < 1
    assert 0 < result["shard_time_share"] < 1


def test_run_that_harms_the_evaluated_users_fails_and_exports_its_start(run_path, tmp_path):
    (tmp_path / "train.csv").write_text("user,text\n" + f"a,{'QZX' * 12}\n" * 200)
    values = {"cluster.evaluating_phones": 6, "cluster.shards": 1, "evaluation.interval_count": 1}
    values["samples.max_phrase_repetitions"] = 0

    result = run_command(
        *("simulate", "--model", run_path.with_name("model"), "--initial-adapter", run_path / "adapter"),
        *("--codec", "none", "--learning-rate", 0.5, "--data", tmp_path / "train.csv"),
        *("--eval-data", write_data_file(tmp_path / "held_out.jsonl", [8] * 6)),
        *("--config", write_config_file(tmp_path / "settings.toml", ADAPTER_SETTINGS | values)),
        *("--output-dir", tmp_path / "run"),
    )

    assert result.returncode == 1, result.stderr
    assert "WORSE than the run's start: on 6 evaluating phones" in result.stderr
    run = RunDirectory(tmp_path / "run")
    assert "WORSE" in (run.path / "report.html").read_text()
    assert "WORSE" in run_command("status", run.path).stdout
    assert "Version 0 is used" in run_command("export", run.path, "--output-dir", tmp_path / "best").stderr
    arguments = ["export", run.path, "--version", "latest", "--output-dir", tmp_path / "latest"]
    refused = run_command(*arguments)
    assert refused.returncode == 2 and "on the evaluating phones' text" in refused.stderr
    run_command(*arguments, "--force")
    with run.open_ledger() as ledger:
        for name, number in (("run/adapter", 0), ("best", 0), ("latest", None)):
            weights = load_adapter(run.bundle.inspect_model(), tmp_path / name)
            assert torch.equal(weights, torch.tensor(ledger.read_adapters(number).weights))


@pytest.fixture
def harness(tmp_path):
    with start_harness(tmp_path, {"codec.name": "none", "evaluation.min_group_size": 2}) as harness:
        harness.train_phone(0, create_messages(40), max_epochs=1)
        yield harness


def evaluate_phone(harness, index, settings=EVALUATING_PHONE):
    return splittune.train_phone(
        harness.runtime, create_messages(5, index), harness.phones_directory / str(index), settings
    )


def test_evaluating_phone_keeps_its_role_and_finishes_after_the_run(harness):
    first_results = [evaluate_phone(harness, index) for index in (1, 2)]
    assert all(result.retry_after_seconds and not result.is_finished for result in first_results)
    harness.wait_for_metric(0, "evaluation_perplexity")
    harness.seal_run()

    for index in (1, 2):
        result = evaluate_phone(harness, index, PhoneSettings(role="train", max_wait_seconds=math.inf))
        assert (result.is_finished, result.is_run_closed, result.acknowledged_step_count) == (True, True, 0)

    latest = read_federated_results(harness.ledger, harness.settings.evaluation).latest
    assert (latest.candidate.is_final, latest.phone_count) == (True, 2)


def test_evaluating_phone_sends_long_messages_whole(harness, monkeypatch):
    row_counts = set()

    def record_request(batch_id, sample_row_counts):
        row_counts.add(sample_row_counts)
        return EvaluationRequest(batch_id, sample_row_counts)

    monkeypatch.setattr(evaluation, "EvaluationRequest", record_request)
    messages = ["a" * 199, "b" * 400]
    splittune.train_phone(harness.runtime, messages, harness.phones_directory / "1", EVALUATING_PHONE)
    assert row_counts == {(199,)} and harness.ledger.count_evaluation_reports()


def test_message_that_exceeds_an_evaluation_fills_its_remainder():
    samples = [[0] * 6, [0] * 100, [0] * 3]
    assert list(map(len, evaluation.select_evaluated_samples(samples, 20))) == [6, 16]


def test_start_that_release_0_3_0_scored_with_other_words_is_scored_again(harness, monkeypatch):
    derive_key, score_batch = Identity.derive_key, evaluation.score_batch

    def derive_old_key(identity, label):
        return derive_key(identity, b"evaluation" if label.startswith(b"evaluation") else label)

    def score_other_words(*arguments):
        sums = score_batch(*arguments)
        return msgspec.structs.replace(sums, word_count=sums.word_count + 1)

    with monkeypatch.context() as patch:
        patch.setattr(Identity, "derive_key", derive_old_key)
        patch.setattr(evaluation, "score_batch", score_other_words)
        for index in (1, 2):
            evaluate_phone(harness, index)
    harness.train_phone(0, create_messages(40))
    harness.seal_run()
    for index in (1, 2):
        evaluate_phone(harness, index, PhoneSettings(max_wait_seconds=math.inf))

    latest = read_federated_results(harness.ledger, harness.settings.evaluation).latest
    assert (latest.candidate.is_final, latest.phone_count) == (True, 2)
    assert latest.start_evaluation.word_count == latest.evaluation.word_count


def test_unevaluated_adapters_get_no_federated_figures_and_no_default_export(harness, tmp_path):
    for index in (1, 2):
        evaluate_phone(harness, index)
    harness.train_phone(0, create_messages(40))
    harness.seal_run()
    path = harness.run.path
    export = ("export", path, "--output-dir", tmp_path / "adapter")

    assert run_command("report", path).returncode == 0
    summary = json.loads((path / "summary.json").read_text())
    assert summary["federated_results"]
    assert (summary["evaluation_source"], summary["perplexity"]) == (None, None)
    for arguments in (export, ("init", tmp_path / "next", "--after", path)):
        result = run_command(*arguments)
        assert (result.returncode, "have not evaluated the last version" in result.stderr) == (2, True)
    assert run_command(*export, "--version", "latest").returncode == 0

    for index in (1, 2):
        evaluate_phone(harness, index, PhoneSettings(max_wait_seconds=math.inf))
    result = run_command(*export)
    assert (result.returncode, "not evaluated" in result.stderr) == (0, False)


def seal_after_intermediate_evaluation(harness):
    """Phones 1 to 3 evaluate candidates 0 and 1. The final one will be candidate 2."""
    evaluate_phone(harness, 1)
    harness.train_phone(0, create_messages(40))
    wait_until(lambda: evaluate_phone(harness, 1) and len(harness.ledger.list_candidates()) == 2)
    for index in (2, 3):
        evaluate_phone(harness, index)
    harness.train_phone(4, create_messages(40, 4))
    harness.seal_run()


def test_earlier_candidate_is_not_exported_before_the_last_evaluation(harness, monkeypatch):
    seal_after_intermediate_evaluation(harness)
    monkeypatch.setattr("splittune.evaluation.results.is_regression", lambda pairs: True)

    selection = select_version(harness.ledger, harness.settings.evaluation)

    assert (selection.is_earlier_candidate, selection.awaits_evaluation) == (True, True)


def test_late_phone_compares_the_last_version_with_the_best_one_before_it(harness):
    seal_after_intermediate_evaluation(harness)
    settings = PhoneSettings(max_wait_seconds=math.inf)
    for index in (1, 2):
        evaluate_phone(harness, index, settings)
    final = harness.ledger.list_candidates()[-1]
    wait_until(lambda: harness.read_metrics(0)[-1]["evaluation_version"] == final.shard_version_number)
    old_reports = harness.ledger.list_evaluation_reports()

    splittune.train_phone(
        harness.runtime, create_messages(5, 3)[1:], harness.phones_directory / "3", settings
    )

    new_reports = [report for report in harness.ledger.list_evaluation_reports() if report not in old_reports]
    assert sorted(report.candidate_index for report in new_reports) == [0, 1, 2]


def test_resumed_simulation_completes_the_final_evaluation(tmp_path, monkeypatch):
    values = {"model.name": str(create_tiny_model("llama", tmp_path / "model")), "codec.name": "none"}
    values |= {"cluster.evaluating_phones": 5, "cluster.aggregators": 1, "cluster.shards": 1}
    simulate = functools.partial(
        splittune.simulate,
        write_data_file(tmp_path / "train.jsonl", [10]),
        tmp_path / "run",
        splittune.build_settings(SMALL_SETTINGS | values),
        evaluation_data=write_data_file(tmp_path / "held_out.jsonl", [2] * 5, seed=100),
    )
    start_process = LocalCluster.start_process

    def start_without_evaluating_phones(cluster, name, arguments):
        start_process(cluster, name, arguments[:-2] if "--eval-data" in arguments else arguments)

    # This leaves the state of an interruption between the sealing and the final evaluation.
    with monkeypatch.context() as patch:
        patch.setattr(LocalCluster, "start_process", start_without_evaluating_phones)
        assert not simulate().federated_results

    assert simulate().federated_results[-1].candidate.is_final


def send_request(harness, index, name, message, reply_type=Message):
    """Return the reply, or the code of the refusal."""
    with open_database_state(harness.phones_directory / str(index)) as state:
        credential = state.run.progress.enrolment.credential
    connection = Connection(harness.shard_urls[0], harness.runtime.ssl_context, Link(), 60)
    try:
        status, body = connection.post(
            build_request_path(harness.ledger.run_id, f"evaluation/{name}"),
            encode_message(message),
            authorization=f"Bearer {credential}",
            timeout_seconds=60,
            max_reply_bytes=2**20,
        )
        return decode_reply(status, body, reply_type)
    except RefusalError as refusal:
        return refusal.code
    finally:
        connection.close()


def test_invalid_and_excess_requests_are_refused(harness):
    request = EvaluationRequest(bytes(16), (3,))
    activation = EvaluationFrame(encode_activation(torch.ones(4, harness.runtime.spec.hidden_size).numpy()))
    indexes = range(1, MAX_GRANT_COUNT + 2)
    for index in indexes:
        evaluate_phone(harness, index)
    harness.seal_run()
    evaluate_phone(harness, 100, dataclasses.replace(EVALUATING_PHONE, max_wait_seconds=math.inf))
    report_count = harness.ledger.count_evaluation_reports()

    assert send_request(harness, 0, "admit", request) is RefusalCode.UNAUTHORIZED
    assert (
        send_request(harness, 1, "admit", EvaluationRequest(bytes(16), (100,) * 9)) is RefusalCode.MALFORMED
    )
    assert send_request(harness, 1, "forward", activation) is RefusalCode.ATTEMPT_EXPIRED
    replies = [send_request(harness, index, "admit", request, EvaluationGrant) for index in indexes]
    assert replies.pop() is RefusalCode.OVERLOADED
    assert all(reply.adapter_frame for reply in replies)
    assert send_request(harness, 1, "forward", EvaluationFrame(b"short")) is RefusalCode.MALFORMED
    assert send_request(harness, 2, "forward", activation, EvaluationOutput).frame
    impossible = EvaluationResult(PhoneReport(token_count=4, word_count=1, top3_word_count=2))
    assert send_request(harness, 2, "report", impossible) is RefusalCode.MALFORMED
    assert harness.ledger.count_evaluation_reports() == report_count
