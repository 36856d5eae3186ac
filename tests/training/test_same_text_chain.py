"""A later run weighs a step by the text that no earlier run had, however much of it the model predicts."""

import random
import string

import pytest
import torch

from splittune.config.data import SampleSettings
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.model.batch import EARLIER_RUN_COPY_COUNT, BatchLayout, join_rows, split_layout, split_rows
from splittune.model.parts import PhoneModel
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.phone.data.batches import tokenize_messages
from splittune.phone.data.phrase_filter import (
    PhraseFilter,
    add_filter_hashes,
    create_filter_content,
    encode_filter_hashes,
)
from splittune.phone.data.repetition import RepetitionCounter
from splittune.training.head_correction import add_prediction_term
from splittune.training.update_weight import MIN_REPETITION_WEIGHT, compute_repetition_weight
from tests.cluster_harness import create_messages
from tests.tiny_models import create_tiny_model


@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize(("new_message_count", "expected"), [(0, MIN_REPETITION_WEIGHT), (10, 1), (20, 1)])
def test_second_run_weights_down_only_the_text_of_the_first(tmp_path, is_packed, new_message_count, expected):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    messages = create_messages(20), create_messages(20 + new_message_count)[-20:]
    layout = mark_second_run(spec, SampleSettings(pack=is_packed), b"\x01" * 65536, *messages)
    weight = compute_repetition_weight(layout, masked_row_count=len(layout.repetitions) // 2)
    assert weight == pytest.approx(expected, rel=0.05)


def create_layout(new_rows):
    """Return 64 samples of 10 labels, in which all other rows are from an earlier run."""
    rows = (row for row in range(1, 577) if row not in new_rows)
    return BatchLayout((9,) * 64, tuple((row, EARLIER_RUN_COPY_COUNT) for row in rows))


@pytest.mark.parametrize("part_count", [1, 2, 32])
def test_few_new_messages_are_trained_without_the_old_ones_of_their_step(tmp_path, part_count):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    head = PhoneModel(spec, ComputeSettings(precision="float32")).head
    layout = create_layout(new_rows=range(541, 577))
    hidden = torch.randn(layout.row_count, spec.hidden_size, generator=torch.Generator().manual_seed(0))

    def compute_gradient(part, rows):
        # This label term gives every row a negative loss, so that none is masked.
        return add_prediction_term(-10 * rows, rows, head, part).gradient

    parts = split_layout(layout, part_count)
    gradient = join_rows(list(map(compute_gradient, parts, split_rows(hidden, parts))))
    unmarked_gradient = compute_gradient(BatchLayout(layout.sample_row_counts), hidden)
    weights = compute_repetition_weight(layout, 0) * gradient.norm(dim=1) / unmarked_gradient.norm(dim=1)

    assert weights[541:].min() > 0.35
    assert weights[:541].max() < 0.1


def test_short_unmarked_fragments_of_old_text_do_not_count_as_new_text():
    layout = create_layout(new_rows=[row for row in range(577) if 1 <= row % 54 <= 3])
    assert compute_repetition_weight(layout, 0) < 0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its marks equal those of repacked old text")
def test_one_short_new_message_is_trained_beside_old_ones():
    old = create_layout(new_rows=())
    assert compute_repetition_weight(BatchLayout((*old.sample_row_counts, 6), old.repetitions), 0) > 0.1


def mark_second_run(spec, settings, filter_content, first_messages, second_messages):
    """Return the layout of one batch of `second_messages`, after a run on `first_messages`."""
    tokenizer = load_tokenizer(spec)
    for run_index, messages in enumerate([first_messages, second_messages]):
        counter = RepetitionCounter(
            tokenizer,
            settings.max_phrase_repetitions,
            eos_token_id=spec.eos_token_id,
            phrase_filter=PhraseFilter(bytes(16), filter_content),
            has_earlier_runs=run_index > 0,
        )
        layout = counter.mark_batch(tokenize_messages(messages, tokenizer, spec, settings)).layout
        filter_content = add_filter_hashes(filter_content, [encode_filter_hashes(counter.filter_hashes)])
    return layout


def compute_second_run_weight(*arguments):
    return compute_repetition_weight(mark_second_run(*arguments), masked_row_count=0)


def mark_expected_failure(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize(
    "has_noise", [False, mark_expected_failure(True, "the filter's false positives split the new labels")]
)
def test_new_message_of_12_tokens_is_trained_beside_old_ones(tmp_path, monkeypatch, has_noise):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    monkeypatch.setattr("secrets.token_bytes", random.Random(0).randbytes if has_noise else bytes)
    old_messages = create_messages(30)
    weights = [
        compute_second_run_weight(
            spec, SampleSettings(), create_filter_content(0), old_messages, [*old_messages, "QUICK JUMPER"]
        )
        for _ in range(20)
    ]
    assert min(weights) > 0.1


@pytest.mark.parametrize(
    "deleted_message_count", [0, mark_expected_failure(1, "a new cut changes the contexts of 8 labels")]
)
def test_repacked_old_text_with_one_token_per_letter_is_weighted_down(tmp_path, deleted_message_count):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    messages = ["".join(random.Random(seed).choices(string.ascii_lowercase, k=40)) for seed in range(12)]
    weight = compute_second_run_weight(
        spec, SampleSettings(pack=True), bytes(65536), messages, messages[deleted_message_count:]
    )
    assert weight < 0.25
