"""`status`, `export`, `evaluate` and `report`, on one simulation that started from an adapter."""

import base64
import dataclasses
import html.parser
import json
import shutil
import string
from random import Random

import pytest
import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM

import splittune
from splittune.aggregator.process import create_run_optimizers
from splittune.cli.main import main
from splittune.cli.progress import describe_summary
from splittune.config.model import ModelSettings
from splittune.ledger.records import Stream
from splittune.model.adapters import initialize_adapters
from splittune.model.export import export_adapter, load_adapter
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.report.held_out import write_messages
from splittune.report.records import find_record_files
from splittune.run.directory import RunDirectory
from splittune.training.progress import RunProgress
from tests.cluster_harness import SMALL_SETTINGS, create_messages, write_data_file
from tests.model.reference import compute_stock_logits, list_labels, load_stock_model
from tests.tiny_models import create_tiny_model

MARKUP = "<img src=x> {{7*7}} hello"
HISTORY_CHARTS = {"epoch-bytes", "payload-bytes", "error", "latency"}
METRICS_CHARTS = {"keyframes", "refusals", "evictions"}
LEDGER_CHARTS = {"perplexity", "accuracy", "loss"}


class RecordingObserver(splittune.ProgressObserver):
    def __init__(self):
        self.reports = []

    def report_training(self, progress):
        self.reports.append(progress)


class ReportPage(html.parser.HTMLParser):
    def __init__(self, path):
        super().__init__()
        self.charts = {}
        self.tags = set()
        self.text = ""
        self._figure_id = None
        self.feed(path.read_text())

    def handle_starttag(self, tag, attrs):
        self.tags.add(tag)
        attributes = dict(attrs)
        if tag == "figure":
            self._figure_id = attributes["id"]
        if tag == "img":
            prefix, _, content = attributes["src"].partition(",")
            assert prefix == "data:image/svg+xml;base64"
            self.charts[self._figure_id] = base64.b64decode(content).decode()

    def handle_data(self, data):
        self.text += data


class Simulation:
    def __init__(self, directory):
        self.model_directory = create_tiny_model("gpt2", directory / "model")
        self.spec = inspect_model(ModelSettings(name=str(self.model_directory)))
        self.initial_weights = initialize_adapters(self.spec, seed=7) + 0.01
        export_adapter(self.spec, self.initial_weights, directory / "initial")
        self.held_out_path = directory / "held_out.jsonl"
        texts = [MARKUP] * 5 + create_messages(30, seed=100)
        self.held_out_path.write_text(
            "".join(
                json.dumps({"user": index % 6, "text": text, "locale": ["<i>", "pt_BR"][index % 2]}) + "\n"
                for index, text in enumerate(texts)
            )
        )
        self.path = directory / "run"
        self.observer = RecordingObserver()
        values = {"model": {"name": str(self.model_directory)}, "codec.name": "svd", "cluster.aggregators": 1}
        self.summary = splittune.simulate(
            str(write_data_file(directory / "train.jsonl", [60, 30, 8])),
            str(self.path),
            splittune.build_settings(SMALL_SETTINGS | values),
            evaluation_data=self.held_out_path,
            initial_adapter=directory / "initial",
            observer=self.observer,
        )


@pytest.fixture(scope="module")
def simulation(tmp_path_factory):
    return Simulation(tmp_path_factory.mktemp("simulation"))


@pytest.fixture
def run_cli(capsys):
    def run(*arguments, expected_status=None):
        capsys.readouterr()
        with pytest.raises(SystemExit) as caught:
            main(list(map(str, arguments)))
        output = capsys.readouterr()
        assert caught.value.code == expected_status, output.err
        return output.err if expected_status else output.out

    return run


@pytest.fixture
def operator_directory(simulation, tmp_path):
    """What an operator of several machines has: no histories, metrics or held-out text."""
    for name in ("phone", "server"):
        shutil.copytree(simulation.path / name, tmp_path / "run" / name)
    shutil.copytree(simulation.path / "store", tmp_path / "run" / "store")
    return tmp_path / "run"


def test_progress_ends_at_the_totals_of_the_summary(simulation):
    last = simulation.observer.reports[-1]
    summary = simulation.summary
    assert last.token_count == last.planned_token_count == summary.acknowledged_token_count
    assert (last.round_count, last.enrolled_phone_count) == (summary.round_count, 3)
    assert last.body_bytes < summary.uplink_bytes + summary.downlink_bytes


def test_status(simulation, run_cli):
    status = json.loads(run_cli("status", simulation.path, "--json"))
    assert (status["state"], status["phone_count"]) == ("sealed", 3)
    assert status["token_count"] == simulation.summary.acknowledged_token_count
    assert status["retained_versions"][-1] == status["version_number"] == simulation.summary.round_count
    assert f"{status['token_count']:,} planned (100%)" in run_cli("status", simulation.path)


def test_initial_adapter_does_not_decay(simulation):
    run = RunDirectory(simulation.path)
    optimizers = create_run_optimizers(run, simulation.spec)
    progress = RunProgress(reported_token_count=10**5)
    assert [optimizers[stream].plan_regularization(progress).weight_decay for stream in Stream] == [0, 0]


def test_version_zero_is_the_initial_adapter(simulation, run_cli, tmp_path):
    run_cli("export", simulation.path, "--version", 0, "--output-dir", tmp_path)
    assert torch.equal(load_adapter(simulation.spec, tmp_path), simulation.initial_weights)
    assert not torch.equal(
        load_adapter(simulation.spec, simulation.path / "adapter"), simulation.initial_weights
    )


def test_merged_export_equals_the_adapter(simulation, operator_directory, run_cli, tmp_path):
    run_cli("export", operator_directory, "--merged", "--output-dir", tmp_path / "merged")
    base_model = AutoModelForCausalLM.from_pretrained(simulation.model_directory)
    adapted = PeftModel.from_pretrained(base_model, simulation.path / "adapter")
    merged = AutoModelForCausalLM.from_pretrained(tmp_path / "merged")
    tokens = torch.arange(20)[None]
    torch.testing.assert_close(merged(tokens).logits, adapted(tokens).logits, atol=1e-4, rtol=1e-4)


def test_evaluate_reproduces_the_summary(simulation, run_cli):
    result = json.loads(run_cli("evaluate", simulation.path, "--json"))
    assert result["tuned"]["perplexity"] == pytest.approx(simulation.summary.perplexity, rel=1e-5)
    assert result["base"]["perplexity"] == pytest.approx(simulation.summary.base_perplexity, rel=1e-5)
    initial = json.loads(run_cli("evaluate", simulation.path, "--json", "--version", 0))
    assert initial["tuned"]["perplexity"] > result["tuned"]["perplexity"]
    assert initial["tuned"]["perplexity"] == pytest.approx(simulation.summary.initial_perplexity, rel=1e-5)


def test_run_adapter_and_merged_model_get_the_same_figures_for_each_group(simulation, run_cli, tmp_path):
    run_cli("export", simulation.path, "--merge", "--output-dir", tmp_path / "merged")
    expected = {group.name: group.perplexity.value for group in simulation.summary.groups}
    assert list(expected) == ["All users", "Locale <i>", "Locale pt-br", "Light users", "Heavy users"]
    assert "Locale <i>" in ReportPage(simulation.path / "report.html").text

    for path in (simulation.path, simulation.path / "adapter", tmp_path / "merged"):
        arguments = ["evaluate", path, "--eval-data", simulation.held_out_path]
        groups = json.loads(run_cli(*arguments, "--json"))["groups"]
        assert {item["name"]: item["perplexity"]["value"] for item in groups} == pytest.approx(
            expected, rel=1e-4
        )
        assert "Locale pt-br" in run_cli(*arguments)


def test_evaluate_fails_if_one_locale_is_worse_than_the_baseline(simulation, run_cli, tmp_path):
    # Training improved English by 4% and the symbols hardly at all, so the start is worse only on English.
    rows = [(index % 4, text, "en") for index, text in enumerate(create_messages(40, seed=100))]
    rows += [(f"x{index % 4}", "".join(Random(index).choices("QXZ#%", k=60)), "xx") for index in range(200)]
    path = tmp_path / "text.csv"
    path.write_text("user,text,locale\n" + "".join(f'{user},"{text}",{tag}\n' for user, text, tag in rows))
    arguments = ["--eval-data", path, "--baseline", simulation.path]

    errors = run_cli("evaluate", simulation.path.with_name("initial"), *arguments, expected_status=1)

    assert "Locale en: significantly WORSE" in errors
    assert "Locale xx" not in errors


def test_evaluate_names_what_it_cannot_score(simulation, run_cli, tmp_path):
    adapter_path = simulation.path / "adapter"
    data = ["--eval-data", simulation.held_out_path]
    other_model = create_tiny_model("gpt2", tmp_path / "other", seed=1)
    assert "--eval-data is required" in run_cli("evaluate", adapter_path, expected_status=2)
    assert "neither a run" in run_cli("evaluate", tmp_path, *data, expected_status=2)
    assert "other weights" in run_cli(
        "evaluate", adapter_path, *data, "--model", other_model, expected_status=2
    )


def test_training_text_is_not_reported_as_held_out(simulation, run_cli, tmp_path):
    training_path = simulation.path.with_name("train.jsonl")

    output = run_cli("report", simulation.path, "--eval-data", training_path, "--output-dir", tmp_path)

    assert "Held-out" not in output
    assert (
        "100% of the evaluation text is also in the training data"
        in ReportPage(tmp_path / "report.html").text
    )
    assert (simulation.summary.evaluation_source, simulation.summary.warnings) == ("held_out", [])


def test_regression_from_the_initial_adapter_fails_and_compare_shows_it(simulation, run_cli, tmp_path):
    texts = ("".join(Random(index).choices(string.ascii_uppercase, k=15)) for index in range(200))
    (tmp_path / "other.csv").write_text("user,text\n" + "".join(f"a,{text}\n" for text in texts))
    arguments = ["--data", tmp_path / "other.csv", "--eval-data", simulation.held_out_path, "--codec", "none"]
    arguments += ["--model", simulation.model_directory, "--initial-adapter", simulation.path / "adapter"]

    errors = run_cli(
        "simulate", *arguments, "--learning-rate", 0.02, "--output-dir", tmp_path / "run", expected_status=1
    )

    assert f"perplexity rose from {simulation.summary.perplexity:.4g}" in errors
    rows = [line.split() for line in run_cli("compare", simulation.path, tmp_path / "run").splitlines()]
    assert ["codec.name", "svd", "none"] in rows
    assert ["training.learning_rate", "default", "0.02"] in rows
    assert rows[2][:2] == ["Perplexity", f"{simulation.summary.perplexity:.2f}"]
    assert rows[2][-1].startswith("(+")
    assert next(row for row in rows if row[:3] == ["All", "users", "(6)"])[-1] == "WORSE"
    assert "splittune report" in run_cli("compare", tmp_path, expected_status=2)


def test_export_for_llama_cpp_keeps_the_base_tokenizer_and_requests_bos(simulation, run_cli, tmp_path):
    run_cli("export", simulation.path, "--merged", "--llama-cpp", "--output-dir", tmp_path)
    assert (tmp_path / "tokenizer.json").read_text() == (
        simulation.model_directory / "tokenizer.json"
    ).read_text()
    assert json.loads((tmp_path / "tokenizer_config.json").read_text())["add_bos_token"]


def test_suggest_shows_three_words_of_each_model(simulation, run_cli):
    result = json.loads(run_cli("suggest", simulation.path, "see you", "--json"))
    assert len(result["base"]) == len(result["tuned"]) == 3
    assert result["base"] != result["tuned"]


def test_report_is_self_contained_and_keeps_markup_as_text(simulation):
    page = ReportPage(simulation.path / "report.html")
    assert set(page.charts) == HISTORY_CHARTS | METRICS_CHARTS | LEDGER_CHARTS
    assert not page.tags & {"script", "link", "iframe"}
    assert "<img src=x>" in page.text
    assert "{{7*7}}" in page.text
    assert f"{simulation.summary.perplexity:.2f}" in page.text
    assert "Bound 0.2" in page.charts["error"]


def test_report_without_records_says_what_is_missing(simulation, operator_directory, run_cli):
    assert "pass --eval-data" in run_cli("evaluate", operator_directory, expected_status=2)
    assert "too few evaluating phones" in run_cli("report", operator_directory)
    assert set(ReportPage(operator_directory / "report.html").charts) == {"loss"}

    output = run_cli("report", operator_directory, "--eval-data", simulation.held_out_path)

    assert "found for 0 of 3 phones" in output
    page = ReportPage(operator_directory / "report.html")
    assert set(page.charts) == LEDGER_CHARTS
    assert "No phone's history was found" in page.text


def test_report_counts_each_history_of_this_run_once(simulation, operator_directory, run_cli, tmp_path):
    history_path = simulation.path / "phones" / "000000" / "history.jsonl"
    events = [json.loads(line) for line in history_path.read_text().split()]
    (tmp_path / "other").mkdir()
    (tmp_path / "other" / "history.jsonl").write_text(
        "".join(json.dumps(event | {"version_digest": "00"}) + "\n" for event in events)
    )
    directories = [history_path.parent, history_path.parent, tmp_path / "other", simulation.path / "shards"]

    run_cli(
        "report", operator_directory, "--eval-data", simulation.held_out_path, "--histories", *directories
    )

    summary = json.loads((operator_directory / "summary.json").read_text())
    assert (summary["recorded_phone_count"], summary["traffic_source"]) == (1, "shards")
    assert summary["phone_compute_seconds"] == pytest.approx(
        sum(event.get("compute_seconds", 0) for event in events)
    )
    assert summary["uplink_bytes"] == pytest.approx(simulation.summary.uplink_bytes, rel=0.02)
    assert summary["uncompressed_bytes"] < 0.8 * simulation.summary.uncompressed_bytes
    page_text = ReportPage(operator_directory / "report.html").text
    assert "cover the 1 of" in page_text
    assert "Bytes of 1 of 3 phones" in page_text and "Uplink of all phones" in page_text


def test_report_with_some_histories_prints_no_saving(simulation, operator_directory, run_cli):
    output = run_cli("report", operator_directory, "--histories", simulation.path / "phones" / "000000")
    assert ("counted at the shards" in output, "16-bit" in output) == (True, False)


def test_saving_leaves_out_the_evaluating_phones(simulation):
    summary = simulation.summary
    evaluated = dataclasses.replace(
        summary, evaluation_bytes=10**9, uplink_bytes=summary.uplink_bytes + 10**9
    )
    assert describe_summary(evaluated) == describe_summary(summary)


@pytest.mark.parametrize("copied_share", [0.5, 1])
def test_copied_records_count_once(simulation, operator_directory, run_cli, tmp_path, copied_share):
    for index, path in enumerate(find_record_files([simulation.path])):
        (tmp_path / str(index)).mkdir()
        content = path.read_bytes()
        (tmp_path / str(index) / path.name).write_bytes(content[: int(copied_share * len(content))])
    for command, status in (("verify", 0), ("report", None)):
        arguments = (command, operator_directory, "--histories", simulation.path)
        expected = run_cli(*arguments, expected_status=status)
        assert run_cli(*arguments, tmp_path, expected_status=status) == expected
    summary = json.loads((operator_directory / "summary.json").read_text())
    assert (summary["recorded_phone_count"], summary["uplink_bytes"]) == (3, simulation.summary.uplink_bytes)


def test_history_that_lost_lines_between_two_copies_counts_once(
    simulation, operator_directory, run_cli, tmp_path
):
    lines = (simulation.path / "phones" / "000000" / "history.jsonl").read_text().split()
    restart = {"event": "start", "format_version": 3, "time": json.loads(lines[-1])["time"] + 1}
    (tmp_path / "history.jsonl").write_text("\n".join([*lines[:-2], json.dumps(restart)]))
    run_cli("verify", operator_directory, "--histories", simulation.path, tmp_path, expected_status=0)
    run_cli("report", operator_directory, "--histories", simulation.path, tmp_path)
    assert json.loads((operator_directory / "summary.json").read_text())["recorded_phone_count"] == 3


def test_copies_with_different_first_joins_count_as_one_phone(
    simulation, operator_directory, run_cli, tmp_path
):
    lines = (simulation.path / "phones" / "000000" / "history.jsonl").read_text().split()
    events = list(map(json.loads, lines))
    join = next(event for event in events if event["event"] == "join")
    later_fields = {"time": events[-1]["time"] + 1, "uplink_bytes": 7}
    (tmp_path / "history.jsonl").write_text(
        "".join(json.dumps(event | later_fields) + "\n" for event in (events[0], join))
    )
    run_cli("report", operator_directory, "--histories", simulation.path, tmp_path)
    summary = json.loads((operator_directory / "summary.json").read_text())
    assert summary["recorded_phone_count"] == 3
    assert summary["uplink_bytes"] == simulation.summary.uplink_bytes + 14


def test_phone_that_never_enrolled_is_not_reported(simulation, operator_directory, run_cli, tmp_path):
    (tmp_path / "history.jsonl").write_text('{"event":"start","format_version":3}\n')
    run_cli("report", operator_directory, "--histories", simulation.path, tmp_path)
    summary = json.loads((operator_directory / "summary.json").read_text())
    assert summary["bytes_per_phone_mean"] == simulation.summary.bytes_per_phone_mean


def test_long_messages_have_the_perplexity_of_stock_peft(simulation, run_cli, tmp_path):
    texts = [" ".join(create_messages(20, seed))[:length] for seed, length in enumerate((20, 129, 200, 255))]
    path = tmp_path / "long.jsonl"
    write_messages(path, {"a": texts})
    adapter_directory = simulation.path / "adapter"
    samples = [[0, *load_tokenizer(simulation.spec).encode(text).ids, 0] for text in texts]
    logits = compute_stock_logits(load_stock_model(simulation.spec.directory, adapter_directory), samples)
    expected = torch.nn.functional.cross_entropy(logits, list_labels(samples)).exp().item()

    output = json.loads(run_cli("evaluate", adapter_directory, "--eval-data", path, "--json"))

    assert output["tuned"]["perplexity"] == pytest.approx(expected, rel=1e-4)


def test_errors_name_their_cause(simulation, run_cli, tmp_path):
    assert "retains [0," in run_cli("evaluate", simulation.path, "--version", 9999, expected_status=2)
    assert str(tmp_path) in run_cli("status", tmp_path, expected_status=2)
    merge_arguments = ["--merged", "--output-dir", simulation.path / "adapter"]
    assert "separate directories" in run_cli("export", simulation.path, *merge_arguments, expected_status=2)
    (tmp_path / "file").touch()
    assert "file" in run_cli("export", simulation.path, "--output-dir", tmp_path / "file", expected_status=2)


def test_set_store_accepts_only_a_store_that_holds_the_run(operator_directory, run_cli, tmp_path):
    configuration = (operator_directory / "server" / "server.json").read_text()
    url = f"file://{tmp_path}/store"
    (operator_directory / "store").rename(tmp_path / "renamed")
    run_cli("admin", operator_directory, "set-store", url, "--old-store-lost", expected_status=2)
    assert (operator_directory / "server" / "server.json").read_text() == configuration

    (tmp_path / "renamed").rename(tmp_path / "store")
    run_cli("admin", operator_directory, "set-store", url, expected_status=2)
    run_cli("admin", operator_directory, "set-store", url, "--old-store-lost")

    assert json.loads(run_cli("status", operator_directory, "--json"))["state"] == "sealed"


def test_simulate_refuses_a_missing_device_before_it_creates_a_run(run_cli, tmp_path):
    output = run_cli("simulate", "--device", "cuda:99", "--output-dir", tmp_path / "run", expected_status=2)
    assert "device is 'cuda:99'" in output
    assert not (tmp_path / "run").exists()
