"""The archive holds the directories of three members that release 0.1.0 wrote, on PostgreSQL 15 for x86-64.

Member 0 was the primary and was killed. The other two failed over, confirmed more commits, and were killed.
The archive omits etcd's data, and the files that a member generates at each start.
"""

import contextlib
import json
import platform
import subprocess
import tempfile
from pathlib import Path

import psycopg
import pytest

from splittune.replication.local_store import ReplicatedStore, _reserve_ports
from splittune.replication.processes import find_postgres_version, get_service_user

pytestmark = pytest.mark.replicated_store


def test_members_of_release_0_1_0_start_with_every_commit():
    if (find_postgres_version(), platform.machine()) != (15, "x86_64"):
        pytest.skip("needs PostgreSQL 15 for x86-64")
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        directory = Path(name)
        subprocess.run(["tar", "-xf", Path(__file__).with_name("store-0.1.0.tar.xz"), "-C", name], check=True)
        if user := get_service_user():
            subprocess.run(["chown", "-R", user.pw_name, name], check=True)
        identity = {"first_port": _reserve_ports(stack), "secret": "s" * 32, "format_version": 1}
        (directory / "store.json").write_text(json.dumps(identity))
        confirmed_ids = set(json.loads((directory / "confirmed_ids.json").read_text()))
        assert len(confirmed_ids) > 80

        store = stack.enter_context(ReplicatedStore(directory))
        for _ in range(2):
            with psycopg.connect(store.url) as connection:
                assert {row_id for (row_id,) in connection.execute("SELECT id FROM commits")} >= confirmed_ids
            store.restart_member(store.find_primary())
            store.wait_until_healthy()


def test_members_of_release_0_2_0_start_without_a_clone(store, load):
    """That release wrote the same files, with no checksum in the term and the origin."""
    store.kill_member(0, 1, 2)
    paths = [
        member.directory / "postgres" / name
        for member in store.members
        for name in ("term.json", "data/splittune_origin.json")
    ]
    for path in paths:
        fields = json.loads(path.read_text())
        del fields["checksum"]
        path.write_text(json.dumps(fields))
    store.restore_members()
    assert list(store.directory.glob("member*/postgres/set-aside")) == []
