"""The frozen output head and its cross-entropy loss."""

import copy
import dataclasses
import functools
import math
import random
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import torch

from splittune.model.backend import Backend, download_tensor, flush_denormals, upload_tensor
from splittune.model.batch import BatchLayout, TokenBatch
from splittune.model.fused_softmax import BLOCK_SIZE, GROUP_SIZE, FusedSoftmax
from splittune.model.linear import (
    FrozenLinear,
    Int8Linear,
    Linear,
    RowReader,
    is_int8_faster,
    pad_rows,
)
from splittune.model.logit_scans import QUANTILE_COUNT, find_aligned_tokens, sample_censored_tokens
from splittune.model.loss import list_labels, subtract_label_terms
from splittune.model.low_rank import factor_rows
from splittune.model.operations import round_up
from splittune.model.softmax_sampling import SoftmaxSampler, TileSample
from splittune.model.task_pool import map_tasks
from splittune.model.weights import Weights

_TILE_TOKEN_COUNT = {"cpu": 1088, "cuda": 65536}
"""On the CPU, a tile's logits stay in a core's cache. The counts are multiples of oneDNN's block of 64."""
_CHUNK_LOGIT_BYTES = 28 << 20
"""Below the 32 MiB from which glibc maps every allocation anew."""
_MAX_UNSHIFTED_LOGIT = 80
"""float32 and bfloat16 overflow at exp(88.7). The rest of the range is for the weight's entries."""
_LOAD_ROW_COUNT = 1024
_ENTROPY_ROW_COUNT = 32
_MIN_FACTORED_ROW_COUNT = 128
"""Of a bfloat16 head. Converting its weight takes about as long as a product with so many rows."""
_MIN_NORM = 1e-8
_SAMPLED_TILE_TOKEN_COUNT = 3072
_MIN_SAMPLED_SIZE = 1 << 22
"""A smaller head's second product costs no more than sampling."""


class Prediction(NamedTuple):
    expected_rows: torch.Tensor
    """`softmax(hidden W^T) W`, [row_count, hidden_size]."""
    entropies: torch.Tensor
    """Of each row's softmax, in nats."""


class _MixedTile(NamedTuple):
    logit_tile: Linear
    gradient_tile: Linear

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return self.logit_tile.forward(inputs)

    def backward(self, output_gradient: torch.Tensor) -> torch.Tensor:
        return self.gradient_tile.backward(output_gradient)


class OutputHead:
    """Takes and returns float32 CPU tensors.

    The vocabulary is divided into tiles, each of which is one single-threaded task over all rows. The weight
    is then read once, and no thread waits for another.

    The mean row is subtracted from the weight. Softmax does not change, and the logits lose their common
    offset (about -100 in GPT-2), at which bfloat16 would resolve only steps of 0.5.
    """

    def __init__(self, weights: Weights, backend: Backend) -> None:
        self._read_rows = weights.create_row_reader(f"{weights.get_head_module()}.weight")
        self._backend = backend
        self._vocabulary_size = weights.architecture.vocabulary_size
        sections = torch.arange(self._vocabulary_size).split(_LOAD_ROW_COUNT)
        row_sum = sum(
            (self._read_rows(section).float().sum(0) for section in sections),
            torch.tensor(0.0, dtype=torch.float32),
        )
        mean_row = row_sum / self._vocabulary_size
        self._row_multiple = weights.architecture.row_multiple
        self._mean_row = mean_row.to(backend.device)
        shape = (round_up(self._vocabulary_size, 64), len(mean_row))
        is_sampled = backend.samples_softmax and math.prod(shape) >= _MIN_SAMPLED_SIZE
        self._sampled_weight = torch.empty(shape, dtype=backend.matrix_dtype) if is_sampled else None
        """The centered weight, if the second product is sampled. The tiles then have no `backward`."""
        tile_size = _SAMPLED_TILE_TOKEN_COUNT if is_sampled else _TILE_TOKEN_COUNT[backend.device.type]
        self._tile_starts = range(0, self._vocabulary_size, tile_size)
        self._tiles: dict[int, Linear] = {}
        """By first token ID."""
        self._int8_tiles: dict[int, Int8Linear] = {}
        """Only `compute_prediction` uses them."""
        for start in self._tile_starts:
            weight = self._read_tile_weight(self._read_rows, start)
            if self._sampled_weight is not None:
                weight = self._sampled_weight[start : start + len(weight)].copy_(weight)
            self._tiles[start] = self._create_tile(start, weight, is_forward_only=is_sampled)
        has_fused_shape = weights.architecture.is_narrow and shape[1] % GROUP_SIZE == 0 and not is_sampled
        self._fused = (
            self._fuse_softmax(self._read_rows) if backend.fuses_softmax and has_fused_shape else None
        )

    def replace_logit_weights(self, weights: Weights) -> "OutputHead":
        """Return a head whose logits come from `weights`, while its gradient uses this head's rows.

        On a shard, that gradient is `(softmax(h W^T) - labels) Q` for the exact `W` and the phone's quantized
        `Q`. Its mean is zero where the exact model predicts correctly, so adapters do not fit `Q`'s error.
        """
        read_rows = weights.create_row_reader(f"{weights.get_head_module()}.weight")
        head = copy.copy(self)
        head._tiles, head._int8_tiles = {}, {}
        for start in self._tile_starts:
            weight = self._read_tile_weight(read_rows, start)
            logit_tile = head._create_tile(start, weight, is_forward_only=True)
            head._tiles[start] = _MixedTile(logit_tile, self._tiles[start])
        head._fused = self._fused and self._fuse_softmax(read_rows)
        return head

    def compute_logits(self, hidden: torch.Tensor) -> torch.Tensor:
        """Return [row_count, vocabulary_size] logits, up to one constant per row. For a few rows only."""
        operand = hidden.to(self._backend.device, self._backend.matrix_dtype).contiguous()
        parts = [self._tiles[start].forward(operand) for start in self._tile_starts]
        return torch.cat(parts, dim=1)[:, : self._vocabulary_size].to("cpu", torch.float32)

    def iterate_row_chunks(self, row_count: int) -> Iterator[slice]:
        """Yield ranges of rows whose logits are small enough to hold."""
        multiple_count = max(1, _CHUNK_LOGIT_BYTES // (4 * self._vocabulary_size * self._row_multiple))
        chunk_size = multiple_count * self._row_multiple
        return (slice(start, min(start + chunk_size, row_count)) for start in range(0, row_count, chunk_size))

    @flush_denormals()
    def compute_prediction(self, hidden: torch.Tensor, step_rows: Sequence[slice] = ()) -> Prediction:
        """If `hidden` concatenates several steps, `step_rows` keeps their results independent."""
        operand, expected_rows, log_normalizers = self._reduce_vocabulary(hidden, step_rows, allows_int8=True)
        entropies = log_normalizers - (expected_rows * operand).sum(1)
        return Prediction(download_tensor(expected_rows.add_(self._mean_row)), download_tensor(entropies))

    @flush_denormals()
    def compute_expected_rows(self, hidden: torch.Tensor, step_rows: Sequence[slice] = ()) -> torch.Tensor:
        """It cancels a phone's term, so int8 logits would leave a bias (journal/gradient-bias.md)."""
        return download_tensor(self._reduce_vocabulary(hidden, step_rows)[1].add_(self._mean_row))

    @flush_denormals()
    def compute_loss_gradient(
        self, final_hidden: torch.Tensor, batch: TokenBatch
    ) -> tuple[float, torch.Tensor]:
        """Return the cross-entropy summed over the batch's tokens, and its gradient at `final_hidden`."""
        operand, gradient, log_normalizers = self._reduce_vocabulary(final_hidden)
        stored_rows = self._read_rows(torch.from_numpy(list_labels(batch)))
        label_rows = upload_tensor(stored_rows, self._backend.device).float().sub_(self._mean_row)
        # Rounded like the tiles, so that the two terms cancel for a certain and correct prediction.
        label_rows = label_rows.to(operand.dtype).float()
        losses = subtract_label_terms(batch, operand, gradient, log_normalizers, label_rows)
        return float(losses.sum(dtype=torch.float64)), download_tensor(gradient)

    @flush_denormals()
    @np.errstate(all="ignore")
    def estimate_censored_gradient(self, hidden: np.ndarray, min_losses: np.ndarray) -> np.ndarray:
        """Return each row's gradient of `-log P(the label's loss exceeds min_loss)`, which needs no label."""
        gradient = np.empty_like(hidden)
        for rows in self.iterate_row_chunks(len(hidden)):
            logits = self._compute_logit_array(hidden[rows])
            probabilities, token_ids = sample_censored_tokens(logits, min_losses[rows])
            likely_rows, other_rows = self._read_row_array(token_ids)
            gradient[rows] = np.einsum("i,ijk->ik", probabilities / QUANTILE_COUNT, likely_rows - other_rows)
        return gradient

    @np.errstate(all="ignore")
    def estimate_loss_sum(
        self,
        final_hidden: torch.Tensor,
        head_gradient: torch.Tensor,
        layout: BatchLayout,
        entropies: torch.Tensor | None = None,
    ) -> float:
        """Estimate the summed cross-entropy without the labels.

        A row's loss is the entropy of its prediction plus the inner product of its hidden state and gradient.
        Without `entropies`, only those of a few random rows are computed.
        """
        if entropies is None:
            rows = random.sample(range(1, layout.row_count), min(_ENTROPY_ROW_COUNT, layout.row_count) - 1)
            entropies = self.compute_prediction(final_hidden[[0, *rows]]).entropies
        nats = entropies.numpy()
        entropy_sum = layout.sample_count * nats[0] + (layout.row_count - 1) * nats[1:].mean()
        products = np.einsum("ij,ij->i", final_hidden.numpy(), head_gradient.numpy())
        # The added labels are not among the batch's tokens.
        step = layout.parent or layout
        products[0] *= 1 - step.added_label_count / max(step.first_label_count, 1)
        return float(entropy_sum + products.sum())

    def compute_max_row_distance(self) -> float:
        """Return a bound on the distance between two points in the convex hull of the weight's rows."""
        return 2 * float(self._row_norms.max())

    @flush_denormals()
    @np.errstate(all="ignore")
    def compute_best_cosines(self, origins: np.ndarray, directions: np.ndarray) -> np.ndarray:
        """Return how well each direction, and its opposite, points from its origin to some row of the weight.

        The arguments are [row_count, hidden_size], with a few rows. The result is [2, row_count].
        """
        centered_origins = origins - self._mean_row.cpu().numpy()
        logits = self._compute_logit_array(np.concatenate([centered_origins, directions]))
        token_ids = find_aligned_tokens(centered_origins, directions, logits, self._row_norms)
        offsets = self._read_row_array(token_ids) - origins
        offset_norms, norms = (
            np.sqrt(np.vecdot(rows, rows)).clip(_MIN_NORM) for rows in (offsets, directions)
        )
        return np.vecdot(offsets, directions) / (offset_norms * norms) * [[1], [-1]]

    @functools.cached_property
    def _row_norms(self) -> np.ndarray:
        """Of the centered weight."""
        sections = torch.arange(self._vocabulary_size).split(_LOAD_ROW_COUNT)
        mean_row = self._mean_row.cpu()
        norms = [(self._read_rows(ids).float().cpu() - mean_row).norm(dim=1) for ids in sections]
        return torch.cat(norms).numpy()

    def _compute_logit_array(self, hidden: np.ndarray) -> np.ndarray:
        if self._fused is not None:
            return self._fused.compute_logits(hidden)
        return np.ascontiguousarray(self.compute_logits(torch.from_numpy(hidden)).numpy())

    def _read_row_array(self, token_ids: np.ndarray) -> np.ndarray:
        rows = self._read_rows(torch.from_numpy(token_ids.ravel()))
        return rows.to("cpu", torch.float32).numpy().reshape(*token_ids.shape, -1)

    def _fuse_softmax(self, read_logit_rows: RowReader) -> FusedSoftmax:
        token_ids = torch.arange(self._vocabulary_size)
        weights = (read(token_ids).float() - self._mean_row for read in (read_logit_rows, self._read_rows))
        return FusedSoftmax(*(weight.numpy() for weight in weights))

    def _create_tile(self, first_token_id: int, weight: torch.Tensor, is_forward_only: bool) -> Linear:
        """Also add the tile's entry of `_int8_tiles`."""
        tile = FrozenLinear(weight, None, self._backend, is_forward_only)
        if self._sampled_weight is not None and is_int8_faster(weight, self._backend):
            self._int8_tiles[first_token_id] = Int8Linear(tile, weight, is_forward_only=True)
        return tile

    def _read_tile_weight(self, read_rows: RowReader, first_token_id: int) -> torch.Tensor:
        tile_size = self._tile_starts.step
        end_token_id = min(first_token_id + tile_size, self._vocabulary_size)
        stored = read_rows(torch.arange(first_token_id, end_token_id))
        weight = pad_rows(stored, min(round_up(len(stored), 64), tile_size), stored.device, torch.float32)
        weight[: len(stored)].sub_(self._mean_row.cpu())
        return weight

    def _reduce_vocabulary(
        self, hidden: torch.Tensor, step_rows: Sequence[slice] = (), allows_int8: bool = False
    ) -> tuple[torch.Tensor, torch.Tensor, torch.Tensor]:
        """Return, on the device, `hidden` as it was rounded, the expected rows and the logits' logsumexp.

        A row's logits have mean 0, so the sum of their exponentials cannot underflow. It rarely overflows,
        and only then is the row's largest logit computed and subtracted.
        """
        if self._fused is not None:
            return hidden, *_reduce_in_parts(self._fused, hidden.numpy())
        backend = self._backend
        row_count = len(hidden)
        padded_row_count = round_up(row_count, self._row_multiple)
        operand = pad_rows(hidden, padded_row_count, backend.device, backend.matrix_dtype)
        if self._sampled_weight is not None:
            compute_tile_logits = self._bind_tiles(hidden, step_rows, operand, allows_int8)
            return operand[:row_count], *self._sample_vocabulary(hidden, step_rows, compute_tile_logits)
        totals, row_sums = self._sum_exponentials(operand, None)
        log_normalizers = totals.log()
        overflows = log_normalizers > _MAX_UNSHIFTED_LOGIT
        if download_tensor(overflows.any()):
            with map_tasks(
                lambda start: self._tiles[start].forward(operand).amax(1), self._tile_starts
            ) as tile_maxima:
                maxima = torch.stack(list(tile_maxima), dim=1).amax(1, keepdim=True).where(overflows, 0)
            totals, row_sums = self._sum_exponentials(operand, maxima)
            log_normalizers = totals.log().add_(maxima)
        return operand[:row_count], row_sums.div_(totals)[:row_count], log_normalizers[:row_count, 0]

    def _bind_tiles(
        self, hidden: torch.Tensor, step_rows: Sequence[slice], operand: torch.Tensor, allows_int8: bool
    ) -> Callable[[int], torch.Tensor]:
        """Return the function from a tile's first token ID to its logits."""
        tiles, int8_tiles = self._tiles, self._int8_tiles
        if allows_int8 and int8_tiles:
            rows = int8_tiles[0].bind_steps(step_rows).prepare_operand(operand)
            return lambda start: (
                int8_tiles[start].multiply_operand(rows)
                if start in int8_tiles
                else tiles[start].forward(operand)
            )
        # One basis for several steps would let one step's values change another's result.
        is_factored = not allows_int8 and len(step_rows) <= 1 and self._gains_from_factors(len(hidden))
        if is_factored and (factors := factor_rows(hidden.numpy())):
            coefficients, basis = map(torch.from_numpy, factors)
            if operand.dtype is torch.float32:
                return lambda start: coefficients @ tiles[start].forward(basis)
            return functools.partial(self._multiply_factors, coefficients, basis)
        return lambda start: tiles[start].forward(operand)

    def _gains_from_factors(self, row_count: int) -> bool:
        is_mixed = isinstance(self._tiles[0], _MixedTile)
        return self._backend.matrix_dtype is torch.float32 or (
            row_count >= _MIN_FACTORED_ROW_COUNT and not is_mixed
        )

    def _multiply_factors(
        self, coefficients: torch.Tensor, basis: torch.Tensor, first_token_id: int
    ) -> torch.Tensor:
        """Return a tile's logits in float32, since all rows would share the rounding errors of the basis."""
        assert self._sampled_weight is not None
        backend = dataclasses.replace(self._backend, matrix_dtype=torch.float32, packs_weights=False)
        weight = self._sampled_weight[first_token_id : first_token_id + self._tile_starts.step]
        basis_logits = FrozenLinear(basis, None, backend, is_forward_only=True).forward(weight.float())
        return FrozenLinear(basis_logits, None, backend, is_forward_only=True).forward(coefficients)

    def _sample_vocabulary(
        self,
        hidden: torch.Tensor,
        step_rows: Sequence[slice],
        compute_tile_logits: Callable[[int], torch.Tensor],
    ) -> tuple[torch.Tensor, torch.Tensor]:
        """Return an estimate of the expected rows, and the logits' logsumexp."""
        assert self._sampled_weight is not None
        sampler = SoftmaxSampler(hidden, self._vocabulary_size, step_rows)

        def sample_tile(first_token_id: int) -> TileSample:
            return sampler.sample_tile(compute_tile_logits(first_token_id), first_token_id)

        first_sample = sample_tile(0)
        with map_tasks(sample_tile, self._tile_starts[1:]) as other_samples:
            samples = [first_sample, *other_samples]
        return sampler.estimate_expected_rows(samples, self._sampled_weight)

    def _sum_exponentials(
        self, operand: torch.Tensor, shifts: torch.Tensor | None
    ) -> tuple[torch.Tensor, torch.Tensor]:
        """Return the row sums of `exp(logits - shifts)`, and its product with the weight.

        Tiles are added in order, so the result does not depend on the number of threads.
        """

        @flush_denormals()
        def reduce_tile(first_token_id: int) -> tuple[torch.Tensor, torch.Tensor]:
            tile = self._tiles[first_token_id]
            logits = tile.forward(operand)
            exponentials = (logits if shifts is None else logits.sub_(shifts)).exp_()
            exponentials[:, self._vocabulary_size - first_token_id :] = 0
            return exponentials.sum(1, keepdim=True), tile.backward(exponentials)

        with map_tasks(reduce_tile, self._tile_starts) as results:
            totals, row_sums = (part.float() for part in next(results))
            for tile_totals, tile_row_sums in results:
                totals += tile_totals
                row_sums += tile_row_sums
        return totals, row_sums


def _reduce_in_parts(softmax: FusedSoftmax, hidden: np.ndarray) -> tuple[torch.Tensor, torch.Tensor]:
    """Divide the rows among the threads of the caller."""
    part_size = round_up(math.ceil(len(hidden) / torch.get_num_threads()), BLOCK_SIZE)
    parts = [hidden[start : start + part_size] for start in range(0, len(hidden), part_size)]
    with map_tasks(flush_denormals()(softmax.reduce_vocabulary), parts) as results:
        expected_rows, log_normalizers = map(np.concatenate, zip(*results, strict=True))
    return torch.from_numpy(expected_rows), torch.from_numpy(log_normalizers)
