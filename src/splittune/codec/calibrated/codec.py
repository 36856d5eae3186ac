"""The `Codec` implementation."""

import numpy as np

from splittune.codec.calibrated.matrix_code import decode_matrix, encode_matrix
from splittune.codec.calibrated.profile import parse_profile
from splittune.codec.calibrated.step_coder import CalibratedStepCoder
from splittune.codec.interface import AdapterCodec, StepContext
from splittune.config.codec import CodecSettings
from splittune.model.backend import use_single_thread


class CalibratedCodec:
    keeps_references = True

    def __init__(
        self,
        settings: CodecSettings,
        hidden_size: int,
        profile: bytes,
        epoch_count: int,
        adapters: AdapterCodec,
    ) -> None:
        self._settings = settings
        self._profile = parse_profile(profile, hidden_size)
        self._epoch_count = epoch_count
        self.adapters = adapters
        _compile_kernels()

    def open_step(self, context: StepContext) -> CalibratedStepCoder:
        return CalibratedStepCoder(context, self._profile, self._settings, self._epoch_count)


@use_single_thread()
def _compile_kernels() -> None:
    """Load every numba kernel now, so that forked phones share the machine code."""
    random_generator = np.random.default_rng(0)
    matrix = 4 * random_generator.standard_normal((4, 16), np.float32)
    decode_matrix(encode_matrix(matrix, random_generator, is_unbiased=True, rotates_rows=True))
