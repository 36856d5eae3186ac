from types import SimpleNamespace

import psutil
import pytest
import torch

from splittune.codec.calibrated import calibration as profile_calibration
from splittune.codec.weights import calibration as package_calibration
from splittune.codec.weights.builder import build_model_files
from splittune.config.loading import build_settings
from splittune.model.backend import use_threads
from splittune.model.spec import inspect_model
from splittune.processes import read_memory_limits
from tests.tiny_models import create_tiny_model


class CalibrationStartError(Exception):
    """Its argument is the calibration's thread count."""


def report_thread_count(*_):
    raise CalibrationStartError(torch.get_num_threads())


@pytest.mark.parametrize(("available_bytes", "expected_count"), [(10**6, 1), (10**12, 4)])
def test_calibrations_use_the_threads_that_fit_in_memory(
    tmp_path, monkeypatch, available_bytes, expected_count
):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=available_bytes))
    monkeypatch.setattr(package_calibration, "PackageCalibration", report_thread_count)
    monkeypatch.setattr(profile_calibration, "measure_model", report_thread_count)
    model_directory = create_tiny_model("gpt_neox", tmp_path / "model", hidden_size=256)
    settings = build_settings({"model.name": str(model_directory)}).get_run_settings()
    spec = inspect_model(settings.model)
    for calibrate in (
        lambda: build_model_files(spec, settings),
        lambda: profile_calibration.load_or_build_profile(settings.codec.calibrated, spec, print),
    ):
        with use_threads(4), pytest.raises(CalibrationStartError) as start:
            calibrate()
        assert start.value.args == (expected_count,)


def test_memory_limits_of_both_cgroup_versions(tmp_path):
    files = {
        "membership": "0::/a/b\n3:memory:/c\n",
        "a/b/memory.max": "max\n",
        "a/memory.max": "1000\n",
        "memory/c/memory.limit_in_bytes": "2000\n",
    }
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert sorted(read_memory_limits(tmp_path, tmp_path / "membership")) == [1000, 2000]
