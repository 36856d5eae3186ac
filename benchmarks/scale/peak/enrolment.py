"""Enrols many phones in a run before its aggregators start. Their keys follow from their indices."""

import hashlib
from collections.abc import Sequence

import uvloop

from splittune.ledger.opening import open_node
from splittune.ledger.operations import enrolment
from splittune.ledger.run_state import RunLedger
from splittune.protocol.phone_ids import derive_phone_id
from splittune.run.directory import RunDirectory

PLANNED_TOKEN_COUNT = 40_000
GROUP_PHONE_COUNT = 10_000


def derive_enrolment_key(phone_index: int) -> bytes:
    return hashlib.sha256(phone_index.to_bytes(8)).digest()


def enrol_phones(run: RunDirectory, phone_count: int) -> None:
    def enrol_group(state: RunLedger, indices: Sequence[int]) -> None:
        for index in indices:
            phone_id = derive_phone_id(derive_enrolment_key(index))
            enrolment.enrol_phone(state, phone_id, False, PLANNED_TOKEN_COUNT)

    async def enrol_groups() -> None:
        node = open_node(run.ledger_access.store, run.bundle.run_id)
        await node.claim_leadership()
        for start in range(0, phone_count, GROUP_PHONE_COUNT):
            indices = range(phone_count)[start : start + GROUP_PHONE_COUNT]
            await node.call(enrol_group, indices, run_id=run.bundle.run_id)
        assert node.leader
        await node.leader.write_snapshot(node.state.cut_snapshot())
        await node.close()

    uvloop.run(enrol_groups())
