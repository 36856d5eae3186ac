"""The example app goes through three runs on servers that never restart."""

import contextlib
import dataclasses
import functools
import hashlib
import json
import shutil
import threading
from collections import Counter, defaultdict

import numpy as np
import pytest

import splittune
from examples.keyboard_app import KeyboardApp, Message
from splittune.config.phone import PhoneSettings
from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.rotations import SecretKind
from splittune.phone import app, deployment_client
from splittune.phone.client.hedged_request import send_hedged_request
from splittune.phone.client.transport import Link
from splittune.phone.history import AnyEvent
from splittune.phone.hooks import PhoneHooks
from splittune.protocol.runs import RunsReply, RunsRequest, build_request_path
from splittune.report.version_selection import select_version
from splittune.run.rotation import require_tokens, rotate_secret
from tests.cluster_harness import create_messages, run_command, start_harness
from tests.phone.harness_phone import HarnessPhone
from tests.phone.test_download import count_package_bytes
from tests.polling import wait_until
from tests.run.test_succession import create_next_run, run_cli


def run_successfully(*arguments):
    result = run_command(*arguments)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def start_next_run(harness, name, *options):
    old_run = harness.run
    expected_weights = select_version(harness.ledger, harness.settings.evaluation).adapters.weights
    harness.run = create_next_run(old_run, name, *options)
    harness.ledger.close()
    harness.ledger = harness.run.open_ledger()
    assert np.array_equal(harness.ledger.read_adapters(0).weights, expected_weights)
    wait_until_served(harness.run)


def wait_until_served(run, *transient_codes):
    bundle = run.bundle

    def is_served():
        arguments = (Link(), build_request_path(b"", "runs"), RunsRequest(), RunsReply)
        try:
            reply = send_hedged_request(
                bundle.shard_urls, bundle.authority_pem, *arguments, token=bundle.enrolment_secret
            )
        except RefusalError as refusal:
            # A shard refuses while it has no leader.
            if refusal.code not in (RefusalCode.STORE_UNAVAILABLE, *transient_codes):
                raise
            return False
        return any(item.run_id == bundle.run_id and item.shards for item in reply.runs)

    wait_until(is_served)


class Fleet:
    """Runs the example app for named users, and records what its calls of the API do."""

    def __init__(self, harness, monkeypatch):
        self.harness = harness
        self.first_run = harness.run
        self.downloaded_bytes = Counter()
        self.results = {}
        self.samples = defaultdict(set)
        """By user and by whether the phone evaluated on them."""
        self.sample_runs = defaultdict(set)
        self.roles = {}
        download, train = deployment_client.fetch_files, app.run_session

        def record_download(downloader, enrolment, directory, *arguments):
            download(downloader, enrolment, directory, *arguments)
            self.downloaded_bytes[directory.parent.name] += downloader.downloaded_bytes

        def record_session(state, runtime, messages, options):
            user = state.directory.parent.name
            samples = []
            settings = PhoneSettings(role=self.roles.get(user, "auto"))
            hooks = PhoneHooks(observe_samples=samples.extend)
            options = dataclasses.replace(options, settings=settings, hooks=hooks, epoch_interval_seconds=0)
            self.results[user] = None
            result = self.results[user] = train(state, runtime, messages, options)
            self.samples[user, result.is_evaluating].update(map(tuple, samples))
            for sample in () if result.is_evaluating else samples:
                self.sample_runs[tuple(sample)].add(runtime.bundle.manifest_digest)
            return result

        monkeypatch.setattr(deployment_client, "fetch_files", record_download)
        monkeypatch.setattr(app, "run_session", record_session)

    def create_app(self, user):
        token_id = hashlib.sha256(user.removesuffix("-reinstalled").encode()).digest()[:16]
        return KeyboardApp(
            directory=self.harness.directory / "apps" / user,
            first_enrolment_path=self.first_run.enrolment_path,
            fetch_enrolment_token=functools.partial(
                splittune.issue_enrolment_token, self.first_run.token_key_path, token_id
            ),
        )

    def get_phone(self, user):
        phone = HarnessPhone(self.harness)
        phone.directory = self.create_app(user).directory / "state"
        return phone

    def run_apps(self, month_index, *users):
        """Each month replaces half of a user's messages."""
        for user in users:
            indices = range(10 * month_index, 10 * month_index + 20)
            messages = [Message(index, f"{user} wrote {index}") for index in indices]
            self.create_app(user).train_when_idle(messages, threading.Event())
        return [self.results[user] for user in users]

    def has_text(self, user):
        return self.get_phone(user).has_text_on_disk(f"{user} wrote")


def test_example_app_goes_through_three_runs(tmp_path, monkeypatch, caplog):
    values = {"training.epochs": 2, "training.pace_phones": False, "evaluation.phone_fraction": 0}
    regulars = [f"regular{index}" for index in range(3)]
    with start_harness(tmp_path, values) as harness, contextlib.ExitStack() as stack:
        stack.callback(lambda: harness.ledger.close())
        require_tokens(harness.run)
        fleet = Fleet(harness, monkeypatch)

        def train_users(month_index, *users):
            for user, result in zip(users, fleet.run_apps(month_index, *users), strict=True):
                assert result.is_finished and not result.is_run_closed and fleet.has_text(user)
                assert len(fleet.get_phone(user).list_saved_steps()) == result.acknowledged_step_count > 0

        def evaluate_run(month_index):
            (result,) = fleet.run_apps(month_index, "evaluator")
            assert (result.is_evaluating, result.planned_step_count, result.is_finished) == (True, 0, False)

        def close_run(month_index, *users):
            harness.seal_run()
            for user in users:
                wait_until(lambda user=user: fleet.run_apps(month_index, user) and not fleet.has_text(user))

        fleet.roles = {"evaluator": "evaluate"}
        train_users(0, *regulars, "absent", "revoked", "leaver")
        evaluate_run(0)
        harness.ledger.revoke_phone(fleet.get_phone("revoked").phone_id)
        with pytest.raises(splittune.SplittuneError, match="admin finish"):
            create_next_run(harness.run, "second")
        close_run(0, *regulars[:2], "evaluator")

        # From now on, the server would make every second phone evaluate.
        (tmp_path / "next.toml").write_text(
            "[evaluation]\nphone_fraction = 0.5\nmin_training_phone_count = 0\n"
        )
        start_next_run(harness, "second", "--config", tmp_path / "next.toml")
        fleet.roles = {}
        train_users(1, *regulars, "leaver")
        evaluate_run(1)
        assert fleet.run_apps(1, "revoked") == [None] and "the phone is revoked" in caplog.text
        assert fleet.create_app("leaver").withdraw_user() and not fleet.has_text("leaver")
        status = json.loads(run_successfully("status", harness.run.path, "--json"))
        names = ("phone", "active_phone", "evaluating_phone", "withdrawn_phone", "revoked_phone")
        assert [status[f"{name}_count"] for name in names] == [3, 3, 1, 1, 1]
        close_run(1, *regulars, "evaluator", "revoked")

        start_next_run(harness, "third")
        train_users(2, *regulars[1:], "absent", "leaver")
        evaluate_run(2)
        fleet.roles = {regulars[0]: "evaluate"}
        assert fleet.run_apps(2, regulars[0])[0].is_evaluating
        assert fleet.run_apps(2, "revoked", "revoked-reinstalled") == [None, None]
        with pytest.raises(splittune.SplittuneError, match="only with an enrolment_token"):
            splittune.train_phone(
                splittune.load_phone_runtime(harness.run.phone_path), ["hi"], tmp_path / "a" / "b"
            )
        users = [*regulars, "absent", "leaver", "evaluator", "revoked", "revoked-reinstalled"]
        close_run(2, *users)
        assert run_cli("verify", harness.run.path, "--histories", tmp_path / "apps") == 0

    assert harness.run.bundle.manifest.settings.training.epochs == 2
    assert fleet.downloaded_bytes == dict.fromkeys(users, count_package_bytes(fleet.first_run))
    assert [user for user in users if fleet.samples[user, True]] == ["evaluator"]
    assert not fleet.samples["evaluator", False]
    assert [len(fleet.samples[user, False]) for user in (*regulars[1:], "absent")] == [40] * 3
    assert {len(runs) for runs in fleet.sample_runs.values()} == {1}


def test_late_phone_gets_the_announced_url_and_can_withdraw_but_not_a_rotated_secret(tmp_path):
    with start_harness(tmp_path, {"codec.name": "none"}) as harness, contextlib.ExitStack() as stack:
        stack.callback(lambda: harness.ledger.close())
        old_enrolment_path = shutil.copy(harness.run.enrolment_path, tmp_path / "old.json")
        phone = HarnessPhone(harness)
        phone.train(["hello"])
        rotate_secret(harness.run, SecretKind.ENROLMENT_SECRET)
        harness.ledger.announce_next_run("https://runs.test/enrolment.json")
        harness.seal_run()
        start_next_run(harness, "second")
        assert phone.train(None).next_run_url == "https://runs.test/enrolment.json"
        with pytest.raises(splittune.SplittuneError, match="403 Invalid enrolment secret"):
            splittune.download_phone_package(old_enrolment_path, tmp_path / "new")
        assert splittune.download_phone_package(harness.run.enrolment_path, tmp_path / "other").is_complete
        assert splittune.withdraw_phone(harness.runtime, phone.directory)


def test_status_and_report_need_no_file_of_a_phone(tmp_path):
    with start_harness(tmp_path, {"training.pace_phones": False}, shard_count=2) as harness:
        harness.phones_directory = tmp_path / "elsewhere"
        phones = [HarnessPhone(harness) for _ in range(3)]
        for epoch_index in range(2):
            for phone, message_count in zip(phones, (3, 30, 200), strict=True):
                phone.train(create_messages(message_count), max_epochs=1)
            if epoch_index == 0:
                harness.stop_shard(0)
                harness.start_shard(0)
                harness.wait_for_shards(2)
        status = json.loads(run_successfully("status", harness.run.path, "--json"))
        assert "counted at the shards" in run_successfully("report", harness.run.path)
    remaining_token_count = status["estimated_token_count"] - status["token_count"]
    assert status["active_phone_count"] == 3 and remaining_token_count > 0
    assert status["remaining_seconds"] == pytest.approx(remaining_token_count / status["tokens_per_second"])
    summary = json.loads((harness.run.path / "summary.json").read_text())
    counts = np.array(
        [
            np.sum([(event.uplink_bytes, event.downlink_bytes) for event in phone.read_events(AnyEvent)], 0)
            for phone in phones
        ]
    )
    assert summary["recorded_phone_count"] == 0
    assert [summary["uplink_bytes"], summary["downlink_bytes"]] == pytest.approx(counts.sum(0), rel=0.02)
    assert summary["bytes_per_phone_mean"] == pytest.approx(counts.sum(1).mean(), rel=0.02)
    assert summary["bytes_per_phone_p99"] == pytest.approx(np.percentile(counts.sum(1), 99), rel=0.02)
