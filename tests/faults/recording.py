"""Numerical checks that rely on none of the product's digests and sketches.

Every process saves the tensors that it encodes and decodes, and every shard the gradients that it tries to
commit. The checks compare the two ends of each frame, and recompute the final weights from the gradients.
Each round's sum is checked too, which alone is possible if the weights depend on secret noise. A large
stream's sums are rounded to 16 bits, so its weights are recomputed from those checked sums. After a change of
aggregator, it may continue with the momentum and covariances of an earlier committed round.
"""

import dataclasses
import functools
import hashlib
import secrets
import zlib
from collections import defaultdict

import numpy as np

from splittune.aggregator.open_round import OpenRound
from splittune.codec.calibrated.codec import CalibratedCodec
from splittune.codec.frames import read_frame_header
from splittune.codec.interface import TensorKind
from splittune.codec.stored_products import StoredProducts
from splittune.codec.svd.codec import SvdCodec
from splittune.codec.uncompressed import UncompressedCodec
from splittune.ledger.records import Stream
from splittune.ledger.vectors import LARGE_STREAM_VALUE_COUNT
from splittune.phone.history import JoinEvent, PhoneReceiptEvent, PhoneUpdateEvent, ReceiptEvent, read_history
from splittune.shard.step import group_commit
from splittune.training.stream_optimizer import RoundSum

SAMPLE_STRIDE = 101
BFLOAT16_ERROR = 2**-8


def install_recorders(directory):
    """Patch the codec and the commits of this process to save their tensors under `directory`."""
    plan_submissions = group_commit.plan_submissions
    build_proposal = OpenRound.build_proposal

    def record_steps(codec_type):
        open_step = codec_type.open_step
        codec_type.open_step = lambda codec, context: _open_recorded_step(
            functools.partial(open_step, codec), context, directory
        )

    def plan_recorded_submissions(run, shard_id, updates):
        for update in updates:
            name = f"{update.stream}-{update.attempt_id.hex()}"
            _save_arrays(directory, name, gradient=_sample_values(update.gradient))
        return plan_submissions(run, shard_id, updates)

    def build_recorded_proposal(open_round, *arguments):
        proposal = build_proposal(open_round, *arguments)
        _save_arrays(
            directory,
            f"round-{proposal.head.version.digest.hex()}",
            gradient_sum=proposal.gradient_sum,
            state_digests=[_digest_state(head.optimizer) for head in (open_round.parent, proposal.head)],
        )
        return proposal

    # A phone's float16 bases would hide a small difference between the two sides' coefficients.
    bind_matrix = StoredProducts.bind_matrix
    StoredProducts.bind_matrix = lambda products, *arguments: bind_matrix(
        products.require_float32(), *arguments
    )
    for codec_type in (CalibratedCodec, SvdCodec, UncompressedCodec):
        record_steps(codec_type)
    group_commit.plan_submissions = plan_recorded_submissions
    OpenRound.build_proposal = build_recorded_proposal


def _digest_state(state):
    return zlib.crc32(state.covariances, zlib.crc32(state.momentum))


def _find_resumed_numbers(records, round_paths, initial_state):
    """Map the number of each round that used an older state than its parent's to that state's round."""
    numbers = {_digest_state(initial_state): 0}
    resumed_numbers = {}
    for record in records:
        with np.load(round_paths[record.digest.hex()][0]) as arrays:
            parent_digest, digest = arrays["state_digests"]
        assert parent_digest in numbers, f"round {record.number} used the state of no committed round"
        if numbers[parent_digest] != record.number - 1:
            resumed_numbers[record.number] = numbers[parent_digest]
        numbers[digest] = record.number
    return resumed_numbers


def _sample_values(vector):
    return vector[::SAMPLE_STRIDE] if vector.size >= LARGE_STREAM_VALUE_COUNT else vector


def _save_arrays(directory, name, **arrays):
    path = directory / f"{name}-{secrets.token_hex(4)}.partial"
    with path.open("wb") as file:
        np.savez(file, **arrays)
    path.rename(path.with_suffix(".npz"))


def _open_recorded_step(open_step, context, directory):
    coder = open_step(context)
    # It decodes every frame against this side's reference, which yields what the encoder expects.
    local_decoder = open_step(dataclasses.replace(context, random_generator=np.random.default_rng(0)))
    encode = coder.encode
    decode = coder.decode

    def save_frame(side, frame, **arrays):
        _save_arrays(directory, f"{side}-{hashlib.sha256(frame).hexdigest()[:24]}", **arrays)

    def encode_and_save(kind, tensor):
        frame = encode(kind, tensor)
        save_frame(
            "encoded",
            frame,
            original=tensor,
            expected=local_decoder.decode(kind, frame),
            row_counts=context.layout.sample_row_counts,
            kind=int(kind),
        )
        return frame

    def decode_and_save(kind, frame):
        tensor = decode(kind, frame)
        local_decoder.decode(kind, frame)
        save_frame("decoded", frame, decoded=tensor, is_keyframe=read_frame_header(frame).is_keyframe)
        return tensor

    coder.encode = encode_and_save
    coder.decode = decode_and_save
    return coder


def _group_files(directory, side):
    paths = defaultdict(list)
    for path in directory.glob(f"{side}-*.npz"):
        paths[path.name.split("-")[1]].append(path)
    return paths


def _load_arrays(path):
    with np.load(path) as arrays:
        return dict(arrays)


def check_decoded_tensors(directory, error_bound):
    """Assert that every frame decoded to what its encoder expected. Return the number of residual frames."""
    encoded_paths = _group_files(directory, "encoded")
    residual_count = 0
    for frame_name, decoded_paths in _group_files(directory, "decoded").items():
        assert encoded_paths[frame_name], "a frame was decoded that no process encoded"
        for received in map(_load_arrays, decoded_paths):
            residual_count += not received["is_keyframe"]
            for sent in map(_load_arrays, encoded_paths[frame_name]):
                distance = np.linalg.norm(received["decoded"] - sent["expected"])
                assert distance <= 1e-5 * np.linalg.norm(sent["expected"]), (
                    "decoded against another reference"
                )
                if sent["kind"] == TensorKind.CUT_ACTIVATION:
                    ends = 1 + np.cumsum(sent["row_counts"])
                    for rows in map(slice, ends - sent["row_counts"], ends):
                        original = sent["original"][rows].astype(np.float64)
                        error = np.linalg.norm(received["decoded"][rows] - original) / np.linalg.norm(
                            original
                        )
                        assert error <= error_bound
    return residual_count


def check_final_weights(directory, ledger, optimizers, initial_heads, history_paths):
    """Assert that each stream's weights are those of applying each saved update's gradient exactly once."""
    acknowledged_ids = {stream: set() for stream in Stream}
    sent_update_ids = set()
    for event in (event for path in history_paths for event in read_history(path)):
        if isinstance(event, ReceiptEvent):
            acknowledged_ids[Stream.SHARD].add(event.attempt_id)
        elif isinstance(event, JoinEvent):
            acknowledged_ids[Stream.SHARD].update(attempt_id for _, attempt_id in event.saved_steps)
        elif isinstance(event, PhoneReceiptEvent):
            acknowledged_ids[Stream.PHONE].add(event.update_id)
        elif isinstance(event, PhoneUpdateEvent):
            sent_update_ids.add(event.update_id)
    # A phone that is killed after sending an update never learns that it was saved.
    saved_update_ids = {update.attempt_id.hex() for update in ledger.iterate_phone_updates()}
    acknowledged_ids[Stream.PHONE] |= sent_update_ids & saved_update_ids
    for stream in Stream:
        _check_stream(directory, ledger, optimizers[stream], initial_heads[stream], acknowledged_ids[stream])


def _check_stream(directory, ledger, optimizer, initial_head, acknowledged_ids):
    stream = initial_head.version.stream
    updates_by_group = defaultdict(list)
    gradient_paths = _group_files(directory, stream)
    for update in ledger.iterate_updates() if stream is Stream.SHARD else ledger.iterate_phone_updates():
        updates_by_group[update.group_id].append(update)

    weights = initial_head.version.weights
    state = initial_head.optimizer
    round_paths = _group_files(directory, "round")
    is_replayable = ledger.run_constants.clip_norm is None
    is_large = weights.size >= LARGE_STREAM_VALUE_COUNT
    records = list(ledger.list_rounds(stream))
    resumed_numbers = _find_resumed_numbers(records, round_paths, state) if is_large else {}
    resumed_states = {0: state}
    for record in records:
        updates = [update for group_id in record.group_ids for update in updates_by_group[group_id]]
        terms = []
        for update in updates:
            acknowledged_ids.remove(update.attempt_id.hex())
            terms.append(update.weight * _load_arrays(gradient_paths[update.attempt_id.hex()][0])["gradient"])
        gradient_sum = np.sum(terms, axis=0, dtype=np.float64)
        # The shard and the aggregator each round a sum once.
        relative_error = 2.01 * BFLOAT16_ERROR if ledger.run_constants.rounds_sums(stream) else 1e-5
        applied_sum = _load_arrays(round_paths[record.digest.hex()][0])["gradient_sum"]
        assert np.all(
            np.abs(_sample_values(applied_sum) - gradient_sum)
            <= relative_error * np.abs(terms).sum(axis=0) + 1e-30
        )
        if not is_replayable:
            continue
        total = RoundSum(
            gradient_sum=applied_sum if is_large else gradient_sum,
            token_count=sum(update.token_count for update in updates),
            weighted_token_count=sum(update.weight * update.token_count for update in updates),
            mean_staleness=record.mean_staleness,
        )
        if record.number in resumed_numbers:
            resumed = resumed_states[resumed_numbers[record.number]]
            state = dataclasses.replace(state, momentum=resumed.momentum, covariances=resumed.covariances)
        step = optimizer.apply_round(weights, state, total, record.progress)
        weights = step.weights
        state = step.state
        if record.number in resumed_numbers.values():
            resumed_states[record.number] = state
    assert not acknowledged_ids, "acknowledged attempts are in no round"
    change = np.linalg.norm(weights - initial_head.version.weights)
    if is_replayable:
        assert np.linalg.norm(ledger.read_version(stream).weights - weights) < 1e-4 * change
