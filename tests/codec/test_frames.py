import re
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from splittune.codec.frames import (
    AdapterKind,
    build_frame,
    open_frame,
    pack_link,
    read_frame_header,
    unpack_link,
)
from splittune.codec.half_precision import encode_half_precision
from splittune.codec.interface import Reference, TensorKind
from splittune.errors import FrameError, ReferenceMismatchError
from tests.protocol import minimal_client

REFERENCE = Reference(links=(b"a", b"b"), digest=bytes(range(32)))
SEEDED = settings(derandomize=True, deadline=None, database=None)


def test_documented_frames_are_what_the_package_and_the_minimal_client_produce():
    document = (Path(__file__).parents[2] / "docs/reference/frames.md").read_text()
    documented = [bytes.fromhex(text) for text in re.findall(r"\| `([0-9a-f]+)` \|$", document, re.MULTILINE)]
    activation = [[1.0, -2.0], [0.5, 0.0]]
    assert documented == [
        build_frame(TensorKind.CUT_ACTIVATION, encode_half_precision(np.float32(activation))),
        build_frame(TensorKind.CUT_GRADIENT, b"\xaa", REFERENCE),
    ]
    assert documented[0] == minimal_client.encode_frame(minimal_client.CUT_ACTIVATION, activation)


@SEEDED
@given(st.sampled_from([*TensorKind, *AdapterKind]), st.binary(), st.sampled_from([None, REFERENCE]))
def test_round_trip(kind, payload, reference):
    frame = build_frame(kind, payload, reference)
    header, decoded_payload = open_frame(frame, kind, REFERENCE)
    assert decoded_payload == payload
    assert header == read_frame_header(frame)
    assert header.kind is kind
    assert (header.is_keyframe, header.reference_version) == ((False, 2) if reference else (True, 0))


@pytest.mark.parametrize(
    "held_reference",
    [
        None,
        Reference(digest=REFERENCE.digest),
        Reference(links=(b"a",), digest=REFERENCE.digest),
        Reference(links=REFERENCE.links, digest=bytes(32)),
    ],
)
def test_residual_of_another_reference_is_refused(held_reference):
    frame = build_frame(TensorKind.CUT_ACTIVATION, b"payload", REFERENCE)
    with pytest.raises(ReferenceMismatchError):
        open_frame(frame, TensorKind.CUT_ACTIVATION, held_reference)


def test_every_truncation_and_bit_flip_is_a_frame_error():
    frame = build_frame(TensorKind.CUT_ACTIVATION, b"payload", REFERENCE)
    corrupted_frames = [frame[:length] for length in range(len(frame))]
    for bit_index in range(8 * len(frame)):
        corrupted_frames.append((int.from_bytes(frame) ^ 1 << bit_index).to_bytes(len(frame)))
    for corrupted_frame in corrupted_frames:
        with pytest.raises(FrameError):
            open_frame(corrupted_frame, TensorKind.CUT_ACTIVATION, REFERENCE)


def test_frame_of_another_kind_is_refused():
    with pytest.raises(FrameError, match="expected HEAD_GRADIENT"):
        open_frame(build_frame(TensorKind.CUT_ACTIVATION, b""), TensorKind.HEAD_GRADIENT)


@SEEDED
@given(st.lists(st.binary(), min_size=1))
def test_link_round_trip_and_truncation(frames):
    link = pack_link(frames)
    assert unpack_link(link) == frames
    with pytest.raises(FrameError):
        unpack_link(link[:-1])
