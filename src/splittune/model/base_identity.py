"""Whether an adapter was trained on the base model to which it is applied."""

import hashlib
import logging
from collections.abc import Iterable, Mapping
from pathlib import Path

import torch

from splittune.errors import ModelError
from splittune.model.checkpoint import Checkpoint
from splittune.model.checkpoint_files import find_local_checkpoint
from splittune.model.spec import ModelSpec

_FINGERPRINT_KEYS = ("base_weight_fingerprint", "base_table_fingerprint")
"""Of the blocks' matrices, and of all other tensors. Exports of release 0.5.0 have only the first."""
_FINGERPRINT_ROW_COUNT = 16
_CHUNK_ROW_COUNT = 4096

logger = logging.getLogger(__name__)


def compute_fingerprints(spec: ModelSpec, directory: Path) -> dict[str, str]:
    """Hash the checkpoint in `directory`, rounded to bfloat16, for an export's metadata.

    Unlike `ModelSpec.digest`, the result is equal for a copy with other files or a wider type.
    """
    checkpoint = Checkpoint(directory, spec.architecture)
    names = spec.architecture.names
    shapes = checkpoint.list_weight_shapes(range(spec.block_count))
    tables = filter(None, (names.token_embedding, names.position_embedding, checkpoint.get_head_module()))
    other_names = [f"{module}.weight" for module in (*tables, names.final_norm)]
    other_names += [f"{module}.weight" for module, shape in shapes.items() if len(shape) == 1]
    other_names += [
        name for module in (*shapes, names.final_norm) if (name := f"{module}.bias") in checkpoint
    ]
    matrix_rows = (
        checkpoint.map_tensor(f"{module}.weight")[:_FINGERPRINT_ROW_COUNT]
        for module, shape in shapes.items()
        if len(shape) == 2
    )
    # Fine-tuning may change only a few rows of a table, so those are hashed whole.
    other_chunks = (
        chunk for name in other_names for chunk in checkpoint.map_tensor(name).split(_CHUNK_ROW_COUNT)
    )
    return dict(zip(_FINGERPRINT_KEYS, map(_hash_tensors, (matrix_rows, other_chunks)), strict=True))


def has_other_fingerprints(spec: ModelSpec, metadata: Mapping[str, str]) -> bool:
    """`metadata` may lack fingerprints, which then prove nothing."""
    fingerprints = compute_fingerprints(spec, spec.directory)
    return any(metadata.get(key, value) != value for key, value in fingerprints.items())


def _hash_tensors(tensors: Iterable[torch.Tensor]) -> str:
    digest = hashlib.sha256()
    for tensor in tensors:
        digest.update(tensor.to(torch.bfloat16).view(torch.int16).numpy().tobytes())
    return digest.hexdigest()


def find_base_mismatch(
    spec: ModelSpec, name: str, revision: str | None, metadata: Mapping[str, str]
) -> str | None:
    """Return the evidence that an adapter's base model is not `spec`. Only our exports have fingerprints."""
    if _FINGERPRINT_KEYS[0] not in metadata and (directory := find_local_checkpoint(name, revision)):
        try:
            metadata = compute_fingerprints(spec, directory)
        except ModelError as error:
            return str(error)
    if _FINGERPRINT_KEYS[0] in metadata:
        return "their weights differ" if has_other_fingerprints(spec, metadata) else None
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
