"""What phones, shards and aggregators require of a codec.

Tensors are float32 NumPy arrays. A codec never mutates an argument, and the caller owns each result.
"""

import enum
from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING, ClassVar, NamedTuple, Protocol

import numpy as np

from splittune.codec.products import NUMPY_PRODUCTS, Products
from splittune.config.codec import CodecSettings
from splittune.config.model import ComputeSettings
from splittune.config.training import NOMINAL_STEP_TOKEN_COUNT
from splittune.model.batch_layout import BatchLayout

if TYPE_CHECKING:
    from splittune.model.spec import ModelSpec

ProgressCallback = Callable[[str, float], None]
"""Receives the name of a task and its completed fraction."""


class TensorKind(enum.IntEnum):
    """The four tensors of a step, in the order in which they cross the link."""

    CUT_ACTIVATION = 0
    FINAL_HIDDEN = 1
    HEAD_GRADIENT = 2
    CUT_GRADIENT = 3


@dataclass(frozen=True)
class Reference:
    """What one side holds from earlier visits of a batch."""

    links: tuple[bytes, ...] = ()
    """One link for each acknowledged visit since the last refresh, identical on both sides."""
    digest: bytes = b""
    """Hash chain over `links`, bound to the run, codec profile, phone and batch."""
    derived: bytes = b""
    """What only this side keeps of the first visit. It is never sent."""

    @property
    def version(self) -> int:
        return len(self.links)


@dataclass(frozen=True)
class Dictionary:
    """What both sides hold of the phone's other batches, from which a first visit may be predicted."""

    pages: tuple[tuple[bytes, ...], ...]
    """Results of `StepCoder.build_page`, the oldest first."""
    digest: bytes
    """Covers `pages` and `merges_pages`, and is bound to the run, codec profile, phone and batch."""
    merges_pages: bool = False
    """Whether this attempt's page also holds `pages`, which it then replaces."""
    version: ClassVar[int] = 0
    """The reference version in a frame that names a dictionary."""


class LabelTerm(NamedTuple):
    """The part of a batch's head gradient that is equal in all visits (see `head_correction`)."""

    rows: np.ndarray
    is_plausible: bool


@dataclass(frozen=True, kw_only=True)
class StepContext:
    """Inputs of one attempt. `layout`, `reference` and `dictionary` must be equal on both sides."""

    layout: BatchLayout
    reference: Reference
    epoch_index: int
    random_generator: np.random.Generator
    dictionary: Dictionary | None = None
    """Only with an empty `reference`. If None, the attempt builds no page."""
    run_progress: float = 0.0
    """The completed fraction of the schedule of the phone's adapters, from 0 to 1. Only encoders read it."""
    gradient_noise_factor: float = 1.0
    """The factor on the gradients' noise energy that the run's size allows. Only encoders read it."""
    sends_cut_gradient: bool = True
    """False once the phone's adapters have completed their schedule. Only the shard reads it."""


class StepCoder(Protocol):
    """Codes the tensors of one attempt on one side, in `TensorKind` order. It never mutates the reference."""

    @property
    def context(self) -> StepContext: ...

    @property
    def exchanges_head_tensors(self) -> bool:
        """False if the final hidden state and the head gradient are not sent in this attempt."""

    @property
    def max_activation_error(self) -> float:
        """Largest relative error of a sample in the encoded cut activation, or an upper bound on it."""

    def encode(self, kind: TensorKind, tensor: np.ndarray) -> bytes:
        """Return the frame of a float32 [row_count, hidden_size] tensor. Raises FrameError if not finite."""

    def decode(self, kind: TensorKind, frame: bytes) -> np.ndarray:
        """Return the tensor of a frame. Raises ReferenceMismatchError or FrameError."""

    def decode_latest(self, kind: TensorKind) -> np.ndarray:
        """Decode this attempt's frame of `kind` again."""

    def store_label_term(self, term: LabelTerm) -> None:
        """Keep `term` in `Reference.derived`, with less noise than the head gradient that was just decoded.

        A codec that exchanges the head tensors in every attempt keeps nothing.
        """

    def load_label_term(self) -> LabelTerm:
        """Return what the first visit stored. Called only if the attempt exchanges no head tensors."""

    def build_page(self) -> tuple[bytes, ...]:
        """Return what this attempt adds to the phone's dictionary, which may be nothing."""

    def build_link(self) -> tuple[bytes, bytes] | None:
        """Return this visit's link and the new `Reference.derived`, or None if no reference is kept."""


class AdapterCodec(Protocol):
    """Codes the phone's adapters and their gradient, each a flat float32 vector."""

    def encode_gradient(
        self,
        gradient: np.ndarray,
        random_generator: np.random.Generator,
        token_count: int = NOMINAL_STEP_TOKEN_COUNT,
    ) -> bytes:
        """Return a gradient's frame. `token_count` is its tokens over `StepContext.gradient_noise_factor`."""

    def decode_gradient(self, frame: bytes) -> np.ndarray: ...

    def quantize(self, weights: np.ndarray, previous: bytes | None) -> bytes:
        """Return a version's canonical form for phones, given that of the previous version."""

    def dequantize(self, canonical: bytes) -> np.ndarray: ...

    def encode_sync(self, canonical: bytes, base: bytes | None) -> bytes:
        """Return a frame that turns the canonical form `base`, of any older version, into `canonical`."""

    def decode_sync(self, frame: bytes, base: bytes | None) -> bytes:
        """Return exactly the canonical form that `encode_sync` was given."""


class Codec(Protocol):
    """Stateless and safe to share between threads."""

    @property
    def adapters(self) -> AdapterCodec: ...

    def prepare_phone(self) -> None:
        """Compute now what a phone's steps would compute on first use, so that forked phones share it."""

    def open_step(self, context: StepContext) -> StepCoder: ...


@dataclass(frozen=True, kw_only=True)
class CodecInputs:
    settings: CodecSettings
    spec: "ModelSpec"
    profile: bytes
    epoch_count: int
    compute: ComputeSettings | None
    """None on a phone, where a codec must not import torch."""
    adapters: AdapterCodec
    products: Products = NUMPY_PRODUCTS
    """For the large matrix products, unless `compute` selects torch."""


@dataclass(frozen=True, kw_only=True)
class CodecProvider:
    """The object that a codec's entry point names."""

    create_codec: Callable[[CodecInputs], Codec]
    create_adapter_codec: Callable[[CodecSettings, "ModelSpec"], AdapterCodec]
    build_profile: Callable[[CodecSettings, "ModelSpec", ProgressCallback], bytes] | None = None
    compile_kernels: Callable[[], None] | None = None
    """Fills numba's cache. It needs no profile, so it can run during `build_profile`."""
