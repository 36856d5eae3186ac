"""Compares a log with the import of the tables beside it, which an earlier release may have used later."""

import dataclasses
import heapq
import itertools
from collections import Counter
from collections.abc import Hashable, Iterator

from splittune.config.store import StoreSettings
from splittune.ledger.client import Ledger
from splittune.ledger.opening import open_ledger
from splittune.ledger.records import Stream
from splittune.upgrade.store.importing import UNFINISHED_KEY


@dataclasses.dataclass
class Difference:
    """The numbers of acknowledged updates, revocations, rotations and runs that only one side has."""

    log_count: int = 0
    table_count: int = 0

    def add_items(self, log_items: Counter[Hashable], table_items: Counter[Hashable]) -> None:
        self.log_count += (log_items - table_items).total()
        self.table_count += (table_items - log_items).total()


def compare_ledgers(log: StoreSettings, imported_tables: StoreSettings, run_id: bytes) -> Difference:
    difference = Difference()
    with open_ledger(log, run_id) as current, open_ledger(imported_tables, run_id) as imported:
        difference.add_items(_count_deployment_items(current), _count_deployment_items(imported))
        difference.table_count += UNFINISHED_KEY in current.read_metadata()
        if all(run.run_id != run_id for run in current.list_runs()):
            # The deletion of the run is the log's own change.
            difference.log_count += 1
            return difference
        phones = heapq.merge(_iterate_phones(current, 0), _iterate_phones(imported, 1))
        for _, group in itertools.groupby(phones, lambda phone: phone[0]):
            sides = {side_index: items for _, side_index, items in group}
            difference.add_items(sides.get(0, Counter()), sides.get(1, Counter()))
    return difference


def _count_deployment_items(ledger: Ledger) -> Counter[Hashable]:
    revocations = ((item.phone_id, item.is_revoked) for item in ledger.list_revocations())
    run_ids = (run.run_id for run in ledger.list_runs())
    # Shards refer to revocations and rotations by their indices.
    return Counter([*enumerate(revocations), *enumerate(ledger.list_rotations()), *run_ids])


def _iterate_phones(ledger: Ledger, side_index: int) -> Iterator[tuple[bytes, int, Counter[Hashable]]]:
    for rows in ledger.iterate_phone_rows():
        keys = [(Stream.SHARD, item.step_index, item.attempt_id) for item in rows.steps]
        keys += [(Stream.PHONE, item.step_index, item.attempt_id) for item in rows.phone_updates]
        yield rows.phone_id, side_index, Counter(keys)
