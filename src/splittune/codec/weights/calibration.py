"""Quantizes the phone's matrices by their measured effect on the loss, checks the result and refines it."""

import functools
import tempfile
from collections.abc import Sequence
from pathlib import Path

import torch

from splittune.codec.calibrated.calibration_text import build_calibration_batches
from splittune.codec.interface import ProgressCallback
from splittune.codec.weights.calibration_text import continue_message_groups
from splittune.codec.weights.measurement import (
    MIN_FREQUENT_SHARE,
    compute_cut_activations,
    measure_divergence,
    measure_frequent_rows,
    measure_token_errors,
)
from splittune.codec.weights.module_quantizer import ModuleQuantizer
from splittune.codec.weights.package_files import MATRIX_PREFIX, TENSOR_FILE, write_package_files
from splittune.codec.weights.prior import estimate_token_frequencies
from splittune.codec.weights.repair import CutRepair, fit_repair
from splittune.codec.weights.statistics import measure_weight_statistics
from splittune.codec.weights.torch_package import PackageWeights
from splittune.config.model import ComputeSettings
from splittune.errors import ModelError
from splittune.model.checkpoint import Checkpoint
from splittune.model.parts import PhoneModel, ShardModel
from splittune.model.spec import ModelSpec

_NOISE_NATS_PER_VALUE = 2.25e-10
"""The weighted rise of the loss from one value's error (journal/smaller-package.md)."""
_MAX_UNSCALED_VALUE_COUNT = 100_000_000
"""A larger package shares the noise of this many values, since the losses of all values add up.

With 4.3 times the noise, long runs of pythia-1b failed the accuracy gate (journal/compression-gate.md).
"""
_MAX_DIVERGENCE_NATS = 0.05
_LOSS_PER_DIVERGENCE = 0.4
"""On users' text, the loss rises by less than the divergence (journal/smaller-package.md)."""
_MAX_FREQUENT_ROW_ERROR = 0.05
_MAX_ATTEMPT_COUNT = 4
_REFINEMENT_MARGIN = 1.3
_ROW_REFINEMENT_MARGIN = 16
"""A few rows cost little, and a further attempt costs minutes."""
_TOKENS_PER_DIMENSION = 16
_TOKEN_COUNT_RANGE = (3072, 32768)
_HELD_OUT_BATCH_COUNT = 2


class PackageCalibration:
    def __init__(
        self,
        spec: ModelSpec,
        groups: list[list[str]],
        public_messages: list[str],
        on_progress: ProgressCallback,
    ) -> None:
        """Measure the model on the messages, and on its own continuations of each of `groups`."""
        self._spec = spec
        self._on_progress = on_progress
        self._checkpoint = Checkpoint(spec.directory, spec.architecture)
        self._tables = {spec.architecture.names.token_embedding, self._checkpoint.get_head_module()}
        min_token_count, max_token_count = _TOKEN_COUNT_RANGE
        token_count = min(max(_TOKENS_PER_DIMENSION * spec.hidden_size, min_token_count), max_token_count)
        written = [message for group in groups for message in group]
        generated = continue_message_groups(
            spec, groups, token_count, lambda done: on_progress("Sampling languages", done)
        )
        public_sample = public_messages[:: max(1, len(public_messages) // len(generated))]
        batches = build_calibration_batches(spec, generated + written + public_sample, token_count + 4096)
        self._held_out_batches, self._batches = (
            batches[:_HELD_OUT_BATCH_COUNT],
            batches[_HELD_OUT_BATCH_COUNT:],
        )
        self._shard = ShardModel(spec, ComputeSettings())
        self._statistics = measure_weight_statistics(
            self._shard, self._batches, lambda done: on_progress("Measuring weights", done)
        )
        if not self._statistics.embedding_gradient.second_moment.isfinite().all():
            raise ModelError(f"cannot use model {spec.settings.name!r}: its gradients are not finite")
        self._token_frequencies = estimate_token_frequencies(
            spec, self._statistics.predicted_frequencies, written + public_messages
        )

    def build_matrices(
        self, modules: Sequence[str], tensor_file: bytes, noise_factor: float
    ) -> tuple[dict[str, bytes], bytes, float]:
        """Return the weights' files by logical name, the shard's repair, and the excess loss in nats."""
        spec, held_out = self._spec, self._held_out_batches
        exact = compute_cut_activations(PhoneModel(spec, ComputeSettings()), held_out + self._batches)
        value_count = sum(self._checkpoint.map_tensor(f"{module}.weight").numel() for module in modules)
        size_factor = min(_MAX_UNSCALED_VALUE_COUNT / value_count, 1)
        nats_per_value = noise_factor * size_factor * _NOISE_NATS_PER_VALUE
        tolerance = max(noise_factor, 1)
        for _ in range(_MAX_ATTEMPT_COUNT):
            contents = ModuleQuantizer(
                self._checkpoint,
                modules,
                self._statistics,
                self._token_frequencies,
                nats_per_value,
                functools.partial(self._on_progress, "Quantizing weights"),
            ).encode_modules(
                functools.partial(measure_token_errors, spec, self._batches, exact[len(held_out) :])
            )
            matrices = {f"{MATRIX_PREFIX}{module}.weight": content for module, content in contents.items()}
            with tempfile.TemporaryDirectory() as directory:
                files = write_package_files(matrices | {TENSOR_FILE: tensor_file}, Path(directory))
                weights = PackageWeights(files, spec.architecture)
                phone = PhoneModel(spec, ComputeSettings(), weights)
                activations = compute_cut_activations(phone, held_out + self._batches)
                errors = [
                    measure_frequent_rows(self._checkpoint, weights, table, held_out)
                    for table in self._tables
                ]
            repair = fit_repair(exact[len(held_out) :], activations[len(held_out) :])
            repaired = list(
                map(CutRepair(repair, phone.backend).repair_activation, activations[: len(held_out)])
            )
            divergence = measure_divergence(self._shard, held_out, exact, repaired)
            excess = divergence / (tolerance * _MAX_DIVERGENCE_NATS)
            row_excesses = torch.stack(errors).amax(0) / (tolerance * _MAX_FREQUENT_ROW_ERROR)
            if excess <= 1 and row_excesses.max() <= 1:
                return matrices, repair, _LOSS_PER_DIVERGENCE * divergence
            weights.delete_decoded_files()
            if excess > 1:
                nats_per_value /= _REFINEMENT_MARGIN * excess
            refined_frequencies = (
                self._token_frequencies.clamp(min=MIN_FREQUENT_SHARE) * _ROW_REFINEMENT_MARGIN * row_excesses
            )
            self._token_frequencies = refined_frequencies.where(row_excesses > 0.5, self._token_frequencies)
        raise ModelError(
            f"the quantized weights of {spec.settings.name!r} stay too coarse, with a divergence of "
            f"{divergence:.2g} nats; set package.quantize = false"
        )
