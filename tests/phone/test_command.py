"""`splittune phone` with a data file that has lost rows."""

import pytest

from tests.cluster_harness import run_command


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
