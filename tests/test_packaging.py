"""The phone distribution. .ci/check-wheel installs and runs it."""

import re
import subprocess
import sys
import tomllib
from pathlib import Path

from packaging.requirements import Requirement

ROOT = Path(__file__).parents[1]
PHONE_PROGRAM = """
import sys

absent = "torch psutil safetensors transformers peft matplotlib huggingface_hub psycopg aiohttp"
absent += " prometheus_client scipy"
sys.modules.update(dict.fromkeys(absent.split()))

import splittune
from splittune.cli.main import main

for name in set(splittune.__all__) - {"Summary", "simulate"}:
    getattr(splittune, name)
try:
    splittune.simulate
except splittune.SplittuneError as error:
    print(error)
main(["aggregator", "run"])
"""


def read_project(path):
    return tomllib.loads((ROOT / path).read_text())["project"]


def test_phone_distribution_has_the_requirements_of_the_full_one():
    full = read_project("pyproject.toml")
    phone = read_project("deploy/phone/pyproject.toml")
    assert set(phone["dependencies"]) < set(full["dependencies"])
    assert phone["requires-python"] == full["requires-python"]


def test_without_server_libraries_the_phone_api_imports_and_the_rest_names_the_fix():
    result = subprocess.run(
        [sys.executable, "-c", PHONE_PROGRAM], capture_output=True, text=True, check=False
    )
    assert "splittune-phone runs only phones" in result.stdout, result.stderr
    assert re.match(r"splittune: error: the module \S+ is not installed", result.stderr), result.stderr


def test_requirements_exclude_releases_of_psycopg_whose_large_writes_stall():
    requirements = map(Requirement, read_project("pyproject.toml")["dependencies"])
    (specifier,) = (item.specifier for item in requirements if item.name == "psycopg")
    assert not list(specifier.filter(["3.2.13", "3.3.0"]))
