"""A fleet's state directory after a change of the data, and in the next run."""

import contextlib
import json
import time
from types import SimpleNamespace

import pytest

from splittune.config.simulation import FleetSettings
from splittune.phone.history import JoinEvent
from splittune.phone.runtime import load_phone_runtime
from splittune.phone.session.trainer import train_phone
from splittune.phone.state.phone_state import open_database_state
from splittune.simulation.population import Population
from splittune.simulation.simulated_phone import PhoneKey, SessionEnd, SimulatedPhone
from tests.cluster_harness import create_messages, read_events, run_command, start_harness
from tests.end_to_end.test_successive_runs import start_next_run
from tests.phone.harness_phone import read_batch_texts
from tests.polling import wait_until


def create_population(users, message_count=8, **settings):
    return Population(dict.fromkeys(users, create_messages(message_count)), FleetSettings(**settings))


def test_next_run_starts_with_the_first_night(tmp_path):
    def count_trained_samples():
        phone = SimulatedPhone(
            key=PhoneKey(0),
            directory=tmp_path / "phone",
            runtime=load_phone_runtime(harness.run.bundle.directory),
            population=create_population(["ann"], nights=2),
            settings=FleetSettings(nights=2),
            phone_settings=harness.settings.phone,
            slots=SimpleNamespace(hold_slot=contextlib.nullcontext),
        )
        while phone.run_session().state is SessionEnd.SUSPENDED:
            pass
        return sum(step.sample_count for step in harness.ledger.iterate_updates())

    # With a limit on phrases, the phone would leave out the first run's messages.
    values = {"codec.name": "none", "samples.max_phrase_repetitions": 0}
    with start_harness(tmp_path, values) as harness, contextlib.ExitStack() as stack:
        stack.callback(lambda: harness.ledger.close())
        expected_count = count_trained_samples()
        harness.seal_run()
        start_next_run(harness, "second")
        assert count_trained_samples() == expected_count


@pytest.fixture
def fleet_harness(tmp_path):
    with start_harness(tmp_path, {"training.epochs": 1, "codec.name": "none"}) as harness:
        yield harness


def write_users(path, users):
    """Each user's only message is the user's name."""
    path.write_text("user,text\n" + "".join(f"{name},{name}\n" for name in users))
    return path


def run_training_fleet(harness, users, *options):
    path = write_users(harness.phones_directory.with_name("data.csv"), users)
    paths = ("--state-dir", harness.phones_directory, "--data", path)
    return run_command("fleet", harness.run.phone_path, *paths, *options)


def run_evaluating_fleet(harness, users, evaluating_users, *options, withdrawn_ids=()):
    """Stop the fleet once all phones have joined, since the open run keeps the evaluating phones waiting."""
    options = ["--state-dir", harness.phones_directory, *options]
    for option, names in (("--data", users), ("--eval-data", evaluating_users)):
        options += [option, write_users(harness.phones_directory.with_name(f"{option[2:]}.csv"), names)]
    start_time = time.time()
    harness.cluster.start_process("fleet", ["fleet", harness.run.phone_path, *options])

    def count_joined_phones():
        events = read_events(harness.phones_directory, JoinEvent)
        return len({event.phone_id for event in events if event.time > start_time})

    wait_until(lambda: count_joined_phones() == len(users) + len(evaluating_users))
    wait_until(lambda: all(harness.ledger.read_phone(phone_id).is_revoked for phone_id in withdrawn_ids))
    process = harness.cluster.processes.pop("fleet")
    process.terminate()
    process.wait()


def read_stored_text(harness, directory_name):
    batches = read_batch_texts(harness.phones_directory / directory_name)
    decode_tokens = harness.runtime.tokenizer.decode
    return "".join(
        decode_tokens(segment.token_ids[:-1]) for batch in batches for segment in batch.segments
    ).strip()


def read_phone_id(harness, directory_name):
    return bytes.fromhex(read_events(harness.phones_directory / directory_name, JoinEvent)[-1].phone_id)


def test_removed_evaluating_user_is_withdrawn_and_the_others_keep_their_phones(fleet_harness):
    run_evaluating_fleet(fleet_harness, ["ann", "bob"], ["cy", "dan"])
    removed_id, kept_id = (read_phone_id(fleet_harness, f"evaluating-00000{index}") for index in range(2))
    run_evaluating_fleet(fleet_harness, ["bob"], ["eve", "dan"], withdrawn_ids=[removed_id])
    names = [path.name for path in fleet_harness.phones_directory.glob("*0000*")]
    assert {name: read_stored_text(fleet_harness, name) for name in names} == {
        "000000": "",
        "000001": "bob",
        "evaluating-000000": "",
        "evaluating-000001": "dan",
        "evaluating-000002": "eve",
    }
    assert read_phone_id(fleet_harness, "evaluating-000001") == kept_id


def test_returning_evaluating_user_enrols_again(fleet_harness):
    run_evaluating_fleet(fleet_harness, ["ann"], ["cy"])
    removed_id = read_phone_id(fleet_harness, "evaluating-000000")
    run_evaluating_fleet(fleet_harness, ["ann"], [], "--replace-users", withdrawn_ids=[removed_id])
    assert read_stored_text(fleet_harness, "evaluating-000000") == ""
    run_evaluating_fleet(fleet_harness, ["ann"], ["cy"])
    assert read_stored_text(fleet_harness, "evaluating-000000") == "cy"


def test_revoked_evaluating_user_returns_as_the_same_phone(fleet_harness):
    run_evaluating_fleet(fleet_harness, ["ann"], ["cy"])
    fleet_harness.ledger.revoke_phone(read_phone_id(fleet_harness, "evaluating-000000"))
    for users in ([], ["cy"]):
        path = write_users(fleet_harness.phones_directory.with_name("eval-data.csv"), users)
        result = run_training_fleet(fleet_harness, ["ann"], "--eval-data", path, "--replace-users")
        assert not list(fleet_harness.phones_directory.glob("evaluating-000000/splittune-withdrawn"))
    assert "evaluating phone 0 is revoked" in result.stderr


def test_unassigned_directory_with_a_numeric_name_is_not_erased(fleet_harness):
    train_phone(fleet_harness.runtime, ["bob"], fleet_harness.phones_directory / "100234")
    run_training_fleet(fleet_harness, ["ann"]).check_returncode()
    assert read_stored_text(fleet_harness, "100234") == "bob"


def test_user_removed_between_runs_is_erased(fleet_harness):
    run_training_fleet(fleet_harness, ["ann", "bob"]).check_returncode()
    fleet_harness.seal_run()
    start_next_run(fleet_harness, "second")
    fleet_harness.runtime = load_phone_runtime(fleet_harness.run.bundle.directory)
    with contextlib.closing(fleet_harness.ledger):
        run_training_fleet(fleet_harness, ["ann"]).check_returncode()
        assert read_stored_text(fleet_harness, "000001") == ""
    with open_database_state(fleet_harness.phones_directory / "000001") as state:
        assert state.run.record.is_text_erased and not state.run.read_count_tables()


def test_removed_users_and_rows_are_erased_although_the_download_fails(fleet_harness, tmp_path):
    path = tmp_path / "data.csv"
    options = ["--state-dir", fleet_harness.phones_directory, "--data", path]
    path.write_text("user,text\nann,deleted\nbob,bob\nann,ann\n")
    run_command("fleet", fleet_harness.run.phone_path, *options).check_returncode()
    write_users(path, ["ann"])
    enrolment = json.loads(fleet_harness.run.enrolment_path.read_text()) | {"enrolment_secret": "retired"}
    (tmp_path / "retired.json").write_text(json.dumps(enrolment))

    assert "cannot download" in run_command("fleet", tmp_path / "retired.json", *options).stderr
    assert [read_stored_text(fleet_harness, name) for name in ("000000", "000001")] == ["ann", ""]


def test_mistaken_file_or_column_trains_no_row_again(fleet_harness):
    for users in (["ann", "bob"], ["ann"], ["ann", "bob"]):
        run_training_fleet(fleet_harness, users).check_returncode()
    path = fleet_harness.phones_directory.with_name("other.csv")
    path.write_text("user,text,date\nann,ann,monday\nbob,bob,friday\n")
    result = run_training_fleet(fleet_harness, [], "--data", path, "--text-column", "date")
    assert result.returncode == 2 and "has the text of 'text'" in result.stderr
    assert len(list(fleet_harness.ledger.iterate_updates())) == 2


def test_user_is_erased_from_a_shared_phone(fleet_harness):
    run_training_fleet(fleet_harness, ["ann", "bob"], "--phones", 1).check_returncode()
    run_training_fleet(fleet_harness, ["bob"], "--phones", 1).check_returncode()
    assert read_stored_text(fleet_harness, "000000") == "bob"


@pytest.mark.parametrize("users", [[], ["cy"]], ids=["empty", "unknown"])
def test_file_without_a_known_user_erases_only_with_the_option(fleet_harness, users):
    run_training_fleet(fleet_harness, ["ann"]).check_returncode()
    result = run_training_fleet(fleet_harness, users)
    assert result.returncode == 2 and "--replace-users" in result.stderr
    assert read_stored_text(fleet_harness, "000000") == "ann"
    run_training_fleet(fleet_harness, users, "--replace-users").check_returncode()
    assert read_stored_text(fleet_harness, "000000") == ""


def test_deleted_first_row_is_erased_although_it_moves_its_user(fleet_harness):
    path = fleet_harness.phones_directory.with_name("data.csv")
    options = ["--state-dir", fleet_harness.phones_directory, "--data", path]
    path.write_text("user,text\nann,deleted\nbob,bob\nann,ann\n")
    run_command("fleet", fleet_harness.run.phone_path, *options).check_returncode()
    write_users(path, ["bob", "ann"])
    run_command("fleet", fleet_harness.run.phone_path, *options)
    assert [read_stored_text(fleet_harness, name) for name in ("000000", "000001")] == ["ann", "bob"]
