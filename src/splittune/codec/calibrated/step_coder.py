"""One attempt of the `calibrated` codec: what each tensor sends on a first visit and on a later one."""

import contextlib
import math
from dataclasses import replace

import numpy as np

from splittune.codec.calibrated.activation_encoder import ActivationEncoder
from splittune.codec.calibrated.derived_rows import pack_derived_rows, unpack_derived_rows
from splittune.codec.calibrated.payload import Payload, serialize_payload
from splittune.codec.calibrated.profile import Profile
from splittune.codec.calibrated.reference_gains import fit_gains
from splittune.codec.calibrated.row_weighting import RowWeighting, derive_row_weighting
from splittune.codec.calibrated.tensor_coder import TensorCoder, UnrepresentableError, compute_noise_variance
from splittune.codec.frames import pack_link, split_frame, unpack_link
from splittune.codec.half_precision import count_half_precision_bytes
from splittune.codec.interface import StepContext, TensorKind
from splittune.codec.step_coder import FramingCoder
from splittune.config.calibrated import compute_width_factor
from splittune.config.codec import CodecSettings
from splittune.errors import FrameError

_DERIVED_NOISE_FRACTION = 0.25
"""Noise of the rows in `Reference.derived`, over that of the head gradient. It adds 6% variance."""
_MIN_HEAD_GRADIENT_RATE = 0.765
"""Ideal bits a value. A gradient that needs fewer is repetitive: training shrinks it, but not its noise."""
_ACTIVATION_EXPONENT = 0.75
"""The cut activation's target grows with this power of the gradients' factor, since it has a bias."""
_CUT_GRADIENT_KEYFRAME_INTERVAL = 6
"""In visits. It limits the frames that each side replays to predict a cut gradient."""
_LINK_INDEXES = {TensorKind.CUT_ACTIVATION: 0, TensorKind.CUT_GRADIENT: -1}
"""Of the frames that every link holds. Only these tensors have residual frames."""


class CalibratedStepCoder(FramingCoder):
    """A link holds the frames of a visit. Only the first visit exchanges the two head tensors."""

    def __init__(
        self, context: StepContext, profile: Profile, settings: CodecSettings, epoch_count: int
    ) -> None:
        super().__init__(context, profile.bases[TensorKind.CUT_ACTIVATION].means.shape[1])
        self._epoch_count = epoch_count
        self._profile = profile
        self._settings = settings
        self._coders = {kind: TensorCoder(profile.bases[kind], context.layout) for kind in TensorKind}
        self._derived = context.reference.derived
        self._width_factor = compute_width_factor(self.shape[1])

    @property
    def exchanges_head_tensors(self) -> bool:
        return self.context.reference.version == 0

    def encode_payload(
        self, kind: TensorKind, tensor: np.ndarray
    ) -> tuple[bytes, np.ndarray | float | None, bool]:
        coder = self._coders[kind]
        with contextlib.suppress(UnrepresentableError):
            max_error = None
            if kind == TensorKind.CUT_ACTIVATION:
                payload, max_error, is_keyframe = self._encode_activation(tensor)
            else:
                payload = self._encode_unbounded(kind, tensor)
                is_keyframe = payload.gains is None
            stream = serialize_payload(payload)
            if len(stream) <= count_half_precision_bytes(*coder.shape):
                return stream, max_error, is_keyframe
        payload = coder.build_verbatim_payload(tensor)
        return serialize_payload(payload), coder.decode([payload]), True

    def decode_payload(self, kind: TensorKind, payload: bytes, is_keyframe: bool) -> np.ndarray:
        if not is_keyframe and kind not in _LINK_INDEXES:
            raise FrameError(f"the {kind.name} frame is a residual frame; expected a keyframe")
        earlier_payloads = [] if is_keyframe else self._parse_chain(kind)
        payloads = [*earlier_payloads, self._coders[kind].parse(payload)]
        return self._coders[kind].decode(payloads, self._derive_row_weighting(kind))

    def decode_latest(self, kind: TensorKind) -> np.ndarray:
        if kind in self.frames:
            return super().decode_latest(kind)
        return self._coders[kind].decode([self._parse_first_visit(kind)])

    def store_derived_rows(self, rows: np.ndarray) -> None:
        coder = self._coders[TensorKind.HEAD_GRADIENT]
        relative_noise = _DERIVED_NOISE_FRACTION * self._get_relative_noise(TensorKind.HEAD_GRADIENT)
        with np.errstate(all="ignore"):
            noise_variance = relative_noise**2 * coder.decoded_energy
            self._derived = pack_derived_rows(
                coder, rows, noise_variance, _MIN_HEAD_GRADIENT_RATE, self.context.random_generator
            )

    def load_derived_rows(self) -> np.ndarray | None:
        if not self._derived:
            return None
        return unpack_derived_rows(self._coders[TensorKind.HEAD_GRADIENT], self._derived)

    def build_link(self) -> tuple[bytes, bytes]:
        frames = {TensorKind.CUT_GRADIENT: b""} | self.frames
        return pack_link([frames[kind] for kind in sorted(frames)]), self._derived

    def _encode_activation(self, tensor: np.ndarray) -> tuple[Payload, float, bool]:
        coder = self._coders[TensorKind.CUT_ACTIVATION]
        settings = self._settings
        encoder = ActivationEncoder(coder, tensor, settings.error_bound, self.context.random_generator)
        noise_nats = settings.calibrated.compute_activation_noise_nats(self.context.run_progress)
        noise_nats *= max(self._width_factor, self.context.gradient_noise_factor**_ACTIVATION_EXPONENT)
        noise_variance = noise_nats / coder.basis.sensitivity
        if self.context.reference.version:
            reference = coder.sum_layers(self._parse_chain(TensorKind.CUT_ACTIVATION))
            if residual := encoder.encode_residual(reference, noise_variance):
                return *residual, False
        return *encoder.encode_keyframe(noise_variance), True

    def _get_relative_noise(self, kind: TensorKind) -> float:
        targets = self._settings.calibrated
        if kind == TensorKind.FINAL_HIDDEN:
            return targets.final_hidden_noise
        noise = (
            targets.head_gradient_noise
            if kind == TensorKind.HEAD_GRADIENT
            else targets.compute_cut_gradient_noise(self._epoch_count)
        )
        return noise * math.sqrt(max(self._width_factor, self.context.gradient_noise_factor))

    def _encode_unbounded(self, kind: TensorKind, tensor: np.ndarray) -> Payload:
        coder = self._coders[kind]
        coefficients = coder.basis.analyze(tensor)
        if weighting := self._derive_row_weighting(kind):
            weighting.transform_rows(coefficients)
        noise_variance = compute_noise_variance(coefficients, self._get_relative_noise(kind))
        gains = None
        if (
            kind == TensorKind.CUT_GRADIENT
            and self.context.reference.version % _CUT_GRADIENT_KEYFRAME_INTERVAL
            and unpack_link(self.context.reference.links[-1])[_LINK_INDEXES[kind]]
        ):
            prediction = coder.sum_layers(self._parse_chain(kind)).coefficients
            gains = fit_gains(prediction, coefficients)
            gains.scale_coefficients(prediction)
            coefficients -= prediction
        min_rate = _MIN_HEAD_GRADIENT_RATE / math.sqrt(self.context.gradient_noise_factor)
        payload = coder.encode_layer(
            coefficients,
            noise_variance,
            self.context.random_generator,
            is_unbiased=kind != TensorKind.FINAL_HIDDEN,
            # At the low rates of the other two tensors, no rotation saves its own bits.
            rotates_rows=kind == TensorKind.HEAD_GRADIENT,
            min_rate=min_rate if kind == TensorKind.HEAD_GRADIENT else 0.0,
        )
        return replace(payload, gains=gains)

    def _derive_row_weighting(self, kind: TensorKind) -> RowWeighting | None:
        if kind != TensorKind.CUT_GRADIENT:
            return None
        return derive_row_weighting(self._parse_first_visit(TensorKind.CUT_ACTIVATION))

    def _parse_chain(self, kind: TensorKind) -> list[Payload]:
        """Return the reference's payloads of `kind`, from its last keyframe on."""
        payloads = []
        for link in reversed(self.context.reference.links):
            header, stream = split_frame(unpack_link(link)[_LINK_INDEXES[kind]], kind)
            payloads.append(self._coders[kind].parse(stream))
            if header.is_keyframe:
                return payloads[::-1]
        raise FrameError(f"the reference has no {kind.name} keyframe")

    def _parse_first_visit(self, kind: TensorKind) -> Payload:
        links = self.context.reference.links
        frame = unpack_link(links[0])[kind] if links else self.frames[kind]
        return self._coders[kind].parse(split_frame(frame, kind)[1])
