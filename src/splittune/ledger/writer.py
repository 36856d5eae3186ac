"""Keeps the leader's state equal to the records that it has submitted to the log."""

from collections.abc import Callable
from typing import Concatenate, ParamSpec, TypeVar

from splittune.commitlog import LogLeader, write_blob
from splittune.errors import NotLeaderError
from splittune.ledger.encoding import encode_value
from splittune.ledger.operations.lifecycle import require_unmoved
from splittune.ledger.state import LedgerState

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


class StateWriter:
    def __init__(self, state: LedgerState, leader: LogLeader) -> None:
        self.state = state
        self.leader = leader
        self.stores = leader.stores
        self.record_count = 0
        self.has_diverged = False
        """Whether an operation failed after it had changed the state. The log lacks those changes."""
        state.check_blob = leader.check_blob

    def apply(
        self,
        function: Callable[Concatenate[LedgerState, Parameters], Result],
        *args: Parameters.args,
        **kwargs: Parameters.kwargs,
    ) -> Result:
        """Call `function`, and submit its events as one record. Its result is not committed yet."""
        self.require_consistency()
        require_unmoved(self.state, function)
        try:
            result = function(self.state, *args, **kwargs)
            changes = self.state.changes
            if changes.events:
                self.leader.submit(encode_value(changes.events), changes.added_blobs, changes.removed_blobs)
                self.record_count += 1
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
