"""How the rows of a batch are arranged for attention. One plan serves every block of a pass."""

from dataclasses import dataclass

import numpy as np
import torch
from torch.nn import functional

from splittune.errors import ModelError
from splittune.model.architecture import Architecture
from splittune.model.backend import upload_tensor
from splittune.model.batch import BatchLayout
from splittune.model.linear import round_up

_BIN_WIDTH_MULTIPLE = 16


@dataclass(frozen=True, kw_only=True)
class AttentionPlan:
    """Samples packed into equally wide bins, each of which starts with a copy of the BOS row.

    Bins are about as wide as the longest sample, so one batched product serves any mix of lengths. A pass
    works on `padded_row_count` rows. The padding rows, of which there is at least one, have a zero gradient.
    """

    row_count: int
    padded_row_count: int
    bin_count: int
    bin_width: int
    positions: np.ndarray
    """[row_count]: the position of each row in its sample."""
    input_indices: torch.Tensor
    """Gathers [row, query|key|value head] into [bin, head, slot] for the queries, then keys, then values."""
    input_gradient_indices: torch.Tensor
    """The inverse of `input_indices`, with the BOS row taken from the first bin."""
    output_indices: torch.Tensor
    """Gathers [bin, head, slot] into [row, head]."""
    output_gradient_indices: torch.Tensor
    """The inverse of `output_indices`. Slots that yield no row read a padding row."""
    mask: torch.Tensor
    """float32 [bin_count, 1, bin_width, bin_width]: 0 where a slot may attend, else -inf."""
    rotations: dict[tuple[float, ...], torch.Tensor]
    """complex64 [bin_count, 1, bin_width, rotary_size / 2], for each block's rotary frequencies."""


def count_padded_rows(layout: BatchLayout, architecture: Architecture) -> int:
    return round_up(layout.row_count + 1, architecture.row_multiple)


def pack_samples(layout: BatchLayout) -> tuple[list[int], int, int]:
    """Pack by first-fit decreasing. Return each sample's first flat slot, the bin count and their width."""
    row_counts = layout.sample_row_counts
    bin_width = round_up(1 + max(row_counts), _BIN_WIDTH_MULTIPLE)
    first_slots = [0] * len(row_counts)
    used_counts: list[int] = []
    bin_index = 0
    previous_row_count = 0
    for sample_index in sorted(range(len(row_counts)), key=row_counts.__getitem__, reverse=True):
        row_count = row_counts[sample_index]
        if row_count != previous_row_count:
            bin_index = 0
            previous_row_count = row_count
        while bin_index < len(used_counts) and used_counts[bin_index] + row_count > bin_width:
            bin_index += 1
        if bin_index == len(used_counts):
            used_counts.append(1)
        first_slots[sample_index] = bin_index * bin_width + used_counts[bin_index]
        used_counts[bin_index] += row_count
    return first_slots, len(used_counts), bin_width


def plan_attention(layout: BatchLayout, architecture: Architecture, device: torch.device) -> AttentionPlan:
    row_counts = np.array(layout.sample_row_counts)
    if row_counts.max() >= architecture.max_position_count:
        raise ModelError(
            f"a sample has {row_counts.max() + 1} input tokens, but the model has "
            f"{architecture.max_position_count} positions; lower max_sample_tokens"
        )
    first_slots, bin_count, bin_width = pack_samples(layout)
    row_count = layout.row_count
    padded_row_count = count_padded_rows(layout, architecture)
    rows = np.arange(row_count)
    positions = np.zeros(row_count, dtype=np.int64)
    positions[1:] = rows[1:] - np.repeat(np.cumsum(row_counts) - row_counts, row_counts)
    row_slots = np.zeros(padded_row_count, dtype=np.int64)
    row_slots[1:row_count] = np.repeat(first_slots, row_counts) + positions[1:] - 1
    slot_rows = np.zeros((bin_count, 1, bin_width), dtype=np.int64)
    slot_rows.flat[row_slots[:row_count]] = rows
    gradient_rows = np.where(slot_rows == 0, row_count, slot_rows)
    gradient_rows.flat[0] = 0

    def index_slots(head_count: int) -> np.ndarray:
        bins, columns = np.divmod(row_slots[:, None], bin_width)
        return (bins * head_count + np.arange(head_count)) * bin_width + columns

    def move_indices(indices: np.ndarray) -> torch.Tensor:
        return upload_tensor(torch.from_numpy(indices.ravel()), device)

    head_counts = (architecture.head_count, *[architecture.key_value_head_count] * 2)
    input_indices = []
    input_gradient_indices = []
    first_head = 0
    for head_count in head_counts:
        input_indices.append(slot_rows * sum(head_counts) + first_head + np.arange(head_count)[:, None])
        input_gradient_indices.append(index_slots(head_count) + first_head * slot_rows.size)
        first_head += head_count
    slot_positions = upload_tensor(torch.from_numpy(positions[slot_rows]), device)
    return AttentionPlan(
        row_count=row_count,
        padded_row_count=padded_row_count,
        bin_count=bin_count,
        bin_width=bin_width,
        positions=positions,
        input_indices=move_indices(np.concatenate(input_indices, axis=None)),
        input_gradient_indices=move_indices(np.concatenate(input_gradient_indices, axis=1)),
        output_indices=move_indices(input_gradient_indices[0]),
        output_gradient_indices=move_indices(
            gradient_rows * head_counts[0] + np.arange(head_counts[0])[:, None]
        ),
        mask=_build_mask(slot_positions),
        rotations={
            frequencies: _build_rotation(slot_positions, frequencies)
            for frequencies in set(architecture.rotary_frequencies) - {()}
        },
    )


def _build_mask(slot_positions: torch.Tensor) -> torch.Tensor:
    """A slot at position p sees the BOS column, itself and the p - 1 columns before it."""
    bin_width = slot_positions.shape[2]
    device = slot_positions.device
    # Row c of `later` hides the columns after c, and row c of `earlier` hides the columns up to c.
    hidden = torch.full((bin_width, bin_width), -torch.inf, device=device, dtype=torch.float32)
    later = hidden.triu(1)
    earlier = hidden.tril()
    mask = functional.embedding(torch.arange(bin_width, device=device) - slot_positions, earlier).add_(later)
    mask[..., 0] = 0
    return mask


def _build_rotation(slot_positions: torch.Tensor, frequencies: tuple[float, ...]) -> torch.Tensor:
    device = slot_positions.device
    positions = torch.arange(slot_positions.shape[2], device=device)
    angles = positions[:, None] * upload_tensor(torch.tensor(frequencies, dtype=torch.float32), device)
    return torch.complex(angles.cos(), angles.sin())[slot_positions]
