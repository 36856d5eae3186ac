"""Keeps the leader's state equal to the records that it has submitted to the log."""

from collections.abc import Callable
from typing import Any, TypeVar

from splittune.commitlog import LogLeader, write_blob
from splittune.errors import NotLeaderError
from splittune.ledger.encoding import encode_value
from splittune.ledger.operations.routing import call_on_state
from splittune.ledger.state import LedgerState

Result = TypeVar("Result")


class StateWriter:
    def __init__(self, state: LedgerState, leader: LogLeader) -> None:
        self.state = state
        self.leader = leader
        self.stores = leader.stores
        self.has_diverged = False
        """Whether an operation failed after it had changed the state. The log lacks those changes."""
        state.check_blob = leader.check_blob
        state.lost_names = leader.lost_names
        state.get_log_index = lambda: leader.position.index

    def apply(self, function: Callable[..., Result], *args: Any, run_id: bytes = b"") -> Result:
        """Do `call_on_state`, and submit its events as one record. Its result is not committed yet."""
        self.require_consistency()
        try:
            result = call_on_state(self.state, function, run_id, args)
            changes = self.state.changes
            if changes.events or changes.removed_blobs:
                self.leader.submit(
                    encode_value(changes.events),
                    changes.added_blobs,
                    changes.removed_blobs,
                    is_acknowledged=changes.is_acknowledged,
                )
        except BaseException:
            self.has_diverged = bool(self.state.changes.events)
            raise
        finally:
            self.state.clear_changes()
        return result

    def require_consistency(self) -> None:
        if self.has_diverged:
            raise NotLeaderError("an operation has failed halfway, so this process reads the log again")

    async def write_blob(self, content: bytes) -> str:
        return await write_blob(self.stores, content, self.leader.position.index)
