"""The enrolment policy and the revocations that one run passes to the next."""

from dataclasses import dataclass

from splittune.store.rotations import Rotation, SecretKind, decode_rotations, encode_rotations
from splittune.store.schema import phones, revocations, runs
from splittune.store.transaction import RunTransaction


@dataclass(frozen=True, kw_only=True)
class RevokedPhone:
    phone_id: bytes
    token_id: bytes | None


@dataclass(frozen=True, kw_only=True)
class EnrolmentPolicy:
    rotations: tuple[Rotation, ...]
    revoked_phones: list[RevokedPhone]
    """Those that the operator revoked. A user who withdrew may enrol again."""


def read_enrolment_policy(transaction: RunTransaction) -> EnrolmentPolicy:
    kinds = (SecretKind.ENROLMENT_SECRET, SecretKind.TOKEN_KEY)
    rotations = decode_rotations(transaction.run_row.rotations)
    return EnrolmentPolicy(
        rotations=tuple(rotation for rotation in rotations if rotation.kind in kinds),
        revoked_phones=transaction.read_records(
            phones, RevokedPhone, phones.c.is_revoked, phones.c.is_withdrawn.is_not(True)
        ),
    )


def write_enrolment_policy(transaction: RunTransaction, policy: EnrolmentPolicy) -> None:
    """The run must have neither phones nor rotations yet."""
    transaction.update_rows(runs, rotations=encode_rotations(policy.rotations))
    for index, phone in enumerate(policy.revoked_phones):
        transaction.insert_row(
            phones,
            **vars(phone),
            is_revoked=True,
            is_evaluating=False,
            planned_token_count=0,
            acknowledged_token_count=0,
            step_count=0,
        )
        transaction.insert_row(revocations, entry_index=index, phone_id=phone.phone_id, is_revoked=True)
