"""A later run weighs a step by the text that no earlier run had, however much of it the model predicts."""

import pytest

from splittune.config.data import SampleSettings
from splittune.config.model import ModelSettings
from splittune.model.spec import inspect_model, load_tokenizer
from splittune.phone.data.batches import tokenize_messages
from splittune.phone.data.phrase_filter import PhraseFilter, add_filter_hashes, encode_filter_hashes
from splittune.phone.data.repetition import RepetitionCounter
from splittune.training.update_weight import MIN_REPETITION_WEIGHT, compute_repetition_weight
from tests.cluster_harness import create_messages
from tests.tiny_models import create_tiny_model


@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize(("new_message_count", "expected"), [(0, MIN_REPETITION_WEIGHT), (10, 1), (20, 1)])
def test_second_run_weights_down_only_the_text_of_the_first(tmp_path, is_packed, new_message_count, expected):
    spec = inspect_model(ModelSettings(name=str(create_tiny_model("gpt2", tmp_path))))
    tokenizer, settings = load_tokenizer(spec), SampleSettings(pack=is_packed)
    content = b"\x01" * 65536
    for run_index, messages in enumerate(
        [create_messages(20), create_messages(20 + new_message_count)[-20:]]
    ):
        counter = RepetitionCounter(
            tokenizer,
            settings.max_phrase_repetitions,
            eos_token_id=spec.eos_token_id,
            phrase_filter=PhraseFilter(bytes(16), content),
            has_earlier_runs=run_index > 0,
        )
        layout = counter.mark_batch(tokenize_messages(messages, tokenizer, spec, settings)).layout
        content = add_filter_hashes(content, [encode_filter_hashes(counter.filter_hashes)])
    weight = compute_repetition_weight(layout, masked_row_count=len(layout.repetitions) // 2)
    assert weight == pytest.approx(expected, rel=0.05)
