"""Moving a store, changing the authority, and starting the next run."""

import asyncio
import re
import shutil
import subprocess

import msgspec
import pytest

from splittune.cli.init import read_previous_run
from splittune.cli.main import build_parser
from splittune.errors import (
    ConfigurationError,
    FrameError,
    ShardUnreachableError,
    StoreUnavailableError,
)
from splittune.ledger.records import RunState
from splittune.protocol.messages import AdminRequest
from splittune.run.certificates import create_authority, issue_server_certificate
from splittune.run.directory import RunDirectory
from splittune.run.initialization import OperatorCertificates, initialize_run
from splittune.shard.api.admin_service import apply_admin_action
from splittune.simulation.local_cluster import LocalCluster, reserve_shard_urls
from tests.cluster_harness import build_command, run_command
from tests.ledger.fixtures import PHONE_IDS, LocalStoreClient, resident_ledger, store_settings  # noqa: F401
from tests.model.test_tokenizer import create_run
from tests.run.test_succession import get_store_path, seal_run
from tests.tiny_models import create_tiny_model

# ruff: noqa: F811


@pytest.fixture
def run(tmp_path):
    create_tiny_model("gpt2", tmp_path / "model")
    return create_run(tmp_path)


def initialize_next_run(run, **options):
    arguments = (run.path.with_name("next"), run.bundle.manifest.settings, run.server_configuration.store)
    return initialize_run(*arguments, shard_urls=run.bundle.shard_urls, **options)


@pytest.mark.parametrize(
    "arguments",
    [
        ["backup", "file:~/backup"],
        ["backup", "file://{}/Backup%20Disk/backup"],
        ["backup", "s3:/bucket/prefix"],
        ["backup", "host:/srv/backup"],
        ["set-store", "file:~/store"],
    ],
)
def test_location_that_would_become_another_directory_is_refused(run, tmp_path, monkeypatch, arguments):
    monkeypatch.chdir(tmp_path)
    paths = set(tmp_path.rglob("*"))
    result = run_command("admin", run.path, arguments[0], arguments[1].format(tmp_path))
    assert result.returncode == 2 and re.search("taken literally|no store's URL", result.stderr)
    assert set(tmp_path.rglob("*")) == paths


def test_backup_is_restored_and_the_run_moves_with_the_operators_commands(run, monkeypatch):
    monkeypatch.chdir(run.path.parent)
    with run.open_ledger() as ledger:
        ledger.enrol_phone(b"phone")
    run_command("admin", run.path, "backup", "backup").check_returncode()
    shutil.rmtree(get_store_path(run))
    for arguments in (
        ["restore", "backup"],
        ["restore", "backup", "--store", "file:copy"],
        ["set-store", "file:copy"],
    ):
        result = run_command("admin", run.path, *arguments)
        assert result.returncode == 0, result.stderr
        assert str(run.path / ("copy" if "file:copy" in arguments else "store")) in result.stdout
    with run.open_ledger() as ledger, pytest.raises(StoreUnavailableError, match="has moved"):
        ledger.set_run_state(RunState.OPEN)
    with RunDirectory(run.path).open_ledger() as ledger:
        assert ledger.read_status().phone_count == 1


def test_private_key_in_the_authority_file_does_not_reach_phones(run):
    path = run.path / "combined.pem"
    path.write_text(run.authority_key_path.read_text() + run.bundle.authority_pem)
    certificates = OperatorCertificates(path, run.certificate_path, run.certificate_key_path)
    created = initialize_next_run(run, certificates=certificates)
    assert "PRIVATE KEY" not in created.enrolment_path.read_text()
    assert (created.phone_path / "authority.pem").read_text() == run.bundle.authority_pem


def test_next_run_keeps_a_changed_authority(run):
    authority, key = create_authority()
    certificate, certificate_key = issue_server_certificate(authority, key, ["localhost"])
    (run.phone_path / "authority.pem").write_text(run.bundle.authority_pem + authority)
    run.certificate_path.write_text(certificate)
    run.certificate_key_path.write_text(certificate_key)
    seal_run(run)
    created = initialize_next_run(run, previous=read_previous_run(run.path))
    assert created.certificate_path.read_text() == certificate


def test_next_run_url_without_a_scheme_is_refused(resident_ledger):
    request = AdminRequest("announce-next-run", "runs.test/enrolment.json")
    with pytest.raises(FrameError, match="http"):
        asyncio.run(apply_admin_action(LocalStoreClient(resident_ledger), request))


def test_next_run_is_refused_if_the_store_lacks_a_rotation(run):
    run.replace_enrolment_secret("rotated after the backup")
    seal_run(run)
    with pytest.raises(ConfigurationError):
        initialize_next_run(run, previous=read_previous_run(run.path))


def test_actions_reach_the_store_while_no_server_runs(run):
    phone_id = bytes(16)
    with run.open_ledger() as ledger:
        ledger.enrol_phone(phone_id)
    with reserve_shard_urls(1) as (url,):
        run.replace_shard_urls([url])
        for arguments in (["pause"], ["revoke-phone", phone_id.hex()]):
            run_command("admin", run.path, *arguments).check_returncode()
        for arguments in (["resume", "--shard-url", url], ["drain-shard", "a"], ["revoke-phone", "text"]):
            assert run_command("admin", run.path, *arguments).returncode == 2
    with run.open_ledger() as ledger:
        assert ledger.read_status().state is RunState.PAUSED and ledger.is_phone_revoked(phone_id)


def test_edited_manifest_is_refused(run):
    run.manifest_path.write_text(run.manifest_path.read_text().replace('"epochs": ', '"epochs": 1'))
    with pytest.raises(ConfigurationError), RunDirectory(run.path).open_ledger() as ledger:
        ledger.read_status()


@pytest.mark.parametrize("command", ["aggregator", "shard"])
def test_server_with_an_edited_manifest_exits(run, tmp_path_factory, command):
    original_path = shutil.copytree(run.path, tmp_path_factory.mktemp("original") / "run")
    original = RunDirectory(original_path)
    configuration = msgspec.structs.replace(run.server_configuration, store=run.ledger_access.store)
    original.write_server_configuration(configuration)
    run.manifest_path.write_text(run.manifest_path.read_text().replace('"epochs": ', '"epochs": 1'))
    with reserve_shard_urls(1) as (url,), LocalCluster(original_path / "logs") as cluster:
        cluster.start_process("aggregator", ["aggregator", original_path])
        options = [
            "--url",
            url.replace("127.0.0.1", "localhost"),
            "--listen",
            "127.0.0.1",
            "--state-dir",
            run.path / "shard",
        ]
        arguments = build_command(command, run.path, *(options if command == "shard" else ()))
        result = subprocess.run(arguments, capture_output=True, text=True, timeout=120, check=False)
    assert result.returncode == 2 and "manifest.json differs" in result.stderr, result.stderr


def test_action_that_a_silent_shard_has_applied_is_not_applied_again_through_the_store(run, monkeypatch):
    def apply_and_lose_reply(shard_urls, ssl_context, admin_secret, request):
        with run.open_ledger() as ledger:
            reply = asyncio.run(apply_admin_action(LocalStoreClient(ledger), request))
            if reply.last_command_id != request.command_id:
                return reply
            ledger.set_run_state(RunState.OPEN)
        raise ShardUnreachableError("the reply is lost")

    monkeypatch.setattr("splittune.cli.admin_client._send_to_first_shard", apply_and_lose_reply)
    arguments = build_parser().parse_args(["admin", str(run.path), "pause"])
    arguments.run_command(arguments)
    with run.open_ledger() as ledger:
        assert ledger.read_status().state is RunState.OPEN
