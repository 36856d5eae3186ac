"""`read_phone_run_id`: which run a state directory belongs to."""

from pathlib import Path

from splittune.phone.arguments import parse_path
from splittune.phone.state.withdrawals import prepare_withdrawal
from splittune.phone.storage import report_storage_errors


def read_phone_run_id(directory: str | Path) -> str | None:
    """Return the manifest's `run_id` of the last session, or None if `directory` identifies no phone."""
    directory = parse_path("directory", directory)
    with report_storage_errors(directory):
        return prepare_withdrawal(directory).run_id.hex() or None
