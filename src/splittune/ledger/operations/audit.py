"""What `verify` reads. A command answers these from the committed entries, never from a leader's memory."""

from splittune.ledger.operations import rounds
from splittune.ledger.operations.definition import scan
from splittune.ledger.records import Backlog
from splittune.ledger.run_state import RunLedger


@scan
def read_backlog(state: RunLedger) -> Backlog:
    return rounds.peek_backlog(state)


@scan
def list_run_blobs(state: RunLedger) -> list[str]:
    """Return the names of all blobs that the run refers to, with the parts of its files."""
    part_names = state.ledger.deployment.summary.file_parts
    digests = (digest for parts in state.run.header.file_parts.values() for digest in parts)
    return sorted(set(filter(None, [*state.list_blob_names(), *map(part_names.get, digests)])))
