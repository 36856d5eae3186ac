"""A fleet's state directory after a change of the data, and in the next run."""

import contextlib
import time
from types import SimpleNamespace

import pytest

from splittune.config.simulation import FleetSettings
from splittune.errors import ConfigurationError
from splittune.phone.history import JoinEvent
from splittune.phone.runtime import load_phone_runtime
from splittune.phone.session.trainer import train_phone
from splittune.simulation import assignment
from splittune.simulation.population import Population
from splittune.simulation.simulated_phone import PhoneKey, SessionEnd, SimulatedPhone
from tests.cluster_harness import create_messages, read_events, run_command, start_harness
from tests.end_to_end.test_successive_runs import start_next_run
from tests.phone.harness_phone import read_batch_texts
from tests.polling import wait_until


def create_population(users, message_count=8, **settings):
    return Population(dict.fromkeys(users, create_messages(message_count)), FleetSettings(**settings))


def test_more_messages_are_refused_only_with_several_nights(tmp_path):
    for message_count in (8, 10):
        assignment.register_assignment(tmp_path, b"a", create_population(["ann"], message_count))
    for users in (["ann"], ["ann", "bob"]):
        assignment.register_assignment(tmp_path, b"b", create_population(users, nights=4))
    with pytest.raises(ConfigurationError, match="with 10 messages"):
        assignment.register_assignment(tmp_path, b"b", create_population(["ann"], 10, nights=4))


def test_next_run_gives_no_user_the_phone_of_another(tmp_path):
    assignment.register_assignment(tmp_path, b"a", create_population(["ann", "bob"], nights=2))
    for users in (["ann"], ["ann", "bob", "cy"]):
        assignment.require_same_owners(tmp_path, [b"a".hex()], create_population(users, 10, nights=2))
    for users in (["bob", "ann"], ["cy", "bob"]):
        with pytest.raises(ConfigurationError, match=users[0]):
            assignment.require_same_owners(tmp_path, [b"a".hex()], create_population(users))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="release 0.3.0 stored no assignment")
def test_next_run_checks_the_users_of_a_fleet_without_an_assignment(tmp_path):
    for index in range(2):
        PhoneKey(index).get_directory(tmp_path).mkdir(parents=True)
    with pytest.raises(ConfigurationError):
        assignment.require_same_owners(tmp_path, [b"a".hex()], create_population(["bob", "ann"]))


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

    with start_harness(tmp_path, {"codec.name": "none"}) as harness, contextlib.ExitStack() as stack:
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


def run_training_fleet(harness, users):
    path = write_users(harness.phones_directory.with_name("data.csv"), users)
    options = ("--state-dir", harness.phones_directory, "--data", path)
    return run_command("fleet", harness.run.phone_path, *options)


def run_evaluating_fleet(harness, users, evaluating_users):
    """Stop the fleet once all phones have joined, since the open run keeps the evaluating phones waiting."""
    options = ["--state-dir", harness.phones_directory]
    for option, names in (("--data", users), ("--eval-data", evaluating_users)):
        options += [option, write_users(harness.phones_directory.with_name(f"{option[2:]}.csv"), names)]
    start_time = time.time()
    harness.cluster.start_process("fleet", ["fleet", harness.run.phone_path, *options])

    def count_joined_phones():
        events = read_events(harness.phones_directory, JoinEvent)
        return len({event.phone_id for event in events if event.time > start_time})

    wait_until(lambda: count_joined_phones() == len(users) + len(evaluating_users))
    process = harness.cluster.processes.pop("fleet")
    process.terminate()
    process.wait()


def read_stored_text(harness, directory_name):
    batches = read_batch_texts(harness.phones_directory / directory_name)
    decode_tokens = harness.runtime.tokenizer.decode
    return "".join(
        decode_tokens(segment.token_ids[:-1]) for batch in batches for segment in batch.segments
    ).strip()


def test_last_users_are_erased_and_a_new_evaluating_user_adds_no_phone(fleet_harness):
    run_evaluating_fleet(fleet_harness, ["ann", "bob"], ["cy", "dan"])
    run_evaluating_fleet(fleet_harness, ["ann"], ["eve"])
    names = [path.name for path in fleet_harness.phones_directory.glob("*0000*")]
    assert {name: read_stored_text(fleet_harness, name) for name in names} == {
        "000000": "ann",
        "000001": "",
        "evaluating-000000": "eve",
        "evaluating-000001": "",
    }


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a user's position selects the phone")
def test_evaluating_users_keep_their_phones(fleet_harness):
    run_evaluating_fleet(fleet_harness, ["ann"], ["cy", "dan"])
    run_evaluating_fleet(fleet_harness, ["ann"], ["dan"])
    assert read_stored_text(fleet_harness, "evaluating-000001") == "dan"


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file is refused before any erasure")
def test_user_removed_from_the_start_of_the_file_is_erased(fleet_harness):
    run_training_fleet(fleet_harness, ["ann", "bob"]).check_returncode()
    run_training_fleet(fleet_harness, ["bob"])
    assert read_stored_text(fleet_harness, "000000") != "ann"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="release 0.3.0 stored no assignment")
def test_removed_user_is_erased_without_an_assignment(fleet_harness):
    train_phone(fleet_harness.runtime, ["bob"], PhoneKey(1).get_directory(fleet_harness.phones_directory))
    run_training_fleet(fleet_harness, ["ann"]).check_returncode()
    assert read_stored_text(fleet_harness, "000001") == ""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file is refused before any erasure")
@pytest.mark.parametrize(("kept_users", "options"), [(["ann", "ann"], ["--phones", "2"]), ([], [])])
def test_last_user_is_erased_with_a_fixed_phone_count_or_an_empty_file(fleet_harness, kept_users, options):
    run_training_fleet(fleet_harness, ["ann", "ann", "bob"]).check_returncode()
    path = write_users(fleet_harness.phones_directory.with_name("data.csv"), kept_users)
    options = ["--state-dir", fleet_harness.phones_directory, "--data", path, *options]
    run_command("fleet", fleet_harness.run.phone_path, *options)
    assert read_stored_text(fleet_harness, "000001") != "bob"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file is refused before any erasure")
def test_deleted_first_row_is_erased_although_it_moves_its_user(fleet_harness):
    path = fleet_harness.phones_directory.with_name("data.csv")
    options = ["--state-dir", fleet_harness.phones_directory, "--data", path]
    path.write_text("user,text\nann,deleted\nbob,bob\nann,ann\n")
    run_command("fleet", fleet_harness.run.phone_path, *options).check_returncode()
    write_users(path, ["bob", "ann"])
    run_command("fleet", fleet_harness.run.phone_path, *options)
    assert [read_stored_text(fleet_harness, name) for name in ("000000", "000001")] == ["ann", "bob"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="either file is refused before any erasure")
@pytest.mark.parametrize(
    ("users", "evaluating_users"),
    [(["ann"], []), (["bob", "ann"], ["cy"])],
    ids=["empty-eval-data", "refused-data"],
)
def test_removed_evaluating_user_is_erased_despite_a_refused_file(fleet_harness, users, evaluating_users):
    run_evaluating_fleet(fleet_harness, ["ann"], ["cy", "dan"])
    directory = fleet_harness.phones_directory
    options = ["--state-dir", directory, "--data", write_users(directory.with_name("data.csv"), users)]
    options += ["--eval-data", write_users(directory.with_name("eval-data.csv"), evaluating_users)]
    result = run_command("fleet", fleet_harness.run.phone_path, *options)
    assert read_stored_text(fleet_harness, "evaluating-000001") != "dan", result.stderr
