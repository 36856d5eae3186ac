"""Finds lost and repeated rows. PostgreSQL reads a zeroed page or a truncated file without an error."""

from splittune.ledger.records import Stream
from splittune.upgrade.store.snapshot import Snapshot


def _build_stream_queries(stream: Stream) -> dict[str, str]:
    is_stream = f"stream = '{stream}'"
    latest_number = f"(SELECT max(number) FROM rounds WHERE {is_stream})"
    return {
        f"{stream} rounds are missing": (
            f"SELECT count(*) IS NOT max(number) + 1 FROM rounds WHERE {is_stream}"
        ),
        f"the latest {stream} version does not match the latest round": (
            f"SELECT max(number) IS NOT {latest_number} FROM versions WHERE {is_stream}"
        ),
        f"the {stream} stream's optimizer state is missing": (
            f"SELECT count(*) != 1 FROM stream_heads JOIN optimizer_states USING (stream) WHERE {is_stream}"
        ),
        f"the {stream} updates do not match the rounds and the unclaimed groups": (
            f"SELECT (SELECT count(*) FROM {stream}_updates) != total_update_count + "
            f"(SELECT total(update_count) FROM unclaimed_groups WHERE {is_stream}) "
            f"FROM rounds WHERE {is_stream} AND number = {latest_number}"
        ),
        f"a {stream} update is stored twice": (
            f"SELECT 1 FROM {stream}_updates GROUP BY phone_id, step_index HAVING count(*) > 1"
        ),
    }


_QUERIES = {
    "a phone's steps do not match its count": (
        "SELECT 1 FROM phones "
        "WHERE step_count != (SELECT count(*) FROM shard_updates WHERE phone_id = phones.phone_id)"
    ),
    "the phones do not match the steps": (
        "SELECT total(step_count) != (SELECT count(*) FROM shard_updates) FROM phones"
    ),
    "revocations are missing": "SELECT count(*) != max(entry_index) + 1 FROM revocations",
    **_build_stream_queries(Stream.SHARD),
    **_build_stream_queries(Stream.PHONE),
}


def count_saved_items(snapshot: Snapshot) -> int:
    """Return the number of steps and revocations that the least damaged tables show."""
    query = (
        "SELECT max((SELECT count(*) FROM shard_updates), (SELECT total(step_count) FROM phones)) "
        "+ (SELECT coalesce(max(entry_index) + 1, 0) FROM revocations)"
    )
    return int(snapshot.connection.execute(query).fetchone()[0])


def find_inconsistency(snapshot: Snapshot) -> str:
    """Return the first contradiction among the snapshot's tables, or ""."""
    for description, query in _QUERIES.items():
        if snapshot.connection.execute(query).fetchone() == (1,):
            return description
    return ""
