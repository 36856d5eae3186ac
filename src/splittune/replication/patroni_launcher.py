"""Starts Patroni with a short lease, and without its two ways for a primary to take the leader key again.

A primary that was paused has an outdated view of etcd. If it finds the key free, stock Patroni lets it lead
again with no check of its successor, whose members then discard their confirmed commits to follow it. Here it
must demote itself and win an election, which includes the fence. See journal/store-failover.md.

The file is copied to the member's directory and runs there, so it imports nothing from this package.
"""

from typing import Any

from patroni.__main__ import main
from patroni.config import Config
from patroni.dcs.etcd3 import PatroniEtcd3Client
from patroni.ha import Ha

MIN_LEASE_SECONDS = 7
"""`loop_wait + 2 * retry_timeout` at Patroni's minimum of each."""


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


def allow_short_lease() -> None:
    """Lower Patroni's minimum `ttl` of 20 s. The fence protects confirmed commits under any lease."""
    adjust_value = Config._Config__get_and_maybe_adjust_int_value

    def adjust_with_short_lease(config: Any, values: Any, name: str, minimum: int) -> Any:
        return adjust_value(config, values, name, MIN_LEASE_SECONDS if name == "ttl" else minimum)

    Config._Config__get_and_maybe_adjust_int_value = adjust_with_short_lease


if __name__ == "__main__":
    restrict_leader_key()
    allow_short_lease()
    main()
