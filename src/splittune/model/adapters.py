"""The initial LoRA adapters."""

import numpy as np
import torch

from splittune.model.spec import ModelSpec


def initialize_adapters(spec: ModelSpec, seed: int) -> torch.Tensor:
    """Return the phone's values followed by the shard's, drawn from PEFT's default distribution.

    A is uniform within ±1/sqrt(input_size), which is `kaiming_uniform_(a=sqrt(5))`, and B is zero.
    """
    random_generator = np.random.default_rng(seed)
    # Filled through NumPy: a large torch operation starts an OpenMP pool that does not survive a fork.
    values = torch.from_numpy(np.zeros(spec.full_layout.value_count, dtype=np.float32))
    for down_matrix in spec.full_layout.split_matrices(values)[::2]:
        bound = down_matrix.shape[1] ** -0.5
        down_matrix.numpy()[:] = random_generator.uniform(-bound, bound, down_matrix.shape)
    return values
