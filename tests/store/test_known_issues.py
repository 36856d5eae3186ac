"""Open bugs of the ledger and the aggregator."""

import contextlib
import dataclasses

import pytest

from splittune.errors import StoreUnavailableError
from splittune.store.database import Access
from splittune.store.ledger import Ledger
from tests.ledger_fixtures import (
    RUN_ID,
    build_receipt,
    build_update,
    sqlite_ledger,  # noqa: F401
)
from tests.replicated_store_fixture import replicated_store, running_store  # noqa: F401

# ruff: noqa: F811


@pytest.mark.xfail(strict=True, raises=StoreUnavailableError, reason="a paused writer keeps SQLite's lock")
def test_paused_sqlite_writer_does_not_stop_commits(sqlite_ledger):
    settings = dataclasses.replace(sqlite_ledger.settings, timeout_seconds=0.1)
    with Ledger(settings, RUN_ID) as other, sqlite_ledger._open_transaction(Access.WRITE):
        with contextlib.suppress(StoreUnavailableError):
            other.commit_group("s", [build_update()])
        assert other.commit_group("s", [build_update()]) == [build_receipt()]
