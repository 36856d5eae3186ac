"""Write the golden frames. Run it after a format change only: encoders differ by processor."""

import json
from pathlib import Path

import numpy as np
import torch

from splittune.codec.adapters.lattice import LatticeAdapterCodec
from splittune.codec.calibrated.profile import StoredBasis, parse_profile, serialize_profile
from splittune.codec.calibrated.reflection_fit import fit_reflections
from splittune.codec.calibrated.step_coder import CalibratedStepCoder
from splittune.codec.calibrated.stored_axes import ReflectedAxes
from splittune.codec.interface import Reference, StepContext, TensorKind
from splittune.config.codec import CodecSettings
from splittune.model.batch import BatchLayout
from splittune.references.chain import DIGEST_BYTES, extend_reference

OUTPUT_PATH = Path(__file__).parents[1] / "docs/reference/golden-frames.json"
HIDDEN_SIZE = 12
LAYOUT = BatchLayout((6, 1, 5))
ADAPTER_SHAPES = ((2, 40), (40, 2))
RANDOM_GENERATOR = np.random.default_rng(0)


def draw_normal(*shape: int) -> np.ndarray:
    return RANDOM_GENERATOR.standard_normal(shape, np.float32)


def describe_frame(frame: bytes, decoded: np.ndarray) -> dict[str, object]:
    return {"frame": frame.hex(), "decoded": decoded.astype(float).ravel().round(decimals=3).tolist()}


def draw_basis(kind: TensorKind) -> StoredBasis:
    first, second = (
        fit_reflections(torch.from_numpy(np.cov(draw_normal(HIDDEN_SIZE, 30))), 500) for _ in range(2)
    )
    return StoredBasis(
        means=0.1 * draw_normal(2, HIDDEN_SIZE) * (kind < TensorKind.HEAD_GRADIENT),
        bos_scale=2,
        sensitivity=1,
        axes=ReflectedAxes.from_factors(first, np.linspace(2, 1, HIDDEN_SIZE), second),
    )


def encode_visits(profile: bytes) -> list[list[dict[str, object]]]:
    """Repeated rows cause rotations, the zero sample 16-bit rows, and the change a low-rank layer."""
    tensor = draw_normal(4, HIDDEN_SIZE)[np.arange(LAYOUT.row_count) % 4]
    reference = Reference(digest=bytes(DIGEST_BYTES))
    visits = []
    for epoch_index in range(2):
        tensor = tensor + 0.6 * epoch_index * draw_normal(LAYOUT.row_count, 1) * draw_normal(1, HIDDEN_SIZE)
        tensor[LAYOUT.get_sample_rows(1)] *= 1 - epoch_index
        context = StepContext(
            layout=LAYOUT,
            reference=reference,
            epoch_index=epoch_index,
            run_progress=0.5,
            random_generator=RANDOM_GENERATOR,
        )
        coder = CalibratedStepCoder(context, parse_profile(profile, HIDDEN_SIZE), CodecSettings(), 2)
        kinds = [TensorKind.CUT_ACTIVATION, TensorKind.CUT_GRADIENT] if epoch_index else list(TensorKind)
        visits.append(
            [describe_frame(coder.encode(kind, tensor), coder.decode_latest(kind)) for kind in kinds]
        )
        reference = extend_reference(reference, *coder.build_link())
    return visits


def encode_adapter_frames() -> dict[str, object]:
    codec = LatticeAdapterCodec(ADAPTER_SHAPES, gradient_noise_ratio=0.1, weight_error=0.05)
    weights = np.concatenate([np.tile(draw_normal(40), 2), draw_normal(80)])
    first = codec.quantize(weights, None)
    second = codec.quantize(2 * weights + 0.3 * draw_normal(160), first)
    gradient_frame = codec.encode_gradient(draw_normal(160), RANDOM_GENERATOR)
    return {
        "adapter_shapes": ADAPTER_SHAPES,
        "adapter_syncs": [
            describe_frame(codec.encode_sync(canonical, base), codec.dequantize(canonical))
            for canonical, base in ((first, None), (second, first))
        ],
        "adapter_gradient": describe_frame(gradient_frame, codec.decode_gradient(gradient_frame)),
    }


def main() -> None:
    profile = serialize_profile({kind: draw_basis(kind) for kind in TensorKind})
    fields = {
        "hidden_size": HIDDEN_SIZE,
        "sample_row_counts": LAYOUT.sample_row_counts,
        "root_digest": bytes(DIGEST_BYTES).hex(),
        "profile": profile.hex(),
        "visits": encode_visits(profile),
    } | encode_adapter_frames()
    lines = (f'"{name}": {json.dumps(value)}' for name, value in fields.items())
    OUTPUT_PATH.write_text("{\n" + ",\n".join(lines).replace('{"frame"', '\n  {"frame"') + "\n}\n")


if __name__ == "__main__":
    main()
