"""The objects through which the members of `splittune store` hand their PostgreSQL data to the importer.

upgrade/RUN/EXPORT.NUMBER     a part of one member's snapshot of the run
upgrade/RUN/EXPORT.summary    written after all parts
upgrade/RUN/EXPORT.imported   the log has all that this export confirmed
upgrade/RUN/forced            the operator accepts a loss
upgrade/RUN/imported
"""

import msgspec

UPGRADE_PREFIX = "upgrade/"
SUMMARY_SUFFIX = ".summary"
IMPORTED_SUFFIX = ".imported"
FORCED_NAME = "forced"
IMPORTED_NAME = "imported"
PART_BYTES = 8 * 2**20


class ExportSummary(msgspec.Struct, frozen=True, kw_only=True):
    member: str
    position: tuple[int, str, int]
    """The number and the candidate of the last election with which the data caught up, and its WAL's end."""
    inconsistency: str
    row_count: int
    part_names: list[str]
    saved_count: int = 0
    """Its steps and revocations, by the table that shows most. Damage can only lower it."""


def get_run_prefix(run_id: bytes) -> str:
    return f"{UPGRADE_PREFIX}{run_id.hex()}/"
