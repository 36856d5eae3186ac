"""Constructs the codec that a run's settings name.

A codec's module is imported on first use, because its kernels take time and memory to load.
"""

from typing import TYPE_CHECKING

from splittune.codec.interface import AdapterCodec, Codec, CodecInputs, CodecProvider, ProgressCallback
from splittune.codec.products import NUMPY_PRODUCTS, Products
from splittune.config.codec import CodecSettings, find_codec_entry_point
from splittune.config.model import ComputeSettings
from splittune.config.training import TrainingSettings

if TYPE_CHECKING:
    from splittune.model.spec import ModelSpec


def _load_provider(settings: CodecSettings) -> CodecProvider:
    return find_codec_entry_point(settings.name).load()


def build_profile(settings: CodecSettings, spec: "ModelSpec", on_progress: ProgressCallback) -> bytes:
    """Return the codec profile, which ships with the base weights. It is empty if the codec needs none."""
    provider = _load_provider(settings)
    return provider.build_profile(settings, spec, on_progress) if provider.build_profile else b""


def create_adapter_codec(settings: CodecSettings, spec: "ModelSpec") -> AdapterCodec:
    """Return `Codec.adapters` alone, which needs no profile."""
    return _load_provider(settings).create_adapter_codec(settings, spec)


def create_codec(
    settings: CodecSettings,
    spec: "ModelSpec",
    profile: bytes,
    training: TrainingSettings,
    compute: ComputeSettings | None = None,
    products: Products = NUMPY_PRODUCTS,
) -> Codec:
    """With `compute`, large matrix products run in torch, on its device and in its precision."""
    inputs = CodecInputs(
        settings=settings,
        spec=spec,
        profile=profile,
        epoch_count=training.epochs,
        compute=compute,
        products=products,
        adapters=create_adapter_codec(settings, spec),
    )
    return _load_provider(settings).create_codec(inputs)
