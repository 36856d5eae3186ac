"""The frames that bring a phone's adapters to the newest version."""

import asyncio
import zlib
from collections import OrderedDict

from splittune.codec.interface import AdapterCodec
from splittune.ledger.records import AdapterVersion, Stream
from splittune.protocol.messages import AdapterSync, AdmitRequest
from splittune.run.credentials import Signer
from splittune.shard.run_tracker import RunTracker

CACHED_SYNC_COUNT = 32


class SyncEncoder:
    """Phones hold one of a few recent versions, so each frame is encoded once and cached."""

    def __init__(self, tracker: RunTracker, codec: AdapterCodec, signer: Signer) -> None:
        self._tracker = tracker
        self._codec = codec
        self._signer = signer
        self._syncs: OrderedDict[tuple[int, int | None], asyncio.Future[tuple[bytes, int]]] = OrderedDict()
        """Frames and checksums, by the numbers of the version and its base, least recently used first."""

    async def encode_sync(self, request: AdmitRequest, max_version_lag: int) -> AdapterSync | None:
        """Return None if the phone holds its highest version, at most `max_version_lag` before the newest."""
        version = self._tracker.phone_version
        held_version_number = request.held_version_number
        highest_number = request.highest_phone_version.number if request.highest_phone_version else 0
        min_number = max(version.number - max_version_lag, highest_number)
        if held_version_number is not None and min_number <= held_version_number <= version.number:
            return None
        base = self._tracker.get_canonical(held_version_number)
        key = (version.number, None if base is None else held_version_number)
        if key not in self._syncs:
            self._syncs[key] = asyncio.ensure_future(asyncio.to_thread(self._encode_frame, version, base))
        self._syncs.move_to_end(key)
        if len(self._syncs) > CACHED_SYNC_COUNT:
            self._syncs.popitem(last=False)
        encoding = self._syncs[key]
        await asyncio.wait([encoding])  # A cancelled request must not cancel it for the others.
        frame, checksum = encoding.result()
        # The stamp is not cached, since the signing key can change.
        stamp = self._signer.sign_version(Stream.PHONE, version.number, version.digest)
        return AdapterSync(version=stamp, frame=frame, uses_held_version=base is not None, checksum=checksum)

    def _encode_frame(self, version: AdapterVersion, base: bytes | None) -> tuple[bytes, int]:
        return self._codec.encode_sync(version.canonical, base), zlib.crc32(version.canonical)
