"""What the report measures on held-out text: accuracy by version, and suggested words."""

import hashlib
import itertools
import random
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np
import torch

from splittune.config.data import DataFileSettings
from splittune.evaluation.sums import Evaluation, EvaluationSums
from splittune.files import replace_file
from splittune.ledger.client import Ledger
from splittune.model.batch import TokenBatch, build_token_batch
from splittune.model.spec import ModelSpec, load_tokenizer
from splittune.model.task_pool import open_task_pool
from splittune.phone.data.batches import Sample, group_samples, select_evaluation_settings, tokenize_messages
from splittune.phone.data.reader import iterate_rows
from splittune.report.evaluation import Evaluator
from splittune.report.overlap import measure_overlap
from splittune.report.user_sums import UserKey, UserSums
from splittune.run.directory import RunDirectory

HELD_OUT_FILE_NAME = "held_out.jsonl"
TRAINING_TEXT_PATH = Path("simulated-text", "training.jsonl")
"""In a simulation's output directory, as is `HELD_OUT_FILE_NAME`."""
CURVE_VERSION_COUNT = 7
CURVE_TOKEN_COUNT = 2048
PROMPT_COUNT = 6
PROMPT_WORD_COUNT = 2
MAX_PROMPT_CHARACTERS = 24

Item = TypeVar("Item")
Messages = Mapping[str, Collection[str]]
Locales = Mapping[str, Sequence[str]]
"""The locale of each of a user's messages. Users without any may be absent."""


@dataclass(frozen=True)
class HeldOutText:
    messages: Messages
    training_overlap: float | None
    """The result of `measure_overlap`, or None if the training text is unknown."""
    locales: Locales = field(default_factory=dict)

    def compute_digest(self) -> str:
        """Return a SHA-256 of the messages, in which their order and their users do not matter."""
        return hashlib.sha256(msgspec.json.encode(sorted(iterate_texts(self.messages)))).hexdigest()


@dataclass(frozen=True)
class EvaluationBatches:
    batches: list[TokenBatch]
    samples: list[tuple[UserKey, Sample]]
    """In the order of `batches`."""

    def sum_by_user(self, evaluator: Evaluator, weight_sets: Sequence[torch.Tensor | None]) -> list[UserSums]:
        results = []
        for sample_sums in evaluator.score_samples(weight_sets, self.batches):
            user_sums = defaultdict[UserKey, EvaluationSums](EvaluationSums)
            for (key, _), sums in zip(self.samples, sample_sums, strict=True):
                user_sums[key] += sums
            results.append(dict(sorted(user_sums.items())))
        return results


@dataclass(frozen=True, kw_only=True)
class Suggestion:
    prompt: str
    before: list[str]
    after: list[str]
    typed: str
    """The word that most often follows the prompt in the held-out text."""


def write_messages(path: Path, messages: Messages, locales: Locales | None = None) -> None:
    """Write JSON Lines with the default column names."""
    rows_by_user = (
        [
            {"user": user, "text": text} | ({"locale": locale} if locale else {})
            for text, locale in _pair_locales(texts, (locales or {}).get(user))
        ]
        for user, texts in messages.items()
    )
    replace_file(path, map(msgspec.json.Encoder().encode_lines, rows_by_user))


def _pair_locales(texts: Collection[str], locales: Sequence[str] | None) -> Iterator[tuple[str, str]]:
    return zip(texts, locales or itertools.repeat(""), strict=False)


def iterate_texts(messages: Messages) -> Iterator[str]:
    return itertools.chain.from_iterable(messages.values())


def read_held_out_file(path: Path, settings: DataFileSettings) -> HeldOutText:
    messages: dict[str, list[str]] = {}
    locales: dict[str, list[str]] = {}
    for user, text, locale in iterate_rows(path, settings):
        messages.setdefault(user, []).append(text)
        locales.setdefault(user, []).append(locale)
    return HeldOutText(messages, None, locales)


def read_held_out(run: RunDirectory, path: Path | None, settings: DataFileSettings) -> HeldOutText | None:
    """Return the text of `path`, or by default the text that the run's simulation was evaluated on."""
    if path is not None:
        text = read_held_out_file(path, settings)
    elif (run.path / HELD_OUT_FILE_NAME).exists():
        text = read_held_out_file(run.path / HELD_OUT_FILE_NAME, DataFileSettings())
    else:
        return None
    if not (run.path / TRAINING_TEXT_PATH).exists():
        return text
    training_texts = (row.text for row in iterate_rows(run.path / TRAINING_TEXT_PATH, DataFileSettings()))
    return replace(text, training_overlap=measure_overlap(iterate_texts(text.messages), training_texts))


def build_evaluation_batches(
    held_out: HeldOutText, spec: ModelSpec, max_position_count: int | None = None
) -> EvaluationBatches:
    """Each message is evaluated whole and alone, so that no setting of a run changes the figures."""
    tokenizer = load_tokenizer(spec)
    settings = select_evaluation_settings(max_position_count or spec.max_position_count)
    samples: list[tuple[UserKey, Sample]] = []
    for user_index, user in enumerate(sorted(held_out.messages)):
        user_samples = [
            (locale, sample)
            for text, locale in _pair_locales(held_out.messages[user], held_out.locales.get(user))
            for sample in tokenize_messages([text], tokenizer, spec, settings)
        ]
        token_count = sum(len(sample) - 1 for _, sample in user_samples)
        samples += [(UserKey(user_index, locale, token_count), sample) for locale, sample in user_samples]
    # Any few batches then represent all users.
    random.Random(0).shuffle(samples)
    batches = group_samples([sample for _, sample in samples], settings)
    return EvaluationBatches(list(map(build_token_batch, batches)), samples)


def _select_evenly(items: Sequence[Item], count: int) -> list[Item]:
    return [items[round(index)] for index in np.linspace(0, len(items) - 1, min(count, len(items)))]


def evaluate_versions(
    evaluator: Evaluator, ledger: Ledger, last_number: int, batches: Sequence[TokenBatch]
) -> dict[int, Evaluation]:
    """Evaluate a few evenly spaced versions on a few batches, so that the cost does not grow with the run."""
    subset = _select_evenly(batches, max(1, round(CURVE_TOKEN_COUNT / batches[0].layout.token_count)))
    retained = [number for number in ledger.list_exportable_versions() if number <= last_number]
    numbers = {
        min(retained, key=lambda number: abs(number - target))
        for target in np.linspace(0, last_number, CURVE_VERSION_COUNT)
    }
    # A run in progress may prune a version meanwhile.
    versions = list(filter(None, map(ledger.find_adapters, sorted(numbers))))
    evaluations = evaluator.evaluate_all([torch.tensor(version.weights) for version in versions], subset)
    return {
        version.shard_version_number: evaluation
        for version, evaluation in zip(versions, evaluations, strict=True)
    }


def select_prompts(messages: Messages) -> dict[str, str]:
    """Return the commonest beginnings of messages, each with its commonest next word. No model is asked."""
    next_words = defaultdict[str, Counter[str]](Counter)
    for texts in messages.values():
        for text in texts:
            words = text.split(maxsplit=PROMPT_WORD_COUNT + 1)
            if len(words) > PROMPT_WORD_COUNT:
                prompt = " ".join(words[:PROMPT_WORD_COUNT])
                next_word = words[PROMPT_WORD_COUNT]
            else:
                # Also for scripts that are written without spaces.
                prompt = text[:PROMPT_WORD_COUNT]
                next_word = text[PROMPT_WORD_COUNT : PROMPT_WORD_COUNT + 1]
                if prompt.isascii():
                    continue
            if len(prompt) <= MAX_PROMPT_CHARACTERS:
                next_words[prompt][next_word[:MAX_PROMPT_CHARACTERS]] += 1
    prompts = sorted(next_words, key=lambda prompt: -next_words[prompt].total())[:PROMPT_COUNT]
    return {prompt: next_words[prompt].most_common(1)[0][0] for prompt in prompts}


def build_suggestions(
    evaluator: Evaluator,
    initial_weights: torch.Tensor | None,
    weights: torch.Tensor | None,
    messages: Messages,
) -> list[Suggestion]:
    prompts = select_prompts(messages)
    with open_task_pool(2) as pool:
        before, after = pool.map(evaluator.suggest_words, [initial_weights, weights], [list(prompts)] * 2)
    return [
        Suggestion(prompt=prompt, before=before[index], after=after[index], typed=typed)
        for index, (prompt, typed) in enumerate(prompts.items())
    ]
