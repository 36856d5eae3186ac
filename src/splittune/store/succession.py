"""The enrolment policy and the revocations that one run passes to the next."""

from collections.abc import Sequence
from dataclasses import dataclass, field

import sqlalchemy as sa

from splittune.errors import RefusalCode, RefusalError
from splittune.store.rotations import Rotation, SecretKind, decode_rotations, encode_rotations
from splittune.store.schema import former_phones, phones, revocations, runs
from splittune.store.transaction import RunTransaction

INHERITED_SECRET_KINDS = (SecretKind.ENROLMENT_SECRET, SecretKind.TOKEN_KEY)
MAX_WITHDRAWN_PHONE_COUNT = 100_000
"""Beyond it, only a phone of this or an earlier run may withdraw. Any `enrolment_key` yields a phone ID."""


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
    rotations = decode_rotations(transaction.run_row.rotations)
    is_enrolled = sa.exists().where(
        phones.c.run_id == former_phones.c.run_id, phones.c.phone_id == former_phones.c.phone_id
    )
    return EnrolmentPolicy(
        rotations=tuple(rotation for rotation in rotations if rotation.kind in INHERITED_SECRET_KINDS),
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


def insert_former_phone(
    transaction: RunTransaction, phone_id: bytes, previous_run_ids: Sequence[bytes]
) -> None:
    """Add a phone of an earlier run as revoked, unless it has a row. It keeps a token ID that is free."""
    if phone := _find_former_phone(transaction, phone_id, previous_run_ids):
        for token_id in (phone.token_id, None):
            _insert_missing_row(transaction, _build_revoked_row(phone) | {"token_id": token_id})
        if phone.token_id is not None:
            # The row of `insert_withdrawing_phone` has no token ID.
            owners = transaction.select_rows(phones, [phones.c.phone_id], phones.c.token_id == phone.token_id)
            conditions = (phones.c.token_id.is_(None), ~owners.correlate(None).exists())
            transaction.update_rows(
                phones, phones.c.phone_id == phone_id, *conditions, token_id=phone.token_id
            )


def insert_withdrawing_phone(transaction: RunTransaction, phone_id: bytes) -> None:
    """Give a phone that has not enrolled the row that the caller revokes. Its user's token ID stays free."""
    if transaction.find_record(phones, RevokedPhone, phone_id=phone_id):
        return
    if (
        transaction.find_record(former_phones, RevokedPhone, phone_id=phone_id) is None
        and transaction.read_value(phones, sa.func.count(), phones.c.is_withdrawn)
        >= MAX_WITHDRAWN_PHONE_COUNT
    ):
        raise RefusalError(
            RefusalCode.UNAUTHORIZED,
            f"the phone has never enrolled, and the run already has {MAX_WITHDRAWN_PHONE_COUNT} withdrawals",
        )
    row = _build_revoked_row(RevokedPhone(phone_id=phone_id, token_id=None))
    _insert_missing_row(transaction, row | {"is_revoked": False})


def _find_former_phone(
    transaction: RunTransaction, phone_id: bytes, previous_run_ids: Sequence[bytes]
) -> RevokedPhone | None:
    """A run that 0.3.0 created has no `former_phones`, but its store may still hold the earlier runs."""
    if phone := transaction.find_record(former_phones, RevokedPhone, phone_id=phone_id):
        return phone
    query = sa.select(phones.c.token_id).where(
        phones.c.run_id.in_(previous_run_ids), phones.c.phone_id == phone_id
    )
    row = transaction.connection.execute(query.order_by(phones.c.token_id.is_(None))).first()
    return None if row is None else RevokedPhone(phone_id=phone_id, token_id=row.token_id)


def _insert_missing_row(transaction: RunTransaction, row: dict[str, object]) -> None:
    statement = transaction.database.build_insert(phones).on_conflict_do_nothing()
    transaction.connection.execute(statement, row | {"run_id": transaction.run_id})


def _build_revoked_row(phone: RevokedPhone) -> dict[str, object]:
    counts = dict.fromkeys(("planned_token_count", "acknowledged_token_count", "step_count"), 0)
    return vars(phone) | {"is_revoked": True, "is_evaluating": False} | counts
