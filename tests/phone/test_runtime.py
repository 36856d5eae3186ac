"""A phone computes from the package alone."""

import os
import shutil
import subprocess
import sys
import unittest.mock

import pytest
import torch

from splittune import Message, build_settings, load_phone_runtime
from splittune.codec.weights import builder, calibration, calibration_text, packed_matrix
from splittune.codec.weights.package_files import MATRIX_PREFIX
from splittune.codec.weights.shard_model import load_shard_model
from splittune.codec.weights.torch_package import PackageWeights
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.errors import ConfigurationError
from splittune.model.batch import build_token_batch
from splittune.model.checkpoint import Checkpoint
from splittune.model.parts import PhoneModel
from splittune.model.spec import inspect_model
from splittune.phone.client.downloader import Downloader
from splittune.run.initialization import initialize_run
from tests.cluster_harness import start_harness
from tests.model.reference import adapt_to_tensors, compute_relative_error, create_random_adapters
from tests.phone.test_keyboard_app import AppPhone
from tests.tiny_models import FAMILIES, create_random_samples, create_tiny_model

FLOAT32 = ComputeSettings(precision="float32")
BATCH = build_token_batch(create_random_samples([6, 1, 30, 17, 40]))


@pytest.fixture(scope="module", autouse=True)
def compress_tiny_matrices():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(builder, "MIN_COMPRESSED_VALUE_COUNT", 0)
        patch.setattr(
            builder, "read_message_groups", lambda codes: calibration_text.read_message_groups()[::6]
        )
        yield


@pytest.fixture(scope="module", params=[*FAMILIES, "gemma3_text"])
def model_directory(request, tmp_path_factory):
    return create_tiny_model(request.param, tmp_path_factory.mktemp("model"))


def create_run(directory, model_directory, **package):
    values = {
        "model.name": str(model_directory),
        "codec.name": "none",
        "package": {"quantize": True} | package,
    }
    settings = build_settings(values)
    return initialize_run(
        directory, settings.get_run_settings(), settings.store, shard_urls=["https://localhost:1"]
    )


def compute_step(model):
    """Return the cut activation, a head gradient and an adapter gradient."""
    model = model if isinstance(model, PhoneModel) else adapt_to_tensors(model)
    adapters = create_random_adapters(model.spec)[: model.spec.phone_layout.value_count]
    phone_pass = model.forward(BATCH, adapters)
    _, head_gradient = model.head.compute_loss_gradient(phone_pass.output, BATCH)
    return phone_pass.output, head_gradient, phone_pass.backward(head_gradient)


def compute_largest_error(model, reference_model):
    return max(map(compute_relative_error, compute_step(model), compute_step(reference_model)))


def test_error_and_size_follow_the_settings(tmp_path, model_directory):
    spec = inspect_model(ModelSettings(name=str(model_directory)))
    errors = []
    sizes = []
    for index, package in enumerate([{"noise_factor": 100}, {"noise_factor": 1}, {"quantize": False}]):
        run = create_run(tmp_path / str(index), model_directory, **package)
        model = load_phone_runtime(run.phone_path, FLOAT32, decoded_directory=tmp_path / "decoded").model
        errors.append(compute_largest_error(model, PhoneModel(spec, FLOAT32)))
        sizes.append(sum(path.stat().st_size for path in run.phone_path.rglob("*") if path.is_file()))
        assert run.bundle.count_download_bytes(spec) == sizes[-1]
    assert 0.3 > errors[0] > 5 * errors[1] > 5 * errors[2] > 0
    assert sizes[0] < sizes[1] < sizes[2]


def test_phone_computes_what_torch_does_with_the_package(tmp_path, model_directory):
    bundle = create_run(tmp_path, model_directory).bundle
    spec = bundle.inspect_model()
    expected = PhoneModel(spec, FLOAT32, PackageWeights(bundle.files, spec.architecture))
    assert compute_largest_error(load_phone_runtime(bundle.directory).model, expected) < 1e-5


def test_files_are_equal_with_an_intact_a_corrupt_and_no_cache(tmp_path, monkeypatch, model_directory):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    expected = create_run(tmp_path / "first", model_directory).bundle.manifest.files
    with monkeypatch.context() as patch:
        patch.setattr(calibration, "measure_weight_statistics", None)
        assert create_run(tmp_path / "second", model_directory).bundle.manifest.files == expected
    (path,) = (tmp_path / "cache").glob("splittune/weights/*")
    path.write_bytes(path.read_bytes()[:-4] + b"0000")
    assert create_run(tmp_path / "third", model_directory).bundle.manifest.files == expected


def test_corrupt_or_missing_file_is_refused_by_name(tmp_path):
    run = create_run(tmp_path / "run", create_tiny_model("llama", tmp_path / "model"))
    assert any(name.startswith(MATRIX_PREFIX) for name in run.bundle.manifest.files)
    for name, entry in run.bundle.manifest.files.items():
        path = run.bundle.files.directory / entry.digest
        content = path.read_bytes()
        path.write_bytes(content + b" ")
        with pytest.raises(ConfigurationError, match=name):
            load_phone_runtime(run.phone_path)
        path.unlink()
        with pytest.raises(ConfigurationError, match=name):
            load_phone_runtime(run.phone_path)
        path.write_bytes(content)


def test_package_is_decoded_again_only_where_the_decoded_copy_is_damaged(tmp_path, monkeypatch):
    run = create_run(tmp_path / "run", create_tiny_model("llama", tmp_path / "model"))
    expected = compute_step(load_phone_runtime(run.phone_path).model)
    decode_matrix = unittest.mock.Mock(wraps=packed_matrix.decode_matrix)
    monkeypatch.setattr(packed_matrix, "decode_matrix", decode_matrix)
    truncated, flipped, emptied, *_ = (run.phone_path / "decoded").iterdir()
    truncated.write_bytes(truncated.read_bytes()[:-1])
    content = bytearray(flipped.read_bytes())
    content[20] ^= 1
    flipped.write_bytes(content)
    emptied.write_bytes(b"")
    obsolete = emptied.with_suffix(".decoded")
    obsolete.touch()
    for _ in range(2):
        assert all(map(torch.equal, compute_step(load_phone_runtime(run.phone_path).model), expected))
        assert decode_matrix.call_count == 3
    assert not obsolete.exists()


def test_app_stores_each_matrix_once_and_downloads_only_the_one_with_a_damaged_copy(tmp_path):
    with start_harness(tmp_path / "run", {"codec.name": "none", "package.quantize": True}) as harness:
        phone, files = AppPhone(harness, tmp_path / "app"), harness.run.bundle.manifest.files
        matrices = [entry for name, entry in files.items() if name.startswith(MATRIX_PREFIX)]
        assert matrices and phone.run_app([Message(0, "first")]) == {"first"}
        assert not any((phone.package_directory / "files" / item.digest).read_bytes() for item in matrices)
        (phone.package_directory / "decoded" / f"{matrices[0].digest}.rows").write_bytes(b"damaged")
        with unittest.mock.patch.object(
            Downloader, "fetch_file", autospec=True, side_effect=Downloader.fetch_file
        ) as fetch_file:
            assert phone.run_app([Message(1, "second")]) == {"second"}
            assert phone.run_app([Message(2, "third")]) == {"third"}
        assert [call.args[3] for call in fetch_file.call_args_list] == matrices[:1]


def test_shard_and_simulated_phones_reuse_what_initialization_decoded(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    run = create_run(tmp_path / "run", create_tiny_model("llama", tmp_path / "model"))
    expected = load_phone_runtime(run.phone_path, FLOAT32).model
    monkeypatch.setattr(packed_matrix, "decode_matrix", None)
    load_shard_model(run.bundle.inspect_model(), FLOAT32, run.bundle.files, run.repair_path)
    model = load_phone_runtime(run.phone_path, FLOAT32, expands_weights=True).model
    assert compute_largest_error(model, expected) < 1e-5


def test_unwritable_decoded_directory_is_not_an_error(tmp_path):
    run = create_run(tmp_path / "run", create_tiny_model("llama", tmp_path / "model"))
    model = load_phone_runtime(run.phone_path, decoded_directory=run.manifest_path / "decoded").model
    assert compute_largest_error(model, load_phone_runtime(run.phone_path).model) == 0


def test_only_stale_decoded_matrices_are_deleted_from_decoded_directory(tmp_path):
    run = create_run(tmp_path / "run", create_tiny_model("llama", tmp_path / "model"))
    app_paths = [tmp_path / ("a" * 64 + suffix) for suffix in ("", ".partial", ".png")]
    stale_path = tmp_path / ("b" * 64 + ".rows")
    for path in [*app_paths, stale_path]:
        path.write_bytes(b"content")
    load_phone_runtime(run.phone_path, decoded_directory=tmp_path)
    assert [path for path in [*app_paths, stale_path] if path.exists()] == app_paths


def test_runtime_needs_no_checkpoint_cache_or_server_library(tmp_path):
    run = create_run(tmp_path / "server" / "run", create_tiny_model("gpt2", tmp_path / "server" / "model"))
    shutil.move(run.phone_path, tmp_path / "phone")
    shutil.rmtree(tmp_path / "server")
    (tmp_path / "empty").mkdir()
    script = "import sys, splittune; splittune.load_phone_runtime(sys.argv[1]); print(*sys.modules)"
    environment = os.environ | dict.fromkeys(["XDG_CACHE_HOME", "TMPDIR"], str(tmp_path / "empty"))
    output = subprocess.check_output(
        [sys.executable, "-c", script, tmp_path / "phone"], env=environment, text=True
    )
    modules = set(output.split())
    assert "splittune.codec.weights.packed_matrix" in modules
    assert not modules & {"torch", "transformers", "peft", "huggingface_hub", "psycopg", "aiohttp"}
    assert not list((tmp_path / "empty").iterdir())


def test_shard_combines_exact_probabilities_with_the_rows_of_the_phones_head(tmp_path, model_directory):
    run = create_run(tmp_path, model_directory, noise_factor=1000)
    spec = run.bundle.inspect_model()
    shard, phone_head = load_shard_model(spec, FLOAT32, run.bundle.files, run.repair_path)
    exact, quantized = (
        weights.create_row_reader(f"{weights.get_head_module()}.weight")(torch.arange(spec.vocabulary_size))
        for weights in (
            Checkpoint(spec.directory, spec.architecture),
            PackageWeights(run.bundle.files, spec.architecture),
        )
    )
    sent, current = torch.randn(
        2, BATCH.layout.row_count, spec.hidden_size, generator=torch.Generator().manual_seed(0)
    )

    phone = adapt_to_tensors(load_phone_runtime(run.phone_path).model)
    _, gradient = phone.head.compute_loss_gradient(sent, BATCH)
    gradient += shard.head.compute_expected_rows(current) - phone_head.compute_expected_rows(sent)

    expected = (current[1:] @ exact.T).softmax(1) @ quantized - quantized[BATCH.labels]
    assert compute_relative_error(gradient[1:], expected) < 1e-5
    assert compute_relative_error(quantized, exact) > 0.01
