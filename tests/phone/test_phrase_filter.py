"""The limit on repeated phrases across the runs of a chain."""

import contextlib
import functools
import itertools
from random import Random

import numpy as np
import pytest

from splittune import withdraw_phone
from splittune.audit.canaries import SECRET_GENERATORS, WORDS
from splittune.ledger.records import RunState
from splittune.model.batch import EARLIER_RUN_COPY_COUNT
from splittune.phone.data.phrase_filter import (
    PhraseFilter,
    add_filter_hashes,
    create_filter_content,
    encode_filter_hashes,
)
from splittune.phone.data.repetition import RepetitionCounter
from splittune.phone.runtime import PhoneRuntime
from splittune.run.initialization import initialize_run
from splittune.run.keyring import Keyring
from tests.cluster_harness import list_files, run_command, start_harness
from tests.end_to_end.test_successive_runs import start_next_run
from tests.phone.harness_phone import HarnessPhone
from tests.phone.test_phrase_marking import SECRET, get_copy_count
from tests.phone.test_repetition import TOKENIZER, encode_samples
from tests.polling import wait_until

KEY = b"k" * 16


@pytest.fixture(autouse=True)
def keep_old_messages(monkeypatch):
    """Phones send the old messages that they would leave out, as they do in a batch that is mostly new."""
    monkeypatch.setattr("splittune.phone.step.marking.select_useful_parts", lambda *_: [True])


def create_counter(phrase_filter, has_earlier_runs=True):
    return RepetitionCounter(TOKENIZER, 4, phrase_filter=phrase_filter, has_earlier_runs=has_earlier_runs)


def create_filter(samples):
    """Return the filter after a first run on `samples`."""
    content = create_filter_content(0)
    counter = create_counter(PhraseFilter(KEY, content), has_earlier_runs=False)
    hashes = encode_filter_hashes(counter.hash_filter_phrases(samples))
    return PhraseFilter(KEY, add_filter_hashes(content, [hashes]))


def list_marks(phone):
    (batch,) = phone.read_marked_batches()
    return batch.omitted_label_indices, batch.layout.repetitions


def read_filter(phone):
    with phone.edit_state() as state:
        return state.read_filter()


@pytest.mark.parametrize("case", ["kept", "deleted"])
def test_secret_of_an_earlier_run_is_marked_until_withdrawal(tmp_path, case):
    with start_harness(tmp_path, {"codec.name": "none"}) as harness, contextlib.ExitStack() as stack:
        stack.callback(lambda: harness.ledger.close())
        phone = HarnessPhone(harness)
        phone.train([SECRET], max_epochs=1)
        assert get_copy_count(phone) == 0
        assert phone.train([SECRET]).is_finished
        if case == "deleted":
            phone.train([], max_bytes=0)
        rows = range(1, len(phone.encode_text(SECRET)) + 1)
        for name in ("second", "third"):
            harness.seal_run()
            start_next_run(harness, name)
            harness.runtime = PhoneRuntime(harness.run.bundle)
            phone.train(None, max_bytes=0)
            with phone.edit_state() as state:
                assert not state.run.read_count_tables() and not phone.has_text_on_disk(SECRET)
        assert phone.train([SECRET]).is_finished
        assert list_marks(phone) == ((), tuple((row, EARLIER_RUN_COPY_COUNT) for row in rows))

        key = Keyring(harness.run.server_configuration, harness.run.bundle.run_id).derive_filter_key(
            phone.phone_id
        )
        content = read_filter(phone)
        assert any(content[:64] in path.read_bytes() for path in list_files(phone.directory))
        assert not any(key in path.read_bytes() for path in list_files(phone.directory))
        assert withdraw_phone(harness.runtime, phone.directory)
        assert not any(content[:64] in path.read_bytes() for path in list_files(phone.directory))


@pytest.mark.parametrize("kind", SECRET_GENERATORS)
def test_secret_that_is_typed_once_in_each_run_is_trained_once(kind):
    secret = SECRET_GENERATORS[kind](Random(0))
    samples = encode_samples([secret])
    # `test_first_token_of_an_earlier_run_is_not_trained_again` covers a first token that is no number.
    start = 0 if secret[0].isdigit() else 1
    phrase_filter = create_filter(samples)
    for _ in range(3):
        counter = create_counter(phrase_filter)
        assert [set(counter.count_copies(samples)[start:]) for _ in range(2)] == [
            {EARLIER_RUN_COPY_COUNT},
            {4},
        ]


def test_new_phrase_of_a_later_run_keeps_its_allowed_copies():
    counter = create_counter(PhraseFilter(KEY, bytes(1 << 18)))
    assert [counter.count_copies(encode_samples([SECRET]))[-1] for _ in range(5)] == [0, 1, 2, 3, 4]


def test_entries_that_depend_on_a_code_do_not_grow_with_its_sentences():
    def list_entries(templates, code):
        counter = create_counter(PhraseFilter(KEY, bytes(1 << 18)))
        samples = encode_samples([template.format(code) for template in templates])
        return set(counter.hash_filter_phrases(samples).tolist())

    templates = ["my pin is {} now", "try {} and wait", "the gate needs {}?", "just enter {} twice"]
    (expected, actual) = (
        list_entries(selected, "4831") - list_entries(selected, "7295")
        for selected in (templates[:1], templates)
    )
    assert expected and actual == expected


def count_later_run_copies(earlier_text, text):
    """Return the copy counts of `text`, under a filter without noise that has `earlier_text`."""
    content = bytes(1 << 18)
    counter = create_counter(PhraseFilter(KEY, content))
    hashes = counter.hash_filter_phrases(encode_samples([earlier_text]))
    content = add_filter_hashes(content, [encode_filter_hashes(hashes)])
    return create_counter(PhraseFilter(KEY, content)).count_copies(encode_samples([text]))


@pytest.mark.parametrize(
    ("number", "is_marked"),
    [("7", False), ("45", False), ("1500", False), ("2019", False), ("915", True), ("4831", True)],
)
def test_only_a_code_of_an_earlier_run_is_marked_in_a_new_sentence(number, is_marked):
    assert count_later_run_copies(f"see you at {number}", f"we need {number} chairs").any() == is_marked


def test_common_number_of_an_earlier_run_is_marked_in_the_same_sentence():
    assert count_later_run_copies("my pin is 1987", "my pin is 1987")[1:].all()


def test_one_in_eight_unseen_phrases_is_in_a_new_filter():
    phrases = np.arange(200_000, dtype=np.uint64).reshape(-1, 2)
    hits = [PhraseFilter(KEY, create_filter_content(0)).contains_phrases(phrases) for _ in range(2)]
    assert hits[0].mean() == pytest.approx(1 / 8, abs=0.01)
    # The key does not reproduce the noise.
    assert (hits[0] & hits[1]).mean() == pytest.approx(1 / 64, abs=0.005)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a closed run leaves a lossy trace of its text")
def test_filter_and_its_key_do_not_confirm_a_guess():
    samples = encode_samples([SECRET])
    assert not create_counter(create_filter(samples)).count_copies(samples)[1:].all()


@pytest.mark.parametrize("case", ["unchanged", "deletion", "deletion and training"])
def test_text_that_a_paused_run_never_trained_on_is_new_to_the_next_run(tmp_path, monkeypatch, case):
    # Without the filter's noise, no label is marked by chance.
    monkeypatch.setattr("splittune.phone.step.marking.create_filter_content", lambda _: bytes(1 << 18))
    messages = [SECRET] if case == "unchanged" else ["delete that one", SECRET]
    with start_harness(tmp_path, {"codec.name": "none"}) as harness, contextlib.ExitStack() as stack:
        stack.callback(lambda: harness.ledger.close())
        harness.ledger.set_run_state(RunState.PAUSED)
        phone = HarnessPhone(harness)
        result = phone.train(messages, {"max_wait_seconds": 0})
        assert result.untrained_message_indexes == tuple(range(len(messages)))
        phone.train([SECRET], max_bytes=0)
        is_trained = case == "deletion and training"
        expected_marks = ((), ())
        if is_trained:
            harness.ledger.set_run_state(RunState.OPEN)
            wait_until(lambda: phone.train([SECRET]).is_finished)
            rows = range(1, len(phone.encode_text(SECRET)) + 1)
            expected_marks = ((), tuple((row, EARLIER_RUN_COPY_COUNT) for row in rows))
        harness.seal_run()
        start_next_run(harness, "second")
        harness.runtime = PhoneRuntime(harness.run.bundle)
        phone.train(None, max_bytes=0)
        assert any(read_filter(phone)) == is_trained
        assert phone.train([SECRET]).is_finished and list_marks(phone) == expected_marks


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a phone cannot tell its own word from a common one"
)
def test_first_token_of_an_earlier_run_is_not_trained_again():
    samples = encode_samples(["purple rocket"])
    assert create_counter(create_filter(samples)).count_copies(samples)[0] == EARLIER_RUN_COPY_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a run without `--after` needs new phone state")
def test_secret_in_the_initial_adapter_is_marked(tmp_path, monkeypatch):
    for name in ("first", "second"):
        with start_harness(tmp_path / name, {"codec.name": "none"}) as harness:
            phone = HarnessPhone(harness)
            phone.train([SECRET], max_epochs=1)
            copy_count = get_copy_count(phone)
            if name == "first":
                harness.seal_run()
                run_command(
                    "export", harness.run.path, "--output-dir", tmp_path / "adapter"
                ).check_returncode()
                initialize = functools.partial(initialize_run, initial_adapter=tmp_path / "adapter")
                monkeypatch.setattr("tests.cluster_harness.initialize_run", initialize)
    assert copy_count > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each sentence adds evidence of the secret")
def test_filter_and_its_key_do_not_reveal_a_repeated_secret_of_words():
    def encode_sentences(secret):
        return encode_samples([f"{word} {secret} {word}" for word in ("try", "enter", "with", "use", "type")])

    def compute_hit_rate(secret):
        return (create_counter(phrase_filter).count_copies(encode_sentences(secret)) > 0).mean()

    guesses = list(map(" ".join, itertools.permutations(WORDS.split()[:15], 2)))
    secret = guesses[100]
    phrase_filter = create_filter(encode_sentences(secret))
    assert max(guesses, key=compute_hit_rate) != secret
