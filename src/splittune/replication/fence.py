"""Patroni's `pre_promote` script: let a standby be promoted only once another standby streams from it.

A paused primary cannot demote itself. If it resumed just after the election, the remaining standby could
still confirm its commits, which the promoted member lacks. With three members, that is impossible once the
remaining standby has switched to the candidate and is not ahead of it. See journal/store-failover.md.

The file is copied to the member's directory and runs there, so it imports nothing from this package.
"""

import json
import sys
import time
from pathlib import Path
from typing import Any

import psycopg

TIMEOUT_SECONDS = 10.0
_POSITION = "greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0'"


def _run_query(connection_options: dict[str, Any], query: str, *parameters: object) -> list[Any]:
    with psycopg.connect(**connection_options) as connection:
        return [row[0] for row in connection.execute(query, parameters)]


def has_attached_standby(candidate_name: str, members: dict[str, dict[str, Any]]) -> bool:
    """`members` maps each member's name to its connection options."""
    candidate = members[candidate_name]
    attached_names = _run_query(candidate, "SELECT application_name FROM pg_stat_replication")
    for name in members.keys() & attached_names:
        standby_positions = _run_query(
            members[name],
            f"SELECT {_POSITION} FROM pg_stat_wal_receiver "
            "WHERE status = 'streaming' AND sender_host = %s AND sender_port = %s",
            candidate["host"],
            candidate["port"],
        )
        if standby_positions and standby_positions[0] <= _run_query(candidate, f"SELECT {_POSITION}")[0]:
            return True
    return False


def main() -> int:
    candidate_name, members_path = sys.argv[1:]
    members = json.loads(Path(members_path).read_bytes())
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            if has_attached_standby(candidate_name, members):
                return 0
        except psycopg.OperationalError as error:
            print(f"fence: {error}", file=sys.stderr)
        time.sleep(0.1)
    print(f"fence: no standby at or behind {candidate_name} attached in {TIMEOUT_SECONDS} s", file=sys.stderr)
    return 1


if __name__ == "__main__":
    sys.exit(main())
