"""Loads the shard's part of the model so that it matches the phone package."""

from pathlib import Path

import torch

from splittune.codec.weights.package import PackageWeights, read_description
from splittune.codec.weights.package_files import MATRIX_PREFIX, PackageFiles
from splittune.codec.weights.repair import CutRepair
from splittune.config.model import ComputeSettings
from splittune.errors import ConfigurationError
from splittune.model.backend import select_backend, select_shard_precision, use_single_thread
from splittune.model.batch_layout import BatchLayout
from splittune.model.checkpoint import Checkpoint
from splittune.model.head import OutputHead
from splittune.model.parts import ShardModel, ShardPass
from splittune.model.spec import ModelSpec


class RepairingShardModel(ShardModel):
    """Repairs each cut activation before the shard's blocks."""

    def __init__(
        self, spec: ModelSpec, compute: ComputeSettings, repair: bytes, head: OutputHead | None = None
    ) -> None:
        super().__init__(spec, compute, head)
        self._repair = CutRepair(repair, self.backend)

    def forward(self, cut_activation: torch.Tensor, layout: BatchLayout, adapters: torch.Tensor) -> ShardPass:
        shard_pass = super().forward(self._repair.repair_activation(cut_activation), layout, adapters)

        def backward(head_gradient: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
            cut_gradient, adapter_gradient = shard_pass.backward(head_gradient)
            return self._repair.backpropagate_gradient(cut_gradient), adapter_gradient

        return ShardPass(shard_pass.output, backward)

    def compute_output(
        self, cut_activation: torch.Tensor, layout: BatchLayout, adapters: torch.Tensor
    ) -> torch.Tensor:
        return super().compute_output(self._repair.repair_activation(cut_activation), layout, adapters)


def create_shard_model(
    spec: ModelSpec, compute: ComputeSettings, repair: bytes | None, head: OutputHead | None = None
) -> ShardModel:
    return (
        ShardModel(spec, compute, head)
        if repair is None
        else RepairingShardModel(spec, compute, repair, head)
    )


def read_repair(files: PackageFiles, path: Path) -> bytes | None:
    """Return the repair at `path`, if the package was built with one."""
    entry = read_description(files).repair if files.entries else None
    if entry is None:
        return None
    if not entry.matches_file(path):
        raise ConfigurationError(f"{path} is missing or corrupt; copy the run's server directory again")
    return path.read_bytes()


@use_single_thread()
def load_shard_model(
    spec: ModelSpec, compute: ComputeSettings, files: PackageFiles, repair_path: Path
) -> tuple[ShardModel, OutputHead]:
    """Return the shard's model for phones that use `files`, and those phones' head."""
    checkpoint = Checkpoint(spec.directory, spec.architecture)
    compute = select_shard_precision(compute)
    repair = read_repair(files, repair_path)
    if f"{MATRIX_PREFIX}{checkpoint.get_head_module()}.weight" not in files.entries:
        model = create_shard_model(spec, compute, repair)
        return model, model.head
    phone_head = OutputHead(PackageWeights(files, spec.architecture), select_backend(compute))
    return create_shard_model(spec, compute, repair, phone_head.replace_logit_weights(checkpoint)), phone_head
