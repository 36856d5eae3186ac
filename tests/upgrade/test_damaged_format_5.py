"""A log of ledger format 5 that has lost an entry before its snapshot, or that was closed."""

import pytest

from splittune.commitlog.copying import find_last_record
from splittune.commitlog.format import parse_index
from splittune.ledger.opening import open_ledger
from splittune.ledger.records import RunState
from splittune.rpc.access import RunAccess
from splittune.run.store_copies import back_up_run
from tests.aggregator.local_servers import SIGNING_KEY
from tests.cluster_harness import list_files
from tests.ledger.fixtures import RUN_ID, build_receipt, build_update, dump_state
from tests.polling import wait_until
from tests.upgrade.test_format_5 import select_store  # noqa: F401

# ruff: noqa: F811


def read_state(settings):
    with open_ledger(settings, RUN_ID) as ledger:
        ledger.read_status()
        state = ledger.connection.node.state
        # The snapshot's rows have a further field, which is ignored.
        phones = state.runs[RUN_ID].phones.phones
        for phone_id, phone in list(phones.items()):
            phones[phone_id] = phone
        return dump_state(state)


@pytest.mark.parametrize("entry_index", [1, 5])
def test_snapshot_replaces_a_lost_entry_before_it(select_store, tmp_path, monkeypatch, entry_index):
    monkeypatch.setattr("splittune.commitlog.packs.MAX_PACK_ENTRY_COUNT", 5)
    settings = select_store("open")
    expected = read_state(settings)
    (manifest_path,) = (tmp_path / "open").rglob("*.manifest")
    paths = sorted((tmp_path / "open").rglob("*.entry"), key=lambda path: path.name)
    paths[entry_index].write_bytes(b"")
    assert read_state(settings) == expected
    with open_ledger(settings, RUN_ID) as ledger:
        ledger.set_run_state(RunState.OPEN)
        assert ledger.commit_group("a", [build_update(0, 0, b"retry")])[0].attempt_id == b"a"
        assert ledger.commit_group("a", [build_update(0, 10)]) == [build_receipt(10)]
        leader = ledger.connection.node.leader
        wait_until(lambda: len(leader.chain.unpacked_entries) < 5)
        ledger.connection.run_coroutine(leader.collect_garbage(immediately=True))
    assert all(path.exists() for path in paths[: parse_index(manifest_path.name)]), "no pack has them"
    with open_ledger(settings, RUN_ID) as ledger:
        assert ledger.read_status().update_count == 31


def test_leader_adds_no_record_to_a_closed_log(select_store):
    with open_ledger(select_store("moved"), RUN_ID) as ledger:
        node, run_coroutine = ledger.connection.node, ledger.connection.run_coroutine
        expected = run_coroutine(find_last_record(node.stores))
        run_coroutine(node.claim_leadership())
        run_coroutine(node.confirm_leadership())
        assert run_coroutine(find_last_record(node.stores)) == expected
        ledger.set_moved_to("")
    with open_ledger(select_store("moved"), RUN_ID) as ledger:
        assert ledger.read_status().update_count == 30


def delete_entry(directory, entry_index):
    """Return the contents of the earlier entries."""
    paths = sorted(directory.rglob("*.entry"), key=lambda path: path.name)
    paths[entry_index].write_bytes(b"")
    return [path.read_bytes() for path in paths[:entry_index]]


def back_up_store(source, destination):
    back_up_run(RunAccess(source, RUN_ID, b"manifest", SIGNING_KEY), destination)


@pytest.mark.parametrize("entry_index", [1, 5])
def test_backup_has_the_state_of_a_log_that_needs_its_old_snapshot(select_store, tmp_path, entry_index):
    expected = read_state(select_store("open"))
    delete_entry(tmp_path / "open", entry_index)
    back_up_store(select_store("open"), select_store("copy"))
    assert read_state(select_store("copy")) == expected
    with open_ledger(select_store("copy"), RUN_ID) as ledger:
        ledger.set_run_state(RunState.OPEN)
        assert ledger.commit_group("a", [build_update(0, 10)]) == [build_receipt(10)]
    with open_ledger(select_store("copy"), RUN_ID) as ledger:
        assert ledger.read_status().update_count == 31


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no pack has the entries before the snapshot")
def test_backup_has_the_intact_entries_before_the_snapshot(select_store, tmp_path, monkeypatch):
    monkeypatch.setattr("splittune.commitlog.packs.MAX_PACK_ENTRY_COUNT", 5)
    entries = delete_entry(tmp_path / "open", 5)
    with open_ledger(select_store("open"), RUN_ID) as ledger:
        ledger.set_run_state(RunState.OPEN)
        leader = ledger.connection.node.leader
        wait_until(lambda: len(leader.chain.unpacked_entries) < 5 and not leader.is_snapshot_due)
    back_up_store(select_store("open"), select_store("copy"))
    contents = [path.read_bytes() for path in list_files(tmp_path / "copy")]
    # A pack contains its entries verbatim.
    assert all(any(entry in content for content in contents) for entry in entries)
