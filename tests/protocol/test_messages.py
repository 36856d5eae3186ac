import contextlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.errors import FrameError, RefusalCode, RefusalError, ShardUnreachableError
from splittune.protocol.messages import (
    AdmitRequest,
    Receipt,
    Refusal,
    StepOffer,
    StepRequest,
    UpdateRequest,
    decode_message,
    encode_message,
)
from splittune.protocol.replies import decode_reply

OFFER = StepOffer(b"attempt1", 3, 0, bytes(16), [5, 3], bytes(32))
ADMISSION = AdmitRequest((OFFER,), 10, last_receipt=Receipt(2, b"attempt0", bytes(16)))
REQUEST = StepRequest(b"frame", ADMISSION, UpdateRequest(b"update00", (1, 2), 20, 19, 0, b"gradient"))
ENCODED = encode_message(REQUEST)


def test_message_round_trip():
    assert decode_message(ENCODED, StepRequest) == REQUEST


def test_trailing_defaults_may_be_omitted():
    assert decode_message(b"\x91\xc4\x05frame", StepRequest) == StepRequest(b"frame")


@settings(derandomize=True, deadline=None, database=None, max_examples=500)
@given(st.integers(0, len(ENCODED)), st.integers(0, 8), st.binary(max_size=8))
def test_damaged_message_is_valid_or_raises_frame_error(start, length, replacement):
    with contextlib.suppress(FrameError):
        message = decode_message(ENCODED[:start] + replacement + ENCODED[start + length :], StepRequest)
        for offer in message.admission.offers if message.admission else ():
            assert len(offer.attempt_id) == 8
            assert offer.step_index >= 0
        assert message.update is None or min(message.update.step_indexes) >= 0


def test_refusal_carries_its_hint():
    with pytest.raises(RefusalError) as caught:
        decode_reply(429, encode_message(Refusal(RefusalCode.OVERLOADED, 1500, "")), Receipt)
    assert (caught.value.code, caught.value.retry_after_seconds) == (RefusalCode.OVERLOADED, 1.5)


def test_reply_from_a_proxy_has_an_unknown_outcome():
    with pytest.raises(ShardUnreachableError, match="502"):
        decode_reply(502, b"<html>Bad Gateway</html>", Receipt)
