"""A run's package and repair in the store, from which shards that are already running get them."""

import dataclasses
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from splittune.errors import ConfigurationError
from splittune.files import compute_file_digest, replace_file
from splittune.ledger.client import Ledger
from splittune.protocol.manifest import FILES_DIRECTORY_NAME, PhoneBundle
from splittune.run.directory import RunDirectory


@dataclass(frozen=True)
class LoadedRun:
    bundle: PhoneBundle
    repair_path: Path
    """It does not exist if the run has no repair."""


def store_files(ledger: Ledger, run: RunDirectory, bundle: PhoneBundle) -> dict[str, Any]:
    """Store those files of a new run that the deployment lacks, and return their fields of `RunHeader`."""
    paths = {entry.digest: bundle.files.directory / entry.digest for entry in bundle.manifest.files.values()}
    repair_digest = compute_file_digest(str(run.repair_path))
    if repair_digest:
        paths[repair_digest] = run.repair_path
    file_parts = {digest: ledger.store_file(path.read_bytes()) for digest, path in paths.items()}
    return {"file_parts": file_parts, "repair_digest": repair_digest}


def load_run(ledger: Ledger, own: RunDirectory, directory: Path) -> LoadedRun:
    """Provide the files of the run of `ledger` in `directory`, which all runs share. It blocks."""
    if ledger.run_id == own.bundle.run_id:
        return LoadedRun(own.bundle, own.repair_path)
    header = ledger.read_header()
    bundle = dataclasses.replace(own.bundle, directory=directory, manifest_json=header.manifest)
    if not header.file_parts:
        raise ConfigurationError(
            f"run {ledger.run_id.hex()} is from an earlier release, so only its own directory has its files"
        )
    files_directory = directory / FILES_DIRECTORY_NAME
    files_directory.mkdir(parents=True, exist_ok=True)
    for digest, parts in header.file_parts.items():
        path = files_directory / digest
        if compute_file_digest(str(path)) == digest:
            continue
        own_path = own.repair_path if digest == header.repair_digest else own.bundle.files.directory / digest
        is_local = compute_file_digest(str(own_path)) == digest
        replace_file(path, own_path.read_bytes() if is_local else b"".join(ledger.iterate_file_parts(parts)))
    return LoadedRun(bundle, files_directory / (header.repair_digest or own.repair_path.name))
