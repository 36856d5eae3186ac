"""Causal attention over unpadded rows that share one BOS row."""

from dataclasses import dataclass

import numpy as np
import torch
from torch.nn import functional

from splittune.errors import ModelError
from splittune.model.architecture import Architecture
from splittune.model.batch import BatchLayout


@dataclass(frozen=True, kw_only=True)
class AttentionPlan:
    """Samples packed into equally wide bins, each of which starts with a copy of the BOS row.

    Bins are as wide as the longest sample, so one attention call serves any mix of lengths.
    """

    positions: torch.Tensor
    """int64 [row_count]: the position of each row in its sample."""
    slot_rows: torch.Tensor
    """int64 [bin_count, bin_width]: the row in each slot. Unused slots repeat row 0."""
    row_slots: torch.Tensor
    """int64 [row_count]: the flat slot of each row."""
    mask: torch.Tensor | None
    """bool [bin_count, 1, bin_width, bin_width], or None if each bin holds one sample."""
    rotation: tuple[torch.Tensor, torch.Tensor] | None
    """Cosines and sines, each [row_count, 1, rotary_size / 2]."""


def pack_samples(layout: BatchLayout) -> list[list[int]]:
    """Return the sample indices of each bin, by first-fit decreasing."""
    row_counts = layout.sample_row_counts
    capacity = max(row_counts)
    bins: list[list[int]] = []
    free_counts: list[int] = []
    for sample_index in sorted(range(len(row_counts)), key=row_counts.__getitem__, reverse=True):
        row_count = row_counts[sample_index]
        bin_index = next((index for index, free in enumerate(free_counts) if free >= row_count), len(bins))
        if bin_index == len(bins):
            bins.append([])
            free_counts.append(capacity)
        bins[bin_index].append(sample_index)
        free_counts[bin_index] -= row_count
    return bins


def plan_attention(layout: BatchLayout, architecture: Architecture, device: torch.device) -> AttentionPlan:
    row_counts = np.array(layout.sample_row_counts)
    bin_width = 1 + int(row_counts.max())
    if bin_width > architecture.max_position_count:
        raise ModelError(
            f"a sample has {bin_width} input tokens, but the model has {architecture.max_position_count} "
            "positions; lower max_sample_tokens"
        )
    bins = pack_samples(layout)
    sample_slots = np.empty_like(row_counts)
    for bin_index, sample_indices in enumerate(bins):
        slot = bin_index * bin_width
        for sample_index in sample_indices:
            sample_slots[sample_index] = slot
            slot += layout.sample_row_counts[sample_index]
    rows = np.arange(layout.row_count)
    positions = rows - np.r_[0, np.repeat(np.cumsum(row_counts) - row_counts, row_counts)]
    row_slots = positions + np.r_[0, np.repeat(sample_slots, row_counts)]
    slot_rows = np.zeros((len(bins), bin_width), dtype=np.int64)
    slot_rows.flat[row_slots] = rows

    mask = None
    if len(bins) < layout.sample_count:
        columns = np.arange(bin_width)
        sample_starts = (columns - positions[slot_rows])[:, None, :, None]
        visible = (columns > sample_starts) & (columns <= columns[:, None]) | (columns == 0)
        mask = torch.from_numpy(visible).to(device)
    device_positions = torch.from_numpy(positions).to(device)
    return AttentionPlan(
        positions=device_positions,
        slot_rows=torch.from_numpy(slot_rows).to(device),
        row_slots=torch.from_numpy(row_slots).to(device),
        mask=mask,
        rotation=_compute_rotation(device_positions, architecture) if architecture.rotary_size else None,
    )


def compute_attention(
    projected: torch.Tensor, plan: AttentionPlan, architecture: Architecture
) -> torch.Tensor:
    """Map the input projection [row_count, query + key + value size] to [row_count, query size]."""
    head_count, key_head_count = architecture.head_count, architecture.key_value_head_count
    heads = projected.unflatten(1, (-1, architecture.head_size))
    if architecture.has_interleaved_heads:
        query, key, value = heads.unflatten(1, (head_count, 3)).unbind(2)
    else:
        query, key, value = heads.split([head_count, key_head_count, key_head_count], dim=1)
    if plan.rotation:
        query, key = _rotate_heads(query, *plan.rotation), _rotate_heads(key, *plan.rotation)
    query, key, value = (
        part.index_select(0, plan.slot_rows.flatten()).unflatten(0, plan.slot_rows.shape).transpose(1, 2)
        for part in (query, key, value)
    )
    attended = functional.scaled_dot_product_attention(
        query, key, value, plan.mask, is_causal=plan.mask is None, enable_gqa=key_head_count != head_count
    )
    return attended.transpose(1, 2).flatten(0, 1).flatten(1).index_select(0, plan.row_slots)


def _compute_rotation(
    positions: torch.Tensor, architecture: Architecture
) -> tuple[torch.Tensor, torch.Tensor]:
    exponents = (
        torch.arange(0, architecture.rotary_size, 2, device=positions.device) / architecture.rotary_size
    )
    angles = positions[:, None, None] / architecture.rotary_base**exponents
    return angles.cos(), angles.sin()


def _rotate_heads(heads: torch.Tensor, cosines: torch.Tensor, sines: torch.Tensor) -> torch.Tensor:
    half_size = cosines.shape[2]
    first, second, rest = heads.split([half_size, half_size, heads.shape[2] - 2 * half_size], dim=2)
    return torch.cat([first * cosines - second * sines, second * cosines + first * sines, rest], dim=2)
