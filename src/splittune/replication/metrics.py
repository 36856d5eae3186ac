"""A member's Prometheus metrics."""

import contextlib
import shutil
from pathlib import Path

from splittune.replication.data_directory import list_set_aside_data
from splittune.replication.records import Role
from splittune.replication.rule import COPY_COUNT
from splittune.replication.status import StoreStatus


def collect_member_metrics(status: StoreStatus, directory: Path, is_stalled: bool) -> dict[str, float]:
    state = status.own_state
    copies = [] if is_stalled or status.find_commit_error() else status.list_copies()
    is_primary = copies[:1] == [state]
    if len(copies) < COPY_COUNT:
        copies = []
    metrics: dict[str, float] = {
        "copies": len(copies),
        "term": state.term.number,
        "reachable_peers": len(status.peer_states),
        "member_primary": is_primary,
        "member_counted": state in copies,
        "member_cloning": state.role is Role.CLONING,
        "member_stalled": is_stalled,
    }
    with contextlib.suppress(OSError):
        metrics["set_aside_directories"] = len(list_set_aside_data(directory))
        usage = shutil.disk_usage(directory)
        metrics["disk_free_bytes"] = usage.free
        metrics["disk_size_bytes"] = usage.total
    return metrics
