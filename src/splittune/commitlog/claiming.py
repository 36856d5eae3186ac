"""The first phase of a takeover."""

import msgspec

from splittune.commitlog import quorum
from splittune.commitlog.format import Claim, EncodedEntry, create_epoch, format_claim_name
from splittune.commitlog.store_set import StoreSet
from splittune.commitlog.tail import find_tail
from splittune.errors import NotLeaderError


async def claim_epoch(
    stores: StoreSet, claim: Claim, highest_epoch: str, start_after: str
) -> tuple[str, EncodedEntry | None]:
    """Fence all lower epochs. Return the new one, and a tail that includes all that those can commit."""
    epoch = create_epoch(highest_epoch)
    name = format_claim_name(epoch)
    view = await quorum.commit_object(stores, name, msgspec.msgpack.encode(claim), start_after)
    tail = await find_tail(stores, view, start_after, claim_name=name)
    if tail and tail.entry.epoch > epoch:
        raise NotLeaderError(f"the epoch {tail.entry.epoch} has replaced this process's {epoch}")
    return epoch, tail
