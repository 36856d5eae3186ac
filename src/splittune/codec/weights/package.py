"""Reads the model description, the tokenizer and the weights of a phone package."""

import contextlib
import lzma
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
from tokenizers import Tokenizer

from splittune.codec.decoded_file import DECODED_SUFFIX, delete_stale_files, is_replaced_by_decoded_file
from splittune.codec.weights.package_files import (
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
from splittune.model.spec import ModelSpec, build_model_spec, parse_tokenizer
from splittune.model.tensor_files import RowSource, TensorFiles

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


class PackageTensors(TensorFiles):
    """Decodes each quantized matrix on its first use. All are stored as [output_size, input_size]."""

    def __init__(
        self, files: PackageFiles, architecture: Architecture, decoded_directory: Path | None = None
    ) -> None:
        """Later processes find the matrices decoded in `decoded_directory`, which serves one package.

        The default is the machine's cache, which serves any number of packages.
        """
        super().__init__([files.verify_file(TENSOR_FILE)], architecture)
        if decoded_directory is not None:
            # The packages of several runs may share both directories.
            delete_stale_files(decoded_directory, {path.name for path in files.directory.iterdir()})
        self.decoded_directory = decoded_directory or get_cache_directory() / "decoded"
        self._files = files
        self._matrices: dict[str, PackedMatrix] = {}
        self._decoded_paths: list[Path] = []

    def __contains__(self, name: str) -> bool:
        return self.is_quantized(name) or super().__contains__(name)

    def is_quantized(self, name: str) -> bool:
        return MATRIX_PREFIX + name in self._files.entries

    def open_tensor(self, name: str) -> RowSource:
        if not self.is_quantized(name):
            return super().open_tensor(name)
        # Imported on use, because numba takes time and memory that a 16-bit package does not need.
        from splittune.codec.weights.packed_matrix import PackedMatrix

        if name not in self._matrices:
            path = self._files.directory / self._files.entries[MATRIX_PREFIX + name].digest
            is_replaced = is_replaced_by_decoded_file(path, self.decoded_directory)
            content = b"" if is_replaced else self._files.read_file(MATRIX_PREFIX + name)
            decoded_path = self.decoded_directory / f"{path.name}{DECODED_SUFFIX}"
            self._decoded_paths.append(decoded_path)
            self._matrices[name] = PackedMatrix(content, decoded_path)
        return self._matrices[name]

    def delete_decoded_files(self) -> None:
        """Matrices that are loaded, in any process, stay readable."""
        for path in self._decoded_paths:
            with contextlib.suppress(OSError):
                path.unlink()
