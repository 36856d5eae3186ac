import pytest

from splittune import load_phone_runtime
from splittune.errors import ConfigurationError, DataError
from splittune.phone.history import DatasetEvent
from splittune.phone.session.trainer import train_phone


@pytest.mark.parametrize(("name", "value"), [("max_epochs", -1), ("max_bytes", -1), ("max_epochs", 0.5)])
def test_invalid_limit_is_refused(tmp_path, name, value):
    with pytest.raises(ConfigurationError, match=f"{name} is {value}") as error:
        train_phone(None, ["hello"], tmp_path, **{name: value})
    assert not error.value.is_retryable


def test_one_string_is_refused_as_messages(tmp_path):
    with pytest.raises(DataError, match="one string"):
        train_phone(None, "hello", tmp_path)


def test_whole_settings_are_accepted_and_a_dictionary_is_refused(harness, tmp_path):
    runtime = load_phone_runtime(harness.run.phone_path, harness.settings)
    assert train_phone(runtime, ["hello"], tmp_path, harness.settings).is_finished
    with pytest.raises(ConfigurationError, match="settings has type dict"):
        train_phone(runtime, ["hello"], tmp_path, {"pipeline_depth": 1})


def test_history_lists_a_batch_once_and_survives_lost_events(phone):
    messages = []
    path = phone.directory / "history.jsonl"
    for index in range(30):
        messages = [*messages[index % 3 == 0 :], f"message {index}"]
        phone.train(messages, max_bytes=0)
        assert len(phone.read_events(DatasetEvent)[-1].batch_sizes) == len(messages)
        if index % 7 == 3:
            path.write_bytes(path.read_bytes().rpartition(b'"dataset"')[0])
    batch_ids = phone.read_events(DatasetEvent)[-1].batch_sizes
    assert {path.read_text().count(batch_id) for batch_id in batch_ids} == {1}


@pytest.mark.parametrize("name", ["snapshot.msgpack", "splittune-phone.db-journal", "history.jsonl"])
@pytest.mark.parametrize(
    "content",
    [b"", b"\x81\xa1a" * 50_000, b'{"event":"dataset","a":' + b"[" * 50_000, b'{"event":"dataset"}'],
    ids=len,
)
def test_session_continues_after_damage_to_a_replaceable_file(phone, name, content):
    phone.train(["hello"], max_epochs=1)
    phone_id = phone.phone_id
    (phone.directory / name).write_bytes(content)
    assert phone.train(None).acknowledged_step_count == 3
    assert phone.harness.ledger.read_phone(phone_id).step_count == 3
