"""The compensation of a noisy first MLP, measured with the phone's model on a tiny GPT-NeoX checkpoint."""

import dataclasses

import pytest
import torch

from splittune.codec.weights.first_mlp import FirstMlp, list_token_mlp_modules
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.model.batch import build_token_batch
from splittune.model.checkpoint import Checkpoint
from splittune.model.parts import PhoneModel
from splittune.model.spec import inspect_model
from tests.tiny_models import create_tiny_model

TOKEN_IDS = torch.arange(1, 61)
BATCH = build_token_batch([[0, *TOKEN_IDS.tolist(), 0]])


@pytest.fixture(scope="module")
def spec(tmp_path_factory):
    directory = create_tiny_model("gpt_neox", tmp_path_factory.mktemp("model"))
    return inspect_model(ModelSettings(name=str(directory), cut_block=1))


@pytest.fixture(scope="module")
def checkpoint(spec):
    return Checkpoint(spec.directory, spec.architecture)


def add_noise(checkpoint, module):
    weight = checkpoint.read_linear_weight(module).float()
    return weight + 0.1 * weight.std() * torch.randn(weight.shape, generator=torch.Generator().manual_seed(0))


def compute_output(spec, matrices):
    """Return the first block's output for `TOKEN_IDS`. The attention adds only its bias."""
    weights = Checkpoint(spec.directory, spec.architecture)
    map_tensor = weights.map_tensor
    matrices = matrices | {"layers.0.attention.dense": torch.zeros(spec.hidden_size, spec.hidden_size)}
    tensors = {f"{module}.weight": matrix for module, matrix in matrices.items()}
    weights.map_tensor = lambda name: tensors[name] if name in tensors else map_tensor(name)
    phone = PhoneModel(spec, ComputeSettings(precision="float32"), weights)
    return phone.compute_output(BATCH, torch.zeros(spec.phone_layout.value_count))[1:]


def measure_error(spec, matrices, offsets=0):
    return float((compute_output(spec, matrices) - compute_output(spec, {}) - offsets).square().mean())


def test_output_matrix_cancels_the_error_of_the_expansion(spec, checkpoint):
    mlp = FirstMlp(checkpoint)
    noisy = {mlp.expansion_module: add_noise(checkpoint, mlp.expansion_module)}
    frequencies = torch.full((spec.vocabulary_size,), 1 / len(TOKEN_IDS))
    output, _ = mlp.refit_output(noisy[mlp.expansion_module], TOKEN_IDS, frequencies)
    assert measure_error(spec, noisy | {mlp.output_module: output}) < 0.3 * measure_error(spec, noisy)


def fit_embedding(checkpoint, noisy, offsets, attention_weight):
    identity = torch.eye(offsets.shape[1])
    embedding = checkpoint.map_tensor("embed_in.weight").float().clone()
    embedding[TOKEN_IDS] = FirstMlp(checkpoint).fit_embedding(
        *noisy.values(),
        TOKEN_IDS,
        offsets,
        output_metric=identity,
        attention_metric=attention_weight * identity,
        embedding_metric=identity,
    )
    return {"embed_in": embedding}


@pytest.mark.parametrize("offset_scale", [0, 2])
def test_embedding_rows_cancel_the_error_unless_the_attention_outweighs_it(spec, checkpoint, offset_scale):
    noisy = {module: add_noise(checkpoint, module) for module in list_token_mlp_modules(spec.architecture)}
    offsets = offset_scale * (compute_output(spec, noisy) - compute_output(spec, {})).roll(1, 0)
    error = measure_error(spec, noisy, offsets)
    free_error, constrained_error = (
        measure_error(spec, noisy | fit_embedding(checkpoint, noisy, offsets, attention_weight), offsets)
        for attention_weight in (1e-6, 1e6)
    )
    assert free_error < 0.3 * error
    assert constrained_error == pytest.approx(error, rel=0.01)


@pytest.mark.parametrize("change", [{"has_parallel_residual": False}, {"has_tied_head": True}])
def test_sequential_blocks_and_tied_heads_are_not_compensated(spec, change):
    assert list_token_mlp_modules(dataclasses.replace(spec.architecture, **change)) == []
