"""The ledger behind one PgBouncer in transaction mode for each member."""

import contextlib
import shutil

import pytest

from splittune.config.store import StoreSettings
from splittune.errors import StoreUnavailableError
from splittune.replication.processes import start_program, write_service_file
from splittune.store.ledger import Ledger
from splittune.store.postgresql import parse_url
from tests.faults.proxy import reserve_port
from tests.ledger_fixtures import RUN_ID, build_receipt, build_update, open_new_run
from tests.polling import wait_until
from tests.replicated_store_fixture import replicated_store, running_store  # noqa: F401

# ruff: noqa: F811

pytestmark = pytest.mark.replicated_store


@pytest.fixture
def pooler_url(replicated_store):
    program = shutil.which("pgbouncer") or shutil.which("pgbouncer", path="/usr/sbin")
    assert program, "pgbouncer is not installed; run `bash .ci/install-store --tests`"
    directory = replicated_store.directory
    password = parse_url(replicated_store.url)["password"]
    users_path = write_service_file(directory / "users.txt", f'"splittune" "{password}"\n'.encode())
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(reserve_port()) for _ in replicated_store.members]
        for port, member in zip(ports, replicated_store.members, strict=True):
            configuration = (
                f"[databases]\nsplittune = host=127.0.0.1 port={member.address.port}\n"
                f"[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\n"
                f"pool_mode = transaction\nauth_type = scram-sha-256\nauth_file = {users_path}\n"
                "server_tls_sslmode = require\nserver_login_retry = 1\n"
            )
            path = write_service_file(directory / f"pgbouncer{port}.ini", configuration.encode())
            stack.callback(stack.enter_context(start_program([program, path], directory)).kill)
        yield f"postgresql://splittune:{password}@{','.join(f'127.0.0.1:{port}' for port in ports)}/splittune"


def retry_operation(operation):
    def attempt_operation():
        with contextlib.suppress(StoreUnavailableError):
            return operation()

    return wait_until(attempt_operation, 60)


def test_ledger_follows_failovers_behind_pgbouncer(replicated_store, pooler_url):
    """The second new primary's pooler has seen it as a standby."""
    settings = StoreSettings(url=pooler_url)
    with open_new_run(StoreSettings(url=replicated_store.url)), Ledger(settings, RUN_ID) as ledger:
        retry_operation(ledger.read_status)
        for step_index in range(2):
            replicated_store.kill_member(replicated_store.find_primary())
            replicated_store.find_primary()
            replicated_store.restore_members()
            updates = [build_update(step_index=step_index)]
            assert retry_operation(lambda: ledger.commit_group("s", updates)) == [build_receipt(step_index)]  # noqa: B023
            with retry_operation(lambda: Ledger(settings, RUN_ID)) as new_ledger:
                assert retry_operation(new_ledger.read_status) == ledger.read_status()
