"""What stock Patroni does not guarantee. Each test leaves its store diverged, so each has its own."""

import contextlib
import tempfile
import time
from pathlib import Path

import pytest

from splittune.errors import StoreUnavailableError
from tests.commit_load import CommitLoad
from tests.deploy.patroni_store import PatroniStore
from tests.polling import wait_until
from tests.replicated_store_fixture import find_processes, find_roles, pause_processes, run_query

pytestmark = pytest.mark.replicated_store

RECOVERY_TIMEOUT_SECONDS = 60


class BrokenGuaranteeError(Exception):
    """Unlike a failed assertion, this cannot come from a test's setup."""


class FencedPatroniStore(PatroniStore):
    """Refuses every promotion once `fence_path` exists. No `pre_promote` script can be stricter."""

    @property
    def fence_path(self):
        return self.directory / "fence"

    def _build_member_settings(self, index):
        settings = super()._build_member_settings(index)
        settings["postgresql"]["pre_promote"] = f"test ! -e {self.fence_path}"
        return settings


@pytest.fixture
def store():
    with tempfile.TemporaryDirectory() as directory, FencedPatroniStore(Path(directory)) as store:
        yield store


def require_no_loss(store, load):
    """A store that waits has lost nothing."""
    with contextlib.suppress(StoreUnavailableError):
        store.find_primary(RECOVERY_TIMEOUT_SECONDS)
        load.wait_for_commits()
        if lost_ids := load.find_lost_commits():
            raise BrokenGuaranteeError(f"{len(lost_ids)} confirmed commits are lost")


@pytest.mark.xfail(strict=True, raises=BrokenGuaranteeError, reason="Patroni trusts a member's name")
def test_old_disk_is_not_promoted(store):
    primary, restored, outdated = find_roles(store)
    with CommitLoad(store.url) as load:
        store.kill_member(outdated)
        store.snapshot_member(restored)
        load.wait_for_commits(100)
        store.kill_member(primary, restored)
        store.roll_back_member(restored)
        store.restart_member(restored)
        store.restart_member(outdated)
        require_no_loss(store, load)


# The deposed primary sometimes demotes itself instead.
@pytest.mark.xfail(strict=False, raises=BrokenGuaranteeError, reason="a primary resumes without a promotion")
def test_promotion_fence_stops_a_deposed_primary_beside_an_old_disk(store):
    deposed, restored, other = find_roles(store)
    with CommitLoad(store.url) as load:
        store.snapshot_member(restored)
        store.pause_member(deposed)
        store.find_primary()
        load.wait_for_commits(100)
        store.fence_path.touch()
        store.kill_member(restored, other)
        store.roll_back_member(restored)
        wait_until(lambda: not store.has_leader_key())
        store.resume_member(deposed)
        store.restart_member(restored)
        require_no_loss(store, load)


@pytest.mark.xfail(strict=True, raises=BrokenGuaranteeError, reason="a former leader's WAL is ignored")
def test_commits_resume_if_the_standby_takes_the_vacant_leader_key(store):
    primary, standby, absent = find_roles(store)
    with CommitLoad(store.url) as load:
        with pause_processes(find_processes(store, primary, "walsender")):
            record = "pg_logical_emit_message(true, 'test', '')"
            run_query(store, primary, f"SET synchronous_commit = local; SELECT {record}")
            time.sleep(1)
            store.kill_member(primary, standby, absent)
        store.restart_member(standby)
        wait_until(lambda: store.has_role(standby, "primary"))
        store.restart_member(primary)
        try:
            store.find_primary(RECOVERY_TIMEOUT_SECONDS / 2)
        except StoreUnavailableError:
            raise BrokenGuaranteeError("two members run with intact disks, and confirm no commit") from None
        load.wait_for_commits()
        assert load.find_lost_commits() == set()
