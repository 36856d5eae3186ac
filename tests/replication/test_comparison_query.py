"""The query for page headers must be cheap with the planner of each supported PostgreSQL version."""

import os

import psycopg
import pytest

from splittune.replication.comparison import _HEADERS_QUERY, _read_files, _read_headers
from splittune.replication.credentials import build_superuser_options

pytestmark = pytest.mark.replicated_store


def test_page_headers_are_read_without_temporary_files(store):
    with psycopg.connect(**build_superuser_options(store.members[store.find_primary()])) as connection:
        connection.execute("SET temp_file_limit = '1MB'")
        headers = _read_headers(connection, None)
        query = "SELECT pg_relation_filepath('pg_proc'), pg_relation_size('pg_proc') / 8192"
        path, page_count = connection.execute(query).fetchone()
    assert len(headers[path]) == 12 * page_count


def test_headers_keep_their_indices_if_a_file_is_truncated_and_extended(store, monkeypatch):
    member = store.members[store.find_primary()]
    path = member.directory / "postgres/data/base/1/999999"
    lsns = [index.to_bytes(8) for index in range(256)]

    def truncate_during_first_chunk(connection, query, parameters):
        path.write_bytes(b"".join(lsn.ljust(8192, b"\0") for lsn in lsns))
        if query == _HEADERS_QUERY and parameters[1] == [0]:
            os.truncate(path, 100 * 8192)
        return _read_files(connection, query, parameters)

    monkeypatch.setattr("splittune.replication.comparison._read_files", truncate_during_first_chunk)
    monkeypatch.setattr("splittune.replication.comparison._MAX_CHUNK_COUNT", 1)
    with psycopg.connect(**build_superuser_options(member), autocommit=True) as connection:
        headers = _read_headers(connection, ["base/1/999999"])
    path.unlink()
    assert headers["base/1/999999"][12 * 128 :] == b"".join(lsn + bytes(4) for lsn in lsns[128:])


def test_large_file_is_read_in_several_statements(store, monkeypatch):
    """A standby whose replay waits 20 s for the snapshot of one statement is cloned."""
    byte_counts = []

    def record_byte_count(*arguments):
        rows = _read_files(*arguments)
        byte_counts.append(sum(len(value) for *_, value in rows if isinstance(value, bytes)) // 12 * 8192)
        return rows

    monkeypatch.setattr("splittune.replication.comparison._read_files", record_byte_count)
    member = store.members[store.find_primary()]
    path = member.directory / "postgres/data/base/1/999999"
    lsns = [index.to_bytes(8) for index in range(10_000)]
    path.write_bytes(b"".join(lsn.ljust(8192, b"\0") for lsn in lsns))
    with psycopg.connect(**build_superuser_options(member), autocommit=True) as connection:
        headers = _read_headers(connection, None)
    path.unlink()
    assert headers["base/1/999999"] == b"".join(lsn + bytes(4) for lsn in lsns)
    assert max(byte_counts) <= 32 << 20
