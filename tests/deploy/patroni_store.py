"""Three members under stock Patroni with deploy/patroni/, and the faults of `ReplicatedStore`.

One etcd server stands for a separate etcd cluster, and no fault affects it.
"""

import base64
import contextlib
import functools
import json
import shutil
import subprocess
import urllib.request

import psycopg
import yaml

from splittune.errors import StoreUnavailableError
from splittune.replication.credentials import build_superuser_options, derive_password, write_tls_files
from splittune.replication.local_store import ReplicatedStore
from splittune.replication.processes import create_service_directory, find_postgres_directory, start_program
from tests.deploy.scraping import ROOT
from tests.polling import wait_until


def find_program(name):
    path = shutil.which(name, path="/opt/splittune-patroni/bin") or shutil.which(name)
    assert path, f"{name} is not installed; run `bash .ci/install-store --tests`"
    return path


class PatroniStore(ReplicatedStore):
    def __enter__(self):
        super().__enter__()
        member = self.members[self.find_primary()]
        with psycopg.connect(**build_superuser_options(member), autocommit=True) as connection:
            password = derive_password(member.secret, "splittune")
            connection.execute(f"CREATE ROLE splittune LOGIN PASSWORD '{password}'")
            connection.execute("CREATE DATABASE splittune OWNER splittune")
        return self

    def restart_member(self, index):
        self.kill_member(index)
        directory = create_service_directory(self.members[index].directory)
        shutil.copy(ROOT / "deploy/patroni/common.yml", directory)
        (directory / "member.yml").write_text(yaml.safe_dump(self._build_member_settings(index)))
        with self._get_log_path(index).open("ab") as log:
            self._supervisors[index] = start_program(
                [find_program("patroni"), directory], directory, stdout=log, stderr=log
            )

    def wait_until_healthy(self, timeout_seconds=180):
        """Rebuild a member that does not rejoin, as the operator would once commits are confirmed."""
        primary = self.find_primary(timeout_seconds)
        with contextlib.suppress(StoreUnavailableError):
            return super().wait_until_healthy(10)
        for index in {0, 1, 2} - {primary} - self._find_counted_standbys(primary):
            wait_until(functools.partial(self.run_patronictl, primary, "reinit", f"member{index}"))
        return super().wait_until_healthy(timeout_seconds)

    def force_failover(self, candidate):
        wait_until(
            lambda: (
                self.has_role(candidate, "primary")
                or self.run_patronictl(candidate, "failover", f"--candidate=member{candidate}")
            )
        )

    def run_patronictl(self, index, action, argument):
        """Return whether the action succeeded."""
        options = [
            "-c",
            self.members[index].directory / "member.yml",
            action,
            "--force",
            "splittune",
            argument,
        ]
        return (
            b"Success" in subprocess.run([find_program("patronictl"), *options], capture_output=True).stdout
        )

    def has_leader_key(self):
        query = json.dumps({"key": base64.b64encode(b"/service/splittune/leader").decode()}).encode()
        with urllib.request.urlopen(f"http://{self._etcd_address}/v3/kv/range", query) as response:
            return "kvs" in json.load(response)

    def find_synchronous_standby(self):
        return next((index for index in range(3) if self.has_role(index, "synchronous")), None)

    def _build_member_settings(self, index):
        member = self.members[index]
        tls_files = write_tls_files(member)
        settings = yaml.safe_load((ROOT / "deploy/patroni/member.yml").read_text())
        settings["name"] = f"member{index}"
        settings["etcd3"]["hosts"] = self._etcd_address
        settings["restapi"] |= dict.fromkeys(("listen", "connect_address"), self._get_api_address(index))
        server = settings["postgresql"]
        server |= dict.fromkeys(("listen", "connect_address"), str(member.address))
        server |= {"data_dir": str(member.directory / "data"), "bin_dir": str(find_postgres_directory())}
        for role in server["authentication"].values():
            role["password"] = derive_password(member.secret, role["username"])
        server["parameters"] = {
            "ssl_cert_file": str(tls_files.certificate),
            "ssl_key_file": str(tls_files.key),
            "unix_socket_directories": "",
        }
        return settings

    def _load_members(self, stack):
        members = super()._load_members(stack)
        self._etcd_address, peer_address = (f"127.0.0.1:{member.address.port + 2}" for member in members[:2])
        command = [
            "etcd",
            *(f"--{name}-client-urls=http://{self._etcd_address}" for name in ("listen", "advertise")),
            f"--listen-peer-urls=http://{peer_address}",
        ]
        log = stack.enter_context((self.directory / "etcd.log").open("wb"))
        directory = create_service_directory(self.directory / "etcd")
        stack.callback(stack.enter_context(start_program(command, directory, stdout=log, stderr=log)).kill)
        return members

    def _get_api_address(self, index):
        return f"127.0.0.1:{self.members[index].address.state_port}"

    def has_role(self, index, role):
        if index in self._supervisors.keys() - self._paused_indices:
            with (
                contextlib.suppress(OSError),
                urllib.request.urlopen(f"http://{self._get_api_address(index)}/{role}", timeout=5),
            ):
                return True
        return False

    def _count_quorum_standbys(self, index):
        if not self.has_role(index, "primary"):
            return 0
        return len(self._find_counted_standbys(index))

    def _find_counted_standbys(self, index):
        query = "SELECT application_name FROM pg_stat_replication WHERE sync_state = 'sync'"
        try:
            with psycopg.connect(**build_superuser_options(self.members[index])) as connection:
                names = {name for (name,) in connection.execute(query)}
        except psycopg.OperationalError:
            return set()
        return {
            standby
            for standby in self._supervisors.keys() - self._paused_indices
            if f"member{standby}" in names and self.has_role(standby, "synchronous")
        }
