"""A fleet's state directory after a change of the data, and in the next run."""

import contextlib
import time
from types import SimpleNamespace

import pytest

from splittune.config.simulation import FleetSettings
from splittune.errors import ConfigurationError
from splittune.phone.history import JoinEvent
from splittune.phone.runtime import load_phone_runtime
from splittune.phone.state.directory import read_stored_batches
from splittune.simulation import assignment
from splittune.simulation.population import Population
from splittune.simulation.simulated_phone import PhoneKey, SessionEnd, SimulatedPhone
from tests.cluster_harness import create_messages, read_events, start_harness
from tests.end_to_end.test_successive_runs import start_next_run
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


def test_removed_users_are_erased_and_evaluating_users_keep_their_phones(tmp_path):
    def run_fleet(users, evaluating_users):
        """Return the text that each phone stores. The open run keeps the evaluating phones waiting."""
        options = ["--state-dir", harness.phones_directory]
        for option, names in (("--data", users), ("--eval-data", evaluating_users)):
            path = tmp_path / f"{option.lstrip('-')}.csv"
            path.write_text("user,text\n" + "".join(f"{name},{name}\n" for name in names))
            options += [option, path]
        start_time = time.time()
        harness.cluster.start_process("fleet", ["fleet", harness.run.phone_path, *options])

        def count_joined_phones():
            events = read_events(harness.phones_directory, JoinEvent)
            return len({event.phone_id for event in events if event.time > start_time})

        wait_until(lambda: count_joined_phones() == len(users) + len(evaluating_users))
        process = harness.cluster.processes.pop("fleet")
        process.terminate()
        process.wait()
        return {path.name: read_text(path) for path in harness.phones_directory.glob("*0000*")}

    def read_text(directory):
        batches = read_stored_batches(directory, harness.runtime)
        decode_tokens = harness.runtime.tokenizer.decode
        return "".join(decode_tokens(segment[:-1]) for batch in batches for segment in batch.segments).strip()

    with start_harness(tmp_path, {"training.epochs": 1, "codec.name": "none"}) as harness:
        run_fleet(["ann", "bob"], ["cy", "dan"])
        assert run_fleet(["ann"], ["dan"]) == {
            "000000": "ann",
            "000001": "",
            "evaluating-000000": "",
            "evaluating-000001": "dan",
        }
