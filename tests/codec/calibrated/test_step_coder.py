import contextlib
import dataclasses

import numpy as np
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.codec.calibrated.profile import parse_profile
from splittune.codec.calibrated.step_coder import CalibratedStepCoder
from splittune.codec.calibrated.tensor_coder import TensorCoder
from splittune.codec.error_bound import compute_sample_errors
from splittune.codec.frames import build_frame, get_max_frame_bytes, read_frame_header, split_frame
from splittune.codec.interface import LabelTerm, Reference, StepContext, TensorKind
from splittune.codec.products import NUMPY_PRODUCTS
from splittune.codec.torch_products import TorchProducts
from splittune.config.calibrated import CalibratedSettings
from splittune.config.codec import CodecSettings
from splittune.config.model import ComputeSettings
from splittune.errors import FrameError, ReferenceMismatchError
from splittune.model.adapters import initialize_adapters
from splittune.model.backend import select_backend
from splittune.model.batch import BatchLayout, build_token_batch
from splittune.model.parts import PhoneModel, ShardModel
from splittune.references.chain import extend_reference
from splittune.training.head_correction import add_prediction_term
from splittune.training.shard_coder import ShardCoder
from tests.tiny_models import create_random_samples

ACTIVATION, HIDDEN, HEAD_GRADIENT, CUT_GRADIENT = TensorKind
BATCH = build_token_batch(create_random_samples([1, 5, 40, 11, 90, 2, 60]))
FLOAT32_TOLERANCE = 1e-5
"""The encoder multiplies fewer rows at once than the decoder, which may change the rounding."""
MAX_EMPTY_FRAME_BYTES = 64
"""A frame without layers holds its header and the class gains."""
BFLOAT16_PRODUCTS = TorchProducts(select_backend(ComputeSettings(precision="bfloat16")))


class Visits:
    """Both sides of one batch's visits."""

    run_progress = 1
    epoch_count = 1
    gradient_noise_factor = 1

    def __init__(self, profile, layout, error_bound=0.2, products=NUMPY_PRODUCTS, **targets):
        self.profile = parse_profile(profile, 64, products)
        self.settings = CodecSettings(
            name="calibrated", error_bound=error_bound, calibrated=CalibratedSettings(**targets)
        )
        self.layout = layout
        self.reference = Reference()
        self.random_generator = np.random.default_rng(0)

    def open_step(self, reference=None):
        context = StepContext(
            layout=self.layout,
            reference=reference or self.reference,
            epoch_index=0,
            run_progress=self.run_progress,
            gradient_noise_factor=self.gradient_noise_factor,
            random_generator=self.random_generator,
        )
        return CalibratedStepCoder(context, self.profile, self.settings, self.epoch_count)

    def visit_tensor(self, tensor):
        """Send `tensor` as every kind, check the bound, and return the activation's frame."""
        encoder = self.open_step()
        decoder = self.open_step()
        kinds = TensorKind if encoder.exchanges_head_tensors else (ACTIVATION, CUT_GRADIENT)
        frames = [encoder.encode(kind, tensor) for kind in kinds]
        decoded = [decoder.decode(kind, frame) for kind, frame in zip(kinds, frames, strict=True)]
        assert max(map(len, frames)) <= get_max_frame_bytes(*tensor.shape)
        max_error = compute_sample_errors(decoded[0], tensor, self.layout).max()
        assert max(max_error, encoder.max_activation_error) <= self.settings.error_bound
        assert encoder.max_activation_error == pytest.approx(float(max_error), abs=FLOAT32_TOLERANCE)
        assert encoder.build_link() == decoder.build_link()
        self.reference = extend_reference(self.reference, *encoder.build_link())
        return frames[0]

    def visit_head(self, head, hidden):
        """Return the relative error of the shard's head gradient, and the number of head evaluations."""
        phone = self.open_step()
        shard = ShardCoder(self.open_step())
        frame = expected_rows = None
        _, exchanges_head_tensors = shard.decode_activation(phone.encode(ACTIVATION, hidden.numpy()))
        if exchanges_head_tensors:
            received = torch.from_numpy(phone.decode(HIDDEN, shard.encode_hidden(hidden.numpy())))
            frame = phone.encode(HEAD_GRADIENT, head.compute_loss_gradient(received, BATCH)[1].numpy())
            expected_rows = head.compute_expected_rows(torch.from_numpy(shard.decode_hidden())).numpy()
        label_term = torch.from_numpy(shard.decode_inputs(frame, expected_rows).label_term)
        gradient = add_prediction_term(label_term, hidden, head, BATCH.layout).gradient
        link = shard.encode_reply(gradient[:0].numpy(), is_plausible=True).link
        assert phone.build_link()[0] == link[0]
        self.reference = extend_reference(self.reference, *link)
        exact = head.compute_loss_gradient(hidden, BATCH)[1]
        row_errors = (gradient - exact).norm(dim=1) / exact.norm(dim=1).clamp(min=exact.norm(dim=1).median())
        return float(row_errors.max()), 1 + exchanges_head_tensors


@pytest.fixture(scope="module")
def phone(spec):
    return PhoneModel(spec, ComputeSettings(precision="float32"))


@pytest.fixture(scope="module")
def activation(spec, phone):
    return phone.compute_output(BATCH, initialize_adapters(spec, 0)[: spec.phone_layout.value_count]).numpy()


@pytest.fixture(scope="module")
def hidden(spec, activation):
    shard = ShardModel(spec, ComputeSettings(precision="float32"))
    return shard.compute_output(
        torch.from_numpy(activation), BATCH.layout, torch.zeros(spec.shard_layout.value_count)
    )


def draw_normal(seed, *shape):
    return torch.randn(shape, generator=torch.Generator().manual_seed(seed)).numpy()


@settings(derandomize=True, deadline=None, database=None, max_examples=150)
@given(
    row_counts=st.lists(st.sampled_from([1, 1, 2, 11, 40]), min_size=1, max_size=6),
    error_bound=st.sampled_from([0.001, 0.02, 0.2, 1]),
    scale=st.sampled_from([0, 1e-42, 1e-20, 1e-4, 1, 1, 1, 1e4, 1e25, 1e33]),
    changes=st.lists(st.sampled_from(["none", "low_rank", "dense", "outlier", "zero", "shrink"]), max_size=4),
    seed=st.integers(0, 1000),
    products=st.sampled_from([NUMPY_PRODUCTS, BFLOAT16_PRODUCTS.require_float32(), BFLOAT16_PRODUCTS]),
)
def test_bound_holds_for_every_sample(profile, row_counts, error_bound, scale, changes, seed, products):
    visits = Visits(profile, BatchLayout(tuple(row_counts)), error_bound, products=products)
    row_count = visits.layout.row_count
    tensor = draw_normal(seed, row_count, 64)
    visits.visit_tensor(tensor * scale)
    for index, change in enumerate(changes):
        rows = visits.layout.get_sample_rows((seed + index) % len(row_counts))
        if change == "low_rank":
            tensor += 0.3 * draw_normal(index, row_count, 1) * draw_normal(index, 1, 64)
        elif change == "dense":
            tensor += 0.3 * draw_normal(index, row_count, 64)
        elif change == "outlier":
            tensor[rows.start, seed % 64] = 1e4
        elif change != "none":
            tensor[rows] *= 0 if change == "zero" else 1e-3
        visits.visit_tensor(tensor * scale)


@pytest.mark.parametrize("error_bound", [0.001, 0.2])
def test_cut_activation_decodes_alike_in_both_precisions(profile, activation, error_bound):
    phone, shard = (
        Visits(profile, BATCH.layout, error_bound, products=products).open_step()
        for products in (BFLOAT16_PRODUCTS, NUMPY_PRODUCTS)
    )
    frame = phone.encode(ACTIVATION, activation)
    decoded = shard.decode(ACTIVATION, frame)
    assert compute_sample_errors(phone.decode(ACTIVATION, frame), decoded, BATCH.layout).max() < 5e-6
    assert compute_sample_errors(decoded, activation, BATCH.layout).max() <= error_bound


def test_later_visits_cost_what_changed(profile, activation):
    visits = Visits(profile, BATCH.layout)
    keyframe = visits.visit_tensor(activation)
    assert len(keyframe) < 2 * activation.size / 4
    assert len(visits.visit_tensor(activation)) < MAX_EMPTY_FRAME_BYTES
    change = activation.std() * draw_normal(0, len(activation), 1) * draw_normal(1, 1, 64)
    residual = visits.visit_tensor(activation + 0.3 * change)
    assert not read_frame_header(residual).is_keyframe
    assert len(residual) < len(keyframe) / 5
    unrelated = activation.std() * draw_normal(2, *activation.shape)
    assert read_frame_header(visits.visit_tensor(unrelated)).is_keyframe
    assert len(visits.visit_tensor(unrelated)) < MAX_EMPTY_FRAME_BYTES


@pytest.mark.parametrize(("run_progress", "is_coarse"), [(0, True), (1, False)])
def test_activation_is_coarse_at_the_start_of_a_run_and_not_at_its_end(
    profile, activation, run_progress, is_coarse
):
    visits = Visits(profile, BATCH.layout, activation_noise_nats=1e-6, first_epoch_noise_nats=1)
    visits.run_progress = run_progress
    coder = visits.open_step()
    coder.encode(ACTIVATION, activation)
    assert (coder.max_activation_error > 0.1) == is_coarse


def test_activation_target_falls_geometrically():
    targets = CalibratedSettings(activation_noise_nats=0.01, first_epoch_noise_nats=0.16)
    noise_nats = [targets.compute_activation_noise_nats(index / 4) for index in range(5)]
    assert noise_nats == pytest.approx([0.16, 0.08, 0.04, 0.02, 0.01])


def test_error_does_not_accumulate_over_visits(profile, activation):
    visits = Visits(profile, BATCH.layout)
    tensor = activation.copy()
    for seed in range(12):
        tensor += 0.1 * activation.std() * draw_normal(seed, *tensor.shape)
        frame = visits.visit_tensor(tensor)
    assert read_frame_header(frame).reference_version == 11


def test_residual_of_another_reference_is_refused(profile, activation):
    visits = Visits(profile, BATCH.layout)
    other = Visits(profile, BATCH.layout)
    visits.visit_tensor(activation)
    other.visit_tensor(1.1 * activation)
    frame = visits.open_step().encode(ACTIVATION, activation)
    for reference in (other.reference, Reference()):
        with pytest.raises(ReferenceMismatchError):
            visits.open_step(reference).decode(ACTIVATION, frame)


def test_shard_cancels_the_coarse_hidden_state_and_predicts_later_gradients(profile, phone, hidden):
    visits = Visits(profile, BATCH.layout, head_gradient_noise=0.01)
    # The factor sharpens the softmax, so that the gradient depends strongly on the hidden state.
    error, evaluation_count = visits.visit_head(phone.head, 4 * hidden)
    assert error < 0.05 and evaluation_count == 2
    assert not visits.open_step().exchanges_head_tensors
    changed = 4 * hidden.roll(1, dims=0)
    first_gradient, later_gradient = (
        phone.head.compute_loss_gradient(h, BATCH)[1] for h in (4 * hidden, changed)
    )
    assert (later_gradient - first_gradient)[1:].norm() > 0.3 * later_gradient[1:].norm()
    error, evaluation_count = visits.visit_head(phone.head, changed)
    assert error < 0.05 and evaluation_count == 1


@pytest.mark.parametrize("is_plausible", [False, True])
@pytest.mark.parametrize("gradient_scale", [0, 1])
def test_later_visits_get_the_label_term_and_the_verdict_of_the_first(
    profile, hidden, is_plausible, gradient_scale
):
    visits = Visits(profile, BATCH.layout)
    shard = visits.open_step()
    for kind in (ACTIVATION, HEAD_GRADIENT):
        shard.decode(kind, visits.open_step().encode(kind, gradient_scale * hidden.numpy()))
    shard.store_label_term(LabelTerm(hidden.numpy(), is_plausible))
    term = visits.open_step(extend_reference(visits.reference, *shard.build_link())).load_label_term()
    assert term.is_plausible == is_plausible
    assert np.linalg.norm(term.rows - hidden.numpy()) < 0.1 * hidden.norm()


def test_missing_or_unexpected_head_gradient_is_refused(profile, phone, hidden):
    visits = Visits(profile, BATCH.layout)
    frame = visits.open_step().encode(HEAD_GRADIENT, hidden.numpy())
    with pytest.raises(FrameError, match="is missing"):
        ShardCoder(visits.open_step()).decode_inputs(None, None)
    visits.visit_head(phone.head, hidden)
    with pytest.raises(FrameError, match="not expected"):
        ShardCoder(visits.open_step()).decode_inputs(frame, hidden.numpy())


@pytest.mark.parametrize("kind", [HEAD_GRADIENT, CUT_GRADIENT])
@pytest.mark.parametrize("products", [NUMPY_PRODUCTS, BFLOAT16_PRODUCTS])
def test_gradient_frames_are_unbiased(profile, activation, kind, products):
    visits = Visits(profile, BatchLayout((3, 20)), products=products)
    visits.visit_tensor(np.tile(activation[1:7], (4, 1)))
    gradient = 1e-3 * draw_normal(0, 24, 64)
    draw_count = 300
    decoded = [
        visits.open_step().decode(kind, visits.open_step().encode(kind, gradient)) for _ in range(draw_count)
    ]
    # The rounding of bfloat16 is a fixed bias near the limit, so it is checked apart from the random part.
    basis = visits.profile.bases[kind]
    rounded_gradient = basis.synthesize(basis.analyze(gradient))
    errors = np.stack(decoded) - rounded_gradient
    assert draw_count * np.square(rounded_gradient - gradient).sum() / np.square(errors).mean(0).sum() < 0.3
    assert 0.7 < draw_count * np.square(errors.mean(0)).sum() / np.square(errors).mean(0).sum() < 1.3


def test_cut_gradient_that_resembles_the_last_one_takes_fewer_bytes_and_stays_unbiased(profile):
    visits = Visits(profile, BatchLayout((40, 60)), cut_gradient_noise=0.3)
    first_gradient = draw_normal(0, 101, 64)
    visits.visit_tensor(first_gradient)
    gradient = (first_gradient + 0.3 * draw_normal(1, 101, 64)) * np.linspace(0.5, 2, 101, dtype=np.float32)[
        :, None
    ]
    frames = [visits.open_step().encode(CUT_GRADIENT, gradient) for _ in range(50)]
    assert not read_frame_header(frames[0]).is_keyframe
    assert len(frames[0]) < 0.7 * len(visits.open_step().encode(CUT_GRADIENT, np.roll(gradient, 1, axis=0)))
    errors = np.stack([visits.open_step().decode(CUT_GRADIENT, frame) for frame in frames]) - gradient
    assert np.linalg.norm(errors[0]) < 0.25 * np.linalg.norm(gradient)
    assert len(frames) * np.square(errors.mean(0)).sum() / np.square(errors).mean(0).sum() < 1.2


def test_cut_gradient_is_more_precise_in_sums_over_equal_activation_rows(profile, activation):
    visits = Visits(profile, BatchLayout((127, 128)))
    gradient = draw_normal(0, 256, 64)
    visits.visit_tensor(activation.std() * np.tile(draw_normal(1, 16, 64), (16, 1)))
    frame = visits.open_step().encode(CUT_GRADIENT, gradient)
    error = visits.open_step().decode(CUT_GRADIENT, frame) - gradient
    # Independent errors would give a ratio of 1.
    assert np.square(error.reshape(16, 16, 64).sum(0)).sum() / np.square(error).sum() < 0.4


def test_cut_gradient_noise_energy_follows_the_epoch_count_up_to_five(profile, activation):
    visits = Visits(profile, BATCH.layout)
    gradient = draw_normal(0, *activation.shape)
    energies = []
    visits.visit_tensor(activation)
    for epoch_count in (1, 5, 20):
        visits.epoch_count = epoch_count
        decoded = visits.open_step().decode(CUT_GRADIENT, visits.open_step().encode(CUT_GRADIENT, gradient))
        energies.append(float(np.square(decoded - gradient).sum()))
    assert np.divide(energies, energies[1]) == pytest.approx([0.2, 1, 1], rel=0.25)


def test_repetitive_head_gradient_gets_less_noise_than_its_target(profile):
    visits = Visits(profile, BatchLayout((127, 128)), head_gradient_noise=0.2)
    errors = []
    basis = visits.profile.bases[HEAD_GRADIENT]
    for coefficients in (draw_normal(0, 256, 64), np.tile(draw_normal(0, 16, 64), (16, 1))):
        gradient = basis.synthesize(coefficients)
        decoded = visits.open_step().decode(HEAD_GRADIENT, visits.open_step().encode(HEAD_GRADIENT, gradient))
        errors.append(basis.analyze(decoded - gradient).std())
    assert 0.15 < errors[0] < 0.3 and errors[1] < 0.05


@pytest.mark.parametrize("first_row", [0, 1])
@pytest.mark.parametrize("kind", [HEAD_GRADIENT, CUT_GRADIENT])
def test_gradient_rate_is_bounded_when_its_norm_falls(profile, kind, first_row):
    def encode_gradient(scale):
        gradient = draw_normal(0, 256, 64)
        gradient[first_row:] *= scale
        coder = Visits(profile, BatchLayout((127, 128))).open_step()
        coder.encode(ACTIVATION, np.zeros((256, 64), np.float32))
        frame = coder.encode(kind, gradient)
        assert np.linalg.norm(coder.decode(kind, frame) - gradient) <= 0.5 * np.linalg.norm(gradient) + 1e-20
        return frame

    assert max(len(encode_gradient(10.0**-index)) for index in range(3, 37, 3)) < 1.3 * len(
        encode_gradient(1)
    )


@pytest.mark.parametrize("has_reference", [False, True])
@pytest.mark.parametrize("rows", [slice(None), BATCH.layout.get_sample_rows(4)])
def test_activation_rate_is_bounded_when_its_norm_falls(profile, activation, rows, has_reference):
    def count_frame_bytes(scale):
        visits = Visits(profile, BATCH.layout, activation_noise_nats=1)
        if has_reference:
            visits.visit_tensor(draw_normal(0, *activation.shape) if scale == 1 else activation)
        tensor = activation.copy()
        tensor[rows] *= scale
        return len(visits.visit_tensor(tensor))

    assert max(count_frame_bytes(10.0**-index) for index in range(1, 20, 2)) < 1.6 * count_frame_bytes(1)


@pytest.mark.parametrize("skipped_visit_index", [0, 1])
def test_cut_gradient_resumes_with_a_keyframe_after_a_visit_without_one(
    profile, activation, skipped_visit_index
):
    visits = Visits(profile, BATCH.layout)
    for _ in range(skipped_visit_index):
        visits.visit_tensor(activation)
    coder = visits.open_step()
    for kind in (ACTIVATION, HIDDEN, HEAD_GRADIENT) if coder.exchanges_head_tensors else (ACTIVATION,):
        coder.encode(kind, activation)
    visits.reference = extend_reference(visits.reference, *coder.build_link())
    assert read_frame_header(visits.open_step().encode(CUT_GRADIENT, activation)).is_keyframe
    assert len(visits.visit_tensor(activation)) < MAX_EMPTY_FRAME_BYTES
    assert not read_frame_header(visits.open_step().encode(CUT_GRADIENT, activation)).is_keyframe


@pytest.mark.parametrize("run_progress", [0, 1])
def test_noise_factor_scales_the_gradients_and_less_so_the_activation(profile, activation, run_progress):
    def encode_frames(factor, gradient_noise, activation_noise_nats):
        targets = {"head_gradient_noise": gradient_noise / 100, "cut_gradient_noise": gradient_noise}
        targets["first_epoch_noise_nats"] = 2 * activation_noise_nats
        visits = Visits(profile, BATCH.layout, activation_noise_nats=activation_noise_nats, **targets)
        visits.gradient_noise_factor = factor
        visits.run_progress = run_progress
        coder = visits.open_step()
        return [coder.encode(kind, activation) for kind in TensorKind]

    expected_frames = encode_frames(1, 4, 8e-6)
    assert encode_frames(1, 1, 1e-6)[ACTIVATION] != expected_frames[ACTIVATION]
    assert encode_frames(16, 1, 1e-6) == expected_frames


def test_noise_of_masked_rows_is_bounded_by_the_bos_gradient(profile, activation):
    visits = Visits(profile, BATCH.layout)
    visits.visit_tensor(activation)
    gradient = draw_normal(0, BATCH.layout.row_count, 64)
    gradient[1:] = 0
    decoded = visits.open_step().decode(CUT_GRADIENT, visits.open_step().encode(CUT_GRADIENT, gradient))
    assert np.linalg.norm(decoded - gradient) < 3 * np.linalg.norm(gradient)


def test_zero_gradient_decodes_to_zero(profile, activation):
    visits = Visits(profile, BATCH.layout)
    visits.visit_tensor(activation)
    frame = visits.open_step().encode(CUT_GRADIENT, np.zeros((BATCH.layout.row_count, 64), np.float32))
    assert not visits.open_step().decode(CUT_GRADIENT, frame).any()


@pytest.mark.parametrize("value", [float("nan"), float("inf")])
def test_non_finite_tensor_is_refused(profile, activation, value):
    tensor = activation.copy()
    tensor[3, 3] = value
    with pytest.raises(FrameError, match="NaN or infinity"):
        Visits(profile, BATCH.layout).open_step().encode(ACTIVATION, tensor)


@settings(derandomize=True, deadline=None, database=None, max_examples=300)
@given(
    position=st.floats(0, 1),
    random_bytes=st.binary(max_size=40),
    keeps_end=st.booleans(),
    is_residual=st.booleans(),
)
def test_malformed_payload_gives_a_frame_error_or_a_finite_tensor(
    profile, position, random_bytes, keeps_end, is_residual
):
    visits = Visits(profile, BatchLayout((1, 30, 9)))
    tensor = draw_normal(0, 41, 64)
    if is_residual:
        visits.visit_tensor(tensor + 0.5 * draw_normal(1, 41, 1))
    stream = split_frame(visits.open_step().encode(ACTIVATION, tensor), ACTIVATION)[1]
    index = int(position * len(stream))
    stream = stream[:index] + random_bytes + (stream[index + len(random_bytes) :] if keeps_end else b"")
    with contextlib.suppress(FrameError):
        decoded = visits.open_step().decode(ACTIVATION, build_frame(ACTIVATION, stream, visits.reference))
        assert decoded.shape == tensor.shape and np.isfinite(decoded).all()


def test_class_gains_restore_most_of_the_energy_that_the_layers_lose(profile, activation):
    visits = Visits(profile, BATCH.layout, error_bound=1, activation_noise_nats=0.005)
    coder = TensorCoder(visits.profile.bases[ACTIVATION], BATCH.layout)
    payload = coder.parse(split_frame(visits.open_step().encode(ACTIVATION, activation), ACTIVATION)[1])
    target = coder.basis.analyze(activation)

    def measure_shrinkage(payload):
        decoded = coder.basis.analyze(coder.decode(coder.sum_layers([payload]), payload))
        return 1 - np.square(decoded).sum() / np.square(target).sum()

    uncorrected_shrinkage = measure_shrinkage(dataclasses.replace(payload, class_gain_levels=None))
    assert 0 < measure_shrinkage(payload) < 0.5 * uncorrected_shrinkage
