import pytest

from splittune.errors import DataError
from splittune.report.held_out import HELD_OUT_FILE_NAME, TRAINING_TEXT_PATH, write_messages
from splittune.simulation.held_out_users import select_held_out_users
from splittune.simulation.output_directory import IDENTITY_FILE_NAME

USERS = [f"user {index}" for index in range(1000)]


def write_simulation(directory, training_users, held_out_users):
    (directory / TRAINING_TEXT_PATH).parent.mkdir(parents=True)
    (directory / IDENTITY_FILE_NAME).touch()
    for path, users in ((TRAINING_TEXT_PATH, training_users), (HELD_OUT_FILE_NAME, held_out_users)):
        write_messages(directory / path, {user: ["hello"] for user in users})
    return directory


def test_role_of_a_user_does_not_depend_on_the_other_users(tmp_path):
    expected = select_held_out_users(USERS, tmp_path, None)
    assert 70 < len(expected) < 130
    for users in (USERS[:100], USERS[2:102], USERS[::7]):
        assert select_held_out_users(users, tmp_path, None) == expected.intersection(users)


def test_one_of_two_users_is_held_out(tmp_path):
    held_out = sorted(select_held_out_users(USERS, tmp_path, None))
    for users in (held_out[:2], [user for user in USERS if user not in held_out][:2]):
        assert len(select_held_out_users(users, tmp_path, None)) == 1


def test_resumed_simulation_keeps_the_users_that_any_release_selected(tmp_path):
    write_simulation(tmp_path, USERS[3:], USERS[:3])
    assert select_held_out_users(USERS, tmp_path, None) == set(USERS[:3])


def test_users_of_the_simulation_that_wrote_the_initial_adapter_keep_their_roles(tmp_path):
    adapter_directory = write_simulation(tmp_path / "first", USERS[3:500], USERS[:3]) / "adapter"
    expected = {*USERS[:3], *select_held_out_users(USERS[500:], tmp_path, None)}
    assert select_held_out_users(USERS, tmp_path / "second", adapter_directory) == expected
    with pytest.raises(DataError, match="trained on every user"):
        select_held_out_users(USERS[3:500], tmp_path / "second", adapter_directory)


def test_own_file_beside_an_adapter_is_not_read(tmp_path):
    (tmp_path / HELD_OUT_FILE_NAME).write_text('{"author": "a", "body": "hello"}')
    assert select_held_out_users(USERS, tmp_path / "run", tmp_path / "adapter")


def test_simulation_that_was_evaluated_on_its_training_users_keeps_some_for_training(tmp_path):
    write_simulation(tmp_path, USERS, USERS)
    assert len(select_held_out_users(USERS, tmp_path, None)) < 200
