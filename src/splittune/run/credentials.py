"""Signatures on phone credentials, receipts and versions. Only servers hold the key and verify them."""

import hashlib
import hmac
import secrets

from splittune.errors import FrameError, RefusalCode, RefusalError
from splittune.ledger.records import Stream
from splittune.protocol.messages import Receipt, VersionStamp
from splittune.protocol.phone_ids import PHONE_ID_BYTES

SIGNATURE_BYTES = 16
RETIREMENT_PROOF_BYTES = 8
# Phones store signatures, so these tags never change. None is a prefix of another.
_RECEIPT_TAGS = {Stream.SHARD: b"receipt", Stream.PHONE: b"update receipt"}
_VERSION_TAGS = {Stream.PHONE: b"version", Stream.SHARD: b"shard version"}


def create_secret() -> str:
    return secrets.token_urlsafe(24)


def hash_secret(secret: str) -> bytes:
    """Return the form in which servers keep the enrolment and admin secrets, which are random."""
    return hashlib.sha256(secret.encode(errors="replace")).digest()


def has_equal_signature(record: Receipt | VersionStamp, expected: Receipt | VersionStamp) -> bool:
    return hmac.compare_digest(record.signature, expected.signature)


class Signer:
    def __init__(self, signing_key: bytes, run_id: bytes) -> None:
        self._run_id = run_id
        self.replace_key(signing_key)

    def replace_key(self, signing_key: bytes) -> None:
        self._key = hmac.digest(signing_key, self._run_id, "sha256")

    def sign_retirement(self) -> str:
        """Return the proof that this key is retired. Phones receive it only after the rotation."""
        return self._sign(b"key retirement")[:RETIREMENT_PROOF_BYTES].hex()

    def _sign(self, content: bytes) -> bytes:
        return hmac.digest(self._key, content, "sha256")[:SIGNATURE_BYTES]

    def issue_credential(self, phone_id: bytes) -> str:
        return (phone_id + self._sign(b"phone" + phone_id)).hex()

    def authenticate_phone(self, credential: str) -> bytes:
        """Return the ID of the phone that `credential` was issued to."""
        try:
            token = bytes.fromhex(credential)
        except ValueError:
            token = b""
        phone_id = token[:PHONE_ID_BYTES]
        signature = token[PHONE_ID_BYTES:]
        if not hmac.compare_digest(signature, self._sign(b"phone" + phone_id)):
            raise RefusalError(RefusalCode.UNAUTHORIZED, "the credential lacks this run's current signature")
        return phone_id

    def sign_receipt(self, stream: Stream, phone_id: bytes, step_index: int, attempt_id: bytes) -> Receipt:
        content = _RECEIPT_TAGS[stream] + phone_id + step_index.to_bytes(8) + attempt_id
        return Receipt(step_index, attempt_id, self._sign(content))

    def verify_receipt(self, stream: Stream, phone_id: bytes, receipt: Receipt) -> None:
        expected = self.sign_receipt(stream, phone_id, receipt.step_index, receipt.attempt_id)
        if not has_equal_signature(receipt, expected):
            raise FrameError(f"the receipt of step {receipt.step_index} was not signed by this run")

    def sign_version(self, stream: Stream, number: int, digest: bytes) -> VersionStamp:
        return VersionStamp(number, digest, self._sign(_VERSION_TAGS[stream] + number.to_bytes(8) + digest))

    def verify_version(self, stream: Stream, stamp: VersionStamp) -> None:
        expected = self.sign_version(stream, stamp.number, stamp.digest)
        if not has_equal_signature(stamp, expected):
            raise FrameError(f"version {stamp.number} of the {stream} stream was not signed by this run")
