"""How the rows of a batch are arranged for attention. One plan serves every block of a pass."""

import bisect
from dataclasses import dataclass

import numpy as np

from splittune.errors import ModelError
from splittune.model.architecture import Architecture
from splittune.model.batch import BatchLayout, PassLayout, pack_layout
from splittune.model.operations import Array, Operations, list_slices, round_up

_BIN_WIDTH_MULTIPLE = 16


@dataclass(frozen=True, kw_only=True)
class AttentionPlan:
    """Samples packed into equally wide bins, each of which starts with a copy of its step's BOS row.

    Bins are about as wide as the longest sample, so one batched product serves any mix of lengths. A pass
    works on `padded_row_count` rows. The padding rows, of which there is at least one, have a zero gradient.
    No bin holds rows of two steps, because a mask does not stop a value that is not finite.
    """

    row_count: int
    padded_row_count: int
    bin_count: int
    bin_width: int
    step_rows: list[slice]
    step_bins: list[slice]
    positions: np.ndarray
    """[row_count]: the position of each row in its sample."""
    input_indices: Array
    """Gathers [row, query|key|value head] into [bin, head, slot] for the queries, then keys, then values."""
    input_gradient_indices: Array
    """The inverse of `input_indices`, with a BOS row taken from its step's first bin."""
    output_indices: Array
    """Gathers [bin, head, slot] into [row, head]."""
    output_gradient_indices: Array
    """The inverse of `output_indices`. Slots that yield no row read a padding row."""
    mask: Array
    """float32 [bin_count, 1, bin_width, bin_width]: 0 where a slot may attend, else -inf."""
    sliding_mask: Array
    """Replaces `mask` in a block with a sliding window."""
    rotations: dict[tuple[float, ...], Array]
    """complex64 [bin_count, 1, bin_width, rotary_size / 2], for each block's rotary frequencies."""


def count_padded_rows(layout: PassLayout, architecture: Architecture) -> int:
    return round_up(layout.row_count + 1, architecture.row_multiple)


def pack_samples(layout: BatchLayout, min_bin_width: int = 0) -> tuple[list[int], int, int]:
    """Pack by best-fit decreasing. Return each sample's first flat slot, the bin count and their width."""
    row_counts = layout.sample_row_counts
    bin_width = round_up(max(1 + max(row_counts), min_bin_width), _BIN_WIDTH_MULTIPLE)
    first_slots = [0] * len(row_counts)
    bins: list[tuple[int, int]] = []
    """The number of free slots and the first of them, in ascending order."""
    for sample_index in sorted(range(len(row_counts)), key=row_counts.__getitem__, reverse=True):
        row_count = row_counts[sample_index]
        index = bisect.bisect(bins, (row_count,))
        free_count, slot = bins.pop(index) if index < len(bins) else (bin_width - 1, index * bin_width + 1)
        first_slots[sample_index] = slot
        bisect.insort(bins, (free_count - row_count, slot + row_count))
    return first_slots, len(bins), bin_width


def plan_attention(layout: PassLayout, operations: Operations) -> AttentionPlan:
    architecture = operations.architecture
    layout = pack_layout(layout)
    position_count = 1 + max(max(step.sample_row_counts) for step in layout.steps)
    if position_count > architecture.max_position_count:
        raise ModelError(
            f"a sample has {position_count} input tokens, but the model has "
            f"{architecture.max_position_count} positions; lower max_sample_tokens"
        )
    packings = [pack_samples(step, position_count) for step in layout.steps]
    step_rows, step_bins = layout.step_rows, list_slices([bin_count for _, bin_count, _ in packings])
    row_count, bin_count, bin_width = layout.row_count, step_bins[-1].stop, packings[0][2]
    padded_row_count = count_padded_rows(layout, architecture)
    positions = np.zeros(row_count, dtype=np.int64)
    row_slots = np.zeros(padded_row_count, dtype=np.int64)
    slot_rows = np.empty((bin_count, 1, bin_width), dtype=np.int64)
    for step, (first_slots, _, _), rows, bins in zip(
        layout.steps, packings, step_rows, step_bins, strict=True
    ):
        row_counts = np.array(step.sample_row_counts)
        offsets = np.arange(step.row_count - 1) - (row_counts.cumsum() - row_counts).repeat(row_counts)
        positions[rows][1:] = offsets + 1
        row_slots[rows][1:] = np.array(first_slots).repeat(row_counts) + offsets
        row_slots[rows] += bins.start * bin_width
        slot_rows[bins] = rows.start
    gradient_rows = np.full_like(slot_rows, row_count)
    used_slots = row_slots[:row_count]
    slot_rows.ravel()[used_slots] = gradient_rows.ravel()[used_slots] = np.arange(row_count)
    row_bins = row_slots // bin_width

    def index_slots(head_count: int) -> np.ndarray:
        first_indices = row_slots + row_bins * ((head_count - 1) * bin_width)
        return first_indices[:, None] + np.arange(0, head_count * bin_width, bin_width)

    def move_indices(indices: np.ndarray) -> Array:
        return operations.upload_array(indices.ravel())

    head_counts = (architecture.head_count, *[architecture.key_value_head_count] * 2)
    input_indices = []
    input_gradient_indices = []
    first_head, slot_heads = 0, slot_rows * sum(head_counts)
    for head_count in head_counts:
        input_indices.append(slot_heads + np.arange(first_head, first_head + head_count)[:, None])
        input_gradient_indices.append(index_slots(head_count) + first_head * slot_rows.size)
        first_head += head_count
    slot_positions = operations.upload_array(positions[slot_rows])
    mask = sliding_mask = _build_mask(operations, slot_positions)
    if position_count > (window := architecture.sliding_window or position_count):
        is_outside = slot_positions[..., None] >= slot_positions[..., None, :] + window
        sliding_mask = operations.library.where(is_outside, -np.inf, mask)
    return AttentionPlan(
        row_count=row_count,
        padded_row_count=padded_row_count,
        bin_count=bin_count,
        bin_width=bin_width,
        step_rows=step_rows,
        step_bins=step_bins,
        positions=positions,
        input_indices=move_indices(np.concatenate(input_indices, axis=None)),
        input_gradient_indices=move_indices(np.concatenate(input_gradient_indices, axis=1)),
        output_indices=move_indices(input_gradient_indices[0]),
        output_gradient_indices=move_indices(
            gradient_rows * head_counts[0] + np.arange(head_counts[0])[:, None]
        ),
        mask=mask,
        sliding_mask=sliding_mask,
        rotations={
            frequencies: _build_rotation(operations, slot_positions, frequencies)
            for frequencies in set(architecture.rotary_frequencies) - {()}
        },
    )


def _build_mask(operations: Operations, slot_positions: Array) -> Array:
    """A slot at position p sees the BOS column, itself and the p - 1 columns before it."""
    library, device, bin_width = operations.library, operations.device, slot_positions.shape[2]
    # Row c of the upper triangle hides the columns after c, and row c of the lower one those up to c.
    hidden = library.full((bin_width, bin_width), -np.inf, dtype=library.float32, device=device)
    last_hidden_columns = library.arange(bin_width, device=device) - slot_positions
    mask = operations.gather_rows(library.tril(hidden), last_hidden_columns.ravel())
    mask = mask.reshape(*slot_positions.shape, bin_width)
    mask += library.triu(hidden, 1)
    mask[..., 0] = 0
    return mask


def _build_rotation(operations: Operations, slot_positions: Array, frequencies: tuple[float, ...]) -> Array:
    angles = np.arange(slot_positions.shape[2], dtype=np.float32)[:, None] * np.array(frequencies, np.float32)
    rotations = operations.upload_array(np.cos(angles) + 1j * np.sin(angles))
    return operations.gather_rows(rotations, slot_positions.ravel()).reshape(*slot_positions.shape, -1)
