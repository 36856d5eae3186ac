"""The first phase of a takeover."""

import msgspec

from splittune.commitlog import quorum
from splittune.commitlog.chain import Chain
from splittune.commitlog.foreign_epochs import remove_foreign_tail
from splittune.commitlog.format import (
    Claim,
    EncodedEntry,
    create_epoch,
    format_claim_name,
    format_listing_start,
)
from splittune.commitlog.store_set import StoreSet
from splittune.commitlog.tail import find_tail
from splittune.errors import NotLeaderError


async def claim_epoch(
    stores: StoreSet, address: str, highest_epoch: str, chain: Chain
) -> tuple[str, quorum.QuorumView, EncodedEntry | None]:
    """Fence all lower epochs. Return the new one, its proof, and a tail with all that those can commit."""
    epoch = create_epoch(highest_epoch)
    name, start_after = format_claim_name(epoch), format_listing_start(chain.position)
    claim = Claim(address, chain.position)
    view = await quorum.commit_object(stores, name, msgspec.msgpack.encode(claim), start_after)
    view = await remove_foreign_tail(stores, view, chain.position, chain.contains_position)
    tail = await find_tail(stores, view, start_after, claim_name=name)
    if tail and tail.entry.epoch > epoch:
        raise NotLeaderError(f"the epoch {tail.entry.epoch} has replaced this process's {epoch}")
    return epoch, view, tail
