"""A single-writer log of immutable objects. docs/reference/ledger.md describes the protocol."""

from splittune.commitlog.blobs import read_blob, write_blob
from splittune.commitlog.copying import copy_log, find_last_record, read_back_log, repair_log
from splittune.commitlog.creation import create_log, has_log
from splittune.commitlog.follower import LogFollower, LogTip, StateMachine, read_tip
from splittune.commitlog.format import LogPosition
from splittune.commitlog.leader import LogLeader
from splittune.commitlog.store_set import StoreSet

__all__ = [
    "LogFollower",
    "LogLeader",
    "LogPosition",
    "LogTip",
    "StateMachine",
    "StoreSet",
    "copy_log",
    "create_log",
    "find_last_record",
    "has_log",
    "read_back_log",
    "read_blob",
    "read_tip",
    "repair_log",
    "write_blob",
]
