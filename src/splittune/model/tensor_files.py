"""The tensors in safetensors files, without the library of that name, which has no wheel for phones."""

import json
import math
import mmap
import os
import weakref
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Protocol

import numpy as np

from splittune.errors import ModelError
from splittune.files import DECODE_ERRORS
from splittune.model.architecture import Architecture

_HEAD_MODULES = ("lm_head", "embed_out")
_LENGTH_BYTES = 8
_STORED_TYPES = {"F64": "<f8", "F32": "<f4", "F16": "<f2", "BF16": "<u2"}


class RowSource(Protocol):
    @property
    def shape(self) -> tuple[int, ...]: ...

    def read_rows(self, indices: np.ndarray) -> np.ndarray:
        """Return a float32 copy of these rows."""


class StoredTensor:
    """A floating-point vector or matrix. It stays readable after its file is deleted."""

    def __init__(self, path: Path, name: str, is_transposed: bool) -> None:
        header, data_offset = _read_header(path)
        entry = header[name]
        if entry["dtype"] not in _STORED_TYPES:
            raise ModelError(f"{name} has type {entry['dtype']}; a phone needs {', '.join(_STORED_TYPES)}")
        self._dtype = np.dtype(_STORED_TYPES[entry["dtype"]])
        self._offset = data_offset + entry["data_offsets"][0]
        self._order: Any = "F" if is_transposed else "C"
        self.shape = tuple(entry["shape"][:: -1 if is_transposed else 1])
        self._descriptor = os.open(path, os.O_RDONLY)
        weakref.finalize(self, os.close, self._descriptor)

    def read_rows(self, indices: np.ndarray) -> np.ndarray:
        """Return float32 rows. The file is mapped only meanwhile, so it stays out of the resident set."""
        content = mmap.mmap(self._descriptor, 0, access=mmap.ACCESS_READ)
        values = np.frombuffer(content, self._dtype, math.prod(self.shape), self._offset)
        rows = values.reshape(self.shape, order=self._order)[indices]
        if self._dtype.kind == "u":
            rows = np.left_shift(rows, 16, dtype=np.uint32).view(np.float32)
        return np.ascontiguousarray(rows, np.float32)


class TensorFiles:
    """Names omit the family's prefix, as some checkpoints do."""

    def __init__(self, paths: Sequence[Path], architecture: Architecture) -> None:
        self.architecture = architecture
        self._locations = {
            stored_name.removeprefix(architecture.names.prefix): (path, stored_name)
            for path in paths
            for stored_name in _read_header(path)[0]
            if stored_name != "__metadata__"
        }
        for name in (f"{module}.weight" for module in _HEAD_MODULES):
            if architecture.has_tied_head and name in self._locations:
                # Like transformers, accept a tied matrix under either of its names.
                embedding_name = f"{architecture.names.token_embedding}.weight"
                self._locations.setdefault(embedding_name, self._locations[name])

    def __contains__(self, name: str) -> bool:
        return name in self._locations

    def list_tensors(self) -> list[str]:
        return sorted(self._locations)

    def list_modules(self) -> list[str]:
        return sorted(name.removesuffix(".weight") for name in self._locations if name.endswith(".weight"))

    def get_location(self, name: str) -> tuple[Path, str]:
        """Return the file of a tensor and its name in that file."""
        if name not in self._locations:
            raise ModelError(f"the checkpoint lacks the tensor {name}; it must be a causal language model")
        return self._locations[name]

    def get_head_module(self) -> str:
        modules = (module for module in _HEAD_MODULES if f"{module}.weight" in self)
        return next(modules, self.architecture.names.token_embedding)

    def open_tensor(self, name: str) -> RowSource:
        """The weight of a module inside a block is [output_size, input_size]."""
        architecture = self.architecture
        is_transposed = architecture.has_transposed_weights and name.startswith(architecture.names.blocks)
        return StoredTensor(*self.get_location(name), is_transposed)


def _read_header(path: Path) -> tuple[dict[str, Any], int]:
    """Return the entries by name, and the offset of the tensors' data."""
    try:
        with path.open("rb") as file:
            file_bytes = os.fstat(file.fileno()).st_size
            header = json.loads(
                file.read(min(int.from_bytes(file.read(_LENGTH_BYTES), "little"), file_bytes))
            )
            ends = [entry["data_offsets"][1] for name, entry in header.items() if name != "__metadata__"]
            if (expected_bytes := file.tell() + max(ends, default=0)) != file_bytes:
                raise ValueError(f"it has {file_bytes} bytes, but its header implies {expected_bytes}")
            return header, file.tell()
    except (OSError, LookupError, TypeError, AttributeError, *DECODE_ERRORS) as error:
        raise ModelError(f"cannot read {path} as a safetensors file: {error}") from error
