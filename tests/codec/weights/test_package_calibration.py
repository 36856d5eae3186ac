"""The prior, the repair and the refinement of a package, on tiny models whose tokens are bytes."""

import pytest
import torch

from splittune import load_phone_runtime
from splittune.codec.weights import builder, calibration, statistics
from splittune.codec.weights.calibration_text import read_message_groups
from splittune.codec.weights.package import read_description
from splittune.codec.weights.shard_model import load_shard_model
from splittune.codec.weights.torch_package import PackageWeights
from splittune.config.package import PackageSettings
from splittune.errors import ConfigurationError, DataError, ModelError
from splittune.model.batch import build_token_batch
from splittune.model.checkpoint import Checkpoint
from splittune.model.divergence import compute_excess_loss
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import load_tokenizer
from tests.model.reference import adapt_to_tensors
from tests.phone.test_runtime import FLOAT32, create_run
from tests.tiny_models import create_tiny_model

ENGLISH_TEXT = "the train is late again, so please start without me"
RUSSIAN_TEXT = "поезд опять опаздывает, начинайте без меня"


@pytest.fixture(autouse=True)
def compress_tiny_matrices(monkeypatch, tmp_path):
    monkeypatch.setattr(builder, "MIN_COMPRESSED_VALUE_COUNT", 0)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    return create_tiny_model("gpt_neox", tmp_path_factory.mktemp("model"))


def measure_embedding_error(run, text):
    spec = run.bundle.inspect_model()
    token_ids = torch.tensor(load_tokenizer(spec).encode(text).ids)
    exact, quantized = (
        weights.create_row_reader("embed_in.weight")(token_ids)
        for weights in (
            Checkpoint(spec.directory, spec.architecture),
            PackageWeights(run.bundle.files, spec.architecture),
        )
    )
    return float((quantized - exact).square().sum() / exact.square().sum())


def measure_divergence(run, is_repaired=True):
    """Return the nats a token by which the package changes the model's predictions."""
    spec = run.bundle.inspect_model()
    encodings = [load_tokenizer(spec).encode(" ".join(group)) for group in read_message_groups()]
    batch = build_token_batch([[0, *encoding.ids[:100]] for encoding in encodings])
    plain_shard = ShardModel(spec, FLOAT32)
    shard = (
        load_shard_model(spec, FLOAT32, run.bundle.files, run.repair_path)[0] if is_repaired else plain_shard
    )
    exact, approximate = (
        shard.compute_output(
            phone.compute_output(batch, torch.zeros(spec.phone_layout.value_count)),
            batch.layout,
            torch.zeros(spec.shard_layout.value_count),
        )
        for phone, shard in [
            (PhoneModel(spec, FLOAT32), plain_shard),
            (adapt_to_tensors(load_phone_runtime(run.phone_path).model), shard),
        ]
    )
    head = plain_shard.head
    return compute_excess_loss(head, exact, head, approximate, batch.layout) / batch.layout.token_count


def test_repair_reduces_the_divergence_and_the_rest_is_recorded(tmp_path, monkeypatch, model_directory):
    monkeypatch.setattr(calibration, "_NOISE_NATS_PER_VALUE", 1e-8)
    run = create_run(tmp_path / "run", model_directory, noise_factor=1000)
    assert measure_divergence(run) < 0.95 * measure_divergence(run, is_repaired=False)
    excess_loss_nats = read_description(run.bundle.files).excess_loss_nats
    assert excess_loss_nats == pytest.approx(0.4 * measure_divergence(run), rel=0.25)


def test_cut_gradient_is_that_of_the_repaired_model(tmp_path, monkeypatch, model_directory):
    monkeypatch.setattr(calibration, "_NOISE_NATS_PER_VALUE", 1e-8)
    run = create_run(tmp_path / "run", model_directory, noise_factor=1000)
    spec = run.bundle.inspect_model()
    shard, _ = load_shard_model(spec, FLOAT32, run.bundle.files, run.repair_path)
    layout = build_token_batch([range(20)]).layout
    adapters = torch.zeros(spec.shard_layout.value_count)
    activation, head_gradient = torch.randn(
        2, layout.row_count, 32, generator=torch.Generator().manual_seed(0)
    )
    gradient, _ = shard.forward(activation, layout, adapters).backward(head_gradient)
    for row, column in [(0, 3), (1, 0), (9, 17)]:
        change = torch.zeros_like(activation)
        change[row, column] = 0.01
        higher, lower = (
            shard.compute_output(activation + sign * change, layout, adapters) for sign in (1, -1)
        )
        assert gradient[row, column] == pytest.approx(
            float(((higher - lower) * head_gradient).sum()) / 0.02, abs=2e-3
        )


def test_compensation_gives_a_smaller_package_at_a_similar_divergence(tmp_path, monkeypatch, model_directory):
    monkeypatch.setattr(calibration, "_NOISE_NATS_PER_VALUE", 1e-9)
    compensated = create_run(tmp_path / "compensated", model_directory, noise_factor=1000)
    monkeypatch.setattr(statistics, "list_token_mlp_modules", lambda architecture: [])
    monkeypatch.setattr(builder, "load_or_calibrate", lambda directory_name, key, calibrate: calibrate())
    plain = create_run(tmp_path / "plain", model_directory, noise_factor=1000)
    plain_bytes, compensated_bytes = (
        sum(entry.byte_count for name, entry in run.bundle.files.entries.items() if "layers." in name)
        for run in (plain, compensated)
    )
    assert compensated_bytes < 0.97 * plain_bytes
    assert measure_divergence(compensated) < 1.1 * measure_divergence(plain)


def test_shard_refuses_to_start_without_its_repair(tmp_path, model_directory):
    run = create_run(tmp_path / "run", model_directory)
    run.repair_path.unlink()
    with pytest.raises(ConfigurationError, match=r"repair\.safetensors is missing or corrupt"):
        load_shard_model(run.bundle.inspect_model(), FLOAT32, run.bundle.files, run.repair_path)


def test_package_that_diverges_too_much_is_refined(tmp_path, monkeypatch, model_directory):
    monkeypatch.setattr(calibration, "_NOISE_NATS_PER_VALUE", 1e-7)
    divergence = measure_divergence(create_run(tmp_path / "coarse", model_directory))
    monkeypatch.setattr(calibration, "_MAX_DIVERGENCE_NATS", divergence / 10)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "empty"))
    assert measure_divergence(create_run(tmp_path / "refined", model_directory)) < divergence / 5


def test_frequent_row_that_the_prior_missed_is_refined(tmp_path, monkeypatch, model_directory):
    def estimate_rare_space(spec, predicted_frequencies, messages):
        return predicted_frequencies.index_fill(0, torch.tensor(load_tokenizer(spec).encode(" ").ids), 1e-12)

    monkeypatch.setattr(calibration, "estimate_token_frequencies", estimate_rare_space)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "empty"))
    with monkeypatch.context() as patch, pytest.raises(ModelError, match="too coarse"):
        patch.setattr(calibration, "_MAX_ATTEMPT_COUNT", 1)
        create_run(tmp_path / "unrefined", model_directory)
    assert list((tmp_path / "empty/splittune/decoded").iterdir()) == []
    assert measure_embedding_error(create_run(tmp_path / "run", model_directory), " ") < 0.05


def test_languages_and_public_text_move_precision_to_their_tokens(tmp_path, model_directory):
    (tmp_path / "prior.txt").write_text(f"{RUSSIAN_TEXT}\n" * 3000, encoding="utf-8")
    english, russian, from_file = (
        measure_embedding_error(
            create_run(tmp_path / str(index), model_directory, noise_factor=100, **package), RUSSIAN_TEXT
        )
        for index, package in enumerate(
            [{"languages": ["en"]}, {"languages": ["ru", "uk"]}, {"prior_file": str(tmp_path / "prior.txt")}]
        )
    )
    assert english > 1.2 * russian > 2 * from_file


def test_prior_file_as_windows_saves_it_gives_the_same_package(tmp_path, model_directory):
    (tmp_path / "clean.txt").write_text(f"{ENGLISH_TEXT}\n{RUSSIAN_TEXT}", encoding="utf-8")
    (tmp_path / "windows.txt").write_bytes(f"{ENGLISH_TEXT} \r\n\r\n{RUSSIAN_TEXT}\r\n".encode("utf-8-sig"))
    clean, windows = (
        create_run(tmp_path / name, model_directory, prior_file=str(tmp_path / f"{name}.txt"))
        for name in ("clean", "windows")
    )
    assert clean.bundle.manifest.files == windows.bundle.manifest.files


def test_empty_prior_file_is_named(tmp_path, model_directory):
    (tmp_path / "prior.txt").write_text("\n \n")
    with pytest.raises(DataError, match=r"prior\.txt holds no text"):
        create_run(tmp_path / "run", model_directory, prior_file=str(tmp_path / "prior.txt"))


@pytest.mark.parametrize("languages", [("en", "pt"), ("PT-br", "en_US"), "pt, en", ("en,pt",)])
def test_language_lists_as_users_type_them(languages):
    assert PackageSettings(languages=languages).language_codes == ["en", "pt"]


def test_unknown_language_is_named():
    with pytest.raises(ConfigurationError, match=r"'english'; expected codes among ar .* en "):
        read_message_groups(["de", "english"])


def test_larger_package_has_no_more_noise_in_total(tmp_path, monkeypatch, model_directory):
    noises = []
    create_quantizer = calibration.ModuleQuantizer

    def record_noise(checkpoint, modules, statistics, frequencies, nats_per_value, on_progress):
        value_count = sum(checkpoint.map_tensor(f"{module}.weight").numel() for module in modules)
        noises.append(value_count * nats_per_value)
        return create_quantizer(checkpoint, modules, statistics, frequencies, nats_per_value, on_progress)

    monkeypatch.setattr(calibration, "ModuleQuantizer", record_noise)
    monkeypatch.setattr(calibration, "_MAX_UNSCALED_VALUE_COUNT", 1000)
    create_run(tmp_path / "run", model_directory)
    assert noises[0] == pytest.approx(1000 * calibration._NOISE_NATS_PER_VALUE)
