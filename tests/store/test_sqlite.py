import contextlib
import dataclasses
import itertools
import multiprocessing
import shutil
import sqlite3

import pytest

from splittune.config.store import StoreSettings
from splittune.errors import ConfigurationError, LedgerRollbackError, StoreUnavailableError
from splittune.store.creation import open_database
from splittune.store.database import Access
from splittune.store.ledger import Ledger
from tests.ledger_fixtures import (
    PHONE_IDS,
    RUN_ID,
    assert_applied_exactly_once,
    build_receipt,
    build_update,
    open_new_run,
    propose_round,
    sqlite_ledger,  # noqa: F401
)

# ruff: noqa: F811


def test_opening_a_missing_store_creates_no_file(tmp_path):
    settings = StoreSettings(url=f"sqlite:///{tmp_path}/store.sqlite")
    with Ledger(settings, RUN_ID) as ledger, pytest.raises(LedgerRollbackError, match="does not exist"):
        ledger.read_status()
    assert not list(tmp_path.iterdir())


def test_path_may_contain_url_syntax(tmp_path):
    path = tmp_path / "a b?c#d%20" / "store.sqlite"
    with open_new_run(StoreSettings(url=f"sqlite:///{path}")) as ledger:
        assert ledger.read_manifest() == b"manifest"
    assert path.stat().st_size > 0
    assert path.stat().st_mode & 0o077 == 0


def test_invalid_url_is_refused_without_quoting_it():
    with pytest.raises(ConfigurationError, match="file:PATH") as error:
        StoreSettings(url="mysql://user:secret@host/name")
    assert "secret" not in str(error.value) + repr(StoreSettings(url="postgresql://user:secret@host/name"))


def test_held_write_lock_times_out_writers_and_does_not_block_readers(sqlite_ledger, tmp_path):
    with Ledger(dataclasses.replace(sqlite_ledger.settings, timeout_seconds=0.1), RUN_ID) as ledger:
        with contextlib.closing(sqlite3.connect(tmp_path / "store.sqlite")) as blocker:
            blocker.execute("BEGIN IMMEDIATE")
            with pytest.raises(StoreUnavailableError, match="locked"):
                ledger.commit_group("s", [build_update()])
            assert ledger.read_status().update_count == 0
        assert ledger.commit_group("s", [build_update()]) == [build_receipt()]


def test_writers_stay_excluded_until_commit_and_its_checkpoint_have_returned(sqlite_ledger, monkeypatch):
    with (
        contextlib.closing(open_database(sqlite_ledger.settings)) as database,
        Ledger(dataclasses.replace(sqlite_ledger.settings, timeout_seconds=0.1), RUN_ID) as other,
    ):

        def commit_then_write(connection):
            connection.commit()
            with pytest.raises(StoreUnavailableError, match="locked"):
                other.commit_group("s", [build_update()])

        monkeypatch.setattr(database.engine.dialect, "do_commit", commit_then_write)
        with database.open_transaction(Access.WRITE):
            pass
        assert other.read_status().update_count == 0
        assert other.commit_group("s", [build_update()]) == [build_receipt()]


def test_new_connection_does_not_checkpoint_during_a_write(sqlite_ledger, tmp_path):
    path = tmp_path / "store.sqlite"
    with contextlib.closing(open_database(sqlite_ledger.settings)) as database:
        database.engine.connect().close()
        sqlite_ledger.commit_group("s", [build_update()])
        content = path.read_bytes()
        with database.open_transaction(Access.WRITE), Ledger(sqlite_ledger.settings, RUN_ID) as reader:
            assert reader.read_status().update_count == 1
            assert path.read_bytes() == content


def commit_until_killed(settings, phone_index, sender):
    ledger = Ledger(settings, RUN_ID)
    for step_index in itertools.count():
        sender.send(ledger.commit_group("s", [build_update(phone_index, step_index)])[0])


def test_acknowledged_updates_survive_killed_writer_processes(sqlite_ledger):
    context = multiprocessing.get_context("spawn")
    pipes = [context.Pipe(duplex=False) for _ in range(3)]
    writers = [
        context.Process(target=commit_until_killed, args=(sqlite_ledger.settings, index, sender))
        for index, (_, sender) in enumerate(pipes)
    ]
    for writer, (_, sender) in zip(writers, pipes, strict=True):
        writer.start()
        sender.close()
    try:
        for step_index in range(40):
            assert [receiver.recv() for receiver, _ in pipes] == [build_receipt(step_index)] * 3
    finally:
        for writer in writers:
            writer.kill()
            writer.join()
    assert all(sqlite_ledger.read_phone(phone_id).step_count >= 40 for phone_id in PHONE_IDS[:3])
    assert sqlite_ledger.commit_round(propose_round(sqlite_ledger))
    assert_applied_exactly_once(sqlite_ledger)


def test_commit_to_a_store_whose_file_was_replaced_is_not_acknowledged(tmp_path):
    directory = tmp_path / "store"
    settings = StoreSettings(url=f"sqlite:///{directory}/store.sqlite", timeout_seconds=60)
    open_new_run(settings).close()
    shutil.copytree(directory, tmp_path / "backup")
    with Ledger(settings, RUN_ID) as ledger:
        ledger.commit_group("s", [build_update(0)])
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "backup", directory)
        with Ledger(settings, RUN_ID) as restored:
            restored.commit_group("s", [build_update(1)])
            with pytest.raises(StoreUnavailableError, match="was replaced"):
                ledger.commit_group("s", [build_update(2)])
            assert [update.phone_id for update in ledger.iterate_updates()] == [PHONE_IDS[1]]
