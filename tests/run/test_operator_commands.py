"""Moving a store, changing the authority, and starting the next run."""

import asyncio
import contextlib
import subprocess

import pytest

from splittune.cli.init import _read_previous_run
from splittune.errors import (
    ConfigurationError,
    FrameError,
    LedgerRollbackError,
    StoreUnavailableError,
)
from splittune.protocol.messages import AdminRequest
from splittune.references.cache import ReferenceCache
from splittune.run.certificates import create_authority, issue_server_certificate
from splittune.run.directory import RunDirectory
from splittune.run.initialization import OperatorCertificates, initialize_run
from splittune.shard.api.admin_service import apply_admin_action
from splittune.shard.reference_storage import ReferenceStorage
from splittune.shard.store_client import StoreClient
from splittune.simulation.local_cluster import reserve_shard_urls
from splittune.store.records import RunState
from tests.cluster_harness import build_command
from tests.faults.test_store_rollback import copy_database
from tests.ledger_fixtures import PHONE_IDS, sqlite_ledger  # noqa: F401
from tests.model.test_tokenizer import create_run
from tests.run.test_succession import seal_run
from tests.shard.test_run_tracker import keep_view_current, run_scenario  # noqa: F401
from tests.tiny_models import create_tiny_model

# ruff: noqa: F811


@pytest.fixture
def run(tmp_path):
    create_tiny_model("gpt2", tmp_path / "model")
    return create_run(tmp_path)


def initialize_next_run(run, **options):
    arguments = (run.path.with_name("next"), run.bundle.manifest.settings, run.server_configuration.store)
    return initialize_run(*arguments, shard_urls=run.bundle.shard_urls, **options)


def fail_next_call(ledger, name, error):
    def raise_error(*arguments):
        delattr(ledger, name)
        raise error

    setattr(ledger, name, raise_error)


def test_stale_copy_of_the_store_is_refused(run):
    copy_database(run.path / "store.sqlite", run.path / "copy")
    with run.open_ledger() as ledger:
        ledger.enrol_phone(b"phone")
        with pytest.raises(ConfigurationError, match="phone count is 0, not 1"):
            run.replace_store_url("sqlite:///copy")
        assert ledger.read_status().state is RunState.OPEN


def test_move_closes_only_the_old_store_and_can_be_repeated(run):
    copy_database(run.path / "store.sqlite", run.path / "copy")
    for directory in (run, run, RunDirectory(run.path)):
        directory.replace_store_url("sqlite:///copy")
    with run.open_ledger() as ledger, pytest.raises(StoreUnavailableError, match="has moved"):
        ledger.set_run_state(RunState.OPEN)
    with RunDirectory(run.path).open_ledger() as ledger:
        assert ledger.read_status().state is RunState.OPEN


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
    created = initialize_next_run(run, previous=_read_previous_run(run.path))
    assert created.certificate_path.read_text() == certificate


def test_next_run_url_without_a_scheme_is_refused(sqlite_ledger):
    request = AdminRequest("announce-next-run", "runs.test/enrolment.json")
    with pytest.raises(FrameError, match="http"):
        asyncio.run(apply_admin_action(StoreClient(sqlite_ledger), request))


def test_shard_that_starts_before_its_store_exists_recovers(sqlite_ledger):
    async def scenario(tracker):
        assert not tracker.is_halted

    fail_next_call(sqlite_ledger, "renew_lease", LedgerRollbackError("the store does not exist"))
    run_scenario(sqlite_ledger, scenario)


def test_restart_does_not_repeat_a_reference_deletion(sqlite_ledger, tmp_path, monkeypatch):
    sqlite_ledger.delete_phone_references(PHONE_IDS[0])
    deleted_ids = []
    delete_phone = ReferenceCache.delete_phone

    def record_deletion(cache, phone_id):
        deleted_ids.append(phone_id)
        return delete_phone(cache, phone_id)

    monkeypatch.setattr(ReferenceCache, "delete_phone", record_deletion)
    for _ in range(2):
        with contextlib.closing(ReferenceStorage(tmp_path, 10**8, sqlite_ledger.run_id)) as storage:
            run_scenario(sqlite_ledger, lambda tracker: asyncio.sleep(0), storage.apply_orders)
    assert deleted_ids == [PHONE_IDS[0]]


def test_next_run_is_refused_if_the_store_lacks_a_rotation(run):
    run.replace_enrolment_secret("rotated after the backup")
    seal_run(run)
    with pytest.raises(ConfigurationError):
        initialize_next_run(run, previous=_read_previous_run(run.path))


def test_edited_manifest_is_refused(run):
    run.manifest_path.write_text(run.manifest_path.read_text().replace('"epochs": ', '"epochs": 1'))
    with pytest.raises(ConfigurationError), RunDirectory(run.path).open_ledger() as ledger:
        ledger.read_status()


@pytest.mark.parametrize("command", ["aggregator", "shard"])
def test_server_with_an_edited_manifest_exits(run, command):
    run.manifest_path.write_text(run.manifest_path.read_text().replace('"epochs": ', '"epochs": 1'))
    with reserve_shard_urls(1) as (url,):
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
