"""Loads the shard's part of the model so that it matches the phone package."""

import hashlib
from collections.abc import Hashable
from pathlib import Path
from weakref import WeakValueDictionary

import torch

from splittune.codec.weights.package import read_description
from splittune.codec.weights.package_files import MATRIX_PREFIX, PROFILE_FILE, PackageFiles
from splittune.codec.weights.repair import CutRepair
from splittune.codec.weights.torch_package import PackageWeights
from splittune.config.model import ComputeSettings
from splittune.errors import ConfigurationError
from splittune.model.backend import select_backend, select_shard_precision, use_single_thread
from splittune.model.batch import PassLayout, pack_layout
from splittune.model.checkpoint import Checkpoint
from splittune.model.head import OutputHead
from splittune.model.parts import ShardModel, ShardPass
from splittune.model.spec import ModelSpec


class RepairingShardModel(ShardModel):
    """Repairs each cut activation before the shard's blocks."""

    def __init__(self, model: ShardModel, repair: CutRepair) -> None:
        """It shares the weights of `model`."""
        vars(self).update(vars(model))
        self._repair = repair

    def forward(
        self,
        cut_activation: torch.Tensor,
        layout: PassLayout,
        adapters: torch.Tensor,
        needs_cut_gradient: bool = True,
    ) -> ShardPass:
        bos_rows = _list_bos_rows(layout)
        repaired = self._repair.repair_activation(cut_activation, bos_rows)
        shard_pass = super().forward(repaired, layout, adapters, needs_cut_gradient)

        def backward(head_gradient: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
            cut_gradient, adapter_gradient = shard_pass.backward(head_gradient)
            if needs_cut_gradient:
                cut_gradient = self._repair.backpropagate_gradient(cut_gradient, bos_rows)
            return cut_gradient, adapter_gradient

        return ShardPass(shard_pass.output, backward)

    def compute_output(
        self, cut_activation: torch.Tensor, layout: PassLayout, adapters: torch.Tensor
    ) -> torch.Tensor:
        repaired = self._repair.repair_activation(cut_activation, _list_bos_rows(layout))
        return super().compute_output(repaired, layout, adapters)


def _list_bos_rows(layout: PassLayout) -> list[int]:
    return [rows.start for rows in pack_layout(layout).step_rows]


def create_shard_model(
    spec: ModelSpec, compute: ComputeSettings, repair: bytes | None, head: OutputHead | None = None
) -> ShardModel:
    model = ShardModel(spec, compute, head)
    return model if repair is None else RepairingShardModel(model, CutRepair(repair, model.backend))


def read_repair(files: PackageFiles, path: Path) -> bytes | None:
    """Return the repair at `path`, if the package was built with one."""
    entry = read_description(files).repair if files.entries else None
    if entry is None:
        return None
    if not entry.matches_file(path):
        raise ConfigurationError(f"{path} is missing or corrupt; copy the run's server directory again")
    return path.read_bytes()


class ShardModelLoader:
    """Loads models of one checkpoint and cut. They share the blocks, and equal heads and repairs."""

    def __init__(self, compute: ComputeSettings) -> None:
        self._compute = select_shard_precision(compute)
        self._backend = select_backend(self._compute)
        self._first_model: ShardModel | None = None
        self._repairs = WeakValueDictionary[bytes, CutRepair]()
        self._shard_heads = WeakValueDictionary[Hashable, OutputHead]()
        self._phone_heads = WeakValueDictionary[Hashable, OutputHead]()

    @use_single_thread()
    def load_model(
        self, spec: ModelSpec, files: PackageFiles, repair_path: Path
    ) -> tuple[ShardModel, OutputHead]:
        """Return the shard's model for phones that use `files`, and those phones' head. Not thread-safe."""
        content = read_repair(files, repair_path)
        shard_head, phone_head = self._load_heads(spec, files)
        self._first_model = self._first_model or ShardModel(spec, self._compute, shard_head)
        model = self._first_model.share_weights(spec, shard_head)
        if content is None:
            return model, phone_head
        digest = hashlib.sha256(content).digest()
        repair = self._repairs[digest] = self._repairs.get(digest) or CutRepair(content, model.backend)
        return RepairingShardModel(model, repair), phone_head

    def _load_heads(self, spec: ModelSpec, files: PackageFiles) -> tuple[OutputHead, OutputHead]:
        checkpoint = Checkpoint(spec.directory, spec.architecture)
        is_quantized = f"{MATRIX_PREFIX}{checkpoint.get_head_module()}.weight" in files.entries
        key = is_quantized and frozenset(item for item in files.entries.items() if item[0] != PROFILE_FILE)
        shard_head, phone_head = self._shard_heads.get(key), self._phone_heads.get(key)
        if shard_head is None or phone_head is None:
            weights = PackageWeights(files, spec.architecture) if is_quantized else checkpoint
            phone_head = OutputHead(weights, self._backend)
            shard_head = phone_head.replace_logit_weights(checkpoint) if is_quantized else phone_head
            self._shard_heads[key], self._phone_heads[key] = shard_head, phone_head
        return shard_head, phone_head


def load_shard_model(
    spec: ModelSpec, compute: ComputeSettings, files: PackageFiles, repair_path: Path
) -> tuple[ShardModel, OutputHead]:
    return ShardModelLoader(compute).load_model(spec, files, repair_path)
