import errno
import os
import shutil

import pytest

from splittune.errors import ConfigurationError, StoreUnavailableError
from splittune.objects.files import ObjectDirectory
from splittune.run import initialization
from tests.model.test_tokenizer import create_run
from tests.tiny_models import create_tiny_model


def assert_refused_without_change(directory):
    def read_files():
        return {path: path.read_bytes() for path in (directory / "run").rglob("*") if path.is_file()}

    expected = read_files()
    with pytest.raises(ConfigurationError, match="choose a new directory"):
        create_run(directory)
    assert read_files() == expected


@pytest.mark.parametrize(
    "names", [["phone"], ["phone/manifest.json"], ["phone", "server"], ["phone", "admin"]]
)
def test_run_with_missing_parts_is_not_replaced(tmp_path, names):
    create_tiny_model("gpt2", tmp_path / "model")
    run = create_run(tmp_path)
    for name in names:
        shutil.move(run.path / name, tmp_path)
    assert_refused_without_change(tmp_path)


@pytest.mark.parametrize("name", ["server/key.pem", "enrolment.json", f"phone/files/{'0' * 64}"])
def test_foreign_file_is_not_replaced(tmp_path, name):
    create_tiny_model("gpt2", tmp_path / "model")
    path = tmp_path / "run" / name
    path.parent.mkdir(parents=True)
    path.write_text("content")
    assert_refused_without_change(tmp_path)


def test_failed_initialization_can_be_repeated_only_until_it_succeeds(tmp_path, monkeypatch):
    def fail_creation(*arguments, **options):
        raise StoreUnavailableError

    create_tiny_model("gpt2", tmp_path / "model")
    with monkeypatch.context() as patch, pytest.raises(StoreUnavailableError):
        patch.setattr(initialization, "add_run", fail_creation)
        create_run(tmp_path)
    shutil.move(create_run(tmp_path).phone_path, tmp_path)
    assert_refused_without_change(tmp_path)


def test_initialization_reports_a_disk_that_fills_during_the_creation_of_the_log(tmp_path, monkeypatch):
    def write_until_full(directory, name, content):
        if name.endswith("1.entry"):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        write_object(directory, name, content)

    create_tiny_model("gpt2", tmp_path / "model")
    write_object = ObjectDirectory.write_object
    with (
        monkeypatch.context() as patch,
        pytest.raises(StoreUnavailableError, match="No space left on device"),
    ):
        patch.setattr(ObjectDirectory, "write_object", write_until_full)
        create_run(tmp_path)
    with create_run(tmp_path).open_ledger() as ledger:
        assert len(ledger.list_runs()) == 1
