"""Imported by the fork server, which then does once what every process would do at its start."""

import torch.fx.experimental.symbolic_shapes  # noqa: F401

from splittune.codec.calibrated.codec import _compile_kernels

_compile_kernels()
