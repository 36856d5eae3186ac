"""Backups are consistent, and `set-store` loses nothing and leaves the run open in one store."""

import contextlib
import errno
import itertools
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from splittune.commitlog.format import Claim, create_epoch, format_claim_name, parse_epoch
from splittune.config.store import StoreSettings
from splittune.errors import ConfigurationError, ObjectLostError, SplittuneError, StoreUnavailableError
from splittune.ledger.client import Ledger
from splittune.ledger.creation import restart_deployment
from splittune.ledger.opening import open_ledger
from splittune.ledger.operations import rounds
from splittune.ledger.records import RunState, Stream
from splittune.objects.files import ObjectDirectory
from splittune.objects.interface import seal_object
from splittune.rpc.access import RunAccess
from splittune.run.store_copies import back_up_run, describe_store, move_run, restore_run
from splittune.upgrade.store.migration import open_readable_store
from tests.ledger.fixtures import (
    RUN_ID,
    assert_applied_exactly_once,
    build_update,
    delete_partial_packs,
    open_new_run,
    propose_round,
)
from tests.objects.clients import StoreClient
from tests.polling import wait_until
from tests.replica.disk_faults import get_objects
from tests.store_servers import object_store_url, postgresql_server, replicas, s3_server  # noqa: F401

# ruff: noqa: F811


class Stores:
    """Stores by name, of which "first" starts with a run that has one step."""

    def __init__(self, directory):
        self.directory = directory
        self.urls = {}
        with open_new_run(self.get_settings("first")) as ledger:
            ledger.commit_group("s", [build_update()])

    def get_settings(self, name):
        return StoreSettings(url=self.urls.get(name, f"file:{self.directory / name}"), timeout_seconds=60)

    def get_access(self, name):
        return RunAccess(self.get_settings(name), RUN_ID, b"manifest", bytes(32))

    def open_ledger(self, name):
        return open_ledger(self.get_settings(name), RUN_ID)

    def back_up(self, source, target):
        back_up_run(self.get_access(source), self.get_settings(target))

    def move(self, source, target, **options):
        return move_run(self.get_access(source), self.get_settings(target), **options)

    def add_step(self, name):
        with self.open_ledger(name) as ledger:
            ledger.commit_group("s", [build_update(step_index=ledger.read_status().update_count)])

    def count_steps(self, *names):
        """Return None for a store in which the run is closed."""
        counts = []
        for name in names:
            with self.open_ledger(name) as ledger:
                counts.append(None if ledger.read_moved_to() else ledger.read_status().update_count)
        return counts


@pytest.fixture
def stores(tmp_path):
    return Stores(tmp_path)


def fail_after_writes(patch, write_count):
    remaining_writes, write_object = iter(range(write_count)), ObjectDirectory.write_object

    def write_until_crash(*arguments):
        if next(remaining_writes, None) is None:
            raise RuntimeError("crash")
        write_object(*arguments)

    patch.setattr(ObjectDirectory, "write_object", write_until_crash)


def test_run_moves_to_each_kind_of_store_and_back(stores, object_store_url):
    stores.urls["second"] = object_store_url
    for _ in range(2):
        assert stores.move("first", "second") is None
    stores.add_step("second")
    stores.move("first", "second")
    assert stores.count_steps("first", "second") == [None, 2]
    with pytest.raises(StoreUnavailableError, match="has moved"):
        stores.add_step("first")
    stores.move("second", "first")
    assert stores.count_steps("first", "second") == [2, None]


def test_outdated_copy_is_completed(stores):
    stores.back_up("first", "copy")
    stores.add_step("first")
    stores.move("first", "copy")
    assert stores.count_steps("first", "copy") == [None, 2]


def test_other_url_of_the_same_store_leaves_the_run_open(stores):
    (stores.directory / "link").symlink_to("first")
    stores.move("first", "link")
    assert stores.count_steps("first", "link") == [1, 1]


def test_move_that_crashes_at_any_write_is_repeated(tmp_path, monkeypatch):
    for write_count in itertools.count():
        stores = Stores(tmp_path / str(write_count))
        with monkeypatch.context() as patch:
            fail_after_writes(patch, write_count)
            try:
                stores.move("first", "second")
                break
            except RuntimeError:
                pass
        stores.move("first", "second")
        assert stores.count_steps("first", "second") == [None, 1]
    assert write_count > 10


def test_return_that_crashes_at_any_write_never_leaves_both_stores_open(tmp_path, monkeypatch):
    for write_count in itertools.count():
        stores = Stores(tmp_path / str(write_count))
        stores.move("first", "second")
        stores.add_step("second")
        with monkeypatch.context() as patch, contextlib.suppress(RuntimeError):
            fail_after_writes(patch, write_count)
            stores.move("second", "first")
            break
        assert None in stores.count_steps("first", "second")
        stores.move("second", "first")
        assert stores.count_steps("first", "second") == [2, None]
    assert write_count > 10


def test_unreadable_old_store_needs_the_operators_statement(stores):
    stores.back_up("first", "copy")
    for path in (stores.directory / "first").rglob("*.entry"):
        path.write_bytes(b"damaged")
    delete_partial_packs(stores.directory / "first")
    with pytest.raises(ConfigurationError, match="add --old-store-lost"):
        stores.move("first", "copy")
    assert "damaged" in stores.move("first", "copy", is_source_lost=True)
    assert stores.count_steps("copy") == [1]


def test_old_store_that_is_not_mounted_is_not_taken_for_a_lost_one(stores):
    stores.back_up("first", "copy")
    stores.add_step("first")
    (stores.directory / "first").rename(stores.directory / "unmounted")
    with pytest.raises(ConfigurationError, match="add --old-store-lost"):
        stores.move("first", "copy")


def test_repeated_move_does_not_open_the_run_again_while_the_new_store_is_not_mounted(stores):
    stores.move("first", "second")
    stores.add_step("second")
    (stores.directory / "second").rename(stores.directory / "unmounted")
    with pytest.raises(ConfigurationError, match="has no log now"):
        stores.move("first", "second")
    assert not (stores.directory / "second").exists()


def close_after_a_late_step(stores, monkeypatch):
    """Interrupt a move to "second" between its two copies, the first of which lacks a step."""

    def close_and_crash(ledger, description):
        monkeypatch.undo()
        stores.add_step("first")
        ledger.set_moved_to(description)
        raise RuntimeError("crash")

    monkeypatch.setattr(Ledger, "set_moved_to", close_and_crash)
    with pytest.raises(RuntimeError):
        stores.move("first", "second")


def test_move_is_not_completed_in_a_store_that_was_used_without_the_last_copy(stores, monkeypatch):
    close_after_a_late_step(stores, monkeypatch)
    with stores.open_ledger("second") as ledger:
        ledger.set_run_state(RunState.PAUSED)
    with pytest.raises(ConfigurationError, match="destination lacks entry"):
        stores.move("first", "second")


@pytest.mark.parametrize("name", ["copy", "empty"])
def test_closed_store_is_copied_if_the_store_that_it_names_is_lost(stores, monkeypatch, name):
    stores.back_up("first", "copy")
    close_after_a_late_step(stores, monkeypatch)
    assert stores.move("first", name, is_source_lost=True) is None
    assert stores.count_steps("first", name) == [None, 2]


def test_read_only_store_is_copied_and_left_only_on_the_operators_statement(stores, monkeypatch):
    def write_elsewhere(directory, name, content):
        if directory.path.name == "first":
            raise OSError(errno.EROFS, "Read-only file system")
        write_object(directory, name, content)

    stores.back_up("first", "copy")
    stores.add_step("first")
    write_object = ObjectDirectory.write_object
    monkeypatch.setattr(ObjectDirectory, "write_object", write_elsewhere)
    with pytest.raises(ConfigurationError, match=r"Read-only.*add --old-store-lost"):
        stores.move("first", "copy")
    assert "Read-only" in stores.move("first", "copy", is_source_lost=True)
    assert stores.count_steps("copy") == [2]


@pytest.mark.parametrize("is_needed", [False, True])
def test_only_a_lost_version_that_training_needs_prevents_copies(stores, caplog, is_needed):
    with stores.open_ledger("first") as ledger:
        ledger.commit_round(propose_round(ledger))
        name = ledger.call(rounds.locate_version, Stream.SHARD, int(is_needed)).blob_name
    (stores.directory / "first" / RUN_ID.hex() / name).write_bytes(b"damaged")
    if is_needed:
        with pytest.raises(ObjectLostError, match=name):
            stores.back_up("first", "backup")
        with pytest.raises(ConfigurationError, match="no complete backup"):
            restore_run(stores.get_access("restored"), stores.get_settings("backup"))
        with pytest.raises(ConfigurationError, match=name):
            stores.move("first", "second")
        assert stores.count_steps("first") == [1]
        return
    stores.back_up("first", "backup")
    assert name in caplog.text
    restore_run(stores.get_access("restored"), stores.get_settings("backup"))
    stores.move("first", "second")
    for store_name in ("restored", "second"):
        stores.add_step(store_name)
    assert stores.count_steps("first", "restored", "second") == [None, 2, 2]


def test_run_returns_to_its_old_store_if_the_new_one_is_lost(stores):
    stores.move("first", "second")
    shutil.rmtree(stores.directory / "second")
    with pytest.raises(ConfigurationError, match="add --old-store-lost"):
        stores.move("second", "first")
    stores.move("second", "first", is_source_lost=True)
    assert stores.count_steps("first") == [1]


@pytest.mark.parametrize("name", ["first", "second", "empty"])
def test_outdated_run_directory_opens_no_second_store(stores, name):
    stores.move("first", "second")
    stores.move("second", "third")
    with pytest.raises(SplittuneError, match=r"may be open there|holds no run"):
        stores.move("first", name)
    stores.move("first", "third", is_source_lost=True)
    assert stores.count_steps("first", "second", "third") == [None, None, 1]


def test_outdated_run_directory_neither_backs_up_the_closed_store_nor_moves_to_an_old_copy(stores):
    stores.back_up("first", "copy")
    stores.move("first", "second")
    stores.add_step("second")
    with pytest.raises(StoreUnavailableError, match=r"has moved to .*second"):
        stores.back_up("first", "backup")
    with pytest.raises(ConfigurationError, match=r"has moved to .*second.*old copy"):
        stores.move("first", "copy")


def test_of_two_moves_at_once_only_one_succeeds(stores, monkeypatch):
    def close_after_other_move(ledger, description):
        monkeypatch.undo()
        stores.move("first", "second")
        ledger.set_moved_to(description)

    monkeypatch.setattr(Ledger, "set_moved_to", close_after_other_move)
    with pytest.raises(ConfigurationError, match="another `admin set-store`"):
        stores.move("first", "third")
    stores.move("first", "second")
    assert stores.count_steps("first", "second") == [None, 1]


def test_copy_that_is_ahead_needs_the_statement_that_the_old_store_has_rolled_back(stores):
    stores.back_up("first", "copy")
    stores.add_step("copy")
    with pytest.raises(ConfigurationError, match=r"rolled back.*--old-store-lost"):
        stores.move("first", "copy")
    assert stores.count_steps("first") == [1]
    stores.move("first", "copy", is_source_lost=True)
    assert stores.count_steps("first", "copy") == [None, 2]


def test_intact_store_that_is_called_lost_loses_nothing(stores):
    stores.back_up("first", "copy")
    stores.add_step("first")
    stores.move("first", "copy", is_source_lost=True)
    assert stores.count_steps("first", "copy") == [None, 2]


def test_halted_store_gives_way_to_an_older_backup(stores):
    stores.back_up("first", "copy")
    with stores.open_ledger("first") as ledger:
        ledger.halt_run("test")
    with pytest.raises(ConfigurationError, match="add --old-store-lost"):
        stores.move("first", "copy")
    stores.move("first", "copy", is_source_lost=True)
    with stores.open_ledger("copy") as ledger:
        assert ledger.read_status().state is RunState.OPEN


def hold_elections(stores, name, count):
    for _ in range(count):
        with stores.open_ledger(name) as ledger:
            ledger.connection.run_coroutine(ledger.connection.node.claim_leadership())


@pytest.mark.parametrize("election_count", [1, 5])
def test_run_returns_to_a_store_in_which_servers_have_held_elections(stores, election_count):
    stores.move("first", "second")
    hold_elections(stores, "first", election_count)
    stores.add_step("second")
    stores.move("second", "first")
    stores.add_step("first")
    assert stores.count_steps("first", "second") == [3, None]


def test_return_is_repeated_after_a_crash_between_a_claim_and_its_first_entry(tmp_path, monkeypatch):
    """The elections give the former store a history of its own, which the return ends with a claim."""
    for write_count in itertools.count():
        stores = Stores(tmp_path / str(write_count))
        stores.move("first", "second")
        stores.add_step("second")
        hold_elections(stores, "first", 5)
        with monkeypatch.context() as patch, contextlib.suppress(RuntimeError):
            fail_after_writes(patch, write_count)
            stores.move("second", "first")
            break
        stores.move("second", "first")
        assert stores.count_steps("first", "second") == [2, None]
    assert write_count > 10


def test_record_after_the_closing_blocks_neither_a_repeated_move_nor_a_return(stores):
    """A repeated closing leaves one, as does the first leader of a closed log of an earlier format."""
    stores.move("first", "second")
    stores.add_step("second")
    with stores.open_ledger("first") as ledger:
        ledger.set_moved_to(ledger.read_moved_to())
    stores.move("first", "second")
    stores.move("second", "first")
    assert stores.count_steps("first", "second") == [2, None]


@pytest.mark.parametrize("has_own_step", [False, True])
@pytest.mark.parametrize("election_count", [0, 5])
def test_newer_backup_replaces_a_halted_old_copy_unless_that_has_saved_more(
    stores, election_count, has_own_step
):
    stores.back_up("first", "old")
    for _ in range(3):
        stores.add_step("first")
    stores.back_up("first", "newer")
    if has_own_step:
        stores.add_step("old")
    hold_elections(stores, "old", election_count)
    with stores.open_ledger("old") as ledger:
        ledger.halt_deployment("it is an old copy")
    with pytest.raises(ConfigurationError) if has_own_step else contextlib.nullcontext():
        restore_run(stores.get_access("old"), stores.get_settings("newer"))
    assert stores.count_steps("old") == [2 if has_own_step else 4]


def test_backups_beside_rounds_and_garbage_collection_are_whole(stores):
    acknowledged_counts, is_done = [1], threading.Event()

    def train(ledger):
        connection = ledger.connection
        while not is_done.is_set():
            ledger.commit_group("s", [build_update(step_index=acknowledged_counts[-1])])
            acknowledged_counts.append(acknowledged_counts[-1] + 1)
            ledger.commit_round(propose_round(ledger))
            connection.run_coroutine(connection.node.leader.collect_garbage(immediately=True))
            is_done.wait(0.05)

    with stores.open_ledger("first") as ledger, ThreadPoolExecutor() as executor:
        training = executor.submit(train, ledger)
        try:
            for index in range(5):
                min_count = acknowledged_counts[-1]
                stores.back_up("first", f"backup{index}")
                restore_run(stores.get_access(f"restored{index}"), stores.get_settings(f"backup{index}"))
                with stores.open_ledger(f"restored{index}") as restored:
                    assert restored.read_status().update_count >= min_count
                    restored.commit_group("s", [build_update(1)])
                    restored.commit_round(propose_round(restored))
                    assert_applied_exactly_once(restored)
        finally:
            is_done.set()
        training.result()
    assert len(acknowledged_counts) > 5


def test_only_an_unfinished_backup_is_written_again_and_only_a_complete_one_is_restored(stores, monkeypatch):
    for write_count in itertools.count():
        name = f"backup{write_count}"
        with monkeypatch.context() as patch:
            fail_after_writes(patch, write_count)
            try:
                stores.back_up("first", name)
                break
            except RuntimeError:
                pass
        if any((stores.directory / name).rglob("packs/*.partial")):
            restore_run(stores.get_access(f"restored{write_count}"), stores.get_settings(name))
            assert stores.count_steps(f"restored{write_count}") == [1]
        else:
            with pytest.raises(ConfigurationError, match="no complete backup"):
                restore_run(stores.get_access("restored"), stores.get_settings(name))
        stores.back_up("first", name)
        with pytest.raises(ConfigurationError, match="choose a new location"):
            stores.back_up("first", name)
    assert write_count > 8
    stores.add_step("first")
    with pytest.raises(ConfigurationError, match="commits that the backup lacks"):
        restore_run(stores.get_access("first"), stores.get_settings(name))
    assert stores.count_steps("first", name) == [2, 1]


def test_backup_survives_a_crash_of_another_that_began_before_it_ended(tmp_path, monkeypatch):
    def finish_other_backup_first(*arguments):
        monkeypatch.undo()
        stores.back_up("first", "copy")
        for _ in range(3):
            stores.add_step("first")
        fail_after_writes(monkeypatch, write_count)
        return open_readable_store(*arguments)

    step_counts = []
    for write_count in itertools.count():
        stores, has_crashed = Stores(tmp_path / str(write_count)), False
        monkeypatch.setattr("splittune.run.store_copies.open_readable_store", finish_other_backup_first)
        try:
            stores.back_up("first", "copy")
        except RuntimeError:
            has_crashed = True
        monkeypatch.undo()
        restore_run(stores.get_access("restored"), stores.get_settings("copy"))
        step_counts += stores.count_steps("restored")
        with stores.open_ledger("restored") as restored:
            restored.commit_round(propose_round(restored))
            assert_applied_exactly_once(restored)
        if not has_crashed:
            break
    assert step_counts == sorted(step_counts) and set(step_counts) == {1, 4}


@pytest.mark.parametrize("has_later_commit", [False, True])
def test_restore_puts_back_lost_objects_and_keeps_later_commits(stores, has_later_commit):
    stores.back_up("first", "backup")
    backup, store = (ObjectDirectory(stores.directory / name, create=False) for name in ("backup", "first"))
    if has_later_commit:
        stores.add_step("first")
    names = [name for name in backup.iterate_names("") if not name.endswith(".partial")]
    for name in names[::2]:
        store.write_object(name, b"damaged")
    store.delete_objects(names[1::2])
    # The last entry of the backup may be missing, in which case the copy counts as an extension.
    _, repaired_count = restore_run(stores.get_access("first"), stores.get_settings("backup"))
    assert repaired_count >= len(names[::2])
    assert all(store.read_object(name) == backup.read_object(name) for name in names)
    assert stores.count_steps("first") == [1 + has_later_commit]


def test_running_members_repair_a_restored_blob_that_the_lost_history_had_deleted(stores, replicas):
    stores.urls["second"] = replicas.url
    stores.back_up("first", "backup")
    name = ObjectDirectory(stores.directory / "backup", create=False).list_names(f"{RUN_ID.hex()}/blobs/")[0]
    for index in range(3):
        with StoreClient(replicas.url, index) as client:
            client.delete_objects([name])
    restore_run(stores.get_access("second"), stores.get_settings("backup"))
    disks = [get_objects(replicas, index) for index in range(3)]
    disks[0].delete_objects([name])

    def read_copies():
        return {disk.read_object(name) for disk in disks}

    wait_until(lambda: len(read_copies()) == 1)
    assert None not in read_copies()


@pytest.mark.parametrize(
    ("url", "expected"),
    [
        ("file:/a?b@c", "file:/a?b@c"),
        ("sqlite:////a@b", "sqlite:////a@b"),
        ("postgresql://u:se?cret@a,b/name?password=secret&port=1", "postgresql://a,b/name?port=1"),
        ("s3://b/p?secret_access_key=secret&endpoint=http://h:1", "s3://b/p?endpoint=http://h:1"),
        ("az://c/p?account_name=a&account_key=secret", "az://c/p?account_name=a"),
        ("s3://b/p?AWS_ENDPOINT_URL=https://h&aws_token=secret", "s3://b/p?AWS_ENDPOINT_URL=https://h"),
        (f"splittune://{'0' * 48}@a,b,c", "splittune://a,b,c"),
    ],
)
def test_name_of_a_store_has_no_secret(url, expected):
    assert describe_store(url) == expected


@pytest.mark.parametrize("is_store_empty", [False, True])
def test_recovery_is_repeated_if_an_aggregator_claims_the_log(stores, monkeypatch, is_store_empty):
    def write_and_fence(directory, name, content):
        write_object(directory, name, content)
        if name.endswith(".claim"):
            monkeypatch.undo()
            for lost_name, lost_content in lost_objects.items():
                write_object(directory, lost_name, lost_content)
            epoch = create_epoch(parse_epoch(name.removeprefix(prefix)))
            claim_name = prefix + format_claim_name(epoch)
            write_object(
                directory, claim_name, seal_object(claim_name, msgspec.msgpack.encode(Claim("", None)))
            )

    store, prefix = ObjectDirectory(stores.directory / "first", create=False), f"{RUN_ID.hex()}/"
    delete_partial_packs(stores.directory / "first")
    names = [name for name in store.iterate_names("") if name.endswith(".entry")]
    lost_objects = {} if is_store_empty else {names[-2]: store.read_object(names[-2])}
    store.delete_objects(list(lost_objects or store.iterate_names("")))
    write_object = ObjectDirectory.write_object
    monkeypatch.setattr(ObjectDirectory, "write_object", write_and_fence)
    restart_deployment(stores.get_settings("first"), RUN_ID, may_discard_entries=True)
    with stores.open_ledger("first") as ledger:
        assert [run.status.update_count for run in ledger.list_runs()] == ([] if is_store_empty else [1])
