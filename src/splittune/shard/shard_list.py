"""A shard's copy of the leader's list of shards, which renewals update in parts. No I/O."""

import dataclasses
import math
from collections.abc import Mapping

from splittune.ledger.records import ShardLease
from splittune.protocol.aggregation import Membership


class ShardList:
    """Has only the shards that are known to use this store. A restored copy's log names the original's."""

    def __init__(self) -> None:
        self.membership_number = 0
        self.leases: dict[str, ShardLease] = {}
        self.run_shards: dict[bytes, tuple[ShardLease, ...]] = {}
        """For each run, the shards that serve it, with the run's loads.

        A load is infinite until its shard reports to a new leader, since it may have failed with the old one.
        """

    def apply_membership(
        self, membership: Membership, run_shards: Mapping[bytes, tuple[ShardLease, ...]]
    ) -> None:
        unreported_ids = membership.unreported_shard_ids
        unknown_ids = unreported_ids.difference(self.leases)
        listed = {lease.shard_id: lease for lease in membership.shards if lease.shard_id not in unknown_ids}
        removed_ids = membership.removed_shard_ids
        kept_ids = set() if removed_ids is None else self.leases.keys() - removed_ids - listed.keys()
        self.membership_number = membership.number
        self.leases = {shard_id: self.leases[shard_id] for shard_id in kept_ids} | listed
        self.run_shards = {
            run_id: (
                *(lease for lease in self.run_shards.get(run_id, ()) if lease.shard_id in kept_ids),
                *(
                    dataclasses.replace(lease, load=math.inf) if lease.shard_id in unreported_ids else lease
                    for lease in leases
                    if lease.shard_id in listed
                ),
            )
            for run_id, leases in run_shards.items()
        }
