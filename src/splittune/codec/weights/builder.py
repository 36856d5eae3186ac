"""Extracts from a checkpoint everything that a phone needs of it."""

import lzma
from pathlib import Path

import msgspec
import safetensors.torch
import torch

from splittune.codec.calibrated.calibration_text import read_public_messages
from splittune.codec.calibration_cache import load_or_calibrate
from splittune.codec.calibration_threads import select_calibration_thread_count
from splittune.codec.interface import ProgressCallback
from splittune.codec.weights.calibration_text import read_message_groups
from splittune.codec.weights.package import ModelDescription
from splittune.codec.weights.package_files import MODEL_FILE, TENSOR_FILE, TOKENIZER_FILE, FileEntry
from splittune.config.run import RunSettings
from splittune.model.backend import use_threads
from splittune.model.checkpoint import Checkpoint
from splittune.model.checkpoint_files import read_json_object
from splittune.model.spec import ModelSpec

MIN_COMPRESSED_VALUE_COUNT = 100_000
"""A smaller tensor keeps its stored type. A model that has no larger one needs no calibration."""
_CALIBRATION_VERSION = 8
"""Part of the cache key. It changes whenever the same inputs would give other files."""
_PRIOR_FILE_NOISE_FACTOR = 0.7
"""More of the users' tokens then have coarse rows, whose error would bias the federated evaluation."""
_MAX_THREAD_COUNT = 8
"""A thread holds up to 2 GB for a 1B model."""


class ModelFiles(msgspec.Struct, frozen=True):
    contents: dict[str, bytes]
    """The package's files by logical name, less the codec profile."""
    repair: bytes | None
    """For the shards, if any matrix is quantized. See `CutRepair`."""


def build_model_files(
    spec: ModelSpec, settings: RunSettings, on_progress: ProgressCallback = lambda task, fraction: None
) -> ModelFiles:
    tensor_file, modules = _extract_tensors(spec, settings.quantizes_weights)
    package = settings.package
    groups = read_message_groups(package.language_codes)
    public_messages = [] if package.prior_file is None else read_public_messages(Path(package.prior_file))
    noise_factor = package.noise_factor * (_PRIOR_FILE_NOISE_FACTOR if public_messages else 1)
    if not modules:
        return _assemble_files(spec, tensor_file, {}, None, 0.0)

    def calibrate_package() -> bytes:
        # Imported on use, because numba takes time and memory that a 16-bit package does not need.
        from splittune.codec.weights.calibration import PackageCalibration

        with use_threads(select_calibration_thread_count(spec, _MAX_THREAD_COUNT)):
            calibration = PackageCalibration(spec, groups, public_messages, on_progress)
            result = calibration.build_matrices(modules, tensor_file, noise_factor)
        return msgspec.msgpack.encode(_assemble_files(spec, tensor_file, *result))

    key = (
        _CALIBRATION_VERSION,
        spec.digest,
        spec.settings.cut_block,
        modules,
        noise_factor,
        groups,
        public_messages,
    )
    return msgspec.msgpack.decode(load_or_calibrate("weights", key, calibrate_package), type=ModelFiles)


def _extract_tensors(spec: ModelSpec, quantizes_weights: bool) -> tuple[bytes, list[str]]:
    """Return the file of the tensors that are not quantized, and the modules whose weights are."""
    checkpoint = Checkpoint(spec.directory, spec.architecture)
    tensors = {}
    quantized_modules = []
    for module in _list_phone_modules(spec, checkpoint):
        weight = checkpoint.map_tensor(f"{module}.weight")
        is_large = weight.ndim == 2 and weight.numel() >= MIN_COMPRESSED_VALUE_COUNT
        if is_large and quantizes_weights:
            quantized_modules.append(module)
        else:
            tensors[f"{module}.weight"] = (
                weight.to(torch.float16) if is_large and weight.itemsize > 2 else weight
            )
        if f"{module}.bias" in checkpoint:
            tensors[f"{module}.bias"] = checkpoint.map_tensor(f"{module}.bias")
    return safetensors.torch.save(tensors), quantized_modules


def _assemble_files(
    spec: ModelSpec,
    tensor_file: bytes,
    matrices: dict[str, bytes],
    repair: bytes | None,
    excess_loss_nats: float,
) -> ModelFiles:
    description = ModelDescription(
        config=read_json_object(spec.directory / "config.json"),
        digest=spec.digest.hex(),
        phone_weight_bytes=spec.phone_weight_bytes,
        repair=None if repair is None else FileEntry.from_content(repair),
        excess_loss_nats=excess_loss_nats,
    )
    contents = {
        MODEL_FILE: msgspec.json.encode(description),
        TOKENIZER_FILE: lzma.compress((spec.directory / "tokenizer.json").read_bytes()),
        TENSOR_FILE: tensor_file,
    }
    return ModelFiles(contents | matrices, repair)


def _list_phone_modules(spec: ModelSpec, checkpoint: Checkpoint) -> list[str]:
    """Return the embeddings, the head, and every module with a weight in the blocks before the cut."""
    names = spec.architecture.names
    prefixes = tuple(f"{names.blocks}.{index}." for index in range(spec.settings.cut_block))
    block_modules = [module for module in checkpoint.list_modules() if module.startswith(prefixes)]
    outer_modules = dict.fromkeys(
        [names.token_embedding, checkpoint.get_head_module(), names.position_embedding]
    )
    return [*filter(None, outer_modules), *block_modules]
