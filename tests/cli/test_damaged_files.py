"""A damaged file ends a command with a message that names it."""

import shutil
from pathlib import Path

import pytest

from splittune.cli.main import build_parser
from splittune.errors import SplittuneError
from splittune.report.records import MetricsLog
from tests.model.test_tokenizer import create_run
from tests.tiny_models import create_tiny_model

NESTED_ARRAY = b"[" * 200_000 + b"]" * 200_000
DAMAGED_JSON = {
    "truncated": b'{"a": ',
    "binary": b'{"\xff": "\xff"',
    "array": b"[1]",
    "nested": b'{"a": ' + NESTED_ARRAY + b"}",
    "types": b'{"warnings": 3, "settings": 3, "time": "now"}',
}
INIT_COMMAND = "init new --model model --shard-url https://localhost:1"


@pytest.fixture(scope="module")
def intact_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("intact")
    create_tiny_model("gpt2", directory / "model")
    (create_run(directory).path / "summary.json").write_text("{}")
    return directory


def run_in_process(command):
    arguments = build_parser().parse_args(command.split())
    arguments.run_command(arguments)


@pytest.mark.parametrize("damage", DAMAGED_JSON)
@pytest.mark.parametrize(
    ("name", "command"),
    [
        ("run/server/server.json", "status run"),
        ("run/phone/manifest.json", "status run"),
        ("run/phone/manifest.json", "compare run run"),
        ("run/summary.json", "compare run run"),
        ("model/config.json", INIT_COMMAND),
    ],
)
def test_damaged_json_file_is_named(intact_directory, tmp_path, monkeypatch, name, command, damage):
    monkeypatch.chdir(shutil.copytree(intact_directory, tmp_path / "copy"))
    Path(name).write_bytes(DAMAGED_JSON[damage])
    with pytest.raises(SplittuneError, match=f"{Path(name).stem}|model_type"):
        run_in_process(command)


@pytest.mark.parametrize(
    "content",
    [b"seed = " + NESTED_ARRAY, b"a." * 2000 + b"b = 1", b"seed = " + b"1" * 5000],
    ids=["array", "table", "integer"],
)
def test_settings_file_beyond_the_limits_of_the_parser_is_named(tmp_path, monkeypatch, content):
    monkeypatch.chdir(tmp_path)
    Path("settings.toml").write_bytes(content)
    with pytest.raises(SplittuneError, match=r"settings\.toml"):
        run_in_process(f"{INIT_COMMAND} --config settings.toml")


def test_damaged_lines_of_a_metrics_log_are_skipped(tmp_path):
    path = tmp_path / "metrics.jsonl"
    path.write_bytes(b"\n".join([*DAMAGED_JSON.values(), b"{}", b'{"time": 2, "steps_total": 5}\n']))
    assert [sample.increases for sample in MetricsLog(path).read_new_samples()] == [{"steps_total": 5}]
