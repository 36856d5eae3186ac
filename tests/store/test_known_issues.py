"""Open bugs of the ledger and the aggregator."""

import contextlib
import dataclasses
import time

import pytest

from splittune.errors import ConfigurationError, StoreUnavailableError
from splittune.store import creation, migrations, schema
from splittune.store.database import Access
from splittune.store.ledger import Ledger
from tests.ledger_fixtures import (
    RUN_ID,
    build_receipt,
    build_update,
    ledger,  # noqa: F401
    sqlite_ledger,  # noqa: F401
    store_settings,  # noqa: F401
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


@pytest.mark.replicated_store
@pytest.mark.parametrize("store_settings", ["postgresql"], indirect=True)
@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only recent activity reveals an older server"
)
def test_store_is_not_upgraded_while_an_older_server_is_paused(ledger, monkeypatch):
    """`ledger` is the paused server, whose connection stays open."""
    ledger.commit_group("s", [build_update()])
    time.sleep(creation.MIN_IDLE_SECONDS + 1)
    monkeypatch.setitem(migrations.MIGRATIONS, schema.SCHEMA_VERSION, lambda connection: None)
    monkeypatch.setattr(schema, "SCHEMA_VERSION", schema.SCHEMA_VERSION + 1)
    monkeypatch.setattr(creation, "IDLE_TIMEOUT_SECONDS", 0)
    with (
        Ledger(ledger.settings, RUN_ID) as upgraded,
        pytest.raises(ConfigurationError, match="stop all"),
    ):
        upgraded.read_manifest()
