"""What a keyframe says about the dictionary: each row's predictors, and the cluster that it joins."""

import math
from dataclasses import dataclass

import numpy as np

from splittune.codec.calibrated.dictionary import RowDictionary
from splittune.codec.calibrated.row_groups import read_indexes, read_labels, write_indexes, write_labels
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.errors import FrameError

MAX_PREDICTOR_COUNT = 8
MAX_GAIN_CODE = 4095
_LABEL_BITS = 24


@dataclass(frozen=True, kw_only=True)
class RowPrediction:
    predictor_counts: np.ndarray
    """int64 [row_count]."""
    indexes: np.ndarray
    """int64 [all predictors], row by row: clusters of the dictionary."""
    gain_codes: np.ndarray
    """int64 [all predictors], in units of `1 / compute_gain_divisor`."""
    joins_first_predictor: np.ndarray
    """bool [row_count]. The other rows start new clusters."""
    new_labels: np.ndarray
    """The partition of those other rows."""
    group_labels: np.ndarray | None
    """A coarser partition of all rows, for the cut gradient's `RowWeighting`."""

    def compute_rows(self, dictionary: RowDictionary, width: int) -> np.ndarray:
        """Return the predicted coefficients, which are identical on every processor."""
        if self.indexes.max(initial=-1) >= len(dictionary):
            raise FrameError(f"a predictor is not one of the dictionary's {len(dictionary)} clusters")
        predicted = np.zeros((len(self.predictor_counts), width), np.float32)
        rows = np.repeat(np.arange(len(predicted)), self.predictor_counts)
        dictionary.add_rows(predicted, rows, self.indexes, self.gain_codes / compute_gain_divisor(width))
        return predicted

    def list_cluster_ids(self, dictionary: RowDictionary, page_id: int) -> np.ndarray:
        """Return each row's cluster. `page_id`, below 2**32, tells new clusters from those of other pages."""
        first_predictors = np.cumsum(self.predictor_counts) - self.predictor_counts
        joins = self.joins_first_predictor
        cluster_ids = np.empty(len(joins), np.int64)
        cluster_ids[joins] = dictionary.cluster_ids[self.indexes[first_predictors[joins]]]
        cluster_ids[~joins] = (page_id << _LABEL_BITS) + self.new_labels
        return cluster_ids


def compute_gain_divisor(width: int) -> int:
    """The rounding of a gain then adds about one bit to a row's residual."""
    return math.isqrt(width // 2) + 1


def _mark_first_predictors(predictor_counts: np.ndarray) -> np.ndarray:
    rows = np.repeat(np.arange(len(predictor_counts)), predictor_counts)
    return np.diff(rows, prepend=-1) > 0


def write_prediction(writer: SymbolWriter, prediction: RowPrediction) -> None:
    counts = prediction.predictor_counts
    write_indexes(writer, counts)
    is_first = _mark_first_predictors(counts)
    for is_selected in (is_first, ~is_first):
        write_indexes(writer, prediction.indexes[is_selected])
        gain_codes = prediction.gain_codes[is_selected]
        median = np.sort(gain_codes)[len(gain_codes) // 2 :][:1]
        writer.write_uniform(median + MAX_GAIN_CODE, 2 * MAX_GAIN_CODE + 1)
        writer.write(gain_codes - median)
    writer.write_uniform(prediction.joins_first_predictor[counts > 0], 2)
    write_labels(writer, prediction.new_labels)
    writer.write_uniform(prediction.group_labels is not None, 2)
    if prediction.group_labels is not None:
        write_labels(writer, prediction.group_labels)


def read_prediction(reader: SymbolReader, row_count: int) -> RowPrediction:
    counts = read_indexes(reader, row_count)
    if counts.max() > MAX_PREDICTOR_COUNT:
        raise FrameError(f"a row has {counts.max()} predictors; the limit is {MAX_PREDICTOR_COUNT}")
    is_first = _mark_first_predictors(counts)
    indexes, gain_codes = np.empty((2, len(is_first)), np.int64)
    for is_selected in (is_first, ~is_first):
        count = int(is_selected.sum())
        indexes[is_selected] = read_indexes(reader, count)
        median = reader.read_uniform(min(count, 1), 2 * MAX_GAIN_CODE + 1) - MAX_GAIN_CODE
        gain_codes[is_selected] = reader.read((count,)) + median
    if np.abs(gain_codes).max(initial=0) > MAX_GAIN_CODE:
        raise FrameError(f"a predictor's gain is outside {-MAX_GAIN_CODE} to {MAX_GAIN_CODE}")
    joins = counts > 0
    joins[counts > 0] = reader.read_uniform(int(joins.sum()), 2) > 0
    new_labels = read_labels(reader, int((~joins).sum()))
    return RowPrediction(
        predictor_counts=counts,
        indexes=indexes,
        gain_codes=gain_codes,
        joins_first_predictor=joins,
        new_labels=new_labels,
        group_labels=read_labels(reader, row_count) if reader.read_uniform(1, 2)[0] else None,
    )
