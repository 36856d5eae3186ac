"""A figure names the adapters and the text that it was measured on."""

from splittune.config.evaluation import EvaluationSettings
from splittune.report.comparison import list_comparison_warnings
from splittune.report.held_out import HeldOutText
from splittune.report.version_selection import select_version
from tests.cluster_harness import create_messages, run_command, start_harness, write_data_file


def test_average_and_version_have_different_labels_and_a_halt_is_reported(tmp_path):
    with start_harness(tmp_path, {"codec.name": "none"}) as harness:
        harness.train_phone(0, create_messages(40))
        harness.seal_run()
        number = harness.ledger.read_status().version_number
        evaluate = (
            "evaluate",
            harness.run.path,
            "--eval-data",
            write_data_file(tmp_path / "text.jsonl", [3]),
        )
        assert f"Average up to version {number} " in run_command(*evaluate).stdout
        assert f"Version {number} " in run_command(*evaluate, "--version", number).stdout

        harness.ledger.halt_run("test")
        assert "halted" in select_version(harness.ledger, EvaluationSettings()).list_warnings()[0]


def test_comparison_warns_about_other_text_with_an_equal_token_count():
    def list_warnings(*corpora):
        result = {"run": "run", "evaluation_source": "held_out", "evaluation_token_count": 6}
        digests = [corpus and HeldOutText(corpus, None).compute_digest() for corpus in corpora]
        return list_comparison_warnings([result | {"evaluation_text_digest": digest} for digest in digests])

    assert not list_warnings({"a": ["hi", "yes"]}, {"b": ["yes"], "c": ["hi"]})
    assert "different tokens" in list_warnings({"a": ["hi", "yes"]}, {"a": ["hi", "no"]})[0]
    assert "may differ" in list_warnings({"a": ["hi", "yes"]}, None)[0]


def test_comparison_warns_of_a_report_that_divided_long_messages():
    result = {"run": "run", "evaluation_source": "held_out", "evaluation_text_digest": "a"}
    short, long = (result | {"settings": {"samples.max_sample_tokens": count}} for count in (32, 128))
    current = {"scores_whole_messages": True}
    assert "divided long messages" in list_comparison_warnings([short, long])[0]
    assert "divided long messages" in list_comparison_warnings([long, long | current])[0]
    assert not list_comparison_warnings([short | current, long | current])
