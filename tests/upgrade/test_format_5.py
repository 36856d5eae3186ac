"""A log of ledger format 5, which has one run and no packs, opens in place and continues."""

import contextlib
import tarfile
from pathlib import Path

import msgspec
import pytest

from splittune.config.store import StoreSettings
from splittune.errors import RefusalError, StoreUnavailableError
from splittune.ledger.opening import open_ledger
from splittune.ledger.records import RunState, Stream
from splittune.rpc.access import RunAccess
from splittune.rpc.watermark import Watermark
from splittune.run.store_copies import restore_run
from tests.aggregator.local_servers import SIGNING_KEY, run_with_servers
from tests.aggregator.test_server import read_status
from tests.ledger.fixtures import (
    LONG_TIMEOUTS,
    RUN_ID,
    add_small_run,
    assert_applied_exactly_once,
    assert_replay_gives_same_state,
    build_receipt,
    build_update,
    seal_small_run,
)
from tests.polling import wait_until


@pytest.fixture
def select_store(tmp_path):
    with tarfile.open(Path(__file__).with_name("ledger_format_5.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return lambda name: StoreSettings(url=f"file:{tmp_path / name}", **LONG_TIMEOUTS)


def assert_stored_values(ledger):
    status = ledger.read_status()
    assert (status.state, status.update_count, status.version_number) == (RunState.PAUSED, 30, 9)
    assert len(list(ledger.iterate_updates())) == 30 and len(list(ledger.iterate_phone_updates())) == 10
    assert ledger.read_deployment_view().next_run_url == "https://example.com/enrolment.json"
    tokens = [(token.phone_id, token.is_revoked) for token in ledger.list_used_tokens()]
    assert tokens == [(b"revoked earlier", True), (b"absent", False), (b"owner", False), (b"revoked", True)]
    activity = ledger.read_activity()
    assert (activity.revoked_phone_count, activity.withdrawn_phone_count) == (2, 1)
    assert ledger.read_version(Stream.SHARD).weights.any()


@pytest.mark.parametrize("is_restored", [False, True])
def test_run_continues_with_all_that_was_stored(select_store, tmp_path, monkeypatch, is_restored):
    monkeypatch.setattr("splittune.commitlog.packs.MAX_PACK_ENTRY_COUNT", 10)
    settings = select_store("restored" if is_restored else "open")
    if is_restored:
        restore_run(RunAccess(settings, RUN_ID, b"manifest", SIGNING_KEY), select_store("backup"))
    with open_ledger(settings, RUN_ID) as ledger:
        assert_stored_values(ledger)
        assert ledger.commit_group("a", [build_update(0, 0, b"retry")])[0].attempt_id == b"a"
        leader = ledger.connection.node.leader
        # The earlier release refuses this version, instead of taking the packed entries for lost.
        assert msgspec.msgpack.decode(leader.chain.unpacked_entries[-1])["format_version"] == 2
        wait_until(lambda: len(leader.chain.unpacked_entries) < 10 and not leader.is_snapshot_due)
        ledger.connection.run_coroutine(leader.collect_garbage(immediately=True))
    with open_ledger(settings, RUN_ID) as ledger:
        assert_stored_values(ledger)
        ledger.set_run_state(RunState.OPEN)
        assert ledger.commit_group("a", [build_update(0, 10)]) == [build_receipt(10)]
        with pytest.raises(RefusalError, match="already enrolled"):
            ledger.enrol_phone(b"new", token_id=b"token 3")
        seal_small_run(ledger)
        following = add_small_run(ledger, b"following")
        following.commit_group("a", [build_update()])
        assert len(list(following.iterate_updates())) == 1
        assert_applied_exactly_once(ledger)
        assert_replay_gives_same_state(ledger, settings)


@pytest.mark.parametrize("name", ["open", "backup"])
def test_stored_watermark_accepts_the_log(select_store, tmp_path, name):
    access = RunAccess(select_store(name), RUN_ID, b"manifest", SIGNING_KEY)
    with contextlib.closing(Watermark(tmp_path / "watermark.json", RUN_ID)) as watermark:
        assert watermark.position
        assert run_with_servers(access, read_status, watermark=watermark).state is RunState.PAUSED


def test_closed_store_stays_closed(select_store):
    with open_ledger(select_store("moved"), RUN_ID) as ledger:
        with pytest.raises(StoreUnavailableError, match="has moved to a description"):
            ledger.commit_group("a", [build_update(0, 10)])
        with pytest.raises(StoreUnavailableError, match="has moved to a description"):
            ledger.set_run_state(RunState.OPEN)
        assert ledger.read_moved_to() == "a description"


def test_halted_run_stays_halted_and_can_have_a_successor(select_store):
    with open_ledger(select_store("halted"), RUN_ID) as ledger:
        assert add_small_run(ledger, b"following").commit_group("a", [build_update()]) == [build_receipt()]
        assert ledger.read_status().halt_reason == "a description"
