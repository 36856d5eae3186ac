from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
import torch

from splittune.codec.calibrated.profile import parse_profile
from splittune.codec.calibrated.reflection_fit import fit_reflections
from splittune.codec.interface import TensorKind
from splittune.codec.registry import build_profile
from splittune.config.calibrated import CalibratedSettings
from splittune.config.codec import CodecSettings
from splittune.config.model import ModelSettings
from splittune.errors import ConfigurationError, DataError, FrameError
from splittune.model.spec import inspect_model
from tests.tiny_models import FAMILIES, create_tiny_model


@pytest.fixture(autouse=True)
def cache_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return tmp_path / "cache"


def calibrate_model(spec, calibration_file=None):
    """Return the profile and the stages that reported progress."""
    stages = set()
    calibrated = CalibratedSettings(calibration_file=calibration_file and str(calibration_file))
    settings = CodecSettings(name="calibrated", calibrated=calibrated)
    return build_profile(settings, spec, lambda stage, fraction: stages.add(stage)), stages


@pytest.mark.parametrize("family", FAMILIES)
def test_every_family_calibrates_to_invertible_bases(family, tmp_path):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model(family, tmp_path / "model"))))
    profile = parse_profile(calibrate_model(spec)[0], spec.hidden_size)
    tensor = np.random.default_rng(0).standard_normal((5, spec.hidden_size), np.float32)
    for kind in TensorKind:
        basis = profile.bases[kind]
        np.testing.assert_allclose(basis.synthesize(basis.analyze(tensor)), tensor, atol=1e-3)


def test_profile_is_cached_and_a_corrupt_cache_file_is_rebuilt(spec, cache_directory):
    profile, stages = calibrate_model(spec)
    assert "Sampling text" in stages
    assert calibrate_model(spec) == (profile, set())
    (path,) = (cache_directory / "splittune" / "profiles").iterdir()
    path.write_bytes(profile[:-10])
    assert calibrate_model(spec) == (profile, stages)


def test_profile_of_other_lora_targets_is_not_reused(spec, profile):
    assert calibrate_model(inspect_model(replace(spec.settings, lora_targets="all-linear")))[0] != profile
    assert calibrate_model(spec)[0] == profile


def test_unwritable_cache_is_not_an_error(spec, cache_directory, profile):
    cache_directory.write_text("a file where the directory should be")
    assert calibrate_model(spec)[0] == profile


def test_public_file_replaces_generated_text(spec, tmp_path, profile):
    lines = [f"Message {index} says {index**3}." for index in range(300)]
    (tmp_path / "clean.txt").write_text("\n".join(lines))
    (tmp_path / "windows.txt").write_bytes(" \r\n\r\n".join(lines).encode("utf-8-sig"))
    from_file, stages = calibrate_model(spec, tmp_path / "clean.txt")
    assert from_file != profile and "Sampling text" not in stages
    assert calibrate_model(spec, tmp_path / "windows.txt")[0] == from_file


def test_unusable_public_file_is_named(spec, tmp_path):
    with pytest.raises(ConfigurationError, match=r"absent\.txt"):
        calibrate_model(spec, tmp_path / "absent.txt")
    (tmp_path / "short.txt").write_text("Hello.")
    with pytest.raises(DataError, match="too short"):
        calibrate_model(spec, tmp_path / "short.txt")


def test_damaged_or_foreign_profile_is_refused(profile):
    for data, hidden_size, message in [
        (b"", 64, "not one of the calibrated codec"),
        (profile[:4] + b"\x09" + profile[5:], 64, "format is 9"),
        (profile, 32, "hidden size 64"),
        (profile[:-1], 64, "checksum"),
    ]:
        with pytest.raises(FrameError, match=message):
            parse_profile(data, hidden_size)


def test_profile_that_version_0_1_0_wrote_decodes_to_its_axes():
    symbols = 40 * np.eye(8) + np.arange(64).reshape(8, 8) % 7 - 3
    expected_axes = (symbols * np.arange(1, 9)[:, None] / np.arange(1, 9)).astype(np.float32)
    profile = parse_profile(Path(__file__).with_name("profile_0_1_0.bin").read_bytes(), 8)
    for basis in profile.bases.values():
        np.testing.assert_allclose(basis.synthesize(np.eye(8, dtype=np.float32)), expected_axes, rtol=1e-6)
        np.testing.assert_allclose(basis.analyze(expected_axes), np.eye(8), atol=1e-5)


@pytest.mark.parametrize(("coded_row_count", "max_excess_bits"), [(2_000, 0.05), (200_000, 0.001)])
def test_reflections_are_orthogonal_and_decorrelate_as_precisely_as_the_rows_justify(
    coded_row_count, max_excess_bits
):
    size = 150
    rotation = torch.linalg.qr(torch.randn(size, size, generator=torch.Generator().manual_seed(0)).double()).Q
    variances = 1 / torch.arange(1.0, size + 1).double()
    covariance = rotation * variances @ rotation.T
    transform = torch.eye(size).double()
    fit_reflections(covariance, coded_row_count).reflect_rows(transform.numpy())
    torch.testing.assert_close(transform.T @ transform, torch.eye(size).double())
    coefficient_variances = (transform.T @ covariance @ transform).diagonal()
    assert (coefficient_variances / variances).log2().mean() / 2 < max_excess_bits
