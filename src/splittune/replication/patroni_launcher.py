"""Starts Patroni without its two ways for a running primary to take the leader key again.

A primary that was paused has an outdated view of etcd. If it finds the key free, stock Patroni lets it lead
again with no check of its successor, whose members then discard their confirmed commits to follow it. Here it
must demote itself and win an election, which includes the fence. See journal/store-failover.md.

The file is copied to the member's directory and runs there, so it imports nothing from this package.
"""

from typing import Any

from patroni.__main__ import main
from patroni.dcs.etcd3 import PatroniEtcd3Client
from patroni.ha import Ha


def restrict_leader_key() -> None:
    run_transaction, is_healthiest_node = PatroniEtcd3Client.txn, Ha.is_healthiest_node

    def run_without_fallback(
        client: Any, compare: Any, success: Any, failure: Any = None, **options: Any
    ) -> Any:
        # Only the renewal of the leader key has a `failure` branch, which creates the key if it is missing.
        return run_transaction(client, compare, success, **options)

    def is_healthiest_standby(ha: Any) -> bool:
        return not ha.state_handler.is_primary() and is_healthiest_node(ha)

    PatroniEtcd3Client.txn, Ha.is_healthiest_node = run_without_fallback, is_healthiest_standby


if __name__ == "__main__":
    restrict_leader_key()
    main()
