"""Fixtures for tests marked `replicated_store`. Import both into the test module."""

import tempfile
from pathlib import Path

import pytest
import sqlalchemy

from splittune.simulation.replicated_store import ReplicatedStore
from splittune.store.postgresql import parse_url


@pytest.fixture(scope="module")
def running_store():
    # Under root, pytest's own temporary directories are closed to the user that runs PostgreSQL.
    with tempfile.TemporaryDirectory() as directory, ReplicatedStore(Path(directory)) as store:
        yield store


@pytest.fixture
def replicated_store(running_store):
    """Three healthy members with no tables, whatever faults the previous test left."""
    running_store.restore_members()
    engine = sqlalchemy.create_engine(
        "postgresql+psycopg://", connect_args=parse_url(running_store.url), poolclass=sqlalchemy.NullPool
    )
    with engine.begin() as connection:
        connection.exec_driver_sql("DROP SCHEMA public CASCADE")
        connection.exec_driver_sql("CREATE SCHEMA public")
    return running_store
