import tempfile
from pathlib import Path

import pytest

from splittune.replication.local_store import ReplicatedStore
from tests.commit_load import CommitLoad
from tests.replicated_store_fixture import print_member_logs, replicated_store  # noqa: F401
from tests.replication.network import RelayedStore


@pytest.fixture(autouse=True)
def print_logs_on_store_exit(monkeypatch):
    """Print the logs of a store that the test creates, before its directory is deleted."""
    exit_store = ReplicatedStore.__exit__

    def print_logs_and_exit(store, exception_type, *exception):
        exit_store(store, exception_type, *exception)
        if exception_type:
            print_member_logs(store)

    monkeypatch.setattr(ReplicatedStore, "__exit__", print_logs_and_exit)


@pytest.fixture(scope="module")
def running_store():
    with tempfile.TemporaryDirectory() as directory, RelayedStore(Path(directory)) as store:
        yield store


@pytest.fixture
def store(replicated_store):  # noqa: F811
    return replicated_store


@pytest.fixture
def load(store):
    """Writes throughout the test, which fails if the restored store lacks a confirmed commit."""
    with CommitLoad(store.url) as commit_load:
        yield commit_load
        store.restore_members()
        commit_load.wait_for_commits()
        assert commit_load.find_lost_commits() == set()
