"""The enrolment policy and the revocations that one run passes to the next."""

from dataclasses import dataclass, field

import sqlalchemy as sa

from splittune.store.rotations import Rotation, SecretKind, decode_rotations, encode_rotations
from splittune.store.schema import former_phones, phones, revocations, runs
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
    former_phones: list[RevokedPhone] = field(default_factory=list)
    """The other phones of all runs so far, as they would be revoked."""


def read_enrolment_policy(transaction: RunTransaction) -> EnrolmentPolicy:
    kinds = (SecretKind.ENROLMENT_SECRET, SecretKind.TOKEN_KEY)
    rotations = decode_rotations(transaction.run_row.rotations)
    is_enrolled = sa.exists().where(
        phones.c.run_id == former_phones.c.run_id, phones.c.phone_id == former_phones.c.phone_id
    )
    return EnrolmentPolicy(
        rotations=tuple(rotation for rotation in rotations if rotation.kind in kinds),
        revoked_phones=transaction.read_records(
            phones, RevokedPhone, phones.c.is_revoked, phones.c.is_withdrawn.is_not(True)
        ),
        former_phones=[
            *transaction.read_records(former_phones, RevokedPhone, ~is_enrolled),
            *transaction.read_records(phones, RevokedPhone, ~phones.c.is_revoked),
        ],
    )


def write_enrolment_policy(transaction: RunTransaction, policy: EnrolmentPolicy) -> None:
    """The run must have neither phones nor rotations yet."""
    transaction.update_rows(runs, rotations=encode_rotations(policy.rotations))
    transaction.insert_rows(phones, map(_build_revoked_row, policy.revoked_phones))
    transaction.insert_rows(former_phones, map(vars, policy.former_phones))
    transaction.insert_rows(
        revocations,
        (
            {"entry_index": index, "phone_id": phone.phone_id, "is_revoked": True}
            for index, phone in enumerate(policy.revoked_phones)
        ),
    )


def insert_former_phone(transaction: RunTransaction, phone_id: bytes) -> None:
    """Add a phone of an earlier run as revoked, unless it has enrolled. It keeps a token ID that is free."""
    if phone := transaction.find_record(former_phones, RevokedPhone, phone_id=phone_id):
        statement = transaction.database.build_insert(phones).on_conflict_do_nothing()
        for token_id in (phone.token_id, None):
            row = _build_revoked_row(phone) | {"run_id": transaction.run_id, "token_id": token_id}
            transaction.connection.execute(statement, row)


def _build_revoked_row(phone: RevokedPhone) -> dict[str, object]:
    counts = dict.fromkeys(("planned_token_count", "acknowledged_token_count", "step_count"), 0)
    return vars(phone) | {"is_revoked": True, "is_evaluating": False} | counts
