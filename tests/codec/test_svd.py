import hashlib

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.codec.error_bound import compute_sample_errors
from splittune.codec.frames import build_frame, open_frame, read_frame_header
from splittune.codec.interface import Reference, StepContext, TensorKind
from splittune.codec.svd.codec import SvdCodec
from splittune.codec.uncompressed import HalfPrecisionAdapterCodec
from splittune.config.codec import CodecSettings, SvdSettings
from splittune.errors import ConfigurationError, FrameError, ReferenceMismatchError
from splittune.model.batch import BatchLayout

ACTIVATION = TensorKind.CUT_ACTIVATION
LORA_RANK = 2


class Batch:
    """Both ends of one batch's visits, with the same bound on every tensor."""

    def __init__(self, layout, hidden_size, error_bound=0.05):
        svd = SvdSettings(
            activation_error_bound=1, hidden_error_bound=error_bound, gradient_error_bound=error_bound
        )
        self.codec = SvdCodec(
            CodecSettings(name="svd", error_bound=error_bound, svd=svd),
            hidden_size,
            LORA_RANK,
            HalfPrecisionAdapterCodec(1),
        )
        self.layout = layout
        self.error_bound = error_bound
        self.reference = Reference()
        self.random_generator = np.random.default_rng(0)

    def open_step(self, reference=None):
        return self.codec.open_step(
            StepContext(
                layout=self.layout,
                reference=reference or self.reference,
                epoch_index=0,
                random_generator=self.random_generator,
            )
        )

    def visit(self, tensor):
        """Send `tensor` as all four kinds, check the bound, and return the activation frame."""
        encoder = self.open_step()
        decoder = self.open_step()
        frames = [encoder.encode(kind, tensor) for kind in TensorKind]
        for kind, frame in zip(TensorKind, frames, strict=True):
            max_error = compute_sample_errors(decoder.decode(kind, frame), tensor, self.layout).max()
            assert max_error <= self.error_bound
            assert kind != ACTIVATION or max_error == encoder.max_activation_error
        assert encoder.build_link() == decoder.build_link()
        link = encoder.build_link()[0]
        digest = hashlib.sha256(self.reference.digest + link).digest()
        self.reference = Reference((*self.reference.links, link), digest)
        return frames[ACTIVATION]


def draw_normal(random_generator, *shape):
    return random_generator.standard_normal(shape, np.float32)


@settings(derandomize=True, deadline=None, database=None, max_examples=120)
@given(
    row_counts=st.lists(st.sampled_from([1, 1, 2, 11, 40]), min_size=1, max_size=6),
    hidden_size=st.sampled_from([1, 8, 48]),
    error_bound=st.sampled_from([0.001, 0.02, 0.2, 1]),
    scale=st.sampled_from([0, 1e-42, 1e-20, 1, 1e25]),
    changes=st.lists(st.sampled_from(["none", "low_rank", "dense", "outlier", "zero", "shrink"]), max_size=3),
    seed=st.integers(0, 1000),
)
def test_bound_holds_and_no_frame_exceeds_a_keyframe(
    row_counts, hidden_size, error_bound, scale, changes, seed
):
    random_generator = np.random.default_rng(seed)
    batch = Batch(BatchLayout(tuple(row_counts)), hidden_size, error_bound)
    row_count = batch.layout.row_count
    tensor = draw_normal(random_generator, row_count, hidden_size)
    keyframe = batch.visit(tensor * scale)
    for change in changes:
        rows = batch.layout.get_sample_rows(random_generator.integers(len(row_counts)))
        if change == "low_rank":
            tensor += draw_normal(random_generator, row_count, 2) @ draw_normal(
                random_generator, 2, hidden_size
            )
        elif change == "dense":
            tensor += 0.3 * draw_normal(random_generator, row_count, hidden_size)
        elif change == "outlier":
            tensor[rows.start, 0] = 1e4
        elif change != "none":
            tensor[rows] *= 0 if change == "zero" else 1e-6
        assert len(batch.visit(tensor * scale)) <= len(keyframe)


def test_low_rank_change_of_short_samples_costs_a_small_frame():
    random_generator = np.random.default_rng(0)
    batch = Batch(BatchLayout((3,) * 100), 256)
    tensor = draw_normal(random_generator, 301, 256)
    keyframe = batch.visit(tensor)
    tensor += 0.2 * draw_normal(random_generator, 301, 4) @ draw_normal(random_generator, 4, 256)
    frame = batch.visit(tensor)
    assert not read_frame_header(frame).is_keyframe
    assert len(frame) < len(keyframe) / 40


def test_error_does_not_compound_when_each_change_is_below_the_bound():
    random_generator = np.random.default_rng(0)
    batch = Batch(BatchLayout((8, 8)), 32)
    tensor = draw_normal(random_generator, 17, 32)
    drift = 0.02 * draw_normal(random_generator, 17, 32)
    frames = [batch.visit(tensor + visit_index * drift) for visit_index in range(15)]
    assert [read_frame_header(frame).reference_version for frame in frames] == list(range(15))


def test_zero_sample_does_not_force_a_keyframe():
    random_generator = np.random.default_rng(0)
    batch = Batch(BatchLayout((2, 30)), 64)
    for _ in range(2):
        tensor = draw_normal(random_generator, 33, 64)
        tensor[1:3] = 0
        frame = batch.visit(tensor)
    assert not read_frame_header(frame).is_keyframe


def test_stale_reference_and_corrupted_payloads_are_refused():
    random_generator = np.random.default_rng(0)
    batch = Batch(BatchLayout((5, 20)), 32)
    tensor = draw_normal(random_generator, 26, 32)
    batch.visit(tensor)
    stale_reference = batch.reference
    batch.visit(tensor * 1.2)
    frame = batch.open_step().encode(ACTIVATION, tensor + draw_normal(random_generator, 26, 1))
    with pytest.raises(ReferenceMismatchError):
        batch.open_step(stale_reference).decode(ACTIVATION, frame)

    payload = open_frame(frame, ACTIVATION, batch.reference)[1]
    stream_start = 1 + 2 * 32
    corrupted_payloads = [payload[:length] for length in range(len(payload))] + [
        payload[:index] + bytes([payload[index] ^ 4]) + payload[index + 1 :]
        for index in range(stream_start, len(payload))
    ]
    for corrupted_payload in corrupted_payloads:
        with pytest.raises(FrameError):
            batch.open_step().decode(ACTIVATION, build_frame(ACTIVATION, corrupted_payload, batch.reference))


@pytest.mark.parametrize("arguments", [{"name": "zip"}, {"error_bound": 0}, {"error_bound": float("nan")}])
def test_invalid_settings_are_refused(arguments):
    with pytest.raises(ConfigurationError):
        CodecSettings(**arguments)


@pytest.mark.parametrize("kind", [TensorKind.HEAD_GRADIENT, TensorKind.CUT_GRADIENT])
def test_gradient_is_unbiased_although_its_change_is_within_the_bound(kind):
    random_generator = np.random.default_rng(0)
    batch = Batch(BatchLayout((4, 12)), 32, error_bound=0.3)
    tensor = draw_normal(random_generator, 17, 32)
    batch.visit(tensor)
    tensor += 0.1 * draw_normal(random_generator, 17, 32)
    frames = [batch.open_step().encode(kind, tensor) for _ in range(200)]
    errors = np.stack([batch.open_step().decode(kind, frame) - tensor for frame in frames])
    assert np.square(errors.mean(axis=0)).sum() < 1.3 * np.square(errors).sum(axis=(1, 2)).mean() / len(
        frames
    )
