"""Whether an adapter was trained on the base model to which it is applied."""

import hashlib
import logging
from pathlib import Path

import torch

from splittune.errors import ModelError
from splittune.model.checkpoint import Checkpoint
from splittune.model.checkpoint_files import find_local_checkpoint
from splittune.model.spec import ModelSpec

_FINGERPRINT_ROW_COUNT = 16

logger = logging.getLogger(__name__)


def compute_weight_fingerprint(spec: ModelSpec, directory: Path) -> str:
    """Hash the first rows of each block matrix of the checkpoint in `directory`, rounded to bfloat16.

    Unlike `ModelSpec.digest`, it is equal for a copy with other files or a wider type.
    """
    checkpoint = Checkpoint(directory, spec.architecture)
    digest = hashlib.sha256()
    for module, shape in checkpoint.list_weight_shapes(range(spec.block_count)).items():
        if len(shape) == 2:
            rows = checkpoint.map_tensor(f"{module}.weight")[:_FINGERPRINT_ROW_COUNT]
            digest.update(rows.to(torch.bfloat16).view(torch.int16).numpy().tobytes())
    return digest.hexdigest()


def find_base_mismatch(
    spec: ModelSpec, name: str, revision: str | None, fingerprint: str | None
) -> str | None:
    """Return the evidence that an adapter's base model is not `spec`. Only our exports have a fingerprint."""
    if fingerprint is None and (directory := find_local_checkpoint(name, revision)):
        try:
            fingerprint = compute_weight_fingerprint(spec, directory)
        except ModelError as error:
            return str(error)
    if fingerprint is not None:
        is_equal = fingerprint == compute_weight_fingerprint(spec, spec.directory)
        return None if is_equal else "their weights differ"
    if spec.revision is not None and _is_hub_name(name):
        # The Hub redirects a name without its owner, as `gpt2` to `openai-community/gpt2`.
        names = {name.casefold(), spec.settings.name.casefold()}
        if len(names) > 1 and not any(item.rpartition("/")[2] in names - {item} for item in names):
            return "their names differ"
        if revision in (None, spec.revision):
            return None
    logger.warning(
        "the initial adapter was trained on %r, which this machine lacks, so it is not verified that %r has "
        "the same weights",
        f"{name}@{revision}" if revision else name,
        spec.settings.name,
    )
    return None


def _is_hub_name(name: str) -> bool:
    return name.count("/") <= 1 and not name.startswith(("/", ".", "~"))
