"""Selects, for each row of a token table, a few earlier rows that predict it."""

import torch

from splittune.config.model import ComputeSettings
from splittune.model.backend import select_backend
from splittune.model.linear import FrozenLinear
from splittune.model.task_pool import open_task_pool

_MAX_PARENT_COUNT = 4
_COLUMNS_PER_PARENT = 192
"""A further parent saves fewer bits than its index takes."""
_CANDIDATE_COUNT = 16
_MAX_SEARCHED_ROW_COUNT = 40_000
_CHUNK_ROW_COUNT = 128
_MAX_THREAD_COUNT = 4


class ParentSearch:
    """Holds the first decoded rows of a matrix, which are its most precise ones."""

    def __init__(self, shape: tuple[int, int]) -> None:
        self.parent_count = min(shape[1] // _COLUMNS_PER_PARENT, _MAX_PARENT_COUNT)
        self._rows = torch.empty(min(shape[0], _MAX_SEARCHED_ROW_COUNT), shape[1], dtype=torch.bfloat16)
        self._row_indices = torch.zeros(0, dtype=torch.int64)
        self._backend = select_backend(ComputeSettings())
        self._directions: list[FrozenLinear] = []

    def add_rows(self, row_indices: torch.Tensor, rows: torch.Tensor) -> None:
        free_rows = self._rows[len(self._row_indices) :][: len(rows)]
        if len(free_rows):
            rows = free_rows.copy_(rows[: len(free_rows)]).float()
            self._row_indices = torch.cat([self._row_indices, row_indices[: len(rows)]])
            directions = torch.nn.functional.normalize(rows)
            self._directions.append(FrozenLinear(directions, None, self._backend, is_forward_only=True))

    def select_parents(self, rows: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        """Return the parents' row indices and least-squares coefficients, both [row_count, parent_count]."""
        with open_task_pool(_MAX_THREAD_COUNT) as pool:
            results = pool.map(self._select_chunk_parents, rows.split(_CHUNK_ROW_COUNT))
            parents, coefficients = zip(*results, strict=True)
        return self._row_indices[torch.cat(parents)], torch.cat(coefficients)

    def _select_chunk_parents(self, rows: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        """Run orthogonal matching pursuit among the most similar rows."""
        operand = rows.to(self._backend.matrix_dtype)
        similarities = torch.cat([directions.forward(operand).abs_() for directions in self._directions], 1)
        candidates = similarities.topk(_CANDIDATE_COUNT, sorted=False).indices
        vectors = torch.cat([self._rows[candidates].float(), rows[:, None]], 1)
        gram = (vectors @ vectors.mT).double()
        # The ridge keeps the coefficients small if parents are nearly equal.
        gram.diagonal(0, 1, 2).mul_(1.001).add_(1e-30)
        row_indices = torch.arange(len(rows))[:, None]
        remainder = gram.clone()
        choices: list[torch.Tensor] = []
        for _ in range(self.parent_count):
            gains = remainder[:, -1, :-1].square() / remainder.diagonal(0, 1, 2)[:, :-1]
            for choice in choices:
                gains[row_indices, choice] = -1
            choices.append(gains.argmax(1, keepdim=True))
            products = remainder[row_indices, choices[-1]]
            remainder -= products.mT * products / products.gather(2, choices[-1][:, None])
        chosen = torch.cat(choices, 1)
        products = gram[row_indices, chosen]
        chosen_gram = products.mT[row_indices, chosen]
        return candidates.gather(1, chosen), torch.linalg.solve(chosen_gram, products[:, :, -1:])[:, :, 0]
