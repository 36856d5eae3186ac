"""Fills the cache with a run's codec profile and clip norms while its package is calibrated.

Most of the package's calibration uses one core. This is a child process, because transformers changes
torch's global defaults while it loads a model.
"""

import contextlib
import json
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import replace

from splittune.codec.calibration_threads import has_memory_for_concurrent_calibrations
from splittune.codec.interface import ProgressCallback
from splittune.codec.registry import build_profile
from splittune.config.loading import build_settings, flatten_settings
from splittune.config.run import RunSettings
from splittune.model.backend import use_threads
from splittune.model.spec import ModelSpec, inspect_model
from splittune.processes import exit_with_parent, select_thread_count
from splittune.training.clip_norms import measure_clip_norms

_TABLES = ("model.", "codec.", "training.")


@contextlib.contextmanager
def calibrate_in_background(
    spec: ModelSpec, settings: RunSettings, has_initial_adapter: bool, on_progress: ProgressCallback
) -> Iterator[ProgressCallback]:
    """Yield `on_progress`, extended to start the process, and afterwards wait for it and report its progress.

    A cached package reports no progress. A failure of the process recurs in the caller's own calibration.
    """
    processes: list[subprocess.Popen[bytes]] = []
    # A narrow model's calibration takes less time than the imports of a further process.
    is_due = not spec.architecture.is_narrow

    def report_progress(task: str, fraction: float) -> None:
        nonlocal is_due
        if is_due and has_memory_for_concurrent_calibrations(spec):
            model = replace(settings.model, name=str(spec.directory), revision=None)
            values = flatten_settings(replace(settings, model=model))
            argument = {
                name: value
                for name, value in values.items()
                if name.startswith(_TABLES) and value is not None
            }
            command = [sys.executable, "-P", "-m", __name__, json.dumps([argument, has_initial_adapter])]
            processes.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        is_due = False
        on_progress(task, fraction)

    try:
        yield report_progress
        for process in processes:
            for line in process.stdout or ():
                # A library may print too.
                with contextlib.suppress(json.JSONDecodeError):
                    on_progress(*json.loads(line))
    finally:
        for process in processes:
            process.kill()
            process.communicate()


def _fill_cache(values: dict[str, object], has_initial_adapter: bool) -> None:
    exit_with_parent()
    settings = build_settings(values)
    spec = inspect_model(settings.model)
    with use_threads(select_thread_count(spec.hidden_size)):
        build_profile(settings.codec, spec, lambda *progress: print(json.dumps(progress), flush=True))
        if not has_initial_adapter:
            measure_clip_norms(spec, settings.training)


if __name__ == "__main__":
    _fill_cache(*json.loads(sys.argv[1]))
