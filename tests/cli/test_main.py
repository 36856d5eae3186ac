import subprocess
import sys

import pytest

import splittune

LIST_IMPORTS = """
import sys
from splittune.cli.main import build_parser
build_parser().format_help()
print(*sys.modules)
"""


def test_help_imports_no_heavy_library():
    modules = set(subprocess.check_output([sys.executable, "-c", LIST_IMPORTS], text=True).split())
    assert "splittune.cli.report" in modules
    assert not modules & {"torch", "numpy", "psycopg", "rich", "aiohttp", "cryptography", "matplotlib"}


def test_every_public_name_resolves():
    assert [getattr(splittune, name).__name__ for name in splittune.__all__] == splittune.__all__
    assert not hasattr(splittune, "simulat")


DISCARDED_INTERRUPT = """
import contextlib, signal, sys, time
from splittune.cli import main, status

class Resource:
    def __del__(self):
        signal.raise_signal(signal.SIGTERM)

def run_command(arguments):
    if sys.argv[1] == "finalizer":
        Resource()
    else:
        # torch does this while it imports NumPy.
        with contextlib.suppress(BaseException):
            signal.raise_signal(signal.SIGTERM)
    if sys.argv[1] == "half imported module":
        raise AttributeError("module 'numpy' has no attribute 'matrix'")
    time.sleep(30)

status.run_command = run_command
main.main(["status", "run"])
"""


@pytest.mark.parametrize("case", ["finalizer", "library", "half imported module"])
def test_discarded_interrupt_stops_the_command(case):
    command = [sys.executable, "-c", DISCARDED_INTERRUPT, case]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (result.returncode, result.stderr) == (130, "splittune: stopped; the same command resumes\n")
