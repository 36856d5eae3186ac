"""Rotation of a run's secrets, and single-use enrolment tokens, on two running shards."""

import secrets
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import splittune
from splittune.cli.admin_client import send_admin_request
from splittune.errors import DownloadError, RefusalCode, RefusalError
from splittune.ledger.records import RunState, Stream
from splittune.ledger.rotations import SecretKind
from splittune.phone.history import RefusalEvent
from splittune.phone.hooks import PhoneHooks
from splittune.protocol.messages import AdminRequest, StepStage
from splittune.rpc.watermark import WATERMARK_FILE_NAME
from splittune.run.credentials import Signer
from splittune.run.rotation import require_tokens, retire_previous_values, rotate_secret
from tests.cluster_harness import create_messages, run_command, start_harness, write_data_file
from tests.end_to_end.manual_phone import ManualPhone, assert_refused, build_offer
from tests.ledger.fixtures import copy_store
from tests.phone.harness_phone import HarnessPhone, assert_run_verifies
from tests.run.test_succession import get_store_path

MESSAGES = create_messages(100)


def run_admin(harness, *arguments):
    result = run_command("admin", harness.run.path, *arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def assert_finishes(phone, messages=None, **options):
    result = phone.train(messages, **options)
    assert result.acknowledged_step_count == result.planned_step_count == len(phone.list_saved_steps()) > 0


def test_active_and_absent_phones_finish_although_every_secret_is_rotated(tmp_path):
    with start_harness(tmp_path, shard_count=2) as harness:
        absent_phone, damaged_phone, *active_phones = (HarnessPhone(harness) for _ in range(5))
        for phone in (absent_phone, damaged_phone, *active_phones):
            phone.train(MESSAGES, max_epochs=1)
        damaged_phone.delete_progress()
        require_tokens(harness.run)
        rotate_secret(harness.run, SecretKind.ENROLMENT_SECRET)

        def train_with_rotations(phone):
            pending_stages = {StepStage.ADMITTED, StepStage.COMMITTED, StepStage.BEFORE_PHONE_UPDATE}

            def rotate_key(stage):
                if stage in pending_stages:
                    pending_stages.discard(stage)
                    rotate_secret(harness.run, SecretKind.SIGNING_KEY)
                    time.sleep(0.3)

            assert_finishes(phone, hooks=PhoneHooks(observe_stage=rotate_key))
            assert not pending_stages
            assert len(phone.list_covered_step_indexes()) == len(phone.list_saved_steps())

        with ThreadPoolExecutor() as executor:
            list(executor.map(train_with_rotations, active_phones))
        refusals = [event for phone in active_phones for event in phone.read_events(RefusalEvent)]
        assert any(event.code == "unauthorized" and event.request != "join" for event in refusals)
        assert_finishes(absent_phone)
        assert_finishes(damaged_phone)
        assert len({update.phone_id for update in harness.ledger.iterate_updates()}) == 5
        assert_run_verifies(harness)


@pytest.mark.parametrize("loses_progress", [False, True])
def test_phone_continues_on_the_adapters_that_a_retired_key_has_stamped(tmp_path, loses_progress):
    with start_harness(tmp_path, has_aggregator=False) as harness:
        phone = HarnessPhone(harness)
        phone.train(["see you soon"], max_epochs=1)
        rotate_secret(harness.run, SecretKind.SIGNING_KEY)
        if loses_progress:
            phone.delete_progress()
        assert_finishes(phone)


def test_retired_signing_key_and_admin_secret_stop_working_on_every_shard(tmp_path):
    with start_harness(tmp_path, {"codec.name": "none"}, shard_count=2) as harness:
        run = harness.run
        old_signer = Signer(run.server_configuration.signing_key, run.bundle.run_id)
        old_admin_secret = run.admin_secret_path.read_text()
        phones = [ManualPhone(harness, url) for url in harness.shard_urls]
        replies = [phone.run_step() for phone in phones]
        harness.stop_shard(1)
        rotate_secret(run, SecretKind.ADMIN_SECRET)
        run_admin(harness, "rotate", "signing-key")
        harness.start_shard(1)
        harness.wait_for_shards(2)

        for url, phone, reply in zip(harness.shard_urls, phones, replies, strict=True):
            run_admin(harness, "resume", "--shard-url", url)
            arguments = ([url], run.bundle.authority_pem, old_admin_secret, AdminRequest("pause", ""))
            assert_refused(RefusalCode.UNAUTHORIZED, send_admin_request, *arguments)
            assert_refused(RefusalCode.UNAUTHORIZED, phone.admit, build_offer(1))
            assert_refused(RefusalCode.UNAUTHORIZED, phone.join)

            phone.token = run.bundle.enrolment_secret
            for name, record in {
                "last_update_receipt": old_signer.sign_receipt(Stream.PHONE, phone.phone_id, 9, bytes(8)),
                "highest_phone_version": old_signer.sign_version(Stream.PHONE, 9, b"unsaved"),
            }.items():
                with pytest.raises(RefusalError, match="ledger_rollback"):
                    phone.join(enrolment_key=phone.enrolment_key, **{name: record})
            joined = phone.join(
                enrolment_key=phone.enrolment_key,
                preferred_shard_id="shard-0",
                last_receipt=reply.receipt,
                highest_shard_version=reply.shard_version,
            )
            renewed = joined.renewed_records
            assert (renewed.last_update_receipt, renewed.highest_phone_version) == (None, None)
            assert renewed.last_receipt.attempt_id == reply.receipt.attempt_id
            assert renewed.highest_shard_version.digest == reply.shard_version.digest
            phone.token = joined.enrolment.credential
            assert_refused(RefusalCode.MALFORMED, phone.join, last_receipt=reply.receipt)
            records = {
                "last_receipt": renewed.last_receipt,
                "highest_shard_version": renewed.highest_shard_version,
            }
            assert phone.admit(build_offer(1), **records).grants
            phone.connection.close()
        assert harness.ledger.read_status().state is RunState.OPEN


def test_phone_halts_a_run_whose_store_was_rolled_back_to_before_a_rotation(tmp_path):
    with start_harness(tmp_path, has_aggregator=False) as harness:
        store_path = get_store_path(harness.run)
        phone = HarnessPhone(harness)
        phone.train(["see you soon"], max_epochs=1)
        copy_store(store_path, tmp_path / "backup")
        rotate_secret(harness.run, SecretKind.SIGNING_KEY)
        phone.train(None, max_epochs=1)
        harness.stop_shard(0)
        harness.cluster.processes["aggregator"].terminate()
        harness.cluster.processes["aggregator"].wait()
        copy_store(tmp_path / "backup", store_path)
        # Only the phone may know of the rotation.
        for path in harness.run.path.rglob(WATERMARK_FILE_NAME):
            path.unlink()
        harness.start_aggregator(commits_rounds=False)
        harness.start_shard(0)
        assert_refused(RefusalCode.LEDGER_ROLLBACK, phone.train, None)
        with harness.run.open_ledger() as ledger:
            assert ledger.read_status().state is RunState.HALTED


def test_previous_enrolment_secret_enrols_phones_until_it_is_retired(tmp_path):
    with start_harness(tmp_path, shard_count=2) as harness:
        old_enrolment_path = shutil.copy(harness.run.enrolment_path, tmp_path / "old.json")
        run_admin(harness, "rotate", "enrolment-secret", "--keep-previous")
        assert_finishes(HarnessPhone(harness), ["ok thanks"])

        run_admin(harness, "retire-previous", "enrolment-secret")
        for url in harness.shard_urls:
            with pytest.raises(RefusalError, match="enrolment secret is retired"):
                ManualPhone(harness, url)
        with pytest.raises(DownloadError, match="Invalid enrolment secret"):
            splittune.download_phone_package(old_enrolment_path, tmp_path / "package")

        splittune.download_phone_package(harness.run.enrolment_path, tmp_path / "package")
        harness.runtime = splittune.load_phone_runtime(tmp_path / "package")
        assert_finishes(HarnessPhone(harness), ["ok thanks"])


def test_revoked_phone_cannot_enrol_again_in_a_run_that_requires_tokens(tmp_path):
    with start_harness(tmp_path, shard_count=2) as harness:
        run = harness.run

        def assert_not_enrolled(token, expected_message):
            with pytest.raises(RefusalError, match=expected_message):
                HarnessPhone(harness).train(["ok thanks"], enrolment_token=token)

        assert "require-tokens" in run_command("admin", run.path, "rotate", "token-key").stderr
        run_admin(harness, "require-tokens")
        token_id = secrets.token_bytes(16)
        token = splittune.issue_enrolment_token(run.token_key_path, token_id)
        unused_token = splittune.issue_enrolment_token(run.token_key_path)
        require_tokens(run)
        rotate_secret(run, SecretKind.TOKEN_KEY, keeps_previous=True)
        assert_not_enrolled(None, "only with an enrolment_token")
        phone = HarnessPhone(harness)
        assert_finishes(phone, ["ok thanks"], enrolment_token=token)

        run_admin(harness, "revoke-phone", phone.phone_id.hex())
        assert run_admin(harness, "list-tokens").split()[1:] == [
            f"{token_id.hex()},{phone.phone_id.hex()},revoked"
        ]
        assert_not_enrolled(token, "already enrolled another phone")
        assert_not_enrolled(splittune.issue_enrolment_token(run.token_key_path, token_id), "another phone")
        retire_previous_values(run, SecretKind.TOKEN_KEY)
        assert_not_enrolled(unused_token, "current token key")

        (tmp_path / "token").write_text(f"\ufeff{splittune.issue_enrolment_token(run.token_key_path)}\r\n")
        options = ["--data", write_data_file(tmp_path / "data.jsonl", [3]), "--state-dir", tmp_path / "state"]
        result = run_command("phone", run.phone_path, *options, "--enrolment-token-file", tmp_path / "token")
        assert "3 of 3 steps" in result.stdout, result.stderr
