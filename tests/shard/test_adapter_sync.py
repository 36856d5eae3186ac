import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from splittune.codec.adapters.lattice import LatticeAdapterCodec
from splittune.ledger.records import Stream
from splittune.protocol.messages import AdmitRequest
from splittune.run.credentials import Signer
from splittune.shard.step.adapter_sync import SyncEncoder

NEWEST_NUMBER = 10


@pytest.mark.parametrize(
    ("held_number", "highest_number", "max_version_lag", "expects_sync"),
    [
        (10, 10, 0, False),
        (9, 9, 0, True),
        (7, 7, 3, False),
        (6, 6, 3, True),
        (7, 8, 3, True),
        (None, 7, 3, True),
        (11, 10, 3, True),
    ],
)
def test_phone_keeps_only_a_recent_version_that_is_its_highest(
    held_number, highest_number, max_version_lag, expects_sync
):
    codec = LatticeAdapterCodec(((2, 8), (8, 2)))
    version = SimpleNamespace(
        number=NEWEST_NUMBER, digest=bytes(16), canonical=codec.quantize(np.ones(32, np.float32), None)
    )
    tracker = SimpleNamespace(phone_version=version, get_canonical=lambda number: None)
    signer = Signer(bytes(32), bytes(16))
    request = AdmitRequest(
        offers=(),
        remaining_token_count=1,
        held_version_number=held_number,
        highest_phone_version=signer.sign_version(Stream.PHONE, highest_number, bytes(16)),
    )
    sync = asyncio.run(SyncEncoder(tracker, codec, signer).encode_sync(request, max_version_lag))
    assert (sync is not None) == expects_sync
    if sync is not None:
        assert (sync.version.number, codec.decode_sync(sync.frame, None)) == (
            NEWEST_NUMBER,
            version.canonical,
        )
