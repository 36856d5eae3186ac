"""The parts of a `StepCoder` that codecs share."""

import abc

import numpy as np

from splittune.codec.error_bound import compute_sample_errors, require_finite
from splittune.codec.frames import build_frame, open_frame
from splittune.codec.interface import Dictionary, LabelTerm, StepContext, TensorKind


class FramingCoder(abc.ABC):
    """Adds the frame header and the checks around a subclass's payloads."""

    def __init__(self, context: StepContext, hidden_size: int) -> None:
        self.context = context
        self.shape = (context.layout.row_count, hidden_size)
        self.max_activation_error = 0.0
        self.frames: dict[TensorKind, bytes] = {}

    @abc.abstractmethod
    def encode_payload(
        self, kind: TensorKind, tensor: np.ndarray
    ) -> tuple[bytes, np.ndarray | float | None, bool]:
        """Return the payload, the tensor that it decodes to, and whether it is a keyframe.

        The decoded tensor is required for the cut activation only. An upper bound on the relative error of
        its samples may replace it.
        """

    @abc.abstractmethod
    def decode_payload(self, kind: TensorKind, payload: bytes, is_keyframe: bool) -> np.ndarray: ...

    def get_dictionary(self, kind: TensorKind) -> Dictionary | None:
        """Return the dictionary that a keyframe of `kind` names in this attempt."""
        return None

    @np.errstate(all="ignore")
    def encode(self, kind: TensorKind, tensor: np.ndarray) -> bytes:
        assert tensor.shape == self.shape, f"{kind.name} has shape {tensor.shape}; expected {self.shape}"
        assert tensor.dtype == np.float32, f"{kind.name} has dtype {tensor.dtype}; expected float32"
        tensor = np.ascontiguousarray(tensor)
        require_finite(tensor, kind.name)
        payload, decoded, is_keyframe = self.encode_payload(kind, tensor)
        if kind == TensorKind.CUT_ACTIVATION:
            assert decoded is not None
            if isinstance(decoded, np.ndarray):
                decoded = compute_sample_errors(decoded, tensor, self.context.layout).max()
            self.max_activation_error = float(decoded)
        source = self.get_dictionary(kind) if is_keyframe else self.context.reference
        self.frames[kind] = build_frame(kind, payload, source)
        return self.frames[kind]

    @np.errstate(all="ignore")
    def decode(self, kind: TensorKind, frame: bytes) -> np.ndarray:
        header, payload = open_frame(frame, kind, self.context.reference, self.get_dictionary(kind))
        tensor = self.decode_payload(kind, payload, header.is_keyframe)
        self.frames[kind] = frame
        return tensor

    def decode_latest(self, kind: TensorKind) -> np.ndarray:
        return self.decode(kind, self.frames[kind])


class FourTensorCoder(FramingCoder):
    """For codecs that send all four tensors in every attempt."""

    exchanges_head_tensors = True

    def store_label_term(self, term: LabelTerm) -> None:
        pass

    def load_label_term(self) -> LabelTerm:
        raise AssertionError("every attempt exchanges the head tensors")

    def build_page(self) -> tuple[bytes, ...]:
        return ()

    def build_link(self) -> tuple[bytes, bytes] | None:
        return None
