"""A later run weighs a step by the text that no earlier run had, however much of it the model predicts."""

import random
import string

import pytest

from splittune.config.data import SampleSettings
from splittune.config.model import ModelSettings
from splittune.model.batch import (
    build_token_batch,
)
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.phone.data.batches import build_samples, encode_messages
from splittune.phone.data.dataset import apply_messages, mark_repetitions
from splittune.phone.data.phrase_filter import (
    PhraseFilter,
    add_filter_hashes,
    create_filter_content,
)
from splittune.phone.data.repetition import RepetitionCounter
from splittune.training.update_weight import count_weighted_tokens
from tests.cluster_harness import create_messages
from tests.tiny_models import create_tiny_model

MAX_OLD_TEXT_WEIGHT = 0.1
"""In a packed sample, a message's first label has a row, and no mark."""


def compute_weight(layout):
    return count_weighted_tokens(layout, is_plausible=True) / layout.token_count


@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize(
    ("new_message_count", "min_weight", "max_weight"), [(0, 0, 0.1), (10, 0.2, 0.5), (20, 0.5, 1)]
)
def test_second_run_weights_down_only_the_text_of_the_first(
    tmp_path, is_packed, new_message_count, min_weight, max_weight
):
    """The messages have few distinct words, so new ones share phrases with old ones."""
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    messages = create_messages(20), create_messages(20 + new_message_count)[-20:]
    (layout,) = mark_second_run(spec, SampleSettings(pack=is_packed), b"\x01" * 65536, *messages)
    assert min_weight <= compute_weight(layout) <= max_weight


def create_second_run_marker(spec, settings, filter_content, first_messages):
    """Return the batches of a first run, and a function that marks batches in the run after it."""
    tokenizer = load_tokenizer(spec)

    def mark_batches(batches, has_earlier_runs=True):
        counter = RepetitionCounter(
            tokenizer,
            settings.max_phrase_repetitions,
            eos_token_id=spec.eos_token_id,
            phrase_filter=PhraseFilter(bytes(16), filter_content),
            has_earlier_runs=has_earlier_runs,
        )
        return list(mark_repetitions(batches, counter, spec, settings))

    batches = mark_batches(create_batches(spec, settings, first_messages), has_earlier_runs=False)
    filter_content = add_filter_hashes(filter_content, [batch.filter_hashes for batch in batches])
    return batches, mark_batches


def create_batches(spec, settings, messages):
    encoded = encode_messages(messages, load_tokenizer(spec), spec, settings)
    return apply_messages([], encoded, spec, settings).batches


def mark_second_run(spec, settings, filter_content, first_messages, second_messages):
    """Return the layouts of `second_messages`, after a run on `first_messages`."""
    _, mark_batches = create_second_run_marker(spec, settings, filter_content, first_messages)
    return [
        build_token_batch(
            build_samples(batch.segments, spec, settings), batch.repetitions, batch.omitted_label_indices
        ).layout
        for batch in mark_batches(create_batches(spec, settings, second_messages))
    ]


def compute_second_run_weights(*arguments):
    return [compute_weight(layout) for layout in mark_second_run(*arguments)]


@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize("has_noise", [False, True])
def test_new_message_of_12_tokens_is_trained_beside_old_ones(tmp_path, monkeypatch, has_noise, is_packed):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    monkeypatch.setattr("secrets.token_bytes", random.Random(0).randbytes if has_noise else bytes)
    old_messages = create_messages(30)
    for _ in range(20):
        (weight,) = compute_second_run_weights(
            spec,
            SampleSettings(pack=is_packed),
            create_filter_content(0),
            old_messages,
            [*old_messages, "QUICK JUMPER"],
        )
        assert weight > 0


def create_random_messages(count):
    """They have about one token per letter, and numbers that a cut can divide."""
    alphabet = string.ascii_lowercase + string.digits
    return ["".join(random.Random(seed).choices(alphabet, k=1 + seed * 7 % 40)) for seed in range(count)]


@pytest.mark.parametrize("deleted_message_count", range(4))
@pytest.mark.parametrize("batches_per_count", [2, 64])
def test_repacked_old_text_with_one_token_per_letter_is_weighted_down(
    tmp_path, monkeypatch, deleted_message_count, batches_per_count
):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    monkeypatch.setattr("splittune.phone.data.dataset.BATCHES_PER_COUNT", batches_per_count)
    messages = create_random_messages(100)
    settings = SampleSettings(pack=True, batch_token_count=256)
    weights = compute_second_run_weights(
        spec, settings, bytes(1 << 18), messages, messages[deleted_message_count:]
    )
    assert len(weights) > 4 and max(weights) < MAX_OLD_TEXT_WEIGHT


def test_recount_without_the_preceding_batch_keeps_the_filter_hashes(tmp_path):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    settings = SampleSettings(pack=True, batch_token_count=256)
    batches, mark_batches = create_second_run_marker(spec, settings, bytes(1024), create_random_messages(100))
    assert [batch.filter_hashes for batch in mark_batches(batches[1::2])] == [
        batch.filter_hashes for batch in batches[1::2]
    ]


def create_long_messages(lengths, first_seed=0):
    """They have one token per letter."""
    return [
        "".join(random.Random(seed).choices(string.ascii_lowercase, k=length))
        for seed, length in enumerate(lengths, first_seed)
    ]


def compute_weights_after_change(spec, first_settings, second_settings, first_messages, second_messages):
    batches, _ = create_second_run_marker(spec, first_settings, bytes(1 << 18), first_messages)
    filter_content = add_filter_hashes(bytes(1 << 18), [batch.filter_hashes for batch in batches])
    return compute_second_run_weights(spec, second_settings, filter_content, [], second_messages)


def compute_weights_after_pack_change(spec, was_packed, first_messages, second_messages):
    settings = (SampleSettings(pack=was_packed), SampleSettings(pack=not was_packed))
    return compute_weights_after_change(spec, *settings, first_messages, second_messages)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="contexts end where a message was divided")
def test_old_long_messages_are_weighted_down_after_a_change_of_the_sample_length(tmp_path):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    messages = create_long_messages([300] * 10)
    settings = (SampleSettings(max_sample_tokens=128), SampleSettings(max_sample_tokens=96))
    assert max(compute_weights_after_change(spec, *settings, messages, messages)) < 0.02


def test_old_long_messages_are_weighted_down_after_packing_is_turned_on(tmp_path):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    messages = create_long_messages([300] * 10)
    assert max(compute_weights_after_pack_change(spec, False, messages, messages)) < 0.02


@pytest.mark.parametrize("was_packed", [False, True])
@pytest.mark.parametrize("batches_per_count", [1, 64])
def test_only_old_text_is_weighted_down_after_a_change_of_packing(
    tmp_path, monkeypatch, was_packed, batches_per_count
):
    """Some lengths leave only EOS for the last part, and one message spans several batches."""
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    monkeypatch.setattr("splittune.phone.data.dataset.BATCHES_PER_COUNT", batches_per_count)
    lengths = [*range(125, 131), 3000, 5, *range(254, 259)]
    old, new = create_long_messages(lengths), create_long_messages(lengths, first_seed=100)
    assert max(compute_weights_after_pack_change(spec, was_packed, old, old)) < 0.02
    assert min(compute_weights_after_pack_change(spec, was_packed, old, new)) > 0.9


def test_deletions_from_a_packed_batch_of_old_text_leave_no_new_text(tmp_path):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    settings = SampleSettings(pack=True)
    messages = create_messages(30)
    _, mark_batches = create_second_run_marker(spec, settings, bytes(1 << 18), messages)
    batches = mark_batches(create_batches(spec, settings, messages))
    encoded = encode_messages(messages, load_tokenizer(spec), spec, settings)
    for deleted_count in range(1, 10):
        (batch,) = batches = apply_messages(batches, encoded[deleted_count:], spec, settings).batches
        samples = build_samples(batch.segments, spec, settings)
        layout = build_token_batch(samples, batch.repetitions, batch.omitted_label_indices).layout
        assert compute_weight(layout) < MAX_OLD_TEXT_WEIGHT
