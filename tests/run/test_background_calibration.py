import pytest

from splittune.cli.overall_progress import CALIBRATION_TASK_WEIGHTS
from splittune.codec.registry import build_profile
from splittune.config.loading import build_settings
from splittune.model.spec import inspect_model
from splittune.run import background_calibration
from splittune.run.background_calibration import calibrate_in_background
from splittune.training.clip_norms import measure_clip_norms
from tests.tiny_models import create_tiny_model


@pytest.fixture
def settings(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(background_calibration, "has_memory_for_concurrent_calibrations", lambda spec: True)
    directory = create_tiny_model("gpt_neox", tmp_path / "model", hidden_size=192, block_count=3)
    return build_settings({"model.name": str(directory), "model.lora_rank": 2}).get_run_settings()


def run_calibration(settings, package_tasks):
    tasks = []
    spec = inspect_model(settings.model)
    with calibrate_in_background(spec, settings, False, lambda task, _: tasks.append(task)) as on_progress:
        for task in package_tasks:
            on_progress(task, 0.5)
    return list(dict.fromkeys(tasks))


def test_child_process_caches_what_the_caller_would_compute(settings, tmp_path):
    tasks = run_calibration(settings, ["Measuring weights", "Quantizing weights"])

    assert tasks == list(CALIBRATION_TASK_WEIGHTS)[1:]
    paths = set((tmp_path / "cache").rglob("*"))
    spec = inspect_model(settings.model)
    assert build_profile(settings.codec, spec, lambda task, _: pytest.fail(task))
    assert measure_clip_norms(spec, settings.training).shard > 0
    assert set((tmp_path / "cache").rglob("*")) == paths


def test_cached_package_starts_no_process(settings, tmp_path):
    assert run_calibration(settings, []) == []
    assert not (tmp_path / "cache" / "splittune" / "profiles").exists()
