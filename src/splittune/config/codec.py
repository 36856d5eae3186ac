"""Settings of the codec that compresses tensors and adapters."""

from dataclasses import dataclass, field
from importlib.metadata import EntryPoint, entry_points

from splittune.config.calibrated import CalibratedSettings
from splittune.config.validation import require_range
from splittune.errors import ConfigurationError

CODEC_ENTRY_POINT_GROUP = "splittune.codecs"
"""Another distribution adds a codec with an entry point in this group that names a `CodecProvider`."""
_BUILT_IN_PROVIDERS = {
    "none": "splittune.codec.uncompressed:PROVIDER",
    "svd": "splittune.codec.svd.codec:PROVIDER",
    "calibrated": "splittune.codec.calibrated.codec:PROVIDER",
}
CODEC_NAMES = tuple(_BUILT_IN_PROVIDERS)
PAGE_SLOT_COUNT = 31
"""Of a phone's dictionary. Pipelined steps need several times as many slots as pages that they read."""
PAGE_NAME_BYTES = 9
MIN_ERROR_BOUND = 0.001
"""Twice the rounding error of a 16-bit tensor, which is every codec's last resort."""


def find_codec_entry_point(name: str) -> EntryPoint:
    if name in _BUILT_IN_PROVIDERS:
        return EntryPoint(name, _BUILT_IN_PROVIDERS[name], CODEC_ENTRY_POINT_GROUP)
    installed = entry_points(group=CODEC_ENTRY_POINT_GROUP)
    if name not in installed.names:
        names = ", ".join([*CODEC_NAMES, *sorted(installed.names)])
        raise ConfigurationError(f"codec is {name!r}; it must be one of {names}")
    return installed[name]


@dataclass(frozen=True, kw_only=True)
class SvdSettings:
    """Largest relative error of a sample in each tensor under the `svd` codec."""

    activation_error_bound: float = 0.03
    """For the cut activation. `codec.error_bound` applies instead where it is smaller."""
    hidden_error_bound: float = 0.01
    """For the final hidden state. A few huge dimensions dominate its norm, so the bound must be tight."""
    gradient_error_bound: float = 0.3
    """For the head gradient and the cut gradient. Their error is unbiased, so it can be large."""

    def __post_init__(self) -> None:
        names = ("activation_error_bound", "hidden_error_bound", "gradient_error_bound")
        require_range(self, *names, minimum=MIN_ERROR_BOUND, maximum=1)


@dataclass(frozen=True, kw_only=True)
class CodecSettings:
    """Part of a run's identity."""

    name: str = "calibrated"
    """`calibrated`, `svd` or `none`."""
    error_bound: float = 0.2
    """Largest relative error, in the Frobenius norm, of any sample's decoded cut activation."""
    svd: SvdSettings = field(default_factory=SvdSettings)
    """Used when `name` is "svd"."""
    calibrated: CalibratedSettings = field(default_factory=CalibratedSettings)
    """Used when `name` is "calibrated"."""

    def __post_init__(self) -> None:
        find_codec_entry_point(self.name)
        require_range(self, "error_bound", minimum=MIN_ERROR_BOUND, maximum=1)

    @property
    def uses_dictionary(self) -> bool:
        return self.name == "calibrated" and self.calibrated.predicts_rows
