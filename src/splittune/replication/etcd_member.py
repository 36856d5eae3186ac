"""Starts a member's etcd server: from its data, as the first member of a new cluster, or as a new member."""

import logging
import secrets
import shutil
import subprocess
from typing import Any

from splittune.config.replicated_store import MemberAddress, MemberSettings
from splittune.replication.api_client import ApiClient
from splittune.replication.credentials import TlsFiles
from splittune.replication.processes import create_service_directory, find_etcd, start_program

logger = logging.getLogger(__name__)


class EtcdMember:
    def __init__(self, settings: MemberSettings, tls_files: TlsFiles, client: ApiClient) -> None:
        self._settings = settings
        self._tls_files = tls_files
        self._client = client
        self._program = find_etcd()
        self._data_directory = settings.directory / "etcd"

    def has_data(self) -> bool:
        return any(self._data_directory.glob("member/wal/*.wal"))

    def resume_server(self) -> subprocess.Popen:
        """Start from the data on disk, which holds the membership."""
        return self._start_server([self._settings.address], "--initial-cluster-state=existing")

    def create_cluster(self) -> subprocess.Popen:
        """Start a cluster of this member alone. The random token gives it an identity of its own."""
        logger.info("all members are empty; creating a new store")
        return self._start_server(
            [self._settings.address], f"--initial-cluster-token={secrets.token_hex(16)}"
        )

    def join_cluster(self) -> subprocess.Popen | None:
        """Join the peers' cluster under a new identity. Return None if that is not possible yet.

        The old identity is removed first: a Raft member that has forgotten its votes must not vote again.
        Local data is deleted only after a quorum has accepted the new identity.
        """
        own_url = self._settings.address.etcd_peer_url
        for peer in self._settings.peers:
            entries = self._call_member_api(peer, "list", {})
            # One addition at a time: while a new cluster grows, members join in order.
            predecessors = self._settings.members[: self._settings.members.index(self._settings.address)]
            if entries is None or any(member.etcd_peer_url not in entries for member in predecessors):
                continue
            # An entry has no name until its server has started.
            if entries.get(own_url, {}).get("name"):
                entries = self._call_member_api(peer, "remove", {"ID": entries[own_url]["ID"]})
            if entries is not None and own_url not in entries:
                entries = self._call_member_api(peer, "add", {"peerURLs": [own_url]})
            if entries is not None:
                logger.info("joining the etcd cluster through %s", peer)
                shutil.rmtree(self._data_directory, ignore_errors=True)
                members = [member for member in self._settings.members if member.etcd_peer_url in entries]
                return self._start_server(members, "--initial-cluster-state=existing")
        return None

    def _call_member_api(
        self, peer: MemberAddress, method: str, body: dict[str, Any]
    ) -> dict[str, Any] | None:
        """Return the resulting member entries by peer URL, or None on failure."""
        reply = self._client.request_json(f"{peer.etcd_client_url}/v3/cluster/member/{method}", body)
        return {entry["peerURLs"][0]: entry for entry in reply["members"]} if reply else None

    def _start_server(self, members: list[MemberAddress], start_option: str) -> subprocess.Popen:
        settings, address = self._settings, self._settings.address
        options: dict[str, object] = {
            "name": settings.get_member_name(address),
            "data-dir": create_service_directory(self._data_directory),
            "initial-cluster": ",".join(f"{settings.get_member_name(m)}={m.etcd_peer_url}" for m in members),
            "advertise-client-urls": address.etcd_client_url,
            "initial-advertise-peer-urls": address.etcd_peer_url,
            "listen-client-urls": address.etcd_client_url.replace(
                f"//{address.host}", f"//{settings.listen_host}"
            ),
            "listen-peer-urls": address.etcd_peer_url.replace(
                f"//{address.host}", f"//{settings.listen_host}"
            ),
            # A new etcd leader restarts every lease, so the election time adds to a failover.
            "heartbeat-interval": 50,
            "election-timeout": 500,
            # A member that returns from a partition must not depose the leader.
            "pre-vote": "true",
            # Patroni rewrites its keys every second.
            "auto-compaction-retention": "10m",
            "logger": "zap",
            "log-level": "error",
        }
        for prefix in ("", "peer-"):
            options[f"{prefix}trusted-ca-file"] = self._tls_files.authority
            options[f"{prefix}cert-file"] = self._tls_files.certificate
            options[f"{prefix}key-file"] = self._tls_files.key
            options[f"{prefix}client-cert-auth"] = "true"
        arguments = [f"--{name}={value}" for name, value in options.items()]
        return start_program([self._program, start_option, *arguments], settings.directory)
