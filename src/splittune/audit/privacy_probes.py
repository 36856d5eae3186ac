"""Classifiers that estimate how much a tensor reveals about its tokens. Each gives a lower bound."""

import torch

from splittune.config.model import ComputeSettings
from splittune.model.backend import select_backend
from splittune.model.batch import build_token_batch
from splittune.model.checkpoint import Checkpoint
from splittune.model.layers import load_optional_norm
from splittune.model.parts import PhoneModel
from splittune.model.spec import ModelSpec
from splittune.model.torch_operations import TorchOperations

CHUNK_ROW_COUNT = 512
COVARIANCE_SHRINKAGE = 0.05
POSITION_COUNT = 16


def compute_whitening(rows: torch.Tensor) -> torch.Tensor:
    """Return the matrix that gives `rows` unit covariance, shrunk so that few rows are enough."""
    covariance = torch.cov(rows.T.double())
    floor = COVARIANCE_SHRINKAGE * covariance.diagonal().median() + 1e-12
    eigenvalues, eigenvectors = torch.linalg.eigh(covariance)
    return (eigenvectors / (eigenvalues.clamp(min=0) + floor).sqrt()).float()


class RowProbe:
    """Linear discriminant analysis: a row is its token's prototype plus Gaussian noise."""

    def __init__(self, prototypes: torch.Tensor, rows: torch.Tensor, token_ids: torch.Tensor) -> None:
        """`prototypes` is [vocabulary_size, size]. Labelled `rows` give the noise and token frequencies."""
        noise = rows - prototypes[token_ids]
        self._noise_mean = noise.mean(0)
        self._whitening = compute_whitening(noise)
        whitened = prototypes @ self._whitening
        self._center = whitened.mean(0)
        self._prototypes = whitened.sub_(self._center)
        log_prior = (torch.bincount(token_ids, minlength=len(prototypes)) + 0.05).log()
        self._bias = log_prior - self._prototypes.square().sum(1) / 2

    def predict_tokens(self, rows: torch.Tensor) -> torch.Tensor:
        whitened = (rows - self._noise_mean) @ self._whitening - self._center
        chunks = whitened.split(CHUNK_ROW_COUNT)
        return torch.cat([torch.addmm(self._bias, chunk, self._prototypes.T).argmax(1) for chunk in chunks])


def compute_activation_prototypes(phone: PhoneModel, adapters: torch.Tensor) -> torch.Tensor:
    """Return the cut activation of every token of the vocabulary, as the first token of a sample."""
    spec = phone.spec
    batches = (
        build_token_batch([[spec.bos_token_id, token_id, spec.eos_token_id] for token_id in chunk.tolist()])
        for chunk in torch.arange(spec.vocabulary_size).split(CHUNK_ROW_COUNT)
    )
    return torch.cat([phone.compute_output(batch, adapters)[1:] for batch in batches])


def load_head_prototypes(spec: ModelSpec) -> torch.Tensor:
    """Return the head's weight `W`. A row of the head gradient is `softmax(h W^T) W - W[label]`."""
    checkpoint = Checkpoint(spec.directory, spec.architecture)
    return checkpoint.map_tensor(f"{checkpoint.get_head_module()}.weight").float()


def find_probed_matrix(spec: ModelSpec) -> int | None:
    """Return the index of the first LoRA matrix A whose input has the size of the embeddings."""
    shapes = spec.phone_layout.shapes
    return next((index for index in range(0, len(shapes), 2) if shapes[index][1] == spec.hidden_size), None)


class AdapterGradientProbe:
    """Ranks tokens by presence in a batch, without their order.

    Each row of the gradient of the first LoRA matrix A is a linear combination of the normalized input
    embeddings, so tokens that are present align with the rows' span.
    """

    def __init__(self, spec: ModelSpec, matrix_index: int) -> None:
        checkpoint = Checkpoint(spec.directory, spec.architecture)
        names = spec.architecture.names
        embeddings = checkpoint.map_tensor(f"{names.token_embedding}.weight").float()
        if names.position_embedding:
            positions = 1 + torch.arange(len(embeddings)) % min(POSITION_COUNT, spec.max_position_count - 1)
            embeddings = embeddings + checkpoint.map_tensor(f"{names.position_embedding}.weight")[positions]
        operations = TorchOperations(checkpoint, select_backend(ComputeSettings()))
        normalize = load_optional_norm(operations, f"{names.blocks}.0.", names.attention_norm)
        inputs, _ = normalize(spec.architecture.embedding_scale * embeddings)
        self._layout = spec.phone_layout
        self._matrix_index = matrix_index
        self._whitening = compute_whitening(inputs)
        self._directions = torch.nn.functional.normalize((inputs - inputs.mean(0)) @ self._whitening)

    def predict_token_set(self, adapter_gradient: torch.Tensor, token_count: int) -> torch.Tensor:
        rows = self._layout.split_matrices(adapter_gradient)[self._matrix_index] @ self._whitening
        scores = (self._directions @ torch.linalg.qr(rows.T).Q).square().sum(1)
        return scores.topk(token_count).indices
