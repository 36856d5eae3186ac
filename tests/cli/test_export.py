import signal
import subprocess
import sys

from tests.cluster_harness import run_command
from tests.model.test_tokenizer import create_run
from tests.tiny_models import create_tiny_model

KILLED_PROGRAM = """
import os, signal, sys
from splittune.cli.main import main

sys.addaudithook(
    lambda event, arguments: event == "os.rename"
    and str(arguments[1]).endswith(".safetensors")
    and os.kill(os.getpid(), signal.SIGKILL)
)
main(sys.argv[1:])
"""


def test_export_does_not_replace_another_model(tmp_path):
    create_tiny_model("gpt2", tmp_path / "model")
    weight_path = create_tiny_model("llama", tmp_path / "other") / "model.safetensors"
    expected = weight_path.read_bytes()
    result = run_command("export", create_run(tmp_path).path, "--merged", "--output-dir", weight_path.parent)
    assert f"would overwrite {weight_path}" in result.stderr
    assert weight_path.read_bytes() == expected


def test_repeated_export_deletes_the_files_of_a_killed_one(tmp_path):
    create_tiny_model("gpt2", tmp_path / "model")
    (tmp_path / "README.md").write_text("notes")
    arguments = ["export", create_run(tmp_path).path, "--output-dir", tmp_path]
    assert run_command(*arguments).returncode == 0
    killed = subprocess.run([sys.executable, "-c", KILLED_PROGRAM, *arguments], check=False)
    assert killed.returncode == -signal.SIGKILL
    assert list(tmp_path.glob(".*"))
    assert run_command(*arguments).returncode == 0
    assert not list(tmp_path.glob(".*"))
