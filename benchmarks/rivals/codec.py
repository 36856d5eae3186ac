"""A `Codec` made of one scheme for each tensor.

Rivals get splittune's framing, shared BOS row and compressed adapters, so that only the schemes differ.
"""

import io
from dataclasses import dataclass

import numpy as np
import torch

from benchmarks.rivals.schemes import Scheme
from splittune.codec.calibrated.codec import PROVIDER as CALIBRATED_PROVIDER
from splittune.codec.frames import pack_link, split_frame, unpack_link
from splittune.codec.interface import AdapterCodec, CodecProvider, StepContext, TensorKind
from splittune.codec.step_coder import FourTensorCoder


@dataclass(frozen=True)
class Rival:
    family: str
    schemes: tuple[Scheme, Scheme, Scheme, Scheme]
    """In `TensorKind` order."""


class RivalStepCoder(FourTensorCoder):
    def __init__(self, context: StepContext, hidden_size: int, rival: Rival) -> None:
        super().__init__(context, hidden_size)
        self._schemes = rival.schemes

    def encode_payload(self, kind: TensorKind, tensor: np.ndarray) -> tuple[bytes, np.ndarray, bool]:
        base = self._replay_reference(kind)
        payload = self._schemes[kind].encode(torch.from_numpy(tensor), base, self.context)
        return payload, self._apply_payload(kind, payload, base).numpy(), base is None

    def decode_payload(self, kind: TensorKind, payload: bytes, is_keyframe: bool) -> np.ndarray:
        return self._apply_payload(
            kind, payload, None if is_keyframe else self._replay_reference(kind)
        ).numpy()

    def build_link(self) -> tuple[bytes, bytes] | None:
        frames = [self.frames[kind] if self._schemes[kind].uses_reference else b"" for kind in TensorKind]
        return (pack_link(frames), b"") if any(frames) else None

    def _apply_payload(self, kind: TensorKind, payload: bytes, base: torch.Tensor | None) -> torch.Tensor:
        return self._schemes[kind].decode(io.BytesIO(payload), self.shape, base, self.context)

    def _replay_reference(self, kind: TensorKind) -> torch.Tensor | None:
        base = None
        if self._schemes[kind].uses_reference:
            for link in self.context.reference.links:
                base = self._apply_payload(kind, split_frame(unpack_link(link)[kind], kind)[1], base)
        return base


@dataclass(frozen=True)
class RivalCodec:
    rival: Rival
    hidden_size: int
    adapters: AdapterCodec

    def prepare_phone(self) -> None:
        pass

    def open_step(self, context: StepContext) -> RivalStepCoder:
        return RivalStepCoder(context, self.hidden_size, self.rival)


def build_provider(rival: Rival) -> CodecProvider:
    return CodecProvider(
        create_codec=lambda inputs: RivalCodec(rival, inputs.spec.hidden_size, inputs.adapters),
        create_adapter_codec=CALIBRATED_PROVIDER.create_adapter_codec,
    )
