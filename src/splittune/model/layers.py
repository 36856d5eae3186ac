"""Frozen norms and MLPs."""

from collections.abc import Callable
from itertools import starmap

import numpy as np

from splittune.model.lora import PassAdapters
from splittune.model.operations import Array, Backward, Operations

Norm = Callable[[Array], tuple[Array, Backward]]
"""Takes rows of any type, and computes in float32. Its backward function leaves its argument unchanged."""


def load_norm(operations: Operations, module: str, order: np.ndarray | None = None) -> Norm:
    """`order` gives the checkpoint's index of each value of a row. It is for norms without a bias."""
    weight, bias = (operations.load_vector(f"{module}.{kind}") for kind in ("weight", "bias"))
    assert weight is not None, f"the weights lack {module}.weight"
    weight += operations.architecture.norm_weight_offset
    if order is not None:
        weight = weight[operations.upload_array(order)]
    float32 = operations.library.float32
    return lambda hidden: operations.apply_norm(operations.convert_type(hidden, float32), weight, bias)


def load_optional_norm(operations: Operations, block_prefix: str, module: str | None) -> Norm:
    """Return a block's norm, or the identity if `module` is None."""
    if module is None:
        float32 = operations.library.float32
        return lambda hidden: (operations.convert_type(hidden, float32), lambda gradient: gradient)
    return load_norm(operations, block_prefix + module)


class FrozenMlp:
    """Takes and returns matrices of `Operations.matrix_dtype`."""

    def __init__(self, operations: Operations, block_prefix: str) -> None:
        names = operations.architecture.names
        self._operations = operations
        modules = [block_prefix + name for name in (*names.mlp_inputs, names.mlp_output)]
        self._linears = {module: operations.load_linear([module]) for module in modules}

    def forward(
        self, inputs: Array, adapters: PassAdapters, keeps_state: bool, needs_output: bool
    ) -> tuple[Array, Backward]:
        """The returned function needs `keeps_state`. Without `needs_output`, the output is zero."""
        operations = self._operations
        expansion, *gated_inputs, output = starmap(adapters.adapt_linear, self._linears.items())
        expanded = expansion.forward(inputs)
        values = gated_inputs[0].forward(inputs) if gated_inputs else None

        def backward(gradient: Array) -> Array:
            gradient = output.backward(gradient)
            if values is None:
                return expansion.backward(operations.backpropagate_activation(gradient, expanded))
            # Keeping the gates would make a pass a fifth larger.
            value_gradient = operations.apply_activation(expanded)
            value_gradient *= gradient
            gradient *= values
            input_gradient = expansion.backward(operations.backpropagate_activation(gradient, expanded))
            input_gradient += gated_inputs[0].backward(value_gradient)
            return input_gradient

        if not needs_output:
            return operations.library.zeros_like(inputs), backward
        activated = operations.apply_activation(expanded, may_overwrite=not keeps_state)
        if values is not None:
            activated *= values
        return output.forward(activated), backward
