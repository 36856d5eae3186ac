"""The weights of a checkpoint."""

import functools
from pathlib import Path

import torch
from safetensors import safe_open

from splittune.errors import ModelError
from splittune.model.architecture import Architecture
from splittune.model.backend import use_single_thread
from splittune.model.checkpoint_files import list_weight_files, read_file_version
from splittune.model.weights import Weights


@functools.cache
def _are_tensors_equal(*locations: tuple[Path, str, tuple[int, ...]]) -> bool:
    """Each location is a file, a name in it, and the file's version."""
    tensors = []
    for path, name, _ in locations:
        with safe_open(path, "pt") as file:
            tensors.append(file.get_tensor(name))
    first, second = tensors
    # A caller may fork later, which PyTorch's thread pool would not survive.
    with use_single_thread():
        chunk_pairs = zip(first.split(1024), second.split(1024), strict=True)
        return first.shape == second.shape and all(torch.equal(*pair) for pair in chunk_pairs)


class Checkpoint(Weights):
    """The weights in a checkpoint directory."""

    def __init__(self, directory: Path, architecture: Architecture) -> None:
        super().__init__(list_weight_files(directory), architecture)

    def get_head_module(self) -> str:
        """A stored head that equals the embedding counts as tied, so that phones download one matrix."""
        head, embedding = super().get_head_module(), self.architecture.names.token_embedding
        if head == embedding:
            return head if self.architecture.has_tied_head else "lm_head"
        locations = [self.get_location(f"{module}.weight") for module in (head, embedding)]
        versioned_locations = ((path, name, read_file_version(path)) for path, name in locations)
        return embedding if _are_tensors_equal(*versioned_locations) else head

    def list_weight_shapes(self, block_indices: range) -> dict[str, tuple[int, ...]]:
        """Return the stored weight shape that the configuration implies for each module of these blocks."""
        architecture = self.architecture
        names = architecture.names
        shapes: dict[str, tuple[int, ...]] = {
            module: (size,) for module, size in architecture.norm_sizes.items()
        }
        shapes |= architecture.linear_shapes
        return {
            f"{names.blocks}.{index}.{module}": shape[::-1] if architecture.has_transposed_weights else shape
            for index in block_indices
            for module, shape in shapes.items()
        }

    def measure_modules(self, weight_shapes: dict[str, tuple[int, ...]]) -> int:
        """Return the stored bytes of these modules. Raise ModelError unless each has the given shape."""
        byte_count = 0
        for module, expected_shape in weight_shapes.items():
            weight = self.map_tensor(f"{module}.weight")
            if weight.shape != expected_shape or not weight.is_floating_point():
                raise ModelError(
                    f"{module}.weight is {weight.dtype} {tuple(weight.shape)}, "
                    f"but config.json implies floating point {expected_shape}"
                )
            byte_count += weight.nbytes
            if f"{module}.bias" in self:
                byte_count += self.map_tensor(f"{module}.bias").nbytes
        return byte_count
