"""Checks the receipts and version stamps in a `join` against the ledger."""

import logging
from dataclasses import dataclass
from typing import NoReturn

from splittune.errors import RefusalCode, RefusalError
from splittune.ledger.client import Ledger
from splittune.ledger.records import PhoneResumption, StoredReceipt, Stream
from splittune.protocol.messages import MAX_LIST_LENGTH, JoinRequest, Receipt, RenewedRecords, VersionStamp
from splittune.run.credentials import Signer, has_equal_signature
from splittune.run.keyring import Keyring
from splittune.shard.run_gate import RunGate

logger = logging.getLogger(__name__)


@dataclass
class RecordChecker:
    """Halts the run if the ledger lacks a record that is signed with the current key."""

    keyring: Keyring
    signer: Signer
    gate: RunGate
    _has_logged_refusal: bool = False

    async def resume_phone(self, phone_id: bytes, request: JoinRequest) -> PhoneResumption:
        """Record an enrolled phone's plan, and return its saved steps from `request.first_step_index` on.

        Raises FrameError if a signature is invalid.
        """
        stamps = self.gate.verify_stamps(request)
        receipts = {Stream.SHARD: request.last_receipt, Stream.PHONE: request.last_update_receipt}
        held_receipts = {}
        for stream, receipt in receipts.items():
            if receipt is not None:
                self.signer.verify_receipt(stream, phone_id, receipt)
                held_receipts[stream] = _convert_receipt(receipt)
        store = self.gate.tracker.store
        resumption = await store.call_ledger(
            Ledger.resume_phone,
            phone_id,
            request.planned_token_count,
            held_receipts,
            request.first_step_index,
            MAX_LIST_LENGTH,
            {stream: stamp.number for stream, stamp in stamps.items()},
        )
        if resumption is None:
            if held_receipts or stamps:
                await self.gate.tracker.halt_run("the store lacks a phone that was enrolled")
            # A credential is valid in all runs, so it proves no enrolment in this one.
            raise RefusalError(RefusalCode.UNAUTHORIZED, "the first `join` of a run needs enrolment_key")
        for stream, stamp in stamps.items():
            stored_digest = resumption.version_digests[stream]
            await self.gate.tracker.confirm_version(stream, stamp.number, stamp.digest, stored_digest)
        for stream, missing_receipt in resumption.missing_receipts.items():
            await self._halt_for_missing_update(stream, missing_receipt.step_index)
        return resumption

    async def renew_records(self, phone_id: bytes, request: JoinRequest) -> RenewedRecords:
        """Sign the records that the ledger has, whichever key signed them before."""
        return RenewedRecords(
            await self._renew_receipt(Stream.SHARD, phone_id, request.last_receipt),
            await self._renew_receipt(Stream.PHONE, phone_id, request.last_update_receipt),
            await self._renew_stamp(Stream.PHONE, phone_id, request.highest_phone_version),
            await self._renew_stamp(Stream.SHARD, phone_id, request.highest_shard_version),
        )

    async def _renew_receipt(
        self, stream: Stream, phone_id: bytes, receipt: Receipt | None
    ) -> Receipt | None:
        if receipt is None:
            return None
        store = self.gate.tracker.store
        renewed = self.signer.sign_receipt(stream, phone_id, receipt.step_index, receipt.attempt_id)
        if await store.call_ledger(Ledger.has_receipt, stream, phone_id, _convert_receipt(receipt)):
            return renewed
        if has_equal_signature(receipt, renewed):
            await self._halt_for_missing_update(stream, receipt.step_index)
        self._refuse_after_rotation(f"the {stream} update of step {receipt.step_index}", phone_id)
        return None

    def _refuse_after_rotation(self, record_name: str, phone_id: bytes) -> None:
        """Refuse a phone whose record is missing and may be signed with a retired key, which halts no run.

        Without a rotation, the record is corrupt. In a closed run, the phone must learn to erase its text.
        """
        if not self.keyring.retirement_proofs or self.gate.is_run_closed:
            return
        reason = f"the store lacks {record_name}, which phone {phone_id.hex()} holds under a retired key"
        if not self._has_logged_refusal:
            logger.error("ledger_rollback: %s. If the store was restored, it has lost updates", reason)
        self._has_logged_refusal = True
        raise RefusalError(RefusalCode.LEDGER_ROLLBACK, reason)

    async def _halt_for_missing_update(self, stream: Stream, step_index: int) -> NoReturn:
        await self.gate.tracker.halt_run(
            f"the store lacks the acknowledged {stream} update of a phone's step {step_index}"
        )

    async def _renew_stamp(
        self, stream: Stream, phone_id: bytes, stamp: VersionStamp | None
    ) -> VersionStamp | None:
        if stamp is None:
            return None
        tracker = self.gate.tracker
        renewed = self.signer.sign_version(stream, stamp.number, stamp.digest)
        if not has_equal_signature(stamp, renewed):
            stored_digest = await tracker.store.call_ledger(Ledger.read_version_digest, stream, stamp.number)
            if stored_digest != stamp.digest:
                self._refuse_after_rotation(f"{stream} version {stamp.number}", phone_id)
                return None
        await tracker.confirm_version(stream, stamp.number, stamp.digest)
        return renewed


def _convert_receipt(receipt: Receipt) -> StoredReceipt:
    return StoredReceipt(step_index=receipt.step_index, attempt_id=receipt.attempt_id)
