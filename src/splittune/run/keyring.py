"""The secrets that are valid after a deployment's rotations."""

import hmac
import weakref
from collections.abc import Iterable, Sequence

from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.rotations import Rotation, SecretKind
from splittune.run.credentials import Signer, hash_secret
from splittune.run.directory import ServerConfiguration
from splittune.run.enrolment_tokens import verify_enrolment_token

MAX_RETIREMENT_PROOF_COUNT = 48
"""So many fit into the `Authorization` header of a `join`."""


def list_valid_values(rotations: Iterable[Rotation], kind: SecretKind) -> list[bytes]:
    """Return the values of `kind` that are not retired, the newest last."""
    values: list[bytes] = []
    for rotation in rotations:
        if rotation.kind is kind:
            values = [*values, rotation.value] if rotation.keeps_previous else [rotation.value]
    return values


def prepend_initial_secrets(
    configuration: ServerConfiguration, rotations: Iterable[Rotation]
) -> tuple[Rotation, ...]:
    return (
        Rotation(SecretKind.ADMIN_SECRET, bytes.fromhex(configuration.admin_secret_hash)),
        Rotation(SecretKind.ENROLMENT_SECRET, bytes.fromhex(configuration.enrolment_secret_hash)),
        *rotations,
    )


class Keyring:
    def __init__(self, configuration: ServerConfiguration, log_id: bytes) -> None:
        self.signer = Signer(configuration.signing_key, log_id)
        """For credentials, which are valid in all runs. Every signer always has the current key."""
        self._signers = weakref.WeakValueDictionary({log_id: self.signer})
        self._configuration = configuration
        self.apply_rotations(())

    def apply_rotations(self, rotations: Sequence[Rotation]) -> None:
        """`rotations` are all since the deployment was created."""
        configuration = self._configuration
        self._rotations = prepend_initial_secrets(configuration, rotations)
        proofs = []
        self._key = configuration.signing_key
        self.signer.replace_key(self._key)
        for salt in self._list_all_values(SecretKind.SIGNING_KEY):
            proofs.append(self.signer.sign_retirement())
            self._key = hmac.digest(configuration.signing_key, salt, "sha256")
            self.signer.replace_key(self._key)
        for signer in self._signers.values():
            signer.replace_key(self._key)
        self.retirement_proofs = tuple(proofs[-MAX_RETIREMENT_PROOF_COUNT:])
        # After a salt that the log has twice, phones hold the retirement proof of the current key.
        self._is_proof_published = self.signer.sign_retirement() in proofs

    def get_run_signer(self, run_id: bytes) -> Signer:
        """Return the signer of a run's receipts and versions."""
        return self._signers.setdefault(run_id, Signer(self._key, run_id))

    def derive_phrase_key(self, phone_id: bytes) -> bytes:
        """Return the key of a phone's phrase counts. No rotation changes it, or the counts would be lost."""
        return hmac.digest(self._configuration.signing_key, b"key of phrase counts" + phone_id, "sha256")[:16]

    def derive_filter_key(self, phone_id: bytes) -> bytes:
        """Return the key of a phone's phrase filter."""
        return hmac.digest(self._configuration.get_filter_seed(), phone_id, "sha256")[:16]

    def is_valid_secret(self, kind: SecretKind, secret: str) -> bool:
        return _contains(list_valid_values(self._rotations, kind), hash_secret(secret))

    def is_known_enrolment_secret(self, secret: str) -> bool:
        """Return whether `secret` is valid or retired."""
        return _contains(self._list_all_values(SecretKind.ENROLMENT_SECRET), hash_secret(secret))

    def is_signing_key_retired(self, proofs: Sequence[str]) -> bool:
        """Return whether a phone's `proofs` show a rotation that this keyring lacks."""
        if not proofs:
            return False
        encoded_proofs = (proof.encode(errors="replace") for proof in proofs)
        is_held = _contains(encoded_proofs, self.signer.sign_retirement().encode())
        return is_held and not self._is_proof_published

    def authorize_enrolment(self, secret: str, token: str | None, now: float) -> bytes | None:
        """Raise RefusalError unless a new phone may enrol. Return its token's ID, if the run requires one."""
        if not self.is_valid_secret(SecretKind.ENROLMENT_SECRET, secret):
            raise RefusalError(
                RefusalCode.UNAUTHORIZED,
                "the enrolment secret is retired; a new phone needs the run's current enrolment file",
            )
        public_keys = list_valid_values(self._rotations, SecretKind.TOKEN_KEY)
        return verify_enrolment_token(token, public_keys, now) if public_keys else None

    def _list_all_values(self, kind: SecretKind) -> list[bytes]:
        return [rotation.value for rotation in self._rotations if rotation.kind is kind]


def _contains(values: Iterable[bytes], expected: bytes) -> bool:
    return any(hmac.compare_digest(value, expected) for value in values)
