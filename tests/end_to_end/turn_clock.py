"""A shard whose turns time out by a clock that only the test advances."""

import contextlib
from unittest import mock

from tests.cluster_harness import Harness, start_harness
from tests.end_to_end.test_fleet_limits import start_shard_script

SHARD_SCRIPT = """
import pathlib
import types

from splittune.cli.main import main
from splittune.shard.step import attempts

attempts.time = types.SimpleNamespace(monotonic=lambda: float(pathlib.Path({path!r}).read_text()))
main()
"""


class TurnClock:
    def __init__(self, path):
        self._path = path
        self._time = 0.0
        self.advance_time(0.0)

    def advance_time(self, seconds):
        self._time += seconds
        temporary_path = self._path.with_suffix(".tmp")
        temporary_path.write_text(repr(self._time))
        temporary_path.replace(self._path)


@contextlib.contextmanager
def start_clocked_harness(directory, values, **keywords):
    """Yield a harness with one shard, and the clock of that shard's turns."""
    path = directory / "turn-clock"
    clock = TurnClock(path)

    def start_shard(harness, index):
        start_shard_script(harness, SHARD_SCRIPT.format(path=str(path)), index, harness.shard_urls[index])

    with (
        mock.patch.object(Harness, "start_shard", start_shard),
        start_harness(directory, values, **keywords) as harness,
    ):
        yield harness, clock
