"""The cross-entropy of a batch and its gradient, from what a head computes for each row."""

import numpy as np

from splittune.model.batch import TokenBatch
from splittune.model.operations import Array


def list_labels(batch: TokenBatch) -> np.ndarray:
    return np.concatenate([batch.first_labels, np.array(batch.added_labels, np.int64), batch.labels])


def subtract_label_terms(
    batch: TokenBatch, hidden: Array, expected_rows: Array, log_normalizers: Array, label_rows: Array
) -> Array:
    """Turn `expected_rows` into the gradient of the summed loss at `hidden`, and return each row's loss.

    `label_rows` has the head's row for each of `list_labels`. It and `log_normalizers` are overwritten.
    """
    first_count = batch.layout.sample_count + batch.layout.added_label_count
    label_rows[list(batch.omitted_label_indices)] = 0
    # Row 0 predicts the first token of every sample.
    label_rows[first_count - 1] = label_rows[:first_count].sum(0)
    label_rows = label_rows[first_count - 1 :]
    expected_rows[0] *= batch.layout.first_label_count
    log_normalizers[0] *= batch.layout.first_label_count
    expected_rows -= label_rows
    label_rows *= hidden
    return log_normalizers - label_rows.sum(1)
