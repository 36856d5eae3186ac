"""A phone's products with the codec's bases, which take seconds to expand and 17 MB each at 1B."""

import dataclasses
import functools
from collections.abc import Callable
from pathlib import Path

import numpy as np

from splittune.codec.decoded_file import DECODED_SUFFIX, DecodedFile, Index
from splittune.codec.half_precision_kernels import narrow_rows, widen_rows
from splittune.codec.products import NumpyProducts, RowProduct, compute_energy
from splittune.model.phone.matrices import MatrixOptions, TiledMatrix

_MAX_STORED_MAGNITUDE = 2.0**14


@dataclasses.dataclass(frozen=True)
class StoredProducts(NumpyProducts):
    """Keeps each matrix in a decoded file, in float16 unless `is_exact`."""

    directory: Path
    profile_digest: str
    options: MatrixOptions
    is_exact: bool = False

    def bind_matrix(self, build_matrix: Callable[[], np.ndarray], name: str) -> RowProduct:
        file_name = f"{self.profile_digest}.{name}.{32 if self.is_exact else 16}{DECODED_SUFFIX}"
        write_columns = functools.partial(_write_columns, build_matrix, self.is_exact)
        return _StoredProduct(DecodedFile(self.directory / file_name, write_columns), self.options)

    def require_float32(self) -> "StoredProducts":
        return dataclasses.replace(
            self, is_exact=True, options=dataclasses.replace(self.options, uses_bytes=False)
        )


class _StoredProduct:
    def __init__(self, file: DecodedFile, options: MatrixOptions) -> None:
        self.energy = float(file.index["energy"])
        columns = _StoredColumns(file)
        # Where numba compiles the kernel, no step must wait for that.
        columns.read_rows(np.zeros(1, np.int64))
        self._transposed = TiledMatrix([columns], options)

    def multiply_rows(self, rows: np.ndarray) -> np.ndarray:
        return self._transposed.multiply_transposed(rows)


class _StoredColumns:
    """A `RowSource` that is asked only for consecutive rows."""

    def __init__(self, file: DecodedFile) -> None:
        self._file = file
        self.shape = tuple(file.index["shape"].tolist())

    def read_rows(self, indices: np.ndarray) -> np.ndarray:
        scales = self._file.index.get("scales")
        dtype = np.dtype(np.float32 if scales is None else np.uint16)
        row_bytes = dtype.itemsize * self.shape[1]
        offset = int(self._file.index["offset"] + indices[0] * row_bytes)
        rows = np.frombuffer(self._file.read_range(offset, len(indices) * row_bytes), dtype)
        rows = rows.reshape(len(indices), -1)
        return rows if scales is None else widen_rows(rows, scales[indices])


def _write_columns(build_matrix: Callable[[], np.ndarray], is_exact: bool, file: DecodedFile) -> Index:
    columns = np.ascontiguousarray(build_matrix().T)
    index = {"shape": np.array(columns.shape), "energy": np.array(compute_energy(columns))}
    if not is_exact:
        index["scales"] = np.maximum(abs(columns).max(1), 1e-30) / _MAX_STORED_MAGNITUDE
        columns = narrow_rows(columns, 1 / index["scales"], _MAX_STORED_MAGNITUDE)
    return index | {"offset": np.array(file.append_record(columns))}
