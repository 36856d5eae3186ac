"""The operator's override of the rule: an election among members that are no quorum."""

import itertools
from pathlib import Path

import msgspec

from splittune.errors import ConfigurationError
from splittune.replication import rule
from splittune.replication.processes import write_service_file
from splittune.replication.records import MemberState
from splittune.replication.status import DIVERGENCE_MESSAGE, StoreStatus

_REQUEST_PATH = "postgres/recovery_request.json"


def select_survivors(status: StoreStatus) -> list[MemberState]:
    """Return the members that a forced election would include. Raises if none is needed or possible."""
    survivors = [
        state
        for state in status.states
        if state.end_lsn is not None and not status.own_state.has_other_store(state)
    ]
    if any(first.has_other_store(second) for first, second in itertools.combinations(survivors, 2)):
        raise ConfigurationError(
            "the other members have disks of different stores; run this command on the one to recover"
        )
    if rule.have_diverged(survivors):
        raise ConfigurationError(DIVERGENCE_MESSAGE)
    voters = [state for state in survivors if state not in rule.list_awaited_damaged_members(survivors)]
    if status.list_copies() or rule.has_quorum(status.own_state.membership, voters):
        raise ConfigurationError("the store has a quorum, and needs no forced recovery")
    if len(survivors) < rule.COPY_COUNT:
        raise ConfigurationError(
            f"a commit needs {rule.COPY_COUNT} members, and {len(survivors)} is ready; "
            "start another one, with an empty state directory if its disk is lost"
        )
    if all(state.is_empty for state in survivors):
        raise ConfigurationError("no member that is ready has data; start one that has")
    return survivors


def describe_possible_loss(status: StoreStatus, survivors: list[MemberState]) -> str:
    newest = max(survivors, key=lambda state: state.log_position)
    return (
        f"The newest data is that of {status.addresses[newest.index]}, with the commits up to "
        f"{newest.last_commit_time}.\n"
        "A forced recovery loses every commit that was confirmed after that time, "
        "and the runs that acknowledged one halt with ledger_rollback.\n"
        "A member that returns later keeps its data in postgres/set-aside."
    )


def request_recovery(directory: Path, survivors: list[MemberState]) -> None:
    """The request names incarnations, so it has no effect after a restart or from a restored disk."""
    incarnations = [state.incarnation for state in survivors]
    write_service_file(directory / _REQUEST_PATH, msgspec.json.encode(incarnations), is_durable=True)


def take_recovery_request(directory: Path) -> frozenset[str]:
    """Delete the pending request, and return its incarnations."""
    path = directory / _REQUEST_PATH
    if not path.exists():
        return frozenset()
    content = path.read_bytes()
    path.unlink()
    return msgspec.json.decode(content, type=frozenset[str])
