"""The ledgers of all releases enter the commit log whole, once, and only when a command writes."""

import asyncio
import contextlib
import itertools
import json
import shutil
import sqlite3
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np
import psycopg
import pytest

from splittune.commitlog import copy_log
from splittune.config.store import StoreSettings
from splittune.config.store_url import get_store_directory
from splittune.errors import (
    ConfigurationError,
    LedgerRollbackError,
    LogNotFoundError,
    ObjectLostError,
    StoreUnavailableError,
)
from splittune.ledger.opening import open_ledger, open_stores
from splittune.ledger.records import Stream
from splittune.ledger.vectors import decode_compact_vector
from splittune.ledger.writer import StateWriter
from splittune.objects.files import ObjectDirectory
from splittune.rpc.access import RunAccess
from splittune.run.store_copies import back_up_run
from splittune.simulation.replicated_store import ReplicatedStore
from splittune.upgrade.store import importing
from splittune.upgrade.store.member_source import MemberSource, recover_exports
from splittune.upgrade.store.migration import DivergedStoreError, open_readable_store, upgrade_store
from splittune.upgrade.store.two_streams import count_phone_values
from tests.polling import wait_until
from tests.store_servers import postgresql_server  # noqa: F401
from tests.upgrade.old_stores import RELEASES, OldMember, OldRun, build_former_url

# ruff: noqa: F811

needs_postgresql = pytest.mark.replicated_store


@pytest.fixture(params=RELEASES)
def any_run(request, tmp_path):
    return OldRun(request.param, tmp_path)


@pytest.fixture
def last_run(tmp_path):
    return OldRun("0_4_0", tmp_path)


@pytest.fixture(params=["sqlite", pytest.param("postgresql", marks=needs_postgresql)])
def store_old_run(request):
    """A function that puts a run in a store, and returns its settings and a connection of an old server."""
    with contextlib.ExitStack() as stack:

        def store_run(run):
            if request.param == "sqlite":
                url = run.sqlite_url
                connection = sqlite3.connect(run.sqlite_path, isolation_level=None, check_same_thread=False)
            else:
                url = request.getfixturevalue("postgresql_server").create_database()
                run.copy_to_postgresql(url)
                connection = psycopg.connect(url, autocommit=True)
            return build_settings(url), stack.enter_context(contextlib.closing(connection))

        yield store_run


@pytest.fixture
def members_directory():
    # Under root, pytest's own temporary directories are closed to the user that runs PostgreSQL.
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o755)
        yield Path(name)


def build_settings(url):
    return StoreSettings(url=url, timeout_seconds=60)


def assert_ledger_is_whole(settings, run):
    with open_ledger(settings, run.run_id, run.tables["runs"][0]["manifest"]) as ledger:
        for row in run.steps:
            assert ledger.find_saved_step(row["phone_id"], row["step_index"]).attempt_id == row["attempt_id"]
        for row in run.tables.get("updates") or run.tables["phone_updates"]:
            assert (
                ledger.find_phone_update(row["phone_id"], row["step_index"]).attempt_id == row["attempt_id"]
            )
        assert {step.sketch.tobytes() for step in ledger.iterate_updates()} == {
            row["sketch"] for row in run.steps
        }
        status = ledger.read_status()
        assert status.token_count == sum(row["token_count"] for row in run.steps)
        assert status.phone_count == 5
        assert max(row["number"] for row in run.tables["versions"]) > 0
        assert run.tables["unclaimed_groups"]
        (assert_joint_vectors_are_split if run.release == "0_1_0" else assert_vectors_are_equal)(
            ledger, run.tables
        )


def assert_vectors_are_equal(ledger, tables):
    for row in tables["rounds"]:
        assert ledger.read_version_digest(Stream(row["stream"]), row["number"]) == row["digest"]
    for row in tables["versions"]:
        version = ledger.read_version(Stream(row["stream"]), row["number"])
        assert (version.weights.tobytes(), version.canonical) == (row["weights"], row["canonical"])
    for row, head in zip(tables["optimizer_states"], tables["stream_heads"], strict=True):
        optimizer = ledger.peek_head(Stream(row["stream"])).optimizer
        assert optimizer.momentum.tobytes() == row["momentum"]
        assert optimizer.covariances.tobytes() == row["covariances"]
        optimizer = ledger.peek_head(Stream(head["stream"])).optimizer
        assert (optimizer.average.tobytes(), optimizer.scalars) == (
            head["average"],
            json.loads(head["scalars"]),
        )
    for row in tables["unclaimed_groups"]:
        (actual,) = ledger.peek_gradient_sums([row["group_id"]]).values()
        np.testing.assert_array_equal(actual, decode_compact_vector(row["gradient_sum"]))
    for row in tables["evaluation_candidates"]:
        assert ledger.read_candidate_adapters(row["candidate_index"]).weights.tobytes() == row["weights"]
    assert len(ledger.list_evaluation_reports()) == len(tables["evaluation_reports"])
    planned_token_count = sum(row["reported_token_count"] for row in tables["phone_totals"])
    assert ledger.read_status().progress.reported_token_count == planned_token_count


def assert_joint_vectors_are_split(ledger, tables):
    streams = (Stream.PHONE, Stream.SHARD)
    for row in tables["rounds"]:
        assert {ledger.read_version_digest(stream, row["number"]) for stream in streams} == {row["digest"]}
    for row in tables["versions"]:
        assert ledger.read_adapters(row["number"]).weights.tobytes() == row["weights"]
        assert ledger.read_version(Stream.PHONE, row["number"]).canonical == row["phone_canonical"]
    for name in ("momentum", "covariances"):
        parts = [getattr(ledger.peek_head(stream).optimizer, name) for stream in streams]
        assert np.concatenate(parts).tobytes() == tables["optimizer_states"][0][name]
    expected = sum(np.frombuffer(row["gradient_sum"], "<f4") for row in tables["unclaimed_groups"])
    groups = ledger.peek_backlog().groups
    sums = [ledger.peek_gradient_sums([group.group_id for group in groups[stream]]) for stream in streams]
    actual = np.concatenate([sum(each.values()) for each in sums])
    np.testing.assert_allclose(actual, expected, atol=1e-5 * np.abs(expected).max())


def assert_has_no_log(settings, run):
    with open_ledger(settings, run.run_id) as ledger, pytest.raises((LogNotFoundError, LedgerRollbackError)):
        ledger.read_status()


def test_reading_changes_nothing_and_writing_imports_and_fences(any_run, store_old_run):
    settings, old_server = store_old_run(any_run)
    query = "SELECT state, version FROM runs, schema_version"
    with open_readable_store(settings, any_run.run_id) as readable:
        assert_ledger_is_whole(readable, any_run)
    assert old_server.execute(query).fetchall() == [("open", RELEASES.index(any_run.release) + 1)]
    assert_has_no_log(settings, any_run)

    for _ in range(2):
        upgrade_store(settings, any_run.run_id)
    assert_ledger_is_whole(settings, any_run)
    with open_readable_store(settings, any_run.run_id) as readable:
        assert readable == settings
    # Each transaction of each release reads that column.
    with pytest.raises((sqlite3.OperationalError, psycopg.errors.UndefinedColumn), match="state"):
        old_server.execute(query)


def test_concurrent_upgrades_import_once(last_run, store_old_run):
    settings, _ = store_old_run(last_run)
    with ThreadPoolExecutor(3) as executor:
        list(executor.map(upgrade_store, [settings] * 3, [last_run.run_id] * 3))
    assert_ledger_is_whole(settings, last_run)


@pytest.mark.parametrize("write_count", [0, 1, 2, 10, 20])
def test_interrupted_upgrade_is_repeated(last_run, monkeypatch, write_count):
    settings, write_object = build_settings(last_run.sqlite_url), ObjectDirectory.write_object
    remaining_writes = iter(range(write_count))

    def write_until_crash(*arguments):
        if next(remaining_writes, None) is None:
            raise RuntimeError("crash")
        write_object(*arguments)

    with monkeypatch.context() as patch, contextlib.suppress(RuntimeError):
        patch.setattr(ObjectDirectory, "write_object", write_until_crash)
        upgrade_store(settings, last_run.run_id)
    with open_readable_store(settings, last_run.run_id) as readable:
        assert_ledger_is_whole(readable, last_run)
    upgrade_store(settings, last_run.run_id)
    assert_ledger_is_whole(settings, last_run)


def test_log_with_a_damaged_last_entry_is_left_to_its_reader(last_run):
    """An aggregator serves only after the upgrade, so it could not report the damage to its shards."""
    settings, run_id = build_settings(last_run.sqlite_url), last_run.run_id
    upgrade_store(settings, run_id)
    directory = get_store_directory(settings.url)
    for path in directory.rglob("*.manifest"):
        path.unlink()
    for path in directory.rglob("*.entry"):
        path.write_bytes(b"")
    upgrade_store(settings, run_id)
    with open_ledger(settings, run_id) as ledger, pytest.raises(ObjectLostError):
        ledger.read_status()


def test_lost_log_is_not_imported_again(last_run):
    settings = build_settings(last_run.sqlite_url)
    upgrade_store(settings, last_run.run_id)
    shutil.rmtree(get_store_directory(settings.url))
    upgrade_store(settings, last_run.run_id)
    with open_readable_store(settings, last_run.run_id) as readable:
        assert_has_no_log(readable, last_run)


def import_earlier_tables(run, directory):
    """Leave the log of an upgrade that was rolled back, after which the old release saved a phone's steps."""
    earlier = OldRun(run.release, directory / "earlier")
    phone_id = earlier.steps[-1]["phone_id"].hex()
    earlier.execute_script(
        "".join(
            f"DELETE FROM {name} WHERE phone_id = x'{phone_id}';"
            for name in ("phones", "shard_updates", "phone_updates")
        )
    )
    settings = build_settings(earlier.sqlite_url)
    with (
        mock.patch("splittune.upgrade.store.sql_source.find_inconsistency", return_value=""),
        open_readable_store(settings, run.run_id) as readable,
    ):
        return shutil.copytree(get_store_directory(readable.url), directory / "earlier-log")


def put_log(log_directory, settings, run):
    async def copy_and_close():
        source = open_stores(build_settings(f"file:{log_directory}"), run.run_id)
        destination = open_stores(settings, run.run_id, create=True)
        position = await copy_log(source, destination)
        await asyncio.gather(source.close(), destination.close())
        return position

    return asyncio.run(copy_and_close())


def assert_is_fenced(old_server):
    with pytest.raises((sqlite3.OperationalError, psycopg.errors.UndefinedColumn), match="state"):
        old_server.execute("SELECT state FROM runs")


def test_log_of_an_earlier_upgrade_does_not_hide_later_commits(last_run, store_old_run, tmp_path):
    settings, old_server = store_old_run(last_run)
    watermark = put_log(import_earlier_tables(last_run, tmp_path), settings, last_run)
    with open_readable_store(settings, last_run.run_id) as readable:
        assert_ledger_is_whole(readable, last_run)
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(upgrade_store, [settings] * 2, [last_run.run_id] * 2))
    assert_ledger_is_whole(settings, last_run)
    assert_is_fenced(old_server)
    with open_ledger(settings, last_run.run_id) as ledger:
        assert len(list(ledger.iterate_updates())) == len(last_run.steps)
        assert ledger.connection.node.contains_position(watermark)


def test_interrupted_replacement_of_an_earlier_import_is_repeated(last_run, monkeypatch, tmp_path):
    def apply_until_crash(*arguments, **options):
        if next(remaining_records, None) is None:
            raise RuntimeError("crash")
        return apply(*arguments, **options)

    settings, apply = build_settings(last_run.sqlite_url), StateWriter.apply
    last_run.execute_script("DELETE FROM shard_leases; DELETE FROM aggregator_leases")
    put_log(import_earlier_tables(last_run, tmp_path), settings, last_run)
    replace_run = importing._replace_run

    async def replace_until_crash(*arguments):
        with mock.patch.object(StateWriter, "apply", apply_until_crash):
            await replace_run(*arguments)

    monkeypatch.setattr(importing, "_replace_run", replace_until_crash)
    for record_count in itertools.chain(range(4), itertools.count(8, 8)):
        remaining_records = iter(range(record_count))
        with contextlib.suppress(RuntimeError):
            upgrade_store(settings, last_run.run_id)
            break
        with open_readable_store(settings, last_run.run_id) as readable:
            assert_ledger_is_whole(readable, last_run)
    assert record_count > 8
    assert_ledger_is_whole(settings, last_run)


@pytest.mark.parametrize("are_tables_ahead", [False, True])
def test_log_with_commits_of_its_own_is_never_replaced(last_run, store_old_run, tmp_path, are_tables_ahead):
    settings, old_server = store_old_run(last_run)
    if are_tables_ahead:
        put_log(import_earlier_tables(last_run, tmp_path), settings, last_run)
    else:
        with open_readable_store(settings, last_run.run_id) as readable:
            put_log(get_store_directory(readable.url), settings, last_run)
    with open_ledger(settings, last_run.run_id) as ledger:
        ledger.revoke_phone(b"phone", may_be_unknown=True)
    if are_tables_ahead:
        with pytest.raises(DivergedStoreError), open_readable_store(settings, last_run.run_id):
            pass
        with pytest.raises(DivergedStoreError, match="admin RUN recover"):
            upgrade_store(settings, last_run.run_id)
        upgrade_store(settings, last_run.run_id, keeps_log=True)
    upgrade_store(settings, last_run.run_id)
    assert_is_fenced(old_server)
    with open_ledger(settings, last_run.run_id) as ledger:
        assert ledger.is_phone_revoked(b"phone")


def test_backup_of_an_old_store_that_crashes_at_any_write_is_complete_or_resumes(last_run, tmp_path):
    def write_until_crash(directory, *arguments):
        if directory.path == backup_path and next(remaining_writes, None) is None:
            raise RuntimeError("crash")
        write_object(directory, *arguments)

    write_object = ObjectDirectory.write_object
    manifest = last_run.tables["runs"][0]["manifest"]
    access = RunAccess(build_settings(last_run.sqlite_url), last_run.run_id, manifest, bytes(32))
    back_up_run(access, build_settings(f"file:{tmp_path}/whole"))
    blob_count = len(list(tmp_path.glob("whole/*/blobs/*")))
    for write_count in range(blob_count - 1, blob_count + 4):
        remaining_writes, backup_path = iter(range(write_count)), tmp_path / f"backup{write_count}"
        backup = build_settings(f"file:{backup_path}")
        with (
            mock.patch.object(ObjectDirectory, "write_object", write_until_crash),
            pytest.raises(RuntimeError),
        ):
            back_up_run(access, backup)
        if any(backup_path.rglob("packs/*.partial")):
            with pytest.raises(ConfigurationError, match="already has a log"):
                back_up_run(access, backup)
        else:
            back_up_run(access, backup)
        assert_ledger_is_whole(backup, last_run)


def test_store_that_old_servers_use_is_refused(last_run, store_old_run):
    settings, old_server = store_old_run(last_run)
    is_done = threading.Event()

    def renew_leases():
        while not is_done.wait(0.02):
            old_server.execute("UPDATE shard_leases SET renewed_at = renewed_at + 1")

    with ThreadPoolExecutor() as executor:
        renewals = executor.submit(renew_leases)
        try:
            with pytest.raises(ConfigurationError, match="stop all their shards"):
                upgrade_store(settings, last_run.run_id)
        finally:
            is_done.set()
    renewals.result()
    assert old_server.execute("SELECT state FROM runs").fetchall() == [("open",)]


@pytest.mark.parametrize(
    ("statement", "error_type"),
    [
        ("DELETE FROM shard_updates WHERE step_index = 1", LedgerRollbackError),
        ("DELETE FROM phones WHERE step_count > 0", LedgerRollbackError),
        ("DELETE FROM unclaimed_groups", LedgerRollbackError),
        ("DELETE FROM rounds WHERE number = 0", LedgerRollbackError),
        ("DELETE FROM optimizer_states", LedgerRollbackError),
        ("UPDATE runs SET state = 'moved:open'", ConfigurationError),
    ],
)
def test_damaged_or_closed_store_is_refused_and_not_fenced(last_run, store_old_run, statement, error_type):
    settings, old_server = store_old_run(last_run)
    old_server.execute("DELETE FROM shard_leases")
    old_server.execute("DELETE FROM aggregator_leases")
    old_server.execute(statement)
    with pytest.raises(error_type):
        upgrade_store(settings, last_run.run_id)
    assert old_server.execute("SELECT version FROM runs, schema_version WHERE state > ''").fetchall() == [
        (4,)
    ]
    assert_has_no_log(settings, last_run)


def test_damaged_vectors_get_no_valid_checksum(last_run):
    last_run.execute_script(
        "UPDATE optimizer_states SET momentum = randomblob(length(momentum));"
        "UPDATE stream_heads SET average = randomblob(length(average));"
        "UPDATE evaluation_candidates SET weights = zeroblob(length(weights));"
        "UPDATE versions SET weights = zeroblob(length(weights)) WHERE number = 0"
    )
    with (
        open_readable_store(build_settings(last_run.sqlite_url), last_run.run_id) as readable,
        open_ledger(readable, last_run.run_id) as ledger,
    ):
        optimizer = ledger.peek_head(Stream.SHARD).optimizer
        assert (optimizer.momentum.size, optimizer.average.size, ledger.list_candidates()) == (0, 0, [])
        with pytest.raises(LedgerRollbackError, match="digest"):
            ledger.read_version(Stream.SHARD, 0)


def test_pending_versions_enter_the_average_and_covariance_parts_are_joined(last_run):
    last_run.execute_script(
        "UPDATE stream_heads SET pending_average_weights = '[1.0, 0.25]', pending_digest = NULL "
        "WHERE stream = 'shard';"
        "INSERT INTO covariance_parts SELECT run_id, stream, 0, substr(covariances, 9) FROM optimizer_states;"
        "UPDATE optimizer_states SET covariances = substr(covariances, 1, 8)"
    )
    with (
        open_readable_store(build_settings(last_run.sqlite_url), last_run.run_id) as readable,
        open_ledger(readable, last_run.run_id) as ledger,
    ):
        head = ledger.peek_head(Stream.SHARD)
        previous = ledger.read_version(Stream.SHARD, head.version.number - 1).weights
    np.testing.assert_allclose(
        head.optimizer.average, 0.75 * previous + 0.25 * head.version.weights, atol=1e-6
    )
    (row,) = (row for row in last_run.tables["optimizer_states"] if row["stream"] == "shard")
    assert head.optimizer.covariances.tobytes() == row["covariances"] != b""


def test_batch_that_release_0_1_0_saved_repeatedly_in_an_epoch_keeps_all_its_steps(tmp_path):
    run = OldRun("0_1_0", tmp_path)
    run.execute_script("UPDATE updates SET batch_id = substr(phone_id, 1, 16), epoch_index = 0")
    with (
        open_readable_store(build_settings(run.sqlite_url), run.run_id) as readable,
        open_ledger(readable, run.run_id) as ledger,
    ):
        steps = list(ledger.iterate_updates())
    assert {step.attempt_id for step in steps} == {row["attempt_id"] for row in run.steps}
    assert [step.step_index for step in steps if step.batch_id == step.phone_id[:16]] == [0] * 5


def test_phone_of_an_earlier_run_in_the_store_of_0_3_0_can_be_revoked(tmp_path):
    run = OldRun("0_3_0", tmp_path)
    run.execute_script(
        "UPDATE runs SET manifest = CAST(json_set(CAST(manifest AS TEXT), '$.previous_runs.aa', '') AS BLOB);"
        "CREATE TEMP TABLE copy AS SELECT * FROM phones LIMIT 1;"
        "UPDATE copy SET run_id = x'aa', phone_id = x'bb';"
        "INSERT INTO phones SELECT * FROM copy"
    )
    upgrade_store(build_settings(run.sqlite_url), run.run_id)
    with open_ledger(build_settings(run.sqlite_url), run.run_id) as ledger:
        ledger.revoke_phone(b"\xbb")
        assert ledger.is_phone_revoked(b"\xbb")


@needs_postgresql
def test_tables_of_another_application_are_not_taken_for_a_ledger(postgresql_server):
    url = postgresql_server.create_database()
    script = "CREATE TABLE schema_version AS SELECT 3 AS version; CREATE TABLE runs AS SELECT 'a' AS state"
    postgresql_server.run_query(script, url)
    upgrade_store(build_settings(url), b"run")
    assert postgresql_server.run_query("SELECT version, state FROM schema_version, runs", url) == [(3, "a")]


@pytest.mark.parametrize(
    ("codec_name", "block_value_count", "canonical_bytes", "block_count"),
    [
        ("none", 24_576, 98_305, 6),
        ("svd", 65_536, 262_145, 16),
        ("calibrated", 24_576, 98_308, 6),
        ("calibrated", 65_536, 262_148, 16),
        ("calibrated", 15_360, 61_448, 30),
    ],
)
def test_size_of_the_phone_stream_follows_from_the_canonical_form(
    codec_name, block_value_count, canonical_bytes, block_count
):
    """The sizes are those of distilgpt2, pythia-1b and SmolLM2-135M at rank 8."""
    settings = {"codec": {"name": codec_name}, "model": {"cut_block": 2}}
    assert (
        count_phone_values(settings, canonical_bytes, block_count * block_value_count)
        == 2 * block_value_count
    )


def write_commit(member, text):
    member.run_query(f"UPDATE runs SET halt_reason = '{text}'", member.ledger_url)


def wait_for_commit(member, text):
    wait_until(lambda: member.run_query("SELECT halt_reason FROM runs", member.ledger_url) == [(text,)])


def read_last_commit(settings, run):
    with open_ledger(settings, run.run_id) as ledger:
        return ledger.read_status().halt_reason


@needs_postgresql
def test_members_import_the_successor_of_a_deposed_primary_with_more_wal(any_run, members_directory):
    with OldMember(any_run) as first, OldMember(primary=first) as second, OldMember(primary=first) as lagging:
        lagging.save_disk(members_directory / "member2")
        second.run_query("SELECT pg_promote()")
        write_commit(second, "confirmed")
        first.run_query("CREATE TABLE padding AS SELECT generate_series(1, 1000000)")
        write_commit(first, "unconfirmed")
        first.save_disk(members_directory / "member0")
        second.save_disk(members_directory / "member1", term_number=2)
    with ReplicatedStore(members_directory) as store:
        settings = build_settings(build_former_url(store))
        store.kill_member(1)
        with pytest.raises(StoreUnavailableError):
            upgrade_store(settings, any_run.run_id)
        store.restore_members()
        upgrade_store(settings, any_run.run_id)
        assert_ledger_is_whole(settings, any_run)
        assert read_last_commit(settings, any_run) == "confirmed"
    assert [path.suffix for path in members_directory.glob("member*/postgres*")] == [".exported"] * 3


@needs_postgresql
@pytest.mark.parametrize("has_second_fault", [False, True])
def test_member_with_a_zeroed_page_is_not_imported(last_run, members_directory, has_second_fault):
    with (
        OldMember(last_run) as first,
        OldMember(primary=first) as lagging,
        OldMember(primary=first) as second,
    ):
        lagging_path = lagging.save_disk(members_directory / "member2")
        write_commit(first, "confirmed")
        wait_for_commit(second, "confirmed")
        second.save_disk(members_directory / "member1")
        ((table_path,),) = first.run_query("SELECT pg_relation_filepath('shard_updates')", first.ledger_url)
        first.run_query("CHECKPOINT")
        with (first.save_disk(members_directory / "member0") / table_path).open("r+b") as file:
            file.write(bytes(8192))
    if has_second_fault:
        (lagging_path / "global" / "pg_control").write_bytes(bytes(8192))
    with ReplicatedStore(members_directory) as store:
        settings = build_settings(store.url)
        assert len(recover_exports(settings, accepts_data_loss=False)) == has_second_fault
        if has_second_fault:
            with pytest.raises(
                LedgerRollbackError, match=r"1 of the store's members.*splittune store recover"
            ):
                upgrade_store(settings, last_run.run_id)
            recover_exports(settings, accepts_data_loss=True)
        upgrade_store(settings, last_run.run_id)
        assert_ledger_is_whole(settings, last_run)
        assert read_last_commit(settings, last_run) == "confirmed"


def save_member_disks(run, directory):
    with OldMember(run) as member:
        path = member.save_disk(directory / "member0")
    for index in (1, 2):
        shutil.copytree(path.parent, directory / f"member{index}" / "postgres")


@needs_postgresql
def test_members_log_does_not_hide_the_commits_after_a_return_to_the_old_release(
    last_run, members_directory, tmp_path
):
    with ReplicatedStore(members_directory) as store:
        settings = build_settings(store.url)
        put_log(import_earlier_tables(last_run, tmp_path), settings, last_run)
        MemberSource(settings, last_run.run_id).mark_imported()
    save_member_disks(last_run, members_directory)
    with ReplicatedStore(members_directory) as store:
        settings = build_settings(store.url)
        upgrade_store(settings, last_run.run_id)
        assert_ledger_is_whole(settings, last_run)
        assert not MemberSource(settings, last_run.run_id).has_pending_run()


def revoke_phone(member):
    member.run_query(
        "INSERT INTO revocations (run_id, entry_index, phone_id, is_revoked) "
        "SELECT run_id, (SELECT count(*) FROM revocations), 'phone', true FROM runs",
        member.ledger_url,
    )


@needs_postgresql
def test_members_refuse_two_old_disks_beside_a_damaged_one_with_later_commits(last_run, members_directory):
    with OldMember(last_run) as first, OldMember(primary=first) as lagging:
        shutil.copytree(
            lagging.save_disk(members_directory / "member1").parent,
            members_directory / "member2" / "postgres",
        )
        revoke_phone(first)
        first.run_query("DELETE FROM optimizer_states", first.ledger_url)
        first.save_disk(members_directory / "member0")
    with (
        ReplicatedStore(members_directory) as store,
        pytest.raises(LedgerRollbackError, match="1 more steps"),
    ):
        upgrade_store(build_settings(store.url), last_run.run_id)


@needs_postgresql
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other table counts its rows")
def test_zeroed_page_of_traffic_is_not_imported_in_silence(last_run, members_directory):
    with OldMember(last_run) as first, OldMember(primary=first) as second:
        path = second.save_disk(members_directory / "member1")
        shutil.copytree(path.parent, members_directory / "member2" / "postgres")
        ((table_path,),) = first.run_query("SELECT pg_relation_filepath('phone_traffic')", first.ledger_url)
        write_commit(first, "unconfirmed")
        first.run_query("CHECKPOINT")
        with (first.save_disk(members_directory / "member0") / table_path).open("r+b") as file:
            file.write(bytes(8192))
    with ReplicatedStore(members_directory) as store, contextlib.suppress(LedgerRollbackError):
        upgrade_store(build_settings(store.url), last_run.run_id)
        with open_ledger(build_settings(store.url), last_run.run_id) as ledger:
            byte_count = sum(item.uplink_bytes for item in ledger.read_traffic())
        assert byte_count == sum(row["uplink_bytes"] for row in last_run.tables["phone_traffic"])
