"""Compares a deployment's store with the operator's files, and recovers it after a loss."""

import re
from collections.abc import Iterator, Sequence
from pathlib import Path

from splittune.errors import ConfigurationError, LedgerRollbackError, ObjectLostError
from splittune.files import read_text_file
from splittune.ledger.client import Ledger
from splittune.ledger.creation import restart_deployment
from splittune.ledger.rotations import Rotation, SecretKind
from splittune.run.credentials import hash_secret
from splittune.run.directory import RunDirectory
from splittune.run.enrolment_tokens import read_public_key
from splittune.run.keyring import list_valid_values, prepend_initial_secrets
from splittune.run.revocation_records import PHONE_KIND, read_revoked_values
from splittune.run.stored_files import store_files
from splittune.upgrade.store.migration import DivergedStoreError

_HEX_PATTERN = re.compile("([0-9a-f]{2})+")


def require_current_store(run: RunDirectory, ledger: Ledger) -> None:
    """Raise unless the store has all revocations and secrets of the directory, and that has current ones."""
    phone_paths = _find_lost_revocations([run], ledger).values()
    for path in (*phone_paths, *(path for _, path in _iterate_lost_rotations([run], ledger))):
        raise ConfigurationError(
            f"the deployment's store lacks the change that {path} records, so it is an old copy. Use the "
            f"current one, or run `splittune admin {run.path} recover`"
        )


def recover_deployment(runs: Sequence[RunDirectory], *, may_discard_entries: bool = False) -> int:
    """Make the store usable for new runs, also an empty one. Return the number of changes that were lost.

    It takes the secrets and records of all `runs`, and is safe to repeat.
    """
    access = runs[0].ledger_access
    for run in runs:
        if run.ledger_access.log_id != access.log_id:
            raise ConfigurationError(f"{run.path} belongs to another deployment than {runs[0].path}")
    try:
        runs[0].upgrade_store()
    except (DivergedStoreError, LedgerRollbackError, ObjectLostError):
        runs[0].upgrade_store(keeps_log=True)
    restart_deployment(access.store, access.log_id, may_discard_entries=may_discard_entries)
    with runs[0].open_ledger() as ledger:
        rotations = [rotation for rotation, _ in _iterate_lost_rotations(runs, ledger)]
        phone_ids = _find_lost_revocations(runs, ledger)
        for rotation in rotations:
            ledger.append_rotation(rotation)
        for phone_id in phone_ids:
            ledger.revoke_phone(phone_id, may_be_unknown=True)
        ledger.recover_deployment()
        run_ids = {item.run_id for item in ledger.list_runs()}
        for run in runs:
            # The first run of a log from release 0.4.0 or earlier has no files in the store.
            if run.bundle.run_id in run_ids and run.bundle.manifest.deployment_id:
                store_files(ledger, run, run.bundle)
    return len(rotations) + len(phone_ids)


def _read_records(runs: Sequence[RunDirectory], kind: str) -> dict[bytes, Path]:
    records = (item for run in runs for item in read_revoked_values(run, kind).items())
    return {bytes.fromhex(value): path for value, path in sorted(records) if _HEX_PATTERN.fullmatch(value)}


def _find_lost_revocations(runs: Sequence[RunDirectory], ledger: Ledger) -> dict[bytes, Path]:
    paths = _read_records(runs, PHONE_KIND)
    return {phone_id: paths[phone_id] for phone_id in ledger.select_unrevoked_phones(list(paths))}


def _iterate_lost_rotations(runs: Sequence[RunDirectory], ledger: Ledger) -> Iterator[tuple[Rotation, Path]]:
    """Yield the rotations that the store needs, each with the file that shows it."""
    run = runs[0]
    rotations = prepend_initial_secrets(run.server_configuration, ledger.list_rotations())
    known = {(rotation.kind, rotation.value) for rotation in rotations}
    for record, path in _read_records(runs, SecretKind.SIGNING_KEY).items():
        if (SecretKind.SIGNING_KEY, record[4:]) not in known:
            yield Rotation(SecretKind.SIGNING_KEY, record[4:]), path
    files = sorted((item for each in runs for item in _iterate_current_values(each)), key=_get_file_time)
    for kind in dict.fromkeys(kind for kind, _, _ in files):
        valid_values, retired_paths = list_valid_values(rotations, kind), _read_records(runs, kind)
        paths = {value: path for file_kind, path, value in files if file_kind is kind}
        lost_values = [value for value in paths if (kind, value) not in known and value not in retired_paths]
        kept_values = [value for value in valid_values if value not in retired_paths]
        if not paths.keys() & {*kept_values, *lost_values}:
            raise ConfigurationError(
                f"{next(iter(paths.values()))} is retired, so this directory is an old copy. Use the one in "
                f"which the secret was rotated, or run `splittune admin {run.path} rotate {kind}`"
            )
        # A phone that enrolled with a secret needs it to withdraw, also once it is retired.
        is_restored = kind is SecretKind.ENROLMENT_SECRET and lost_values
        forgotten_values = [value for value in retired_paths if is_restored and (kind, value) not in known]
        yield from ((Rotation(kind, value, True), retired_paths[value]) for value in forgotten_values)
        revived_paths = [
            retired_paths[value] for value in valid_values + forgotten_values if value in retired_paths
        ]
        # Only a rotation that keeps no previous value retires any, so the kept ones follow it again.
        for index, value in enumerate(kept_values + lost_values if revived_paths else lost_values):
            keeps_previous = index > 0 or not revived_paths
            yield Rotation(kind, value, keeps_previous), revived_paths[0] if revived_paths else paths[value]


def _get_file_time(item: tuple[SecretKind, Path, bytes]) -> float:
    return item[1].stat().st_mtime


def _iterate_current_values(run: RunDirectory) -> Iterator[tuple[SecretKind, Path, bytes]]:
    path = run.phone_path / "enrolment.secret"
    yield SecretKind.ENROLMENT_SECRET, path, hash_secret(run.bundle.enrolment_secret)
    if (path := run.admin_secret_path).exists():
        yield SecretKind.ADMIN_SECRET, path, hash_secret(read_text_file(path).strip())
    if (path := run.token_key_path).exists():
        yield SecretKind.TOKEN_KEY, path, read_public_key(path)
