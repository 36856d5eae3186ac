"""A phone shares its directories with its app, whose files it must never change."""

import pytest

from splittune import download_phone_package, withdraw_phone
from splittune.errors import ConfigurationError
from tests.cluster_harness import list_files

CONTENT = b'{"event":"start","time":1,"screen":"settings"}\n'


def create_files(directory, *names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(CONTENT)
    return {directory / name: CONTENT for name in names}


def read_files(directory):
    return {path: path.read_bytes() for path in list_files(directory)}


@pytest.mark.parametrize(
    "name",
    [
        "references/notes.txt",
        "references/2024/draft.tmp",
        "references",
        "former-histories/notes.txt",
        "history.jsonl",
        "snapshot.msgpack",
    ],
)
def test_state_directory_with_a_conflicting_name_is_refused(phone, name):
    expected = create_files(phone.directory, name)
    with pytest.raises(ConfigurationError, match=name.partition("/")[0]):
        phone.train(["hello"], max_epochs=1)
    with pytest.raises(ConfigurationError, match="holds no phone's state"):
        withdraw_phone(phone.harness.runtime, phone.directory)
    assert read_files(phone.directory) == expected


def test_sessions_and_withdrawal_keep_files_that_the_app_adds(phone):
    expected = create_files(phone.directory, "lock", "notes.txt", "progress.msgpack", "adapters.msgpack")
    phone.train(["hello"], max_epochs=1)
    expected |= create_files(phone.directory, "references/notes.txt", "former-histories/a/history.jsonl")
    phone.train(["goodbye"], max_epochs=1)
    assert withdraw_phone(phone.harness.runtime, phone.directory)
    files = read_files(phone.directory)
    assert {path: files[path] for path in files if not path.name.startswith("splittune-")} == expected


@pytest.mark.parametrize("name", ["manifest.json", "authority.pem", "enrolment.secret", "shards.txt"])
def test_package_directory_with_a_conflicting_name_is_refused(harness, tmp_path, name):
    expected = create_files(tmp_path, name)
    with pytest.raises(ConfigurationError, match=f"{name} was not written by splittune"):
        download_phone_package(harness.run.enrolment_path, tmp_path)
    assert read_files(tmp_path) == expected


def test_download_keeps_the_apps_content_addressed_files_and_repairs_its_own_manifest(harness, tmp_path):
    expected = create_files(tmp_path, f"files/{'a' * 64}", f"files/{'b' * 64}.partial")
    for _ in range(2):
        assert download_phone_package(harness.run.enrolment_path, tmp_path).is_complete
        assert (tmp_path / "manifest.json").read_bytes() == harness.run.bundle.manifest_json
        (tmp_path / "manifest.json").write_bytes(b"damaged")
    assert expected.items() <= read_files(tmp_path).items()
