"""No command passes on the adapters of a diverged run silently."""

import json
import shutil
import string

import pytest
import torch
from tokenizers import Tokenizer

import splittune
from splittune import example
from splittune.cli.main import main
from splittune.config.data import DataFileSettings
from splittune.phone.data.reader import iterate_rows
from splittune.report import divergence
from splittune.report.rounds import RoundHistory
from splittune.run.directory import RunDirectory
from tests.cluster_harness import SMALL_SETTINGS
from tests.model.reference import load_stock_model
from tests.tiny_models import create_tiny_model


def write_likeliest_text(model_directory, path):
    """Write the base model's greedy continuations in lowercase letters, which other weights predict worse."""
    model = load_stock_model(model_directory)
    tokenizer = Tokenizer.from_file(str(model_directory / "tokenizer.json"))
    letter_ids = torch.tensor(tokenizer.encode(string.ascii_lowercase).ids)
    token_ids = torch.stack([torch.zeros_like(letter_ids), letter_ids], 1)
    for _ in range(30):
        next_ids = letter_ids[model(token_ids).logits[:, -1, letter_ids].argmax(1)]
        token_ids = torch.cat([token_ids, next_ids[:, None]], 1)
    path.write_text(
        "user,text\n" + "".join(f"a,{text}\n" for text in tokenizer.decode_batch(token_ids.tolist()))
    )
    return path


@pytest.fixture(scope="module")
def diverged_path(tmp_path_factory):
    """Training on one letter raises the loss of the held-out text.

    Its 20,000 tokens need several rounds even if the aggregator starts late. The first has little effect.
    """
    directory = tmp_path_factory.mktemp("diverged")
    rows = (f"u{index % 2},{'Q' * (5 + index)}\n" for index in range(110))
    (directory / "train.csv").write_text("user,text\n" + "".join(rows))
    values = {
        "model.name": str(create_tiny_model("gpt2", directory / "model")),
        "codec.name": "none",
        "training.learning_rate": 0.3,
        "samples.max_phrase_repetitions": 0,
        "cluster.aggregators": 1,
        "cluster.shards": 1,
    }
    summary = splittune.simulate(
        directory / "train.csv",
        directory / "run",
        splittune.build_settings(SMALL_SETTINGS | values),
        evaluation_data=write_likeliest_text(directory / "model", directory / "held_out.csv"),
    )
    assert summary.is_worse_than_start
    return directory / "run"


@pytest.fixture
def run_path(diverged_path, tmp_path):
    return shutil.copytree(diverged_path, tmp_path / "run")


@pytest.fixture
def run_cli(capsys):
    def run_arguments(*arguments, expected_status=None):
        capsys.readouterr()
        with pytest.raises(SystemExit) as caught:
            main(list(map(str, arguments)))
        errors = capsys.readouterr().err
        assert caught.value.code == expected_status, errors
        return errors

    return run_arguments


@pytest.mark.parametrize(("command", "status"), [("evaluate", 1), ("report", None)])
def test_export_warns_before_an_evaluation_and_refuses_after_it(run_path, run_cli, tmp_path, command, status):
    shutil.rmtree(run_path / "evaluations")
    (run_path / "summary.json").unlink()
    assert "Nothing has evaluated" in run_cli("export", run_path, "--output-dir", tmp_path / "first")
    assert "Not evaluated" in (tmp_path / "first" / "README.md").read_text()

    arguments = ["--output-dir", tmp_path / "report"] if command == "report" else []
    assert "WORSE" in run_cli(command, run_path, *arguments, expected_status=status)

    arguments = ["export", run_path, "--output-dir", tmp_path / "second"]
    assert "--force" in run_cli(*arguments, expected_status=2)
    assert not (tmp_path / "second").exists()
    assert not run_cli(*arguments, "--version", 0)
    assert "Worse than the run's start" in run_cli(*arguments, "--force")


def test_unevaluated_run_is_refused_if_both_its_training_loss_and_the_example_perplexity_rose(
    run_path, run_cli, tmp_path, monkeypatch
):
    """A tiny model recovers from any learning rate, so the test supplies the rising loss."""
    shutil.rmtree(run_path / "evaluations")
    (run_path / "summary.json").unlink()
    history = RoundHistory(losses={0: 5.0, 1: 9.0}, mean_staleness=0)
    monkeypatch.setattr(divergence, "summarize_rounds", lambda rounds: history)
    monkeypatch.setattr(example, "HELD_OUT_PATH", run_path / "held_out.jsonl")

    arguments = ["export", run_path, "--output-dir", tmp_path / "adapter"]
    assert "has diverged" in run_cli(*arguments, expected_status=2)
    assert "has diverged" in run_cli("init", tmp_path / "next", "--after", run_path, expected_status=2)
    assert not run_cli(*arguments, "--version", 0)
    assert "Nothing has evaluated" in run_cli(*arguments, "--force")
    # A rising training loss alone may come from a change of the active phones' languages.
    monkeypatch.setattr(divergence, "MAX_EXAMPLE_PERPLEXITY_RATIO", 1000)
    monkeypatch.setattr(divergence, "MAX_MULTILINGUAL_PERPLEXITY_RATIO", 1000)
    assert "Nothing has evaluated" in run_cli(*arguments)
    texts = [row.text for row in iterate_rows(example.HELD_OUT_PATH, DataFileSettings())]
    monkeypatch.setattr(divergence, "read_message_groups", lambda: [texts])
    monkeypatch.setattr(divergence, "MAX_MULTILINGUAL_PERPLEXITY_RATIO", 1.25)
    assert "bundled multilingual text" in run_cli(*arguments, expected_status=2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only held-out text shows overfitting")
def test_unevaluated_run_that_overfitted_is_refused(run_path, run_cli, tmp_path):
    shutil.rmtree(run_path / "evaluations")
    (run_path / "summary.json").unlink()
    run_cli("export", run_path, "--output-dir", tmp_path / "adapter", expected_status=2)


def test_summary_of_an_earlier_release_is_an_evaluation(run_path, run_cli, tmp_path):
    shutil.rmtree(run_path / "evaluations")
    assert "WORSE" in run_cli("export", run_path, "--output-dir", tmp_path / "adapter", expected_status=2)


def test_good_result_on_training_text_does_not_permit_an_export(run_path, diverged_path, run_cli, tmp_path):
    run_cli("evaluate", run_path, "--eval-data", diverged_path.with_name("train.csv"), expected_status=1)
    run_cli("export", run_path, "--output-dir", tmp_path / "adapter", expected_status=2)


def test_model_card_names_the_run_the_version_the_base_model_and_the_figures(run_path):
    summary = json.loads((run_path / "summary.json").read_text())
    manifest = RunDirectory(run_path).bundle.manifest
    card = (run_path / "adapter" / "README.md").read_text()
    for expected in (
        manifest.run_id,
        manifest.model_digest,
        f"version {summary['exported_version_number']} ",
        f"{summary['perplexity']:.4g}, against {summary['initial_perplexity']:.4g}",
        "Worse than the run's start",
    ):
        assert expected in card


def test_next_run_needs_another_version_and_can_reset_the_learning_rate(run_path, run_cli, tmp_path):
    arguments = ["init", tmp_path / "next", "--after", run_path]
    assert "--initial-adapter" in run_cli(*arguments, expected_status=2)
    run_cli("export", run_path, "--version", 0, "--output-dir", tmp_path / "start")
    arguments += ["--initial-adapter", tmp_path / "start", "--reset"]
    assert "did you mean training.learning_rate" in run_cli(*arguments, "learning_rate", expected_status=2)

    run_cli(*arguments, "training.learning_rate", "training.planned_token_count")

    settings = RunDirectory(tmp_path / "next").bundle.manifest.settings
    assert (settings.training.learning_rate, settings.training.planned_token_count) == (None, None)
    assert settings.codec.name == "none"
