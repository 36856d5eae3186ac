"""A phone's ID, which the phone and the servers both derive."""

import hashlib

PHONE_ID_BYTES = 16


def derive_phone_id(enrolment_key: bytes) -> bytes:
    return hashlib.sha256(enrolment_key).digest()[:PHONE_ID_BYTES]
