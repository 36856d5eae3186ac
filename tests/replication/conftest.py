import tempfile
from pathlib import Path

import pytest

from tests.commit_load import CommitLoad
from tests.replicated_store_fixture import replicated_store  # noqa: F401
from tests.replication.network import RelayedStore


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
