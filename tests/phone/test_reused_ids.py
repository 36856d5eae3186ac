"""An app may give a new message the ID of a deleted one, as SQLite does with its rowids."""

import pytest

from splittune import Message, withdraw_phone
from splittune.phone.state.messages import compute_fingerprint

OLD, OTHER = MESSAGES = [Message(1, "see you at dinner"), Message(2, "the code is 4821")]
NEW = Message(OLD.id, "running late")


def test_new_text_under_a_deleted_id_is_trained_once(phone):
    phone.train(MESSAGES)
    phone.train([], max_bytes=0)
    assert phone.list_trained_texts([NEW, OTHER]) == {NEW.text}
    phone.train([], max_bytes=0)
    assert not phone.list_trained_texts([NEW, OTHER])


@pytest.mark.parametrize("absent", [[], [Message(OLD.id, "")]], ids=["missing", "blank"])
def test_message_that_returns_edited_is_not_trained_again(phone, absent):
    phone.train([OLD])
    for text in (f"{OLD.text}!", f"ok, {OLD.text}", *([NEW.text] if absent else [])):
        phone.train(absent, max_bytes=0)
        assert not phone.list_trained_texts([Message(OLD.id, text)])


def test_skipped_edit_is_reported_and_no_version_of_it_returns_as_new(phone):
    phone.train(MESSAGES)
    result = phone.train([NEW, OTHER])
    assert (result.untrained_message_indexes, result.is_finished) == ((0,), True)
    for message in (NEW, OLD):
        phone.train([OTHER], max_bytes=0)
        assert not phone.list_trained_texts([message, OTHER])
    assert phone.train(MESSAGES).untrained_message_indexes == ()


def test_fingerprints_ignore_digits_and_end_with_a_withdrawal(phone):
    phone.train(MESSAGES)
    with phone.edit_state() as state:
        index = state.messages
        (listed,) = index.list_messages([(b"i2", OTHER.text, "")])
        guesses = {compute_fingerprint(f"the code is {code:04}") for code in range(10_000)}
        assert guesses == {index.get_record(listed.key).fingerprints}
    assert withdraw_phone(phone.harness.runtime, phone.directory)
    with phone.edit_state() as state:
        assert not state.messages.get_record(listed.key).fingerprints
