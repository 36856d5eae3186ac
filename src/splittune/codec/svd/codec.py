"""Codec `svd`: a 16-bit first visit, then quantized truncated SVD factors of the batch's stacked residual.

A residual payload is the BOS row at 16 bits, then the stream of `write_residual`. Truncation is a bias, which
training does not average out, so every sample of a gradient has a dithered remainder and is unbiased.
"""

import numpy as np

from splittune.codec.dither import SEED_BYTES
from splittune.codec.error_bound import BOUND_MARGIN, compute_sample_errors, require_finite
from splittune.codec.frames import build_frame, pack_link, split_frame, unpack_link
from splittune.codec.half_precision import (
    count_half_precision_bytes,
    decode_half_precision,
    encode_half_precision,
    load_half_precision_kernels,
)
from splittune.codec.interface import AdapterCodec, CodecProvider, StepContext, TensorKind
from splittune.codec.svd.residual import apply_residual, fit_residual, read_residual, write_residual
from splittune.codec.uncompressed import UncompressedStepCoder, create_half_precision_adapter_codec
from splittune.config.codec import CodecSettings
from splittune.errors import FrameError

_GRADIENT_KINDS = (TensorKind.HEAD_GRADIENT, TensorKind.CUT_GRADIENT)
_MAX_RANK_MULTIPLE = 4
"""The rank may rise to this multiple of the predicted one: 2r for activations, and 4r for gradients."""


class SvdStepCoder(UncompressedStepCoder):
    """A link holds the four frames of a visit. The reference is their replay from the last keyframe."""

    def __init__(
        self, context: StepContext, hidden_size: int, settings: CodecSettings, lora_rank: int
    ) -> None:
        super().__init__(context, hidden_size)
        self._lora_rank = lora_rank
        self._error_bounds = {
            TensorKind.CUT_ACTIVATION: min(settings.error_bound, settings.svd.activation_error_bound),
            TensorKind.FINAL_HIDDEN: settings.svd.hidden_error_bound,
            **dict.fromkeys(_GRADIENT_KINDS, settings.svd.gradient_error_bound),
        }

    def encode_payload(self, kind: TensorKind, tensor: np.ndarray) -> tuple[bytes, np.ndarray | None, bool]:
        if self.context.reference.version:
            layout = self.context.layout
            error_bound = self._error_bounds[kind]
            base = self._replay_reference(kind)
            is_gradient = kind in _GRADIENT_KINDS
            max_rank = _MAX_RANK_MULTIPLE * self._lora_rank * (4 if is_gradient else 2)
            dither_seed = self.context.random_generator.bytes(SEED_BYTES) if is_gradient else b""
            residual = fit_residual(tensor, base, layout, error_bound, max_rank, dither_seed)
            if residual is not None:
                bos_payload = encode_half_precision(tensor[:1])
                payload = bos_payload + write_residual(residual)
                bos_row = decode_half_precision(bos_payload, 1, self.shape[1])
                decoded = apply_residual(base, bos_row, residual, layout)
                keyframe_bytes = len(build_frame(kind, b"")) + count_half_precision_bytes(*self.shape)
                if (
                    len(build_frame(kind, payload, self.context.reference)) < keyframe_bytes
                    and compute_sample_errors(decoded, tensor, layout).max() <= error_bound * BOUND_MARGIN
                ):
                    return payload, decoded, False
        return super().encode_payload(kind, tensor)

    def decode_payload(self, kind: TensorKind, payload: bytes, is_keyframe: bool) -> np.ndarray:
        if is_keyframe:
            return decode_half_precision(payload, *self.shape)
        tensor = self._decode_residual(self._replay_reference(kind), payload)
        require_finite(tensor, f"the decoded {kind.name}")
        return tensor

    def build_link(self) -> tuple[bytes, bytes]:
        return pack_link([self.frames[kind] for kind in TensorKind]), b""

    def _decode_residual(self, base: np.ndarray, payload: bytes) -> np.ndarray:
        layout = self.context.layout
        hidden_size = self.shape[1]
        bos_bytes = count_half_precision_bytes(1, hidden_size)
        bos_row = decode_half_precision(payload[:bos_bytes], 1, hidden_size)
        return apply_residual(base, bos_row, read_residual(payload[bos_bytes:], layout, hidden_size), layout)

    def _replay_reference(self, kind: TensorKind) -> np.ndarray:
        residual_payloads: list[bytes] = []
        for link in reversed(self.context.reference.links):
            header, payload = split_frame(unpack_link(link)[kind], kind)
            if header.is_keyframe:
                tensor = decode_half_precision(payload, *self.shape)
                for residual_payload in reversed(residual_payloads):
                    tensor = self._decode_residual(tensor, residual_payload)
                return tensor
            residual_payloads.append(payload)
        raise FrameError(f"the reference has no {kind.name} keyframe")


class SvdCodec:
    def __init__(
        self, settings: CodecSettings, hidden_size: int, lora_rank: int, adapters: AdapterCodec
    ) -> None:
        self._settings = settings
        self._hidden_size = hidden_size
        self._lora_rank = lora_rank
        self.adapters = adapters
        load_half_precision_kernels(hidden_size)

    def prepare_phone(self) -> None:
        pass

    def open_step(self, context: StepContext) -> SvdStepCoder:
        return SvdStepCoder(context, self._hidden_size, self._settings, self._lora_rank)


PROVIDER = CodecProvider(
    create_codec=lambda inputs: SvdCodec(
        inputs.settings, inputs.spec.hidden_size, inputs.spec.settings.lora_rank, inputs.adapters
    ),
    create_adapter_codec=create_half_precision_adapter_codec,
)
