import subprocess
import sys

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


INTERRUPT_IN_FINALIZER = """
import signal, time
from splittune.cli import main, status

class Resource:
    def __del__(self):
        signal.raise_signal(signal.SIGTERM)

def run_command(arguments):
    Resource()
    time.sleep(30)

status.run_command = run_command
main.main(["status", "run"])
"""


def test_interrupt_inside_a_finalizer_stops_the_command():
    assert subprocess.run([sys.executable, "-c", INTERRUPT_IN_FINALIZER], check=False).returncode == 130
