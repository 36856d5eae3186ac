"""Runs everything that a phone runs of the codec, and checks that fixed frames decode to the same bits.

It imports only NumPy and the codec, so it also runs in the phone distribution and on other processors.
With `--forbid-jit`, it may not create executable memory, as on iOS, if Linux is 6.3 or later.
With `--write`, it replaces `exact_decoding.json`, which only a change of format may do.
"""

import ctypes
import errno
import hashlib
import json
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from splittune.codec.calibrated.payload import LayerSum, count_segment_rows, parse_payload
from splittune.codec.calibrated.profile import StoredBasis, serialize_profile
from splittune.codec.calibrated.reflections import Reflections
from splittune.codec.calibrated.shrinkage import apply_class_gains
from splittune.codec.calibrated.stored_axes import ReflectedAxes
from splittune.codec.error_bound import compute_sample_errors
from splittune.codec.frames import split_frame
from splittune.codec.half_precision import decode_half_precision, encode_half_precision
from splittune.codec.interface import Dictionary, Reference, StepContext, TensorKind
from splittune.codec.registry import create_codec
from splittune.codec.svd.low_rank import LowRankFactors
from splittune.codec.weights.packed_matrix import PackedMatrix
from splittune.config.codec import CodecSettings
from splittune.config.training import TrainingSettings
from splittune.evaluation import coding
from splittune.kernels.byte_layout import HAS_WIDE_PRODUCT, has_byte_product
from splittune.model.batch_layout import BatchLayout
from splittune.model.phone.tiles import Operand, read_byte_tile, round_wide_tile
from splittune.references.cache import ReferenceCache
from splittune.references.chain import compute_root_digest, extend_reference

FIXTURE_PATH = Path(__file__).with_name("exact_decoding.json")
HIDDEN_SIZE = 84
"""Beyond a multiple of 64 and of 16, so that both the vector loops and the scalar loops run."""
LAYOUT = BatchLayout((30, 1, 16))
ADAPTER_LAYOUT = SimpleNamespace(shapes=((4, HIDDEN_SIZE), (HIDDEN_SIZE, 4)), value_count=8 * HIDDEN_SIZE)
SPEC = SimpleNamespace(
    hidden_size=HIDDEN_SIZE, phone_layout=ADAPTER_LAYOUT, settings=SimpleNamespace(lora_rank=4)
)
RANDOM_GENERATOR = np.random.default_rng(0)


def draw_normal(*shape):
    return RANDOM_GENERATOR.standard_normal(shape, np.float32)


def assert_close(decoded, original, max_error):
    assert decoded.dtype == np.float32 and decoded.flags.writeable
    assert np.linalg.norm(decoded - original) <= max_error * np.linalg.norm(original)


def build_profile():
    reflections = Reflections([np.triu(RANDOM_GENERATOR.integers(1, 9, (20, HIDDEN_SIZE), np.int32))])
    axes = ReflectedAxes.from_factors(reflections, np.linspace(2, 1, HIDDEN_SIZE), reflections)
    basis = StoredBasis(means=np.zeros((2, HIDDEN_SIZE)), bos_scale=2, sensitivity=1, axes=axes)
    return serialize_profile(dict.fromkeys(TensorKind, basis))


def run_visits(codec, cache):
    """Return the frames of each kind. Repeated rows cause rotations, and the change a low-rank layer."""
    names = (bytes(16), bytes(16))
    root_digest, key = compute_root_digest(b"run", b"profile", *names), bytes(32)
    tensor = draw_normal(8, HIDDEN_SIZE)[np.arange(LAYOUT.row_count) % 8]
    frames = {kind: [] for kind in TensorKind}
    for epoch_index in range(3):
        tensor = tensor + 0.4 * draw_normal(len(tensor), 2) @ draw_normal(2, HIDDEN_SIZE)
        tensor.flags.writeable = False
        reference = cache.load_reference(names[1], root_digest, key) or Reference(digest=root_digest)
        context = StepContext(
            layout=LAYOUT, reference=reference, epoch_index=epoch_index, random_generator=RANDOM_GENERATOR
        )
        encoder, decoder = codec.open_step(context), codec.open_step(context)
        activation, *_, cut_gradient = TensorKind
        for kind in TensorKind if encoder.exchanges_head_tensors else (activation, cut_gradient):
            frames[kind].append(encoder.encode(kind, tensor))
            decoded = decoder.decode(kind, frames[kind][-1])
            assert_close(decoded, tensor, 3)
            assert kind != activation or compute_sample_errors(decoded, tensor, LAYOUT).max() <= 0.2
        if link := encoder.build_link():
            assert cache.store_reference(names[1], extend_reference(reference, *link), key)
    return frames


def run_codec(name):
    profile = build_profile() if name == "calibrated" else b""
    codec = create_codec(CodecSettings(name=name), SPEC, profile, TrainingSettings())
    codec.prepare_phone()
    adapters, weights = codec.adapters, draw_normal(ADAPTER_LAYOUT.value_count)
    assert_close(adapters.decode_gradient(adapters.encode_gradient(weights, RANDOM_GENERATOR)), weights, 3)
    canonical = adapters.decode_sync(adapters.encode_sync(adapters.quantize(weights, None), None), None)
    assert_close(adapters.dequantize(canonical), weights, 0.3)
    with tempfile.TemporaryDirectory() as directory:
        return run_visits(codec, ReferenceCache(Path(directory), 1 << 20))


def run_predicted_steps(codec, frames=None):
    """Return the frames of three first visits, the last of which merges, and digests of pages and links."""
    distinct_rows, pages, digests = draw_normal(12, HIDDEN_SIZE), [], []
    frames = frames or [[], [], []]
    for step_frames in frames:
        context = StepContext(
            layout=LAYOUT,
            reference=Reference(),
            dictionary=Dictionary(tuple(pages), b"digest", merges_pages=len(pages) == 2),
            epoch_index=0,
            random_generator=RANDOM_GENERATOR,
        )
        encoder, decoder = codec.open_step(context), codec.open_step(context)
        kinds = (TensorKind.CUT_ACTIVATION, TensorKind.HEAD_GRADIENT)
        for kind in () if step_frames else kinds:
            tensor = RANDOM_GENERATOR.choice(distinct_rows, (2, LAYOUT.row_count)).T @ np.float32([1, 0.3])
            step_frames.append(encoder.encode(kind, tensor.T).hex())
        for kind, frame in zip(kinds, step_frames, strict=True):
            decoder.decode(kind, bytes.fromhex(frame))
        pages.append(decoder.build_page())
        digests.append(hashlib.sha256(b"".join([*pages[-1], *decoder.build_link()])).hexdigest()[:16])
    return {"frames": frames, "digests": digests}


def run_evaluation():
    tensor, weights = draw_normal(LAYOUT.row_count, HIDDEN_SIZE), draw_normal(ADAPTER_LAYOUT.value_count)
    assert_close(coding.decode_activation(coding.encode_activation(tensor), *tensor.shape), tensor, 0.1)
    frame = coding.encode_adapters(weights, ADAPTER_LAYOUT)
    assert_close(coding.decode_adapters(frame, ADAPTER_LAYOUT), weights, 0.05)
    tensor = draw_normal(512, 512)
    assert_close(decode_half_precision(encode_half_precision(tensor), *tensor.shape), tensor, 2**-11)


def compute_digests(fixture):
    """Return a digest of the coefficients after each frame, and one of the decoded weights."""
    row_counts, arrays, codes = count_segment_rows(LAYOUT), [], []
    for kind in TensorKind:
        for frame in fixture["frames"][kind.name]:
            header, stream = split_frame(bytes.fromhex(frame), kind)
            payload = parse_payload(stream, row_counts, HIDDEN_SIZE)
            if header.is_keyframe:
                layer_sum = LayerSum(row_counts, np.zeros((LAYOUT.row_count, HIDDEN_SIZE), np.float32))
            if payload.gains is not None:
                payload.gains.scale_coefficients(layer_sum.coefficients)
            for layer in payload.layers:
                layer_sum.add(layer)
                codes.append(layer.code)
            arrays.append(layer_sum.coefficients.copy())
            if payload.class_gain_levels is not None:
                apply_class_gains(arrays[-1], layer_sum.keyframe, payload.class_gain_levels)
    matrix_codes = [code for code in codes if not isinstance(code, LowRankFactors)]
    assert len(matrix_codes) < len(codes) and any(len(code.rotations) for code in matrix_codes)
    assert any(len(code.blocks.paths) for code in matrix_codes)
    assert any(len(code.blocks.magnitude_stream) > 8 for code in matrix_codes)
    matrix = PackedMatrix(bytes.fromhex(fixture["matrix"]))
    arrays.append(matrix.read_rows(np.arange(matrix.shape[0])))
    return [hashlib.sha256(array).hexdigest()[:16] for array in arrays]


def run_byte_products(fixture):
    """Check the processor's dot-product instruction, if it has one, on the fixed matrix."""
    matrix = PackedMatrix(bytes.fromhex(fixture["matrix"]))
    indices = np.flatnonzero(matrix.fits_bytes)
    weight, columns = matrix.read_rows(indices), np.arange(len(indices))
    rows = draw_normal(100, matrix.shape[1])
    tiles = [(read_byte_tile(matrix, indices), 0.02), (round_wide_tile(weight), 0.001)]
    for tile, tolerance in tiles[: 1 + HAS_WIDE_PRODUCT]:
        outputs, totals = np.empty((len(rows), len(indices)), np.float32), np.zeros_like(rows)
        tile.store_products(Operand(rows), outputs, columns)
        assert_close(outputs, rows @ weight.T, tolerance)
        tile.add_combinations(outputs, columns, totals)
        assert_close(totals, outputs @ weight, tolerance)


def forbid_executable_memory():
    set_mdwe, refuse_exec_gain = 65, 1
    if ctypes.CDLL(None, use_errno=True).prctl(set_mdwe, refuse_exec_gain, 0, 0, 0):
        assert ctypes.get_errno() == errno.EINVAL
        print("This kernel has no PR_SET_MDWE, so executable memory stays allowed.", file=sys.stderr)


def main():
    if "--forbid-jit" in sys.argv:
        forbid_executable_memory()
    frames = run_codec("calibrated")
    run_codec("svd")
    run_codec("none")
    run_evaluation()
    fixture = json.loads(FIXTURE_PATH.read_text())
    if has_byte_product():
        run_byte_products(fixture)
    codec = create_codec(CodecSettings(), SPEC, build_profile(), TrainingSettings())
    predicted = run_predicted_steps(codec)
    if "--write" in sys.argv:
        fixture["predicted"] = predicted
        fixture["frames"] = {kind.name: [frame.hex() for frame in frames[kind]] for kind in TensorKind}
        fixture["digests"] = compute_digests(fixture)
        FIXTURE_PATH.write_text(json.dumps(fixture, indent=1) + "\n")
    assert compute_digests(fixture) == fixture["digests"], compute_digests(fixture)
    assert run_predicted_steps(codec, fixture["predicted"]["frames"]) == fixture["predicted"]
    print(*sorted({name.partition(".")[0] for name, module in sys.modules.items() if module}))


if __name__ == "__main__":
    main()
