import pytest

from tests.replica.commit_load import CommitLoad
from tests.store_servers import replicas  # noqa: F401


@pytest.fixture
def store(replicas):  # noqa: F811
    return replicas


@pytest.fixture
def load(store):
    """Commits throughout the test, which fails unless the restored store has each acknowledged one once."""
    with CommitLoad(store.url) as commit_load:
        yield commit_load
        store.restore_members()
        assert commit_load.find_violations() == set()
