"""Codec `none`, the baseline: every tensor and adapter at 16 bits a value."""

from typing import TYPE_CHECKING

import numpy as np

from splittune.codec.frames import AdapterKind, build_frame, open_frame
from splittune.codec.half_precision import (
    decode_half_precision,
    encode_half_precision,
    load_half_precision_kernels,
)
from splittune.codec.interface import AdapterCodec, CodecProvider, StepContext, TensorKind
from splittune.codec.step_coder import FourTensorCoder
from splittune.config.codec import CodecSettings
from splittune.config.training import NOMINAL_STEP_TOKEN_COUNT
from splittune.errors import FrameError

if TYPE_CHECKING:
    from splittune.model.spec import ModelSpec


class HalfPrecisionAdapterCodec:
    """The canonical form is a 16-bit payload of one row. A sync is that payload, or empty if unchanged."""

    def __init__(self, value_count: int) -> None:
        self._value_count = value_count

    def encode_gradient(
        self,
        gradient: np.ndarray,
        random_generator: np.random.Generator,
        token_count: int = NOMINAL_STEP_TOKEN_COUNT,
    ) -> bytes:
        return build_frame(AdapterKind.ADAPTER_GRADIENT, encode_half_precision(gradient[None]))

    def decode_gradient(self, frame: bytes) -> np.ndarray:
        return self.dequantize(open_frame(frame, AdapterKind.ADAPTER_GRADIENT)[1])

    def quantize(self, weights: np.ndarray, previous: bytes | None) -> bytes:
        return encode_half_precision(weights[None])

    def dequantize(self, canonical: bytes) -> np.ndarray:
        return decode_half_precision(canonical, 1, self._value_count)[0]

    def encode_sync(self, canonical: bytes, base: bytes | None) -> bytes:
        return build_frame(AdapterKind.ADAPTER_SYNC, b"" if canonical == base else canonical)

    def decode_sync(self, frame: bytes, base: bytes | None) -> bytes:
        canonical = open_frame(frame, AdapterKind.ADAPTER_SYNC)[1] or base
        if canonical is None:
            raise FrameError("the ADAPTER_SYNC frame is empty, but the decoder holds no base version")
        self.dequantize(canonical)  # Validates the size and the values.
        return canonical


class UncompressedStepCoder(FourTensorCoder):
    def encode_payload(self, kind: TensorKind, tensor: np.ndarray) -> tuple[bytes, np.ndarray | None, bool]:
        payload = encode_half_precision(tensor)
        decoded = decode_half_precision(payload, *self.shape) if kind == TensorKind.CUT_ACTIVATION else None
        return payload, decoded, True

    def decode_payload(self, kind: TensorKind, payload: bytes, is_keyframe: bool) -> np.ndarray:
        return decode_half_precision(payload, *self.shape)


class UncompressedCodec:
    def __init__(self, hidden_size: int, adapters: AdapterCodec) -> None:
        self._hidden_size = hidden_size
        self.adapters = adapters
        load_half_precision_kernels(hidden_size)

    def prepare_phone(self) -> None:
        pass

    def open_step(self, context: StepContext) -> UncompressedStepCoder:
        return UncompressedStepCoder(context, self._hidden_size)


def create_half_precision_adapter_codec(settings: CodecSettings, spec: "ModelSpec") -> AdapterCodec:
    return HalfPrecisionAdapterCodec(spec.phone_layout.value_count)


PROVIDER = CodecProvider(
    create_codec=lambda inputs: UncompressedCodec(inputs.spec.hidden_size, inputs.adapters),
    create_adapter_codec=create_half_precision_adapter_codec,
)
