"""An operator's rotation of a secret. It writes to the store, so it needs neither a shard nor a secret."""

import contextlib
import secrets

from splittune.errors import ConfigurationError
from splittune.files import lock_directory, replace_file
from splittune.ledger.rotations import Rotation, SecretKind
from splittune.run.authority_records import require_current_authorities
from splittune.run.credentials import create_secret, hash_secret
from splittune.run.directory import RunDirectory
from splittune.run.enrolment_tokens import create_token_key
from splittune.run.keyring import list_valid_values, prepend_initial_secrets
from splittune.run.revocation_records import record_revoked_values

SALT_BYTES = 32


def rotate_secret(run: RunDirectory, kind: SecretKind, *, keeps_previous: bool = False) -> None:
    """Create a value, write it into the run's directory, and make it valid. After an error, call again."""
    if kind is SecretKind.TOKEN_KEY and not _read_valid_values(run, kind):
        raise ConfigurationError(f"the run has no token key; `admin {run.path} require-tokens` creates one")
    _add_value(run, kind, keeps_previous)
    _record_retired_values(run, kind)


def require_tokens(run: RunDirectory) -> None:
    """Create the run's token key, unless it has one."""
    if not _read_valid_values(run, SecretKind.TOKEN_KEY):
        _add_value(run, SecretKind.TOKEN_KEY, keeps_previous=False)


def retire_previous_values(run: RunDirectory, kind: SecretKind) -> None:
    with run.open_ledger() as ledger:
        ledger.retire_previous_values(kind)
    _record_retired_values(run, kind)


def _record_retired_values(run: RunDirectory, kind: SecretKind) -> None:
    with run.open_ledger() as ledger:
        rotations = prepend_initial_secrets(run.server_configuration, ledger.list_rotations())
    values = [rotation.value for rotation in rotations if rotation.kind is kind]
    if kind is SecretKind.SIGNING_KEY:
        record_revoked_values(run, kind, (index.to_bytes(4) + salt for index, salt in enumerate(values)))
    else:
        record_revoked_values(run, kind, set(values).difference(list_valid_values(rotations, kind)))


def _read_valid_values(run: RunDirectory, kind: SecretKind) -> list[bytes]:
    with run.open_ledger() as ledger:
        return list_valid_values(ledger.list_rotations(), kind)


def _add_value(run: RunDirectory, kind: SecretKind, keeps_previous: bool) -> None:
    with contextlib.ExitStack() as stack:
        if kind is not SecretKind.SIGNING_KEY:
            run.admin_secret_path.parent.mkdir(mode=0o700, exist_ok=True)
            # Two commands could otherwise write the files in one order, and the store in the other.
            stack.enter_context(lock_directory(run.admin_secret_path.parent))
        ledger = stack.enter_context(run.open_ledger())
        # An unreachable store must leave the files unchanged, and an unwritable file the store.
        ledger.list_rotations()
        if kind is SecretKind.ENROLMENT_SECRET:
            # The operator gives the rewritten `enrolment.json` to phones.
            require_current_authorities(ledger, run.bundle)
        ledger.append_rotation(Rotation(kind, _create_value(run, kind), keeps_previous))


def _create_value(run: RunDirectory, kind: SecretKind) -> bytes:
    """Write the new secret to its files, and return the value for the store."""
    if kind is SecretKind.SIGNING_KEY:
        return secrets.token_bytes(SALT_BYTES)
    if kind is SecretKind.TOKEN_KEY:
        pem, public_key = create_token_key()
        replace_file(run.token_key_path, pem)
        return public_key
    secret = create_secret()
    if kind is SecretKind.ADMIN_SECRET:
        replace_file(run.admin_secret_path, secret.encode())
    else:
        run.replace_enrolment_secret(secret)
    return hash_secret(secret)
