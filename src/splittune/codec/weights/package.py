"""Reads the model description, the tokenizer and the weights of a phone package."""

import contextlib
import lzma
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np
import torch
from tokenizers import Tokenizer

from splittune.codec.weights.package_files import (
    DECODED_SUFFIX,
    MATRIX_PREFIX,
    MODEL_FILE,
    TENSOR_FILE,
    TOKENIZER_FILE,
    FileEntry,
    PackageFiles,
)
from splittune.config.model import ModelSettings
from splittune.files import get_cache_directory
from splittune.model.architecture import Architecture
from splittune.model.backend import Backend
from splittune.model.linear import Linear, RowReader, StreamedLinear
from splittune.model.spec import ModelSpec, build_model_spec, parse_tokenizer
from splittune.model.weights import Weights

if TYPE_CHECKING:
    from splittune.codec.weights.packed_matrix import PackedMatrix


class ModelDescription(msgspec.Struct, frozen=True, kw_only=True):
    config: dict[str, Any]
    """The checkpoint's `config.json`."""
    digest: str
    phone_weight_bytes: int
    repair: FileEntry | None = None
    """Identifies the file with which shards repair this package's cut activations."""
    excess_loss_nats: float = 0.0
    """The expected rise of a token's loss from the error that remains after the repair."""


def read_description(files: PackageFiles) -> ModelDescription:
    return msgspec.json.decode(files.read_file(MODEL_FILE), type=ModelDescription)


def read_model_spec(files: PackageFiles, settings: ModelSettings) -> ModelSpec:
    """The result's `directory` is the package's, which holds no checkpoint."""
    description = read_description(files)
    return build_model_spec(
        settings,
        description.config,
        directory=files.directory,
        digest=bytes.fromhex(description.digest),
        phone_weight_bytes=description.phone_weight_bytes,
    )


def read_tokenizer(files: PackageFiles) -> Tokenizer:
    return parse_tokenizer(lzma.decompress(files.read_file(TOKENIZER_FILE)))


class PackageWeights(Weights):
    """Decodes each quantized matrix on its first use. All are stored as [output_size, input_size]."""

    def __init__(
        self, files: PackageFiles, architecture: Architecture, decoded_directory: Path | None = None
    ) -> None:
        """With `decoded_directory`, the weights stay compact, and later processes find them decoded there.

        Without it, the machine's cache keeps the decoded matrices, of any number of packages.
        """
        super().__init__([files.verify_file(TENSOR_FILE)], architecture)
        has_matrices = any(name.startswith(MATRIX_PREFIX) for name in files.entries)
        self.is_compact = has_matrices and decoded_directory is not None
        if decoded_directory is not None:
            with contextlib.suppress(OSError):
                PackageFiles(decoded_directory, files.entries).delete_unlisted_files(DECODED_SUFFIX)
        self._decoded_directory = decoded_directory or get_cache_directory() / "decoded"
        self._files = files
        self._matrices: dict[str, PackedMatrix] = {}
        self._decoded_paths: list[Path] = []

    def __contains__(self, name: str) -> bool:
        return self.is_quantized(name) or super().__contains__(name)

    def is_quantized(self, name: str) -> bool:
        return MATRIX_PREFIX + name in self._files.entries

    def create_row_reader(self, name: str) -> RowReader:
        if not self.is_quantized(name):
            return super().create_row_reader(name)
        matrix = self._load_matrix(name)
        return lambda indices: torch.from_numpy(matrix.read_rows(indices.numpy()))

    def read_linear_weight(self, module: str) -> torch.Tensor:
        if not self.is_quantized(f"{module}.weight"):
            return super().read_linear_weight(module)
        matrix = self._load_matrix(f"{module}.weight")
        return torch.from_numpy(matrix.read_rows(np.arange(matrix.shape[0])))

    def load_linear(
        self, modules: Sequence[str], backend: Backend, output_order: torch.Tensor | None = None
    ) -> Linear:
        names = [f"{module}.weight" for module in modules]
        if not (self.is_compact and backend.device.type == "cpu" and all(map(self.is_quantized, names))):
            return super().load_linear(modules, backend, output_order)
        matrices = [(self.create_row_reader(name), self._load_matrix(name).shape) for name in names]
        return StreamedLinear(matrices, self.read_stacked_bias(modules), backend, output_order)

    def delete_decoded_files(self) -> None:
        """Matrices that are loaded, in any process, stay readable."""
        for path in self._decoded_paths:
            with contextlib.suppress(OSError):
                path.unlink()

    def _load_matrix(self, name: str) -> "PackedMatrix":
        # Imported on use, because numba takes time and memory that a 16-bit package does not need.
        from splittune.codec.weights.packed_matrix import PackedMatrix

        if name not in self._matrices:
            path = self._files.verify_file(MATRIX_PREFIX + name)
            decoded_path = self._decoded_directory / f"{path.name}{DECODED_SUFFIX}"
            self._decoded_paths.append(decoded_path)
            self._matrices[name] = PackedMatrix(path.read_bytes(), decoded_path)
        return self._matrices[name]
