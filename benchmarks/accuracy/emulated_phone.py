"""A phone's own model and arithmetic, behind the interface of the torch `PhoneModel`."""

import torch

from splittune.codec.blas_threads import use_single_blas_thread
from splittune.config.model import ComputeSettings
from splittune.model.backend import select_backend, use_single_thread
from splittune.model.batch import TokenBatch
from splittune.model.head import OutputHead
from splittune.model.parts import PhonePass
from splittune.model.phone.matrices import select_matrix_options
from splittune.model.phone.model import NumpyPhoneModel
from splittune.model.spec import ModelSpec
from splittune.model.weights import Weights


class EmulatedPhoneModel:
    @use_single_thread()
    def __init__(self, spec: ModelSpec, weights: Weights, compute: ComputeSettings) -> None:
        self.spec = spec
        self._model = NumpyPhoneModel(spec, weights, select_matrix_options(compute, retains_tiles=True))
        self.head = OutputHead(weights, select_backend(compute))
        """A shard's copy of the phone's head, except that the phone itself computes the loss."""
        self.head.compute_loss_gradient = self._compute_loss_gradient  # type: ignore[method-assign]

    @use_single_blas_thread()
    def forward(self, batch: TokenBatch, adapters: torch.Tensor) -> PhonePass:
        phone_pass = self._model.forward(batch, adapters.numpy())

        @use_single_blas_thread()
        def backward(cut_gradient: torch.Tensor) -> torch.Tensor:
            return torch.from_numpy(phone_pass.backward(cut_gradient.numpy()))

        return PhonePass(torch.from_numpy(phone_pass.output), backward)

    @use_single_blas_thread()
    def _compute_loss_gradient(self, hidden: torch.Tensor, batch: TokenBatch) -> tuple[float, torch.Tensor]:
        loss, gradient = self._model.head.compute_loss_gradient(hidden.numpy(), batch)
        return loss, torch.from_numpy(gradient)
