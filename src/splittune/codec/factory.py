"""Constructs the codec that a run's settings name."""

from collections.abc import Callable

from splittune.codec.interface import Codec
from splittune.codec.uncompressed import UncompressedCodec
from splittune.config.calibrated import ADAPTER_GRADIENT_NOISE_RATIO, compute_width_factor
from splittune.config.codec import CodecSettings
from splittune.config.model import ComputeSettings
from splittune.config.training import TrainingSettings
from splittune.model.backend import select_backend
from splittune.model.spec import ModelSpec


def build_profile(
    settings: CodecSettings, spec: ModelSpec, on_progress: Callable[[str, float], None]
) -> bytes:
    """Return the codec profile, which ships with the base weights. It is empty if the codec needs none."""
    if settings.name != "calibrated":
        return b""
    # Imported here because a phone never calibrates.
    from splittune.codec.calibrated.calibration import load_or_build_profile

    return load_or_build_profile(settings.calibrated, spec, on_progress)


def create_codec(
    settings: CodecSettings,
    spec: ModelSpec,
    profile: bytes,
    training: TrainingSettings,
    compute: ComputeSettings | None = None,
) -> Codec:
    """`compute` gives the device and the precision of the codec's matrix products."""
    adapter_value_count = spec.phone_layout.value_count
    if settings.name == "calibrated":
        # Imported here because numba takes time and memory that `none` does not need.
        from splittune.codec.calibrated.codec import CalibratedCodec
        from splittune.codec.calibrated.products import PLAIN_BACKEND
        from splittune.codec.lattice_adapters import LatticeAdapterCodec

        return CalibratedCodec(
            settings,
            spec.hidden_size,
            profile,
            training.epochs,
            LatticeAdapterCodec(
                spec.phone_layout.shapes,
                ADAPTER_GRADIENT_NOISE_RATIO * compute_width_factor(spec.hidden_size),
            ),
            PLAIN_BACKEND if spec.architecture.is_narrow else select_backend(compute or ComputeSettings()),
        )
    if settings.name == "svd":
        from splittune.codec.svd import SvdCodec

        return SvdCodec(settings, spec.hidden_size, spec.settings.lora_rank, adapter_value_count)
    return UncompressedCodec(spec.hidden_size, adapter_value_count)
