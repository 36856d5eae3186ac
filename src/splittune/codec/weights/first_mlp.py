"""Compensates quantization errors at the first MLP of a GPT-NeoX model with parallel residuals.

That MLP's input depends on the token alone, so the vocabulary enumerates its inputs. Its output matrix is
regressed on the quantized expansion's activations. Each embedding row then moves so that it cancels the error
that remains for its token (journal/package-compensation.md).
"""

import functools
from collections.abc import Callable

import torch

from splittune.codec.torch_products import FLOAT32_BACKEND, FixedProduct, multiply_transposed
from splittune.config.model import ComputeSettings
from splittune.model.architecture import Architecture
from splittune.model.backend import Backend, flush_denormals, select_backend
from splittune.model.task_pool import map_tasks
from splittune.model.torch_operations import TorchOperations
from splittune.model.weights import Weights

_REGRESSION_CHUNK_ROW_COUNT = 4096
_RIDGE = 0.1
"""In median energies of an activation."""
_EMBEDDING_CHUNK_ROW_COUNT = 512
_ITERATION_COUNT = 4

_RowFunction = Callable[[torch.Tensor], torch.Tensor]


def list_token_mlp_modules(architecture: Architecture) -> list[str]:
    """Return the modules of `FirstMlp`, or none if it does not apply. A tied head's rows cannot move."""
    if (
        architecture.family != "gpt_neox"
        or not architecture.has_parallel_residual
        or architecture.has_tied_head
    ):
        return []
    names = architecture.names
    return [f"{names.blocks}.0.{name}" for name in (*names.mlp_inputs, names.mlp_output)]


class FirstMlp:
    def __init__(self, weights: Weights) -> None:
        names = weights.architecture.names
        prefix = f"{names.blocks}.0."
        self.attention_module = prefix + names.attention_inputs[0]
        self.expansion_module, self.output_module = list_token_mlp_modules(weights.architecture)
        self._weights = weights
        self._operations = TorchOperations(weights, FLOAT32_BACKEND)
        self._embedding = weights.map_tensor(f"{names.token_embedding}.weight")
        self._attention_gains, self._gains, self._shifts, self._bias = (
            weights.map_tensor(name).float()
            for name in (
                f"{prefix}{names.attention_norm}.weight",
                f"{prefix}{names.mlp_norm}.weight",
                f"{prefix}{names.mlp_norm}.bias",
                f"{self.expansion_module}.bias",
            )
        )
        self._expand = self._bind_expansion(weights.read_linear_weight(self.expansion_module))
        self._contract = _bind_matrix(weights.read_linear_weight(self.output_module).T)

    def compute_input_moment(self, token_ids: torch.Tensor, frequencies: torch.Tensor) -> torch.Tensor:
        """Return the second moment of the expansion's inputs."""
        return _sum_products(
            lambda ids: self._standardize_rows(ids)[0] * self._gains + self._shifts,
            token_ids,
            frequencies,
            len(self._gains),
        )

    def refit_output(
        self, expansion: torch.Tensor, token_ids: torch.Tensor, frequencies: torch.Tensor
    ) -> tuple[torch.Tensor, torch.Tensor]:
        """Return the best output matrix after the quantized `expansion`, and its inputs' second moment."""
        expand = self._bind_expansion(expansion)

        def compute_inputs_and_errors(ids: torch.Tensor) -> torch.Tensor:
            rows, _ = self._standardize_rows(ids)
            exact, inputs = map(self._operations.apply_activation, (self._expand(rows), expand(rows)))
            return torch.cat([inputs, self._contract(exact.sub_(inputs))], 1)

        size = len(expansion)
        sums = _sum_products(compute_inputs_and_errors, token_ids, frequencies, size)
        moment, products = sums.tensor_split([size], 1)
        gram = moment.to(torch.float64, copy=True)
        diagonal = gram.diagonal()
        diagonal += _RIDGE * diagonal.median() + 1e-4 * diagonal.mean() + 1e-20
        change = torch.cholesky_solve(products.double(), torch.linalg.cholesky(gram)).T.float()
        return change.add_(self._weights.read_linear_weight(self.output_module)).contiguous(), moment

    def fit_embedding(
        self,
        expansion: torch.Tensor,
        output: torch.Tensor,
        token_ids: torch.Tensor,
        offsets: torch.Tensor,
        *,
        output_metric: torch.Tensor,
        attention_metric: torch.Tensor,
        embedding_metric: torch.Tensor,
    ) -> torch.Tensor:
        """Return rows for which the block, with the quantized matrices, yields its output plus `offsets`.

        One Gauss-Newton step minimizes the errors of that output and of the attention's normalized input,
        each in its metric. `embedding_metric` is the preconditioner.
        """
        expand, contract = self._bind_expansion(expansion), _bind_matrix(output.T)
        bind_coarsely = functools.partial(_bind_matrix, backend=select_backend(ComputeSettings()))
        scaled_expansion = expansion * self._gains
        expand_change, backpropagate_expansion = map(bind_coarsely, (scaled_expansion.T, scaled_expansion))
        contract_change, backpropagate_output = map(bind_coarsely, (output.T, output))
        weigh_output = bind_coarsely(output_metric)
        weigh_attention = bind_coarsely(attention_metric * self._attention_gains.outer(self._attention_gains))
        precondition = bind_coarsely(torch.linalg.inv(embedding_metric))
        operations = self._operations

        @flush_denormals()
        def fit_rows(indices: torch.Tensor) -> torch.Tensor:
            rows, scales = self._standardize_rows(token_ids[indices])
            expanded = expand(rows)
            slopes = operations.backpropagate_activation(torch.ones_like(expanded), expanded)

            def project_changes(changes: torch.Tensor) -> torch.Tensor:
                """Remove the components that the norm ignores."""
                return changes - changes.mean(1, keepdim=True) - rows * (changes * rows).mean(1, keepdim=True)

            def backpropagate_errors(errors: torch.Tensor) -> torch.Tensor:
                gradient = weigh_output(errors)
                return gradient + scales * backpropagate_expansion(
                    backpropagate_output(gradient).mul_(slopes)
                )

            def multiply_hessian(changes: torch.Tensor) -> torch.Tensor:
                errors = contract_change(expand_change(scales * changes).mul_(slopes)).add_(changes)
                return backpropagate_errors(errors) + scales.square() * weigh_attention(changes)

            errors = self._contract(operations.apply_activation(self._expand(rows))).add_(offsets[indices])
            errors -= contract(operations.apply_activation(expanded))
            return self._embedding[token_ids[indices]] + _solve_rows(
                multiply_hessian,
                lambda residuals: project_changes(precondition(project_changes(residuals))),
                backpropagate_errors(errors),
            )

        with map_tasks(fit_rows, torch.arange(len(token_ids)).split(_EMBEDDING_CHUNK_ROW_COUNT)) as results:
            return torch.cat(list(results))

    def _standardize_rows(self, token_ids: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        """Return the embedding's rows with mean 0 and variance 1, and the factors that they took."""
        rows = self._embedding[token_ids].float()
        rows -= rows.mean(1, keepdim=True)
        scales = rows.square().mean(1, keepdim=True).add_(self._weights.architecture.norm_epsilon).rsqrt_()
        return rows.mul_(scales), scales

    def _bind_expansion(self, expansion: torch.Tensor) -> _RowFunction:
        """Return the function from standardized rows to the activation's inputs."""
        multiply_rows = _bind_matrix(expansion.T)
        return lambda rows: multiply_rows(rows * self._gains + self._shifts).add_(self._bias)


def _bind_matrix(matrix: torch.Tensor, backend: Backend = FLOAT32_BACKEND) -> _RowFunction:
    """Return the function `rows @ matrix`."""
    product = FixedProduct(matrix.float().numpy(), backend)
    return lambda rows: torch.from_numpy(product.multiply_rows(rows.numpy()))


def _sum_products(
    compute_rows: _RowFunction, token_ids: torch.Tensor, frequencies: torch.Tensor, column_count: int
) -> torch.Tensor:
    """Return the first `column_count` rows of the second moment of the tokens' rows."""

    @flush_denormals()
    def sum_chunk(ids: torch.Tensor) -> torch.Tensor:
        columns = compute_rows(ids).mul_(frequencies[ids, None].sqrt()).T.contiguous().numpy()
        return torch.from_numpy(multiply_transposed(columns[:column_count], columns))

    with map_tasks(sum_chunk, token_ids.split(_REGRESSION_CHUNK_ROW_COUNT)) as results:
        return functools.reduce(torch.Tensor.add_, results)


def _solve_rows(multiply: _RowFunction, precondition: _RowFunction, residuals: torch.Tensor) -> torch.Tensor:
    """Run preconditioned conjugate gradients on a separate linear system for each row."""
    solutions = directions = torch.zeros_like(residuals)
    previous_norms = torch.ones(len(residuals), 1)
    for _ in range(_ITERATION_COUNT):
        preconditioned = precondition(residuals)
        norms = (preconditioned * residuals).sum(1, keepdim=True).clamp_(min=1e-30)
        directions = preconditioned + norms / previous_norms * directions
        products = multiply(directions)
        step_sizes = norms / (directions * products).sum(1, keepdim=True).clamp_(min=1e-30)
        solutions = solutions + step_sizes * directions
        residuals, previous_norms = residuals - step_sizes * products, norms
    return solutions
