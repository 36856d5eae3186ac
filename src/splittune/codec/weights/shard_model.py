"""Loads the shard's part of the model so that its head matches the phone package."""

from splittune.codec.weights.package import PackageWeights
from splittune.codec.weights.package_files import (
    MATRIX_PREFIX,
    PackageFiles,
)
from splittune.config.model import ComputeSettings
from splittune.model.backend import select_backend, select_shard_precision, use_single_thread
from splittune.model.checkpoint import Checkpoint
from splittune.model.head import OutputHead
from splittune.model.parts import ShardModel
from splittune.model.spec import ModelSpec


@use_single_thread()
def load_shard_model(
    spec: ModelSpec, compute: ComputeSettings, files: PackageFiles
) -> tuple[ShardModel, OutputHead]:
    """Return the shard's model for phones that use `files`, and those phones' head."""
    checkpoint = Checkpoint(spec.directory, spec.architecture)
    compute = select_shard_precision(compute)
    if f"{MATRIX_PREFIX}{checkpoint.get_head_module()}.weight" not in files.entries:
        model = ShardModel(spec, compute)
        return model, model.head
    phone_head = OutputHead(PackageWeights(files, spec.architecture), select_backend(compute))
    return ShardModel(spec, compute, phone_head.replace_logit_weights(checkpoint)), phone_head
