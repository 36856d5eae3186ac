"""A phone that computes nothing and sends recorded frames, so that a few cores can saturate a fast shard.

The phone's protocol code, references and adapter synchronization are real, and so is all of the shard's work.
"""

import gc
from dataclasses import dataclass, replace
from types import SimpleNamespace

import numpy as np
import torch

from splittune.codec.frames import build_frame, pack_link, split_frame
from splittune.codec.interface import Codec, Reference, StepContext, TensorKind
from splittune.model.adapters import initialize_adapters
from splittune.model.batch import build_token_batch
from splittune.model.parts import PhoneModel, ShardModel
from splittune.phone.runtime import PhoneRuntime
from splittune.references.chain import extend_reference
from splittune.simulation.fleet import Fleet
from splittune.training.step import run_step


@dataclass(frozen=True, kw_only=True)
class RecordedVisit:
    activation: np.ndarray
    activation_frame: bytes
    head_gradient_frame: bytes | None
    adapter_gradient_frame: bytes
    extends_reference: bool


def record_visits(
    phone: PhoneModel, shard: ShardModel, codec: Codec, samples: list[list[int]], epoch_count: int
) -> list[RecordedVisit]:
    """Train on one batch through the real codec, with one Adam step for each visit."""
    batch = build_token_batch(samples)
    weights = initialize_adapters(phone.spec, 0)
    phone_adapters, shard_adapters = weights.tensor_split([phone.spec.phone_layout.value_count])
    optimizer = torch.optim.Adam([weights], lr=1e-3)
    random_generator = np.random.default_rng(0)
    reference = Reference()
    visits = []
    for epoch_index in range(epoch_count):
        context = StepContext(
            layout=batch.layout,
            reference=reference,
            epoch_index=epoch_index,
            run_progress=(epoch_index + 0.5) / epoch_count,
            random_generator=random_generator,
        )
        shard_coder = codec.open_step(context)
        result = run_step(
            batch,
            phone_model=phone,
            shard_model=shard,
            phone_coder=codec.open_step(context),
            shard_coder=shard_coder,
            phone_adapters=phone_adapters,
            shard_adapters=shard_adapters,
        )
        link = shard_coder.build_link()
        visits.append(
            RecordedVisit(
                activation=phone.compute_output(batch, phone_adapters).numpy().copy(),
                activation_frame=result.frames[TensorKind.CUT_ACTIVATION],
                head_gradient_frame=result.frames.get(TensorKind.HEAD_GRADIENT),
                adapter_gradient_frame=codec.adapters.encode_gradient(
                    result.phone_gradient.numpy(), random_generator
                ),
                extends_reference=link is not None,
            )
        )
        weights.grad = torch.cat([result.phone_gradient, result.shard_gradient])
        optimizer.step()
        if link is not None:
            reference = extend_reference(reference, *link)
    return visits


class _ReplayedCoder:
    """Builds links like the `calibrated` codec: a visit's cut activation and cut gradient."""

    max_activation_error = 0.0

    def __init__(self, visit: RecordedVisit, reference: Reference) -> None:
        self.exchanges_head_tensors = visit.head_gradient_frame is not None
        self._visit = visit
        self._reference = reference
        self._frames = {TensorKind.CUT_ACTIVATION: b"", TensorKind.CUT_GRADIENT: b""}

    def encode(self, kind: TensorKind, tensor: np.ndarray) -> bytes:
        is_activation = kind == TensorKind.CUT_ACTIVATION
        frame = self._visit.activation_frame if is_activation else self._visit.head_gradient_frame
        if self._visit.extends_reference:
            header, payload = split_frame(frame, kind)
            frame = build_frame(kind, payload, None if header.is_keyframe else self._reference)
        self._frames[kind] = frame
        return frame

    def decode(self, kind: TensorKind, frame: bytes) -> np.ndarray:
        self._frames[kind] = frame
        # Not zero, or the phone would skip its backward pass.
        return np.ones(1, np.float32)

    def build_link(self) -> tuple[bytes, bytes] | None:
        frames = [self._frames[TensorKind.CUT_ACTIVATION], self._frames[TensorKind.CUT_GRADIENT]]
        return (pack_link(frames), b"") if self._visit.extends_reference else None


class ReplayedFleet(Fleet):
    def _prepare_fork(self) -> None:
        """A replayed phone has no model or tensor coder to warm up."""
        gc.freeze()


def replace_computation(runtime: PhoneRuntime, visits: list[RecordedVisit]) -> None:
    """Make every batch replay `visits`. It must have their layout, and its tokens are not used."""
    visit = visits[0]

    def open_step(context: StepContext) -> _ReplayedCoder:
        nonlocal visit
        visit = visits[context.reference.version]
        return _ReplayedCoder(visit, context.reference)

    def run_forward(*_: object) -> SimpleNamespace:
        """Follows `open_step` on the phone's compute thread."""
        return SimpleNamespace(output=visit.activation, backward=np.zeros_like)

    # Recorded frames name no dictionary, so the phone must offer none.
    codec = runtime.settings.codec
    calibrated = replace(codec.calibrated, predicts_rows=False)
    runtime.settings = replace(runtime.settings, codec=replace(codec, calibrated=calibrated))
    runtime.codec = SimpleNamespace(
        open_step=open_step,
        adapters=SimpleNamespace(
            decode_sync=runtime.codec.adapters.decode_sync,
            dequantize=lambda canonical: np.zeros(1, np.float32),
            encode_gradient=lambda *_: visit.adapter_gradient_frame,
        ),
    )
    runtime.model = SimpleNamespace(
        estimate_pass_bytes=lambda layout: 1,
        forward=run_forward,
        head=SimpleNamespace(compute_loss_gradient=lambda *_: (0.0, np.zeros(1, np.float32))),
    )
