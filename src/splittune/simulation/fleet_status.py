"""The file through which a fleet tells `simulate` what its phones are doing."""

import os
from pathlib import Path

import msgspec

_FILE_NAME = "fleet.json"


class FleetStatus(msgspec.Struct, frozen=True, kw_only=True):
    active_phone_count: int = 0
    """Training phones that are in a session."""
    is_training_finished: bool = False
    """Only evaluating phones remain. They finish once the run is sealed."""


def write_fleet_status(fleet_directory: Path, status: FleetStatus) -> None:
    # The parts of a fleet may share the directory, so each process has its own temporary file.
    temporary_path = fleet_directory / f"{_FILE_NAME}.{os.getpid()}"
    temporary_path.write_bytes(msgspec.json.encode(status))
    temporary_path.replace(fleet_directory / _FILE_NAME)


def read_fleet_status(fleet_directory: Path) -> FleetStatus:
    return msgspec.json.decode((fleet_directory / _FILE_NAME).read_bytes(), type=FleetStatus)
