"""The query for page headers must be cheap with the planner of each supported PostgreSQL version."""

import psycopg
import pytest

from splittune.replication.comparison import _HEADERS_QUERY
from splittune.replication.credentials import build_superuser_options

pytestmark = pytest.mark.replicated_store


def test_page_headers_are_read_without_temporary_files(store):
    with psycopg.connect(**build_superuser_options(store.members[store.find_primary()])) as connection:
        connection.execute("SET temp_file_limit = '1MB'")
        headers = dict(connection.execute(_HEADERS_QUERY, {"paths": None}))
        query = "SELECT pg_relation_filepath('pg_proc'), pg_relation_size('pg_proc') / 8192"
        path, page_count = connection.execute(query).fetchone()
    assert len(headers[path]) == 12 * page_count
