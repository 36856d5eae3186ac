import random
import unicodedata
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from tokenizers import Tokenizer, decoders, models, pre_tokenizers

from splittune.evaluation.keyboard import Keyboard
from splittune.evaluation.scoring import score_batch
from splittune.evaluation.sums import EvaluationSums
from splittune.model.batch import build_token_batch

PIECES = ["</s>", ".", "▁a", "▁see", "▁so", "▁sun", "▁say", "▁you", "▁go", "ing", "on", "'s", "▁?"]


@pytest.fixture(scope="module")
def tokenizer():
    tokenizer = Tokenizer(models.Unigram([(piece, -1.0) for piece in PIECES], unk_id=0))
    tokenizer.pre_tokenizer = pre_tokenizers.Metaspace()
    tokenizer.decoder = decoders.Metaspace()
    return tokenizer


@pytest.fixture(scope="module")
def keyboard(tokenizer):
    return Keyboard(tokenizer, len(PIECES), eos_token_id=0)


def score_pieces(keyboard, *positions):
    """Each position is the true piece and the likeliest pieces, best first."""
    scores = []
    for piece, ranking in positions:
        logits = -np.arange(1.0, len(PIECES) + 1)
        for rank, ranked_piece in enumerate(ranking.split()):
            logits[PIECES.index(ranked_piece)] = 10 - rank
        scores += keyboard.score_tokens(logits[None], [PIECES.index(piece)])
    return keyboard.score_sample(scores)


@pytest.mark.parametrize(
    ("positions", "expected"),
    [
        pytest.param([("▁you", "</s> . ing ▁you")], (1, 1, 3), id="only words are suggested"),
        pytest.param([("▁you", "▁a ▁go ▁you")], (0, 1, 3), id="third suggestion"),
        pytest.param([("▁you", "▁a ▁go ▁so ▁you")], (0, 0, 2), id="after one character"),
        pytest.param([("▁see", "▁so ▁sun ▁say ▁see")], (0, 0, 1), id="after two characters"),
        pytest.param([("▁go", "▁go"), ("ing", "ing")], (1, 1, 5), id="greedy completion"),
        pytest.param([("▁go", "▁go"), ("ing", "on ing")], (0, 0, 3), id="wrong completion"),
        pytest.param([("▁so", "▁so"), (".", "on")], (0, 0, 0), id="completion too long"),
    ],
)
def test_score_of_one_word(keyboard, positions, expected):
    sums = score_pieces(keyboard, *positions, ("</s>", "</s>"))
    assert (sums.top1_word_count, sums.top3_word_count, sums.saved_keystroke_count) == expected
    assert (sums.word_count, sums.end_count, sums.top1_end_count) == (1, 1, 1)


def test_end_of_message_punctuation_and_a_truncated_word_are_not_words(keyboard):
    sums = score_pieces(keyboard, ("▁?", "▁?"), ("</s>", "</s>"), ("▁go", "▁go"))
    assert sums == EvaluationSums(token_count=3, end_count=1, top1_end_count=1)


def test_accuracy_counts_exactly_the_words_that_are_suggested(keyboard, tokenizer):
    hit_count = 0
    for seed in range(300):

        def compute_logits(sequences, seed=seed):
            generators = [
                np.random.default_rng([seed, len(token_ids), *token_ids]) for token_ids in sequences
            ]
            return np.array([generator.standard_normal(len(PIECES)) for generator in generators])

        word = random.Random(seed).choice(["so", "soon", "going", "sun's", "you"])
        token_ids = [*tokenizer.encode(f"? {word}").ids, 0]
        logits = compute_logits([token_ids[:index] for index in range(len(token_ids))])
        sums = keyboard.score_sample(keyboard.score_tokens(logits, token_ids))
        _, suggestions = keyboard.suggest_words(["you", "?"], compute_logits)
        assert (sums.top1_word_count, sums.top3_word_count) == (suggestions[0] == word, word in suggestions)
        hit_count += sums.top3_word_count
    assert hit_count > 30


def test_batch_rows_are_scored_in_the_order_of_their_samples(keyboard, tokenizer):
    batch = build_token_batch(
        [[0, *tokenizer.encode(text).ids, 0] for text in ("going so soon", "you", "see you.")]
    )
    head = SimpleNamespace(
        iterate_row_chunks=lambda count: [slice(0, 5), slice(5, count)], compute_logits=lambda rows: rows
    )
    # Every row predicts its label. The shared first row predicts that of the second sample.
    logits = 20.0 * torch.nn.functional.one_hot(
        torch.tensor([batch.first_labels[1], *batch.labels]), len(PIECES)
    )

    sums = score_batch(head, keyboard, logits, batch)

    assert (sums.word_count, sums.top1_word_count, sums.top1_end_count) == (6, 4, 3)
    assert sums.keystroke_count == len("going so soon you see you ")
    assert sums.loss_sum == pytest.approx(40, abs=0.01)


@pytest.fixture(scope="module", params=["byte_level", "byte_fallback"])
def byte_tokenizer(request):
    """Every token but EOS is one byte."""
    if request.param == "byte_level":
        pieces = ["</s>", *sorted(pre_tokenizers.ByteLevel.alphabet())]
    else:
        pieces = ["</s>", *(chr(value) if value < 128 else f"<0x{value:02X}>" for value in range(256))]
    vocabulary = {piece: index for index, piece in enumerate(pieces)}
    tokenizer = Tokenizer(models.BPE(vocabulary, [], byte_fallback=True))
    tokenizer.decoder = decoders.ByteFallback()
    if request.param == "byte_level":
        tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
        tokenizer.decoder = decoders.ByteLevel()
    return tokenizer


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("hello\U0001f382", ["hello"]),
        ("\u201chello\u201d \u2764\ufe0f", ["hello"]),
        ("don\u2019t 'go' j'ai", ["don\u2019t", "go", "j'ai"]),
        ("मुझे पानी चाहिए।", ["मुझे", "पानी", "चाहिए"]),
        ("你好\uff0c世界", ["你好", "世界"]),
    ],
)
def test_words_are_letters_digits_and_marks(byte_tokenizer, text, words):
    keyboard = Keyboard(byte_tokenizer, 257, eos_token_id=0)
    token_ids = [*byte_tokenizer.encode(text).ids, 0]
    sums = keyboard.score_sample(keyboard.score_tokens(np.eye(257)[token_ids], token_ids))
    assert (sums.word_count, sums.keystroke_count) == (len(words), len(" ".join(words)) + 1)


def test_suggestions_hold_no_symbols_or_partial_characters(byte_tokenizer):
    keyboard = Keyboard(byte_tokenizer, 257, eos_token_id=0)

    def compute_logits(sequences):
        generators = (np.random.default_rng([len(token_ids), *token_ids]) for token_ids in sequences)
        return np.array([generator.standard_normal(257) for generator in generators])

    for words in keyboard.suggest_words([str(index) for index in range(30)], compute_logits):
        assert len(words) == 3
        assert all(unicodedata.category(item)[0] in "LMN" or item == "'" for item in "".join(words))
