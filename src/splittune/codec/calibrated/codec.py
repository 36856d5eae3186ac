"""The `Codec` implementation."""

import hashlib
import weakref
from typing import TYPE_CHECKING

import numpy as np

from splittune.codec.adapters.lattice import LatticeAdapterCodec
from splittune.codec.calibrated.dictionary import RowDictionary, build_page
from splittune.codec.calibrated.matrix_code import (
    decode_matrix,
    encode_matrix,
    read_matrix_code,
    write_matrix_code,
)
from splittune.codec.calibrated.predictor_search import select_prediction
from splittune.codec.calibrated.profile import Profile, parse_profile
from splittune.codec.calibrated.row_groups import build_group_rotations
from splittune.codec.calibrated.row_kernels import add_low_rank_matrix, compute_row_energies, divide_rows
from splittune.codec.calibrated.shrinkage import apply_class_gains, fit_class_gains
from splittune.codec.calibrated.step_coder import CalibratedStepCoder
from splittune.codec.entropy.coder import SymbolReader, SymbolWriter
from splittune.codec.half_precision import load_half_precision_kernels
from splittune.codec.interface import (
    AdapterCodec,
    CodecInputs,
    CodecProvider,
    ProgressCallback,
    StepContext,
)
from splittune.codec.products import Products
from splittune.config.codec import CodecSettings
from splittune.processes import release_free_memory

if TYPE_CHECKING:
    from splittune.model.spec import ModelSpec

_MIN_BFLOAT16_ERROR_BOUND = 0.05
"""A bfloat16 product has an error of about 0.003, which under a tighter bound would cost traffic."""
_PROFILES = weakref.WeakValueDictionary[tuple[bytes, int, Products], Profile]()
"""A shard's runs of one model share their expanded bases."""


class CalibratedCodec:
    def __init__(self, inputs: CodecInputs) -> None:
        self._settings = inputs.settings
        self._profile = _load_profile(inputs)
        self._epoch_count = inputs.epoch_count
        self.adapters = inputs.adapters
        _compile_kernels()
        load_half_precision_kernels(inputs.spec.hidden_size)
        release_free_memory()

    def prepare_phone(self) -> None:
        activation, hidden, head_gradient, cut_gradient = self._profile.bases.values()
        _ = activation.analysis, activation.synthesis
        _ = hidden.synthesis, head_gradient.analysis, cut_gradient.synthesis
        release_free_memory()

    def open_step(self, context: StepContext) -> CalibratedStepCoder:
        return CalibratedStepCoder(context, self._profile, self._settings, self._epoch_count)


def _load_profile(inputs: CodecInputs) -> Profile:
    products = _select_products(inputs)
    if inputs.compute is None:
        return parse_profile(inputs.profile, inputs.spec.hidden_size, products)
    key = (hashlib.sha256(inputs.profile).digest(), inputs.spec.hidden_size, products)
    return _PROFILES.get(key) or _PROFILES.setdefault(
        key, parse_profile(inputs.profile, inputs.spec.hidden_size, products)
    )


def _select_products(inputs: CodecInputs) -> Products:
    products = inputs.products
    # oneDNN compiles a kernel for each shape, which takes longer than a narrow model's product.
    if inputs.compute is not None and not inputs.spec.architecture.is_narrow:
        # Imported here because a phone has no torch.
        from splittune.codec.torch_products import select_torch_products

        products = select_torch_products(inputs.compute)
    return products.require_float32() if inputs.settings.error_bound < _MIN_BFLOAT16_ERROR_BOUND else products


def _compile_kernels() -> None:
    """Load every numba kernel now, so that forked phones share the machine code."""
    random_generator = np.random.default_rng(0)
    matrix = 4 * random_generator.standard_normal((4, 16), np.float32)
    for subtrahend in (None, matrix):
        compute_row_energies(matrix, subtrahend)
        divide_rows(matrix, subtrahend, np.arange(4), np.ones(4, np.float32), 1.0)
    add_low_rank_matrix(matrix, np.zeros((4, 4), np.float32), matrix.copy())
    select_prediction(matrix, 1.0, RowDictionary([build_page(matrix, np.arange(4))], 16), groups_rows=True)
    build_group_rotations(np.arange(4))
    adapter_codec, weights = LatticeAdapterCodec([(4, 16), (16, 4)]), np.resize(matrix, 2 * matrix.size)
    adapter_codec.encode_gradient(weights, random_generator)
    adapter_codec.encode_sync(adapter_codec.quantize(weights, None), None)
    writer = SymbolWriter()
    code = encode_matrix(matrix, random_generator, is_unbiased=True, rotates_rows=True)
    apply_class_gains(matrix, code, fit_class_gains(matrix, matrix, code))
    code.classes.compute_row_factors()
    write_matrix_code(writer, code)
    decode_matrix(read_matrix_code(SymbolReader(writer.finish()), *matrix.shape))


def _create_adapter_codec(settings: CodecSettings, spec: "ModelSpec") -> AdapterCodec:
    targets = settings.calibrated
    noise_ratio = targets.adapter_gradient_noise**2
    return LatticeAdapterCodec(spec.phone_layout.shapes, noise_ratio, targets.adapter_weight_error)


def _build_profile(settings: CodecSettings, spec: "ModelSpec", on_progress: ProgressCallback) -> bytes:
    # Imported here because a phone never calibrates.
    from splittune.codec.calibrated.calibration import load_or_build_profile

    return load_or_build_profile(settings.calibrated, spec, on_progress)


PROVIDER = CodecProvider(
    create_codec=CalibratedCodec,
    create_adapter_codec=_create_adapter_codec,
    build_profile=_build_profile,
    compile_kernels=_compile_kernels,
)
