"""docs/reference/golden-frames.json fixes the formats of the default codec and of its adapter frames."""

import json
from pathlib import Path

import numpy as np

from splittune.codec.adapters.lattice import LatticeAdapterCodec
from splittune.codec.calibrated.profile import parse_profile
from splittune.codec.calibrated.step_coder import CalibratedStepCoder
from splittune.codec.frames import read_frame_header
from splittune.codec.interface import Reference, StepContext
from splittune.config.codec import CodecSettings
from splittune.model.batch import BatchLayout
from splittune.references.chain import extend_reference

GOLDEN = json.loads((Path(__file__).parents[2] / "docs/reference/golden-frames.json").read_text())


def assert_decoded(tensor, entry):
    np.testing.assert_allclose(tensor.flatten(), entry["decoded"], atol=1e-3)


def test_tensor_frames_of_two_visits_decode_to_the_published_values():
    profile = parse_profile(bytes.fromhex(GOLDEN["profile"]), GOLDEN["hidden_size"])
    reference = Reference(digest=bytes.fromhex(GOLDEN["root_digest"]))
    assert list(map(len, GOLDEN["visits"])) == [4, 2]
    for epoch_index, entries in enumerate(GOLDEN["visits"]):
        context = StepContext(
            layout=BatchLayout(tuple(GOLDEN["sample_row_counts"])),
            reference=reference,
            epoch_index=epoch_index,
            random_generator=np.random.default_rng(),
        )
        coder = CalibratedStepCoder(context, profile, CodecSettings(), 2)
        for entry in entries:
            frame = bytes.fromhex(entry["frame"])
            assert_decoded(coder.decode(read_frame_header(frame).kind, frame), entry)
        reference = extend_reference(reference, *coder.build_link())


def test_adapter_frames_decode_to_the_published_values():
    codec = LatticeAdapterCodec(GOLDEN["adapter_shapes"])
    canonical = None
    for entry in GOLDEN["adapter_syncs"]:
        canonical = codec.decode_sync(bytes.fromhex(entry["frame"]), canonical)
        assert_decoded(codec.dequantize(canonical), entry)
    entry = GOLDEN["adapter_gradient"]
    assert_decoded(codec.decode_gradient(bytes.fromhex(entry["frame"])), entry)
