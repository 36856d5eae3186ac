"""A later run weighs a step by the text that no earlier run had, however much of it the model predicts."""

import asyncio
import dataclasses
import random
import string
from pathlib import Path
from types import SimpleNamespace

import pytest

from splittune.config.data import SampleSettings
from splittune.config.model import ModelSettings
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.phone.data.dataset import parse_messages
from splittune.phone.state.phone_state import open_database_state
from splittune.phone.step.marking import PhraseMarker
from splittune.training.update_weight import count_weighted_tokens
from tests.cluster_harness import create_messages
from tests.phone.harness_phone import read_marked_batches, start_offline_run
from tests.tiny_models import create_tiny_model

MAX_OLD_TEXT_WEIGHT = 0.02
"""In a packed sample, a message's first label has a row, and no mark."""


@dataclasses.dataclass
class ChainPhone:
    """Marks all batches of successive runs and records them as sent, without a server."""

    directory: Path
    spec: object

    def start_run(self, settings):
        self.runtime = SimpleNamespace(
            spec=self.spec, tokenizer=load_tokenizer(self.spec), settings=SimpleNamespace(samples=settings)
        )
        with open_database_state(self.directory) as state:
            start_offline_run(state, settings)

    def compute_weights(self, messages, drops_old_text=False):
        """Return the weight of each batch. They are marked from the last to the first."""
        with open_database_state(self.directory) as state:
            listed = state.messages.list_messages(parse_messages(messages))
            state.erase_unlisted(listed)
            state.add_messages(state.run, listed, self.runtime)
            marker = PhraseMarker(state, state.run, self.runtime)
            marker.set_keys(b"p" * 16, bytes(16))
            if drops_old_text:
                asyncio.run(marker.drop_repeated_text())
                state.database.commit()
            for batch_id in reversed(state.run.list_planned_batches()):
                marker.mark_batch(batch_id)
                with state.mark_sent(state.run.batches[batch_id], 0):
                    marker.commit_marks()
        layouts = [batch.layout for batch in read_marked_batches(self.directory, self.runtime)]
        return [count_weighted_tokens(layout, 0, 2) / layout.token_count for layout in layouts]

    def compute_second_weights(self, first_settings, second_settings, first_messages, second_messages):
        self.start_run(first_settings)
        self.compute_weights(first_messages)
        self.start_run(second_settings)
        return self.compute_weights(second_messages)


@pytest.fixture
def phone(tmp_path, monkeypatch):
    """Its phrase filter has no noise."""
    monkeypatch.setattr("splittune.phone.step.marking.create_filter_content", lambda _: bytes(1 << 18))
    return ChainPhone(
        tmp_path, inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path / "model"))))
    )


@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize(
    ("new_message_count", "min_weight", "max_weight"), [(0, 0, 0.2), (10, 0.2, 1), (20, 1, 1)]
)
def test_second_run_weights_down_only_the_text_of_the_first(
    phone, is_packed, new_message_count, min_weight, max_weight
):
    """The messages have few distinct words, so new ones share phrases with old ones."""
    messages = create_messages(20), create_messages(20 + new_message_count)[-20:]
    (weight,) = phone.compute_second_weights(*[SampleSettings(pack=is_packed)] * 2, *messages)
    assert min_weight <= weight <= max_weight


@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize("has_noise", [False, True])
def test_new_message_of_12_tokens_is_trained_beside_old_ones(phone, monkeypatch, has_noise, is_packed):
    if has_noise:
        monkeypatch.undo()
    messages = create_messages(30)
    (weight,) = phone.compute_second_weights(
        *[SampleSettings(pack=is_packed)] * 2, messages, [*messages, "QUICK JUMPER"]
    )
    assert weight > 0


@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize("new_message_count", [0, 2])
def test_phone_drops_old_messages_so_that_new_ones_have_the_full_weight(phone, is_packed, new_message_count):
    settings = SampleSettings(pack=is_packed)
    messages = create_long_messages([40] * (100 + new_message_count))
    phone.start_run(settings)
    assert phone.compute_weights(messages[:100], drops_old_text=True) == [1] * 5
    phone.start_run(settings)
    assert phone.compute_weights(messages, drops_old_text=True) == [1] * bool(new_message_count)


def create_random_messages(count):
    """They have about one token per letter, and numbers that a cut can divide."""
    alphabet = string.ascii_lowercase + string.digits
    return ["".join(random.Random(seed).choices(alphabet, k=1 + seed * 7 % 40)) for seed in range(count)]


@pytest.mark.parametrize("deleted_message_count", range(4))
def test_repacked_old_text_with_one_token_per_letter_is_weighted_down(phone, deleted_message_count):
    messages = create_random_messages(100)
    settings = SampleSettings(pack=True, batch_token_count=256)
    weights = phone.compute_second_weights(settings, settings, messages, messages[deleted_message_count:])
    assert len(weights) > 4 and max(weights) < MAX_OLD_TEXT_WEIGHT


def create_long_messages(lengths, first_seed=0):
    """They have one token per letter."""
    return [
        "".join(random.Random(seed).choices(string.ascii_lowercase, k=length))
        for seed, length in enumerate(lengths, first_seed)
    ]


@pytest.mark.parametrize("changes", [{"max_sample_tokens": 96}, {"pack": True}], ids=str)
def test_old_long_messages_are_weighted_down_although_they_are_divided_elsewhere(phone, changes):
    messages = create_long_messages([300] * 10)
    assert (
        max(phone.compute_second_weights(SampleSettings(), SampleSettings(**changes), messages, messages))
        < 0.02
    )


@pytest.mark.parametrize("was_packed", [False, True])
@pytest.mark.parametrize("is_old", [False, True])
def test_only_old_text_is_weighted_down_after_a_change_of_packing(phone, was_packed, is_old):
    """Some lengths leave only EOS for the last part, and one message spans several batches."""
    lengths = [*range(125, 131), 3000, 5, *range(254, 259)]
    messages = create_long_messages(lengths), create_long_messages(lengths, first_seed=0 if is_old else 100)
    weights = phone.compute_second_weights(
        SampleSettings(pack=was_packed), SampleSettings(pack=not was_packed), *messages
    )
    assert max(weights) < 0.02 if is_old else min(weights) > 0.9


def test_deletions_from_a_packed_batch_of_old_text_leave_no_new_text(phone):
    messages = create_messages(30)
    phone.compute_second_weights(*[SampleSettings(pack=True)] * 2, messages, messages)
    for deleted_count in range(1, 10):
        (weight,) = phone.compute_weights(messages[deleted_count:])
        assert weight < MAX_OLD_TEXT_WEIGHT
