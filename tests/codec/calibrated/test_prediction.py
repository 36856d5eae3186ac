"""Keyframes that are predicted from a phone's dictionary."""

import contextlib
import dataclasses

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.codec.calibrated import dictionary as dictionary_module
from splittune.codec.calibrated import snapshot
from splittune.codec.calibrated.profile import parse_profile
from splittune.codec.calibrated.row_groups import build_group_rotations, mark_first_rows
from splittune.codec.calibrated.row_rotations import rotate_rows
from splittune.codec.calibrated.step_coder import CalibratedStepCoder
from splittune.codec.error_bound import compute_sample_errors
from splittune.codec.frames import build_frame, get_max_frame_bytes, read_frame_header, split_frame
from splittune.codec.interface import LabelTerm, Reference, StepContext, TensorKind
from splittune.codec.products import NUMPY_PRODUCTS
from splittune.config.calibrated import CalibratedSettings
from splittune.config.codec import CodecSettings
from splittune.errors import FrameError, ReferenceMismatchError
from splittune.model.batch_layout import BatchLayout
from splittune.references.chain import extend_reference
from splittune.references.pages import MERGED_PAGE_COUNT, PageTable, build_dictionary, create_page
from tests.codec.calibrated.test_step_coder import BFLOAT16_PRODUCTS

ACTIVATION, HIDDEN, HEAD_GRADIENT, CUT_GRADIENT = TensorKind
WIDTH = 64
LAYOUT = BatchLayout((1, 5, 40, 11, 30))
EPOCH_COUNT = 3


class Phone:
    """Both sides of a phone whose rows are noisy copies of a few distinct ones."""

    def __init__(self, profile, shard_products=NUMPY_PRODUCTS, distinct_row_count=100, **targets):
        self.profiles = [parse_profile(profile, WIDTH, item) for item in (NUMPY_PRODUCTS, shard_products)]
        self.settings = CodecSettings(calibrated=CalibratedSettings(**targets))
        self.random_generator = np.random.default_rng(0)
        self.table = PageTable()
        self._distinct_rows = self.random_generator.standard_normal((distinct_row_count, WIDTH), np.float32)

    def draw_tensor(self, layout=LAYOUT, deviation=0.1):
        rows = self.random_generator.choice(self._distinct_rows, layout.row_count)
        return rows + deviation * self.random_generator.standard_normal(rows.shape, np.float32)

    def build_dictionary(self):
        return build_dictionary(b"batch", self.table.pages.values(), False)

    def open_step(self, dictionary, reference=None, layout=LAYOUT, side=0, run_progress=1):
        reference = reference or Reference()
        context = StepContext(
            layout=layout,
            reference=reference,
            dictionary=dictionary,
            epoch_index=reference.version,
            run_progress=run_progress,
            random_generator=self.random_generator,
        )
        return CalibratedStepCoder(context, self.profiles[side], self.settings, EPOCH_COUNT)

    def visit_batch(self, tensor, dictionary=None, reference=None, layout=LAYOUT, run_progress=1):
        """Return the shard's coder and its activation, after checking the bound and both sides' state."""
        phone, shard = (self.open_step(dictionary, reference, layout, side, run_progress) for side in (0, 1))
        decoded = shard.decode(ACTIVATION, phone.encode(ACTIVATION, tensor))
        if phone.exchanges_head_tensors:
            shard.decode(HEAD_GRADIENT, phone.encode(HEAD_GRADIENT, tensor))
        phone.decode(CUT_GRADIENT, shard.encode(CUT_GRADIENT, tensor))
        assert max(map(len, shard.frames.values())) <= get_max_frame_bytes(*tensor.shape)
        assert compute_sample_errors(decoded, tensor, layout).max() <= self.settings.error_bound
        assert (phone.build_link(), phone.build_page()) == (shard.build_link(), shard.build_page())
        return shard, decoded

    def add_batch(self, tensor, layout=LAYOUT):
        plan = self.table.plan_page("batch")
        dictionary = build_dictionary(b"batch", plan.pages.values(), plan.merges_pages)
        shard, _ = self.visit_batch(tensor, dictionary, layout=layout)
        self.table.add_page(plan, create_page(b"", shard.build_page()))
        return shard

    def add_batches(self, count=MERGED_PAGE_COUNT + 2):
        for _ in range(count):
            self.add_batch(self.draw_tensor())
        return self

    def measure_noise(self, kind, decoded, tensor):
        basis = self.profiles[0].bases[kind]
        return np.square(basis.analyze(decoded) - basis.analyze(tensor))[1:].mean()


@pytest.fixture(scope="module")
def phone(profile):
    return Phone(profile).add_batches()


@pytest.mark.parametrize("kind", [ACTIVATION, HEAD_GRADIENT])
def test_prediction_saves_bytes_at_no_more_noise(phone, kind):
    totals = np.zeros((2, 2))
    for _ in range(8):
        tensor = phone.draw_tensor()
        for total, dictionary in zip(totals, (None, phone.build_dictionary()), strict=True):
            frame = phone.open_step(dictionary).encode(kind, tensor)
            assert read_frame_header(frame).is_keyframe
            decoded = phone.open_step(dictionary).decode(kind, frame)
            total += len(frame), phone.measure_noise(kind, decoded, tensor)
    byte_ratio, noise_ratio = totals[1] / totals[0]
    assert byte_ratio < 0.6 and noise_ratio < 1.05


def test_repetitive_head_gradient_keeps_the_lower_noise_of_the_minimum_rate(profile):
    phone = Phone(profile, distinct_row_count=3, head_gradient_noise=2).add_batches()
    tensor, noises = phone.draw_tensor(), []
    for dictionary in (None, phone.build_dictionary()):
        frames = [phone.open_step(dictionary).encode(HEAD_GRADIENT, tensor) for _ in range(8)]
        tensors = [phone.open_step(dictionary).decode(HEAD_GRADIENT, frame) for frame in frames]
        noises.append(np.mean([phone.measure_noise(HEAD_GRADIENT, item, tensor) for item in tensors]))
    assert noises[0] < 0.1 * 2**2 * phone.measure_noise(HEAD_GRADIENT, 0 * tensor, tensor)
    assert noises[1] < 1.15 * noises[0]


def test_predicted_head_gradient_and_its_stored_label_term_are_unbiased(profile):
    phone = Phone(profile, head_gradient_noise=0.3).add_batches()
    tensor, dictionary, errors = phone.draw_tensor(), phone.build_dictionary(), []
    for _ in range(100):
        shard = phone.open_step(dictionary)
        decoded = shard.decode(HEAD_GRADIENT, phone.open_step(dictionary).encode(HEAD_GRADIENT, tensor))
        shard.store_label_term(LabelTerm(decoded, True))
        errors.append(shard.load_label_term().rows - tensor)
    assert np.square(np.mean(errors, axis=0)).mean() < 1.3 * np.square(errors).mean() / len(errors)


@pytest.mark.parametrize("band_width", [24, 256])
def test_later_visits_need_no_dictionary_and_no_refinement(profile, monkeypatch, band_width):
    monkeypatch.setattr(snapshot, "_BAND_WIDTH", band_width)
    phone = Phone(profile, first_epoch_noise_nats=4e-5, activation_noise_nats=1e-5).add_batches()
    tensor = phone.draw_tensor()
    shard, _ = phone.visit_batch(tensor, phone.build_dictionary(), run_progress=0)
    reference = extend_reference(Reference(), *shard.build_link())
    shard, _ = phone.visit_batch(tensor, reference=reference, run_progress=0.9)
    assert len(shard.frames[ACTIVATION]) < 64
    reference = extend_reference(reference, *shard.build_link())
    shard, _ = phone.visit_batch(tensor + phone.draw_tensor() / 3, reference=reference)
    assert read_frame_header(shard.frames[ACTIVATION]).reference_version == 2


@pytest.mark.parametrize("kind", [ACTIVATION, HEAD_GRADIENT])
def test_frame_is_refused_with_any_other_dictionary(phone, kind):
    pages = list(phone.table.pages.values())
    altered_page = create_page(b"", tuple(part[:-1] + bytes([part[-1] ^ 1]) for part in pages[-1].links))
    others = [
        None,
        *(
            build_dictionary(b"batch", items, False)
            for items in ([], pages[1:], pages[:-1], pages[::-1], [*pages[:-1], altered_page], 2 * pages)
        ),
        build_dictionary(b"batch", pages, True),
        build_dictionary(b"another batch, phone or run", pages, False),
    ]
    tensor, dictionary = phone.draw_tensor(), phone.build_dictionary()
    for other in others:
        for encoded_with, decoded_with in ((dictionary, other), (other, dictionary)):
            frame = phone.open_step(encoded_with).encode(kind, tensor)
            with pytest.raises(ReferenceMismatchError):
                phone.open_step(decoded_with).decode(kind, frame)


def test_any_subset_of_the_pages_is_a_dictionary(phone):
    pages = list(phone.table.pages.values())
    for subset in ([], pages[1:], pages[-1:], pages[::-1]):
        phone.visit_batch(phone.draw_tensor(), build_dictionary(b"batch", subset, len(subset) % 2))


def test_state_does_not_depend_on_the_rounding_of_products(profile):
    Phone(profile, BFLOAT16_PRODUCTS).add_batches()


def test_pages_stay_bounded_while_every_row_is_new(profile, monkeypatch):
    monkeypatch.setattr(dictionary_module, "MAX_PAGE_ROW_COUNT", 50)
    phone = Phone(profile)
    for _ in range(3 * MERGED_PAGE_COUNT):
        phone.add_batch(phone.draw_tensor(deviation=10))
        sizes = [len(part) for page in phone.table.pages.values() for part in page.links]
        assert len(sizes) <= 2 * MERGED_PAGE_COUNT and set(sizes) == {50 * (WIDTH + 20) + 4 * WIDTH}


@pytest.mark.parametrize("scale", [0, 1e-38, 1e-20, 1e-4, 1e4, 1e20, 1e30])
@pytest.mark.parametrize("rows", [slice(None), slice(2, 7), slice(0, 1)], ids=["all", "sample", "bos"])
def test_extreme_batch_meets_the_bound_and_leaves_the_dictionary_usable(profile, scale, rows):
    phone = Phone(profile).add_batches(MERGED_PAGE_COUNT)
    tensor = phone.draw_tensor()
    tensor[rows] *= np.float32(scale)
    for _ in range(2):
        shard = phone.add_batch(tensor)
        phone.visit_batch(tensor, reference=extend_reference(Reference(), *shard.build_link()))
    tensor = phone.add_batches(MERGED_PAGE_COUNT).draw_tensor()
    predicted, plain = (phone.visit_batch(tensor, item)[0] for item in (phone.build_dictionary(), None))
    assert len(predicted.frames[HEAD_GRADIENT]) < 0.8 * len(plain.frames[HEAD_GRADIENT])


@given(st.lists(st.lists(st.integers(1, 20), min_size=1, max_size=4), min_size=2, max_size=7))
@settings(max_examples=15, deadline=None, derandomize=True)
def test_batches_of_any_layout_meet_the_bound(profile, row_counts):
    phone = Phone(profile, distinct_row_count=10)
    for layout in (BatchLayout(tuple(counts)) for counts in row_counts):
        phone.add_batch(phone.draw_tensor(layout), layout)


@given(st.sampled_from([ACTIVATION, HEAD_GRADIENT]), st.floats(0, 1, exclude_max=True), st.binary(max_size=4))
@settings(max_examples=150, deadline=None, derandomize=True)
def test_corrupt_payload_is_refused_or_finite(phone, kind, position, replacement):
    dictionary = phone.build_dictionary()
    payload = split_frame(phone.open_step(dictionary).encode(kind, phone.draw_tensor()), kind)[1]
    start = int(position**3 * len(payload))
    frame = build_frame(kind, payload[:start] + replacement + payload[start + 2 :], dictionary)
    with contextlib.suppress(FrameError):
        assert np.isfinite(phone.open_step(dictionary).decode(kind, frame)).all()


def test_index_beyond_the_dictionary_is_refused(phone):
    dictionary = phone.build_dictionary()
    frame = phone.open_step(dictionary).encode(ACTIVATION, phone.draw_tensor())
    with pytest.raises(FrameError, match="not one of the dictionary's 0 clusters"):
        phone.open_step(dataclasses.replace(dictionary, pages=())).decode(ACTIVATION, frame)


def test_group_rotations_gather_equal_rows_in_the_first():
    labels = np.array([0, 1, 0, 2, 1, 0, *[3] * 37, 0, 0])
    rows = np.ones((len(labels), 1), np.float32)
    rotate_rows(rows, build_group_rotations(labels), False)
    np.testing.assert_allclose(rows[mark_first_rows(labels), 0] ** 2, np.bincount(labels), rtol=0.01)
