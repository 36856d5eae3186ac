"""The coding of one attempt on a shard. Every method blocks."""

from typing import NamedTuple

import numpy as np

from splittune.codec.interface import Codec, LabelTerm, Reference, StepCoder, StepContext, TensorKind
from splittune.errors import FrameError
from splittune.model.batch import BatchLayout
from splittune.training.head_correction import scale_bos_row
from splittune.training.plausibility import GradientSample, sample_head_gradient

WARM_UP_LAYOUT = BatchLayout((15,) * 4)


class DecodedInputs(NamedTuple):
    label_term: np.ndarray
    gradient_sample: GradientSample | None
    """Of a head gradient that this attempt received. The gradient pass tests it."""
    is_plausible: bool
    """False if an earlier visit's head gradient failed that test."""


class EncodedReply(NamedTuple):
    cut_gradient_frame: bytes
    link: tuple[bytes, bytes] | None
    """What the attempt adds to the batch's reference."""
    page: tuple[bytes, ...]


class ShardCoder:
    """Its methods are in the order of their calls. Only `decode_hidden` may be repeated."""

    def __init__(self, coder: StepCoder) -> None:
        self._coder = coder
        self._new_label_term: np.ndarray | None = None

    def decode_activation(self, frame: bytes) -> tuple[np.ndarray, bool]:
        """Also return whether the attempt exchanges the head tensors."""
        return self._coder.decode(TensorKind.CUT_ACTIVATION, frame), self._coder.exchanges_head_tensors

    def decode_forward_request(self, frame: bytes) -> tuple[np.ndarray, DecodedInputs | None]:
        """Return the activation, and the result of `decode_inputs` unless that needs the head tensors."""
        activation, exchanges_head_tensors = self.decode_activation(frame)
        return activation, None if exchanges_head_tensors else self.decode_inputs(None, None)

    def encode_hidden(self, final_hidden: np.ndarray) -> bytes:
        return self._coder.encode(TensorKind.FINAL_HIDDEN, final_hidden)

    def decode_hidden(self) -> np.ndarray:
        """Return the final hidden state as the phone receives it."""
        return self._coder.decode_latest(TensorKind.FINAL_HIDDEN)

    def decode_inputs(
        self, head_gradient_frame: bytes | None, expected_rows: np.ndarray | None
    ) -> DecodedInputs:
        """Return the label term `g - e(h')`, which does not depend on the adapters. Raises FrameError.

        `expected_rows` are those of the phone's head at `decode_hidden`, and are overwritten. Both arguments
        are None if the attempt exchanges no head tensors.
        """
        if (head_gradient_frame is None) == self._coder.exchanges_head_tensors:
            is_missing = head_gradient_frame is None
            problem = "is missing" if is_missing else "is not expected, since the reference holds one"
            raise FrameError(f"the HEAD_GRADIENT frame {problem}")
        if head_gradient_frame is None:
            rows, is_plausible = self._coder.load_label_term()
            return DecodedInputs(rows, None, is_plausible)
        gradient = self._coder.decode(TensorKind.HEAD_GRADIENT, head_gradient_frame)
        cancelled_rows = scale_bos_row(expected_rows, self._coder.context.layout)
        self._new_label_term = gradient - cancelled_rows
        return DecodedInputs(self._new_label_term, sample_head_gradient(gradient, cancelled_rows), True)

    def encode_reply(self, cut_gradient: np.ndarray, is_plausible: bool) -> EncodedReply:
        coder = self._coder
        if self._new_label_term is not None:
            coder.store_label_term(LabelTerm(self._new_label_term, is_plausible))
        frame = coder.encode(TensorKind.CUT_GRADIENT, cut_gradient) if len(cut_gradient) else b""
        return EncodedReply(frame, coder.build_link(), coder.build_page())


def warm_up_codec(codec: Codec, hidden_size: int) -> None:
    """Code a first visit of random rows, so that the codec builds what it builds on first use."""
    generator = np.random.default_rng(0)
    rows = generator.standard_normal((WARM_UP_LAYOUT.row_count, hidden_size), np.float32)
    context = StepContext(
        layout=WARM_UP_LAYOUT, reference=Reference(), epoch_index=0, random_generator=generator
    )
    phone, shard = codec.open_step(context), ShardCoder(codec.open_step(context))
    shard.decode_activation(phone.encode(TensorKind.CUT_ACTIVATION, rows))
    phone.decode(TensorKind.FINAL_HIDDEN, shard.encode_hidden(rows))
    shard.decode_inputs(phone.encode(TensorKind.HEAD_GRADIENT, rows), shard.decode_hidden())
    shard.encode_reply(rows, True)
