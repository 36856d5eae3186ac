"""One attempt of the `calibrated` codec: what each tensor sends on a first visit and on a later one."""

import contextlib
import math
from dataclasses import replace

import numpy as np

from splittune.codec.calibrated.activation_encoder import ActivationEncoder
from splittune.codec.calibrated.label_term import pack_label_term, unpack_label_term
from splittune.codec.calibrated.payload import LayerSum, Payload, serialize_payload
from splittune.codec.calibrated.predicted_keyframe import KeyframePredictor
from splittune.codec.calibrated.profile import Profile
from splittune.codec.calibrated.reference_gains import fit_gains
from splittune.codec.calibrated.row_weighting import (
    RowWeighting,
    derive_group_weighting,
    derive_row_weighting,
)
from splittune.codec.calibrated.snapshot import parse_snapshot, read_snapshot_groups, serialize_snapshot
from splittune.codec.calibrated.tensor_coder import TensorCoder, UnrepresentableError, compute_noise_variance
from splittune.codec.frames import build_frame, pack_link, split_frame, unpack_link
from splittune.codec.half_precision import count_half_precision_bytes
from splittune.codec.interface import Dictionary, LabelTerm, StepContext, TensorKind
from splittune.codec.step_coder import FramingCoder
from splittune.config.codec import CodecSettings
from splittune.errors import FrameError

_LABEL_TERM_NOISE_FRACTION = 0.25
"""Noise of the stored label term, over that of the head gradient. It adds 6% variance."""
_MIN_HEAD_GRADIENT_RATE = 0.765
"""Ideal bits a value. A gradient that needs fewer is repetitive: training shrinks it, but not its noise."""
_RESIDUAL_RATE_FRACTION = 1 / 8
"""Of that rate, for what prediction leaves. Below it, more noise would save almost nothing."""
_ACTIVATION_EXPONENT = 0.75
"""The cut activation's target grows with this power of the gradients' factor, since it has a bias."""
_CUT_GRADIENT_KEYFRAME_INTERVAL = 6
"""In visits. It limits the frames that each side replays to predict a cut gradient."""
_LINK_INDEXES = {TensorKind.CUT_ACTIVATION: 0, TensorKind.CUT_GRADIENT: -1}
"""Of the two frames of a link. Only these tensors have residual frames."""
_PREDICTED_KINDS = (TensorKind.CUT_ACTIVATION, TensorKind.HEAD_GRADIENT)
"""In the order of a page's parts."""


class CalibratedStepCoder(FramingCoder):
    """Only the first visit exchanges the two head tensors, and only it may use the dictionary.

    In a link, a cut activation's frame that names a dictionary holds a snapshot instead of its payload.
    """

    def __init__(
        self, context: StepContext, profile: Profile, settings: CodecSettings, epoch_count: int
    ) -> None:
        super().__init__(context, profile.bases[TensorKind.CUT_ACTIVATION].means.shape[1])
        self._epoch_count = epoch_count
        self._profile = profile
        self._settings = settings
        self._coders = {kind: TensorCoder(profile.bases[kind], context.layout) for kind in TensorKind}
        self._derived = context.reference.derived
        self._stored_activation = b""
        """The cut activation's frame in this visit's link, unless it is the one that was sent."""
        self._predictors: dict[TensorKind, KeyframePredictor] = {}
        if context.dictionary is not None:
            assert context.reference.version == 0
            for index, kind in enumerate(_PREDICTED_KINDS):
                pages = [page[index] for page in context.dictionary.pages]
                self._predictors[kind] = KeyframePredictor(pages, self.shape)

    @property
    def exchanges_head_tensors(self) -> bool:
        return self.context.reference.version == 0

    def get_dictionary(self, kind: TensorKind) -> Dictionary | None:
        return self.context.dictionary if kind in self._predictors else None

    def encode_payload(
        self, kind: TensorKind, tensor: np.ndarray
    ) -> tuple[bytes, np.ndarray | float | None, bool]:
        coder, predictor = self._coders[kind], self._predictors.get(kind)
        with contextlib.suppress(UnrepresentableError):
            max_error = None
            layer_sum: LayerSum | None
            if kind == TensorKind.CUT_ACTIVATION:
                payload, layer_sum, max_error, is_keyframe = self._encode_activation(tensor)
            else:
                payload, layer_sum = self._encode_unbounded(kind, tensor)
                is_keyframe = payload.gains is None
            stream = serialize_payload(payload)
            content = predictor.join_streams(stream) if predictor else stream
            if len(content) <= count_half_precision_bytes(*coder.shape):
                if predictor and layer_sum:
                    self._record_keyframe(kind, payload, stream, layer_sum)
                return content, max_error, is_keyframe
        payload = coder.build_verbatim_payload(tensor)
        content = stream = serialize_payload(payload)
        if predictor:
            predictor.prediction = None
            content = predictor.join_streams(stream)
            self._record_keyframe(kind, payload, stream, coder.start_sum())
        return content, coder.decode(coder.start_sum(), payload), True

    def decode_payload(self, kind: TensorKind, payload: bytes, is_keyframe: bool) -> np.ndarray:
        if not is_keyframe and kind not in _LINK_INDEXES:
            raise FrameError(f"the {kind.name} frame is a residual frame; expected a keyframe")
        coder, predictor = self._coders[kind], self._predictors.get(kind)
        stream = predictor.split_streams(payload) if predictor else payload
        parsed = coder.parse(stream)
        if predictor:
            layer_sum = coder.sum_layers([parsed], coder.start_sum(predictor.compute_rows()))
            self._record_keyframe(kind, parsed, stream, layer_sum)
        else:
            layer_sum = coder.sum_layers([parsed], None if is_keyframe else self._replay_reference(kind))
        return coder.decode(layer_sum, parsed, self._derive_row_weighting(kind))

    @np.errstate(all="ignore")
    def store_label_term(self, term: LabelTerm) -> None:
        coder = self._coders[TensorKind.HEAD_GRADIENT]
        relative_noise = _LABEL_TERM_NOISE_FRACTION * self._get_relative_noise(TensorKind.HEAD_GRADIENT)
        noise_variance = relative_noise**2 * coder.decoded_energy
        self._derived = pack_label_term(
            coder, term, noise_variance, _MIN_HEAD_GRADIENT_RATE, self.context.random_generator
        )

    def load_label_term(self) -> LabelTerm:
        return unpack_label_term(self._coders[TensorKind.HEAD_GRADIENT], self._derived)

    def build_link(self) -> tuple[bytes, bytes]:
        frames = [self._get_stored_activation(), self.frames.get(TensorKind.CUT_GRADIENT, b"")]
        return pack_link(frames), self._derived

    @np.errstate(all="ignore")
    def build_page(self) -> tuple[bytes, ...]:
        merges_pages = self.context.dictionary is not None and self.context.dictionary.merges_pages
        return tuple(
            item.merge_pages() if merges_pages else item.get_page() for item in self._predictors.values()
        )

    def _get_stored_activation(self) -> bytes:
        return self._stored_activation or self.frames[TensorKind.CUT_ACTIVATION]

    def _record_keyframe(
        self, kind: TensorKind, payload: Payload, stream: bytes, layer_sum: LayerSum
    ) -> None:
        """Keep what later steps need of a keyframe that names the dictionary."""
        predictor = self._predictors[kind]
        predictor.record_rows(layer_sum.coefficients, stream)
        if kind != TensorKind.CUT_ACTIVATION:
            return
        prediction = predictor.prediction
        if prediction is None or not len(prediction.indexes):
            self._stored_activation = build_frame(kind, stream)
            return
        if prediction.group_labels is None or not payload.layers:
            raise FrameError("a predicted cut activation has no row groups or no layer")
        snapshot = serialize_snapshot(layer_sum, payload.layers[0], prediction.group_labels)
        self._stored_activation = build_frame(kind, snapshot, self.context.dictionary)

    def _compute_activation_variance(self, run_progress: float) -> float:
        noise_nats = self._settings.calibrated.compute_activation_noise_nats(run_progress)
        noise_nats *= self.context.gradient_noise_factor**_ACTIVATION_EXPONENT
        return noise_nats / self._coders[TensorKind.CUT_ACTIVATION].basis.sensitivity

    def _encode_activation(self, tensor: np.ndarray) -> tuple[Payload, LayerSum, float, bool]:
        """Return the payload, the decoded coefficients, the largest error, and whether it is a keyframe."""
        kind, context = TensorKind.CUT_ACTIVATION, self.context
        coder, predictor = self._coders[kind], self._predictors.get(kind)
        encoder = ActivationEncoder(coder, tensor, self._settings.error_bound, context.random_generator)
        variance = self._compute_activation_variance(context.run_progress)
        last_epoch_variance = self._compute_activation_variance(1 - 0.5 / self._epoch_count)
        if context.reference.version:
            layer_sum = self._replay_reference(kind)
            is_predicted = bool(
                split_frame(unpack_link(context.reference.links[0])[0], kind)[0].digest_prefix
            )
            variances = sorted([variance, last_epoch_variance if is_predicted else variance])
            if residual := encoder.encode_residual(layer_sum, *variances):
                return residual[0], layer_sum, residual[1], False
        predicted = None
        if predictor:
            # Prediction lowers the price of a keyframe, but not that of a layer which refines it later.
            if context.epoch_index + 1 < self._epoch_count:
                variance = min(variance, last_epoch_variance)
            predicted = predictor.select_rows(encoder.target, variance, groups_rows=True)
        layer_sum = coder.start_sum(predicted)
        payload, max_error = encoder.encode_keyframe(layer_sum, variance)
        return payload, layer_sum, max_error, True

    def _get_relative_noise(self, kind: TensorKind) -> float:
        targets = self._settings.calibrated
        if kind == TensorKind.FINAL_HIDDEN:
            return targets.final_hidden_noise
        noise = (
            targets.head_gradient_noise
            if kind == TensorKind.HEAD_GRADIENT
            else targets.compute_cut_gradient_noise(self._epoch_count)
        )
        return noise * math.sqrt(self.context.gradient_noise_factor)

    def _encode_unbounded(self, kind: TensorKind, tensor: np.ndarray) -> tuple[Payload, LayerSum | None]:
        """Return the payload, and its decoded coefficients if it uses the dictionary."""
        coder, predictor = self._coders[kind], self._predictors.get(kind)
        coefficients = coder.basis.analyze(tensor)
        if weighting := self._derive_row_weighting(kind):
            weighting.transform_rows(coefficients)
        noise_variance = compute_noise_variance(coefficients, self._get_relative_noise(kind))
        is_head_gradient = kind == TensorKind.HEAD_GRADIENT
        min_rate = is_head_gradient * _MIN_HEAD_GRADIENT_RATE / math.sqrt(self.context.gradient_noise_factor)
        gains = start = None
        if predictor:
            # The minimum rate limits the noise of a repetitive gradient, and so applies without prediction.
            noise_variance = coder.limit_noise_variance(coefficients, noise_variance, min_rate)
            min_rate *= _RESIDUAL_RATE_FRACTION
            start = coder.start_sum(predictor.select_rows(coefficients, noise_variance, groups_rows=False))
            coefficients -= start.coefficients
        elif (
            kind == TensorKind.CUT_GRADIENT
            and self.context.reference.version % _CUT_GRADIENT_KEYFRAME_INTERVAL
            and unpack_link(self.context.reference.links[-1])[_LINK_INDEXES[kind]]
        ):
            prediction = self._replay_reference(kind).coefficients
            gains = fit_gains(prediction, coefficients)
            gains.scale_coefficients(prediction)
            coefficients -= prediction
        payload = coder.encode_layer(
            coefficients,
            noise_variance,
            self.context.random_generator,
            is_unbiased=kind != TensorKind.FINAL_HIDDEN,
            # At the low rates of the other two tensors, no rotation saves its own bits.
            rotates_rows=is_head_gradient,
            min_rate=min_rate,
        )
        return replace(payload, gains=gains), start and coder.sum_layers([payload], start)

    def _derive_row_weighting(self, kind: TensorKind) -> RowWeighting | None:
        if kind != TensorKind.CUT_GRADIENT:
            return None
        links = self.context.reference.links
        frame = unpack_link(links[0])[0] if links else self._get_stored_activation()
        header, stream = split_frame(frame, TensorKind.CUT_ACTIVATION)
        if header.digest_prefix:
            return derive_group_weighting(read_snapshot_groups(stream, self.shape[0]))
        return derive_row_weighting(self._coders[TensorKind.CUT_ACTIVATION].parse(stream))

    def _replay_reference(self, kind: TensorKind) -> LayerSum:
        """Return the coefficients after the reference's frames of `kind`, from its last keyframe on."""
        coder = self._coders[kind]
        streams: list[bytes] = []
        """`sum_layers` parses them one at a time, since a payload is about as large as the tensor."""
        for link in reversed(self.context.reference.links):
            header, stream = split_frame(unpack_link(link)[_LINK_INDEXES[kind]], kind)
            if header.is_keyframe and header.digest_prefix:
                return coder.sum_layers(
                    map(coder.parse, streams), parse_snapshot(stream, coder.segment_row_counts, self.shape[1])
                )
            streams.insert(0, stream)
            if header.is_keyframe:
                return coder.sum_layers(map(coder.parse, streams))
        raise FrameError(f"the reference has no {kind.name} keyframe")
