"""`splittune phone` with a data file that has lost rows."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from splittune import withdraw_phone
from splittune.files import get_partial_path
from splittune.phone.history import HISTORY_FILE_NAME, DatasetEvent, read_history
from tests.cluster_harness import build_command, run_command


def run_phone(phone, path, rows, *options):
    path.write_text(f"user,text\n{rows}")
    return run_command(
        "phone", phone.harness.run.phone_path, "--data", path, "--state-dir", phone.directory, *options
    )


@pytest.mark.parametrize(("rows", "options"), [("bob,goodbye\n", ["--user", "ann"]), ("", [])])
def test_text_is_erased_with_the_users_last_row_but_not_for_a_mistyped_user(phone, tmp_path, rows, options):
    path = tmp_path / "data.csv"
    assert run_phone(phone, path, f"ann,hello there\n{rows}", *options).returncode == 0
    assert run_phone(phone, path, rows, "--user", "anne").returncode == 2
    assert phone.has_text_on_disk("hello there")
    assert run_phone(phone, path, rows, *options).returncode == 0
    assert not phone.has_text_on_disk("hello there")


def test_mistyped_user_is_refused_without_a_record_of_the_user(phone, tmp_path):
    path = tmp_path / "data.csv"
    phone.train(["hello there, my friend", "ok"])
    result = run_phone(phone, path, 'ann,"hello there, my friend"\nann,ok\nbob,ok\n', "--user", "anne")
    assert result.returncode == 2 and "holds the messages of 'ann'" in result.stderr
    assert phone.has_text_on_disk("hello there")
    assert run_phone(phone, path, "bob,ok\n", "--user", "ann").returncode == 0
    assert not phone.has_text_on_disk("hello there")


def test_withdrawal_erases_the_digest_of_the_user(phone, tmp_path):
    assert run_phone(phone, tmp_path / "data.csv", "ann,hello there\n").returncode == 0
    assert (phone.directory / "splittune-user").exists()
    assert withdraw_phone(phone.harness.runtime, phone.directory)
    assert not (phone.directory / "splittune-user").exists()


def test_mistyped_user_is_refused_with_data_from_a_pipe(phone):
    phone.train(["hello there"])
    arguments = ("phone", phone.harness.run.phone_path, "--state-dir", phone.directory, "--user", "anne")
    command = build_command(*arguments, "--data", "/dev/stdin")
    result = subprocess.run(
        command, input="user,text\nann,hello there\n", capture_output=True, text=True, check=False
    )
    assert result.returncode == 2 and "holds the messages of 'ann'" in result.stderr
    assert phone.has_text_on_disk("hello there")


@pytest.mark.parametrize("is_missing", [False, True])
def test_deleted_row_is_erased_if_a_changed_enrolment_file_cannot_be_installed(phone, tmp_path, is_missing):
    data_path, enrolment_path = tmp_path / "data.csv", tmp_path / "enrolment.json"
    enrolment = json.loads(phone.harness.run.enrolment_path.read_text())
    arguments = ("phone", enrolment_path, "--data", data_path, "--state-dir", phone.directory)
    enrolment_path.write_text(json.dumps(enrolment))
    data_path.write_text("user,text\nann,keep this\nann,delete that one\n")
    assert run_command(*arguments).returncode == 0

    enrolment_path.write_text(json.dumps(enrolment | {"enrolment_secret": "rotated"}))
    data_path.write_text("user,text\nann,keep this\n")
    get_partial_path(phone.directory / "package" / "enrolment.secret").mkdir()
    if is_missing:
        enrolment_path.unlink()

    assert run_command(*arguments).returncode == 2
    assert (phone.has_text_on_disk("keep this"), phone.has_text_on_disk("delete that one")) == (True, False)


def run_enrolled_phone(phone, enrolment_path, data_path, rows):
    data_path.write_text(f"user,text\n{rows}")
    return run_command("phone", enrolment_path, "--data", data_path, "--state-dir", phone.directory)


def test_deleted_row_is_erased_without_the_package_or_a_server(phone, tmp_path):
    data_path, enrolment_path = tmp_path / "data.csv", tmp_path / "enrolment.json"
    phone.train(["keep this", "delete that one"], max_bytes=0)
    enrolment = json.loads(phone.harness.run.enrolment_path.read_text())
    enrolment_path.write_text(json.dumps(enrolment | {"enrolment_secret": "retired"}))
    assert "cannot download" in run_enrolled_phone(phone, enrolment_path, data_path, "ann,keep this\n").stderr
    assert (phone.has_text_on_disk("keep this"), phone.has_text_on_disk("delete that one")) == (True, False)


def test_erasure_of_all_text_is_logged_with_an_enrolment_file(phone, tmp_path):
    for rows in ("ann,hello there\n", ""):
        result = run_enrolled_phone(phone, phone.harness.run.enrolment_path, tmp_path / "data.csv", rows)
        result.check_returncode()
    assert "was erased" in result.stderr


def train_beside_another_run(phone, tmp_path):
    """Create the unrelated run `other`, train in the harness's run, and return the data file."""
    data_path, model_name = tmp_path / "data.csv", phone.harness.settings.model.name
    options = ("--model", model_name, "--codec", "none", "--shard-url", *phone.harness.run.bundle.shard_urls)
    run_command("init", tmp_path / "other", *options).check_returncode()
    enrolment_path = phone.harness.run.enrolment_path
    run_enrolled_phone(phone, enrolment_path, data_path, "ann,hello there\n").check_returncode()
    return data_path


def test_refused_enrolment_file_of_another_run_erases_nothing(phone, tmp_path):
    data_path = train_beside_another_run(phone, tmp_path)
    shutil.copytree(tmp_path / "other/phone/files", phone.directory / "package/files", dirs_exist_ok=True)

    result = run_enrolled_phone(phone, tmp_path / "other/enrolment.json", data_path, "bob,goodbye\n")

    if "another run" not in result.stderr:
        pytest.fail(f"expected a refusal of another run: {result.stderr}")
    assert phone.has_text_on_disk("hello there")


def test_failed_download_of_another_run_erases_nothing(phone, tmp_path):
    data_path = train_beside_another_run(phone, tmp_path)
    get_partial_path(phone.directory / "package" / "enrolment.secret").mkdir()

    result = run_enrolled_phone(phone, tmp_path / "other/enrolment.json", data_path, "bob,goodbye\n")

    if result.returncode != 2 or "Downloaded" in result.stdout:
        pytest.fail(f"expected a failed download: {result.stdout}{result.stderr}")
    assert phone.has_text_on_disk("hello there")


def test_erasure_of_all_text_is_logged_after_a_failed_download(phone, tmp_path):
    data_path, enrolment_path = tmp_path / "data.csv", phone.harness.run.enrolment_path
    run_enrolled_phone(phone, enrolment_path, data_path, "ann,hello there\n").check_returncode()
    result = run_enrolled_phone(phone, tmp_path / "missing.json", data_path, "")
    assert "was erased" in result.stderr
    assert "missing.json does not exist; pass the `phone` directory" in result.stderr
    events = read_history(phone.directory / HISTORY_FILE_NAME)
    assert sum(event.deleted_message_count for event in events if isinstance(event, DatasetEvent)) == 1


def test_deleted_row_is_erased_if_the_command_fails_after_the_download(phone, tmp_path):
    data_path, enrolment_path = tmp_path / "data.csv", phone.harness.run.enrolment_path
    rows = "ann,keep this\nann,delete that one\n"
    run_enrolled_phone(phone, enrolment_path, data_path, rows).check_returncode()
    data_path.write_text("user,text\nann,keep this\n")
    command = build_command("phone", enrolment_path, "--data", data_path, "--state-dir", phone.directory)
    with Path("/dev/full").open("w") as log_file:
        subprocess.run(command, stdout=log_file, check=False)
    assert not phone.has_text_on_disk("delete that one")


def test_deleted_row_is_erased_if_the_token_file_is_missing(phone, tmp_path):
    phone.train(["keep this", "delete that one"])
    options = ("--enrolment-token-file", tmp_path / "missing.token")
    assert run_phone(phone, tmp_path / "data.csv", "ann,keep this\n", *options).returncode == 2
    assert (phone.has_text_on_disk("keep this"), phone.has_text_on_disk("delete that one")) == (True, False)


@pytest.mark.parametrize("kept_message", ["ok", "a new one"])
def test_deleted_row_that_another_user_shares_is_erased_without_a_record(phone, tmp_path, kept_message):
    shared_message = "a long message that was forwarded to all of us"
    phone.train([shared_message, "my secret", "ok"])
    rows = f"ann,{kept_message}\nbob,{shared_message}\n"
    run_phone(phone, tmp_path / "data.csv", rows, "--user", "ann").check_returncode()
    assert not phone.has_text_on_disk("my secret")


@pytest.mark.parametrize("has_user_record", [False, True])
def test_state_directory_belongs_to_the_first_user_that_is_named(phone, tmp_path, has_user_record):
    path, rows = tmp_path / "data.csv", "ann,hello there\nbob,goodbye\n"
    if has_user_record:
        run_phone(phone, path, rows, "--user", "ann").check_returncode()
    else:
        phone.train(["hello there"])
    result = run_phone(phone, path, rows, "--user", "bob")
    assert ("holds the messages of 'ann'" in result.stderr) == has_user_record
    assert phone.has_text_on_disk("hello there") == has_user_record


def test_text_that_another_user_shares_is_erased_by_a_file_without_rows(phone, tmp_path):
    shared_message = "a long message that was forwarded to all of us"
    phone.train([shared_message, "my secret"])
    assert run_phone(phone, tmp_path / "data.csv", f"bob,{shared_message}\n", "--user", "ann").returncode == 2
    run_phone(phone, tmp_path / "data.csv", "", "--user", "ann").check_returncode()
    assert not phone.has_text_on_disk("my secret")
