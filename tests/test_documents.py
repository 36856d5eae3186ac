"""The documents agree with the code."""

import dataclasses
import re
import shlex
import tomllib
from pathlib import Path

import pytest

import splittune
from scripts.generate_settings_reference import DOCUMENT_PATH, build_document
from splittune.cli.main import build_parser

ROOT = Path(__file__).parents[1]


def list_commands(path):
    """Yield the arguments of each `splittune` command in a code block or a unit file."""
    text = path.read_text().replace("\\\n", " ")
    for command in re.findall(r"^(?:    |ExecStart=\S*/|)splittune ([a-z-]+ .*)$", text, re.MULTILINE):
        command = re.sub(r"\$\{\w+_METRICS\}", "host:1", re.sub(r" \$\w+_OPTIONS| [&|>] .*| &$", "", command))
        yield shlex.split(command, comments=True)


def test_settings_reference_is_current():
    assert DOCUMENT_PATH.read_text() == build_document(), "run `make docs`"


def test_example_configuration_is_valid():
    example = re.findall(r"```toml\n(.*?)```", DOCUMENT_PATH.read_text(), re.DOTALL)[0]
    assert splittune.build_settings(tomllib.loads(example)).model.cut_block == 4


@pytest.mark.parametrize(
    "name",
    [
        "docs/operating/deployment.md",
        "docs/operating/kubernetes.md",
        "docs/operating/operations.md",
        "docs/operating/monthly-cycle.md",
        "deploy/systemd/splittune-shard.service",
        "deploy/systemd/splittune-aggregator.service",
    ],
)
def test_documented_commands_parse(name):
    commands = list(list_commands(ROOT / name))
    assert commands
    for arguments in commands:
        build_parser().parse_args(arguments)


def test_api_guide_covers_every_public_name_and_summary_field():
    words = set(re.findall(r"\w+", (ROOT / "docs/embedding/python-api.md").read_text()))
    assert {*splittune.__all__, *(field.name for field in dataclasses.fields(splittune.Summary))} <= words
