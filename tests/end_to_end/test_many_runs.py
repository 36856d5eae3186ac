"""Runs come and go under two shards that stay up."""

import contextlib
import copy
import hashlib
import itertools
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import urllib3

from splittune.audit.verification import verify_run
from splittune.config.audience import Audience
from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.records import RunState
from splittune.monitoring import compute_run_tag
from splittune.phone.history import GrantEvent
from splittune.phone.runtime import PhoneRuntime
from splittune.protocol.messages import JoinReply, JoinRequest, Message, WithdrawRequest
from splittune.protocol.runs import RunDescription, RunsReply, RunsRequest
from tests.cluster_harness import (
    create_messages,
    list_files,
    list_reference_files,
    read_events,
    start_harness,
    write_reference_file,
)
from tests.end_to_end.manual_phone import TOKEN_COUNT, ManualPhone, assert_refused, retry_refused
from tests.polling import wait_until

RUN_INDEXES = itertools.count()


@pytest.fixture(scope="module")
def harness(tmp_path_factory):
    values = {"codec.name": "none", "training.epochs": 2}
    with start_harness(tmp_path_factory.mktemp("runs"), values, shard_count=2) as harness:
        yield harness


@pytest.fixture
def add_run(harness):
    """Returns a copy of the harness for a new run."""
    with contextlib.ExitStack() as stack:

        def create_run_harness(values=None, audience=None, *, is_served=True):
            other = copy.copy(harness)
            other.run = harness.add_run(f"run-{next(RUN_INDEXES)}", values, audience)
            other.ledger = stack.enter_context(other.run.open_ledger())
            other.runtime = PhoneRuntime(other.run.bundle)
            other.phones_directory = other.run.path / "phones"
            if is_served:
                other.wait_for_shards(2)
            return other

        yield create_run_harness


def join_other_run(phone, other):
    """Return the same phone in another run. It presents only its credential."""
    joined = copy.copy(phone)
    joined.harness = other
    reply = retry_refused(lambda: joined.join(enrolment_key=phone.enrolment_key))
    assert reply.enrolment.phone_id == phone.phone_id
    return joined


def is_unauthorized(phone):
    try:
        phone.send_request("check", Message(), Message)
    except RefusalError as error:
        return error.code is RefusalCode.UNAUTHORIZED
    return False


def list_runs(phone, enrolment_key=None):
    reply = phone.send_request("runs", RunsRequest(enrolment_key), RunsReply)
    return {run.run_id: run for run in reply.runs}, reply.credential


def list_reference_run_ids(harness, phone_id=None):
    return {bytes.fromhex(path.stem)[:16] for path in list_reference_files(harness.run, phone_id)}


def test_runs_of_other_ranks_and_codecs_train_at_once_and_a_halted_run_leaves_them_alone(harness, add_run):
    halted = add_run()
    runs = [
        add_run({"model.lora_rank": 2, "codec.name": "svd"}),
        add_run({"model.lora_targets": "all-linear", "samples.batch_token_count": 128}),
        add_run({"model.lora_rank": 16, "training.epochs": 1}),
    ]
    with ManualPhone(halted) as phone, ThreadPoolExecutor(len(runs)) as executor:
        forward_reply = retry_refused(phone.start_step, RefusalCode.OVERLOADED)
        message_lists = [create_messages(40, seed) for seed in range(2)]
        futures = [executor.submit(run.train_phones, message_lists) for run in runs]
        wait_until(lambda: all(read_events(run.run.path, GrantEvent) for run in runs))
        halted.ledger.halt_run("a test")
        wait_until(lambda: list_runs(phone)[0][halted.ledger.run_id].state == "halted")
        assert_refused(RefusalCode.LEDGER_ROLLBACK, phone.backward, forward_reply)
        results = [future.result() for future in futures]

    for run, run_results in zip(runs, results, strict=True):
        assert all(result.acknowledged_step_count == result.planned_step_count > 0 for result in run_results)
        run.seal_run()
        findings = verify_run(
            run.ledger, run.run.bundle.manifest.settings, [run.run.path], allows_subset=False
        )
        assert not findings.violation_counts, findings.format_report()
        status, tag = run.ledger.read_status(), compute_run_tag(run.ledger.run_id)
        assert status.update_count == sum(result.acknowledged_step_count for result in run_results)

        def count_metered_tokens(tag=tag):
            samples = [{item["run_tag"]: item for item in harness.read_metrics(index)} for index in range(2)]
            return sum(by_tag[tag]["acknowledged_tokens_total"] for by_tag in samples)

        wait_until(lambda status=status: count_metered_tokens() == status.token_count)


def test_no_attempt_receipt_or_step_crosses_runs(add_run):
    first_run, second_run = add_run(), add_run()
    with ManualPhone(first_run) as first:
        second = join_other_run(first, second_run)
        reply = retry_refused(first.run_step, RefusalCode.OVERLOADED)
        assert (len(first.list_saved_steps()), second.list_saved_steps()) == (1, [])
        assert_refused(RefusalCode.MALFORMED, second.admit, last_receipt=reply.receipt)
        assert_refused(RefusalCode.MALFORMED, second.admit, highest_shard_version=reply.shard_version)
        assert second.send_update(second.build_update(0)).refusal.code is RefusalCode.MALFORMED

        retry_refused(first.admit, RefusalCode.OVERLOADED)
        second.attempt_id = first.attempt_id
        assert_refused(RefusalCode.ATTEMPT_EXPIRED, second.forward)
        # The same step index and batch are new to the second run.
        assert retry_refused(second.run_step, RefusalCode.OVERLOADED).receipt.attempt_id == second.attempt_id
    assert [run.ledger.read_status().token_count for run in (first_run, second_run)] == [TOKEN_COUNT] * 2


def test_each_run_has_its_own_privacy_budget(add_run):
    values = {
        "training.differential_privacy.epsilon": 4.0,
        "training.differential_privacy.max_phone_token_count": TOKEN_COUNT,
    }
    with ManualPhone(add_run(values)) as first:
        second = join_other_run(first, add_run(values))
        for phone in (first, second):
            assert retry_refused(phone.run_step, RefusalCode.OVERLOADED).receipt is not None
            assert_refused(RefusalCode.RUN_CLOSED, phone.run_step, 1)


@pytest.mark.parametrize("removal", ["withdrawal", "revocation"])
def test_references_stay_in_their_run_until_a_removal_deletes_those_of_all_runs(harness, add_run, removal):
    runs = [add_run() for _ in range(3)]
    with ManualPhone(runs[0]) as phone:
        phones = [phone, *(join_other_run(phone, run) for run in runs[1:])]
        for run in runs:
            write_reference_file(harness.run, phone.phone_id, run.ledger.run_id, bytes(16))

        retry_refused(lambda: phones[0].admit(dropped_batch_ids=(bytes(16),)), RefusalCode.OVERLOADED)
        assert list_reference_run_ids(harness, phone.phone_id) == {run.ledger.run_id for run in runs[1:]}
        if removal == "revocation":
            harness.ledger.revoke_phone(phone.phone_id)
        else:
            owner = copy.copy(phone)
            owner.token = harness.run.bundle.enrolment_secret
            owner.send_request("withdraw", WithdrawRequest(phone.enrolment_key), Message)
        wait_until(lambda: not list_reference_run_ids(harness, phone.phone_id))
        if removal == "revocation":
            # The leader's sweep can precede the renewal from which the shard learns of the revocation.
            wait_until(lambda: is_unauthorized(phone))
        for joined in phones:
            assert_refused(RefusalCode.UNAUTHORIZED, joined.admit)


def test_deleted_run_leaves_no_file_and_its_phones_learn_of_its_end(harness, add_run):
    deleted, kept = add_run({"codec.name": "calibrated"}), add_run({"codec.name": "svd"})
    for run in (deleted, kept):
        run.train_phone(0, create_messages(10), max_epochs=1)
    assert {deleted.ledger.run_id, kept.ledger.run_id} <= list_reference_run_ids(harness)

    def count_profiles():
        digest = deleted.run.bundle.manifest.profile_digest
        return sum(path.name == digest for path in list_files(harness.run.path / "shards"))

    assert count_profiles() == 2
    with ManualPhone(deleted) as phone:
        deleted.seal_run()
        deleted.ledger.delete_run()
        assert deleted.ledger.run_id not in list_runs(phone)[0]
        assert_refused(RefusalCode.RUN_CLOSED, phone.join)
        assert_refused(RefusalCode.RUN_CLOSED, phone.admit)
    wait_until(lambda: deleted.ledger.run_id not in list_reference_run_ids(harness) and not count_profiles())
    assert kept.ledger.run_id in list_reference_run_ids(harness)


def test_phone_finds_and_fetches_a_new_run_with_its_credential_alone(harness, add_run):
    with ManualPhone(harness) as phone:
        run = add_run({"model.lora_rank": 4}, Audience(("pt",)))
        bundle = run.run.bundle
        wait_until(lambda: len(list_runs(phone)[0][bundle.run_id].shards) == 2)
        listed = list_runs(phone)[0][bundle.run_id]
        assert (listed.state, listed.audience, listed.shards[0].shard_id) == (
            "open",
            Audience(("pt",)),
            "shard-0",
        )

        phone.harness = run
        description = phone.send_request("describe", Message(), RunDescription)
        assert hashlib.sha256(description.manifest).digest() == listed.manifest_digest
        with urllib3.PoolManager(ca_cert_data=bundle.authority_pem) as pool:
            for entry in bundle.manifest.files.values():
                url = f"{listed.shards[0].url}/files/{entry.digest}"
                content = pool.request("GET", url, headers={"Authorization": f"Bearer {phone.token}"}).data
                assert hashlib.sha256(content).hexdigest() == entry.digest
            assert pool.request("GET", url, headers={"Authorization": "Bearer 00"}).status == 403

        assert_refused(RefusalCode.MALFORMED, phone.join, enrolment_key=bytes(32))
        credential, phone.token = phone.token, bundle.enrolment_secret
        assert list_runs(phone, phone.enrolment_key)[1] == credential
        assert list_runs(phone, secrets.token_bytes(32))[1] is None


def test_run_for_other_phones_or_another_cut_is_refused(harness, add_run):
    with ManualPhone(harness) as phone:
        halves = [Audience(share=share) for share in ((0, 0.5), (0.5, 1))]
        [excluding] = [audience for audience in halves if not audience.includes_phone(phone.phone_id)]
        assert_refused(RefusalCode.UNAUTHORIZED, join_other_run, phone, add_run(audience=excluding))

        phone.harness = add_run({"model.cut_block": 1}, is_served=False)
        listed = list_runs(phone)[0][phone.harness.ledger.run_id]
        request = JoinRequest(listed.manifest_digest, phone.enrolment_key, 100)
        # The shards load runs in order, so they have seen the other cut once they serve a later run.
        add_run()
        assert_refused(RefusalCode.STORE_UNAVAILABLE, phone.send_request, "join", request, JoinReply)
        assert phone.harness.ledger.read_status().shards == ()
        assert phone.harness.ledger.read_status().state is RunState.OPEN


def test_run_that_a_shard_cannot_load_is_retried_and_leaves_the_others_alone(harness, add_run):
    files_directory = harness.get_shard_directory(0) / "runs" / "files"
    other = add_run()
    hidden_directory = files_directory.rename(files_directory.with_name("hidden"))
    files_directory.touch()
    try:
        run = add_run(is_served=False)
        wait_until(lambda: harness.read_metrics(0)[-1]["failed_runs"])
        with ManualPhone(other) as phone:
            assert retry_refused(phone.run_step, RefusalCode.OVERLOADED).receipt is not None
    finally:
        files_directory.unlink()
        hidden_directory.rename(files_directory)
    run.wait_for_shards(2)


# The parameter gives this test its own instance of the fixture, whose servers it replaces.
@pytest.mark.parametrize("harness", ["replaced"], indirect=True)
def test_servers_are_replaced_one_at_a_time_while_two_runs_train(harness, add_run):
    runs = [add_run({"codec.name": "svd", "model.lora_rank": rank}) for rank in (2, 4)]
    is_replaced = threading.Event()

    def train_until_replaced(run):
        results = []
        while not is_replaced.is_set():
            results.append(run.train_phone(len(results), create_messages(30, len(results))))
        return results

    def wait_for_progress():
        for run in runs:
            run.wait_for_shards(2)
            count = run.ledger.read_status().update_count
            wait_until(lambda run=run, count=count: run.ledger.read_status().update_count > count)

    with ThreadPoolExecutor(len(runs)) as executor:
        futures = [executor.submit(train_until_replaced, run) for run in runs]
        try:
            wait_for_progress()
            # Each new shard has an empty disk, and the directory of another run.
            for index, run in enumerate(runs):
                harness.stop_shard(index)
                run.start_shard(index)
                wait_for_progress()
            harness.cluster.start_process("aggregator-new", ["aggregator", runs[1].run.path])
            harness.stop_aggregator()
            wait_for_progress()
        finally:
            is_replaced.set()
    for run, future in zip(runs, futures, strict=True):
        run.seal_run()
        findings = verify_run(
            run.ledger, run.run.bundle.manifest.settings, [run.run.path], allows_subset=False
        )
        assert not findings.violation_counts, findings.format_report()
        assert run.ledger.read_status().update_count == sum(
            item.planned_step_count for item in future.result()
        )


def test_shard_whose_directory_has_an_edited_manifest_exits(tmp_path):
    with start_harness(tmp_path, {"codec.name": "none"}, has_aggregator=False) as harness:
        harness.stop_shard(0)
        harness.run.manifest_path.write_bytes(harness.run.bundle.manifest_json + b" ")
        harness.start_shard(0)
        assert harness.cluster.processes["shard-0"].wait() != 0
    assert "differs from the manifest" in (tmp_path / "logs" / "shard-0.log").read_text()
