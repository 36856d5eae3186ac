"""Settings of the phone package."""

import re
from dataclasses import dataclass

from splittune.config.validation import require_range


@dataclass(frozen=True, kw_only=True)
class PackageSettings:
    """The weights that each phone downloads once."""

    quantize: bool | None = None
    """`false` ships the weights in 16 bits. Default: `true`, unless `codec.name` is `none`."""
    noise_factor: float = 1.0
    """Multiplies the energy of the quantization error. Halving it adds up to 0.5 bit a weight."""
    languages: str | tuple[str, ...] = ()
    """The keyboard's languages as ISO 639-1 codes, such as `["en", "es"]`. Default: about 40 languages."""
    prior_file: str | None = None
    """Public UTF-8 text like the users', one message a line. Tokens that it lacks get fewer bits."""

    def __post_init__(self) -> None:
        require_range(self, "noise_factor", minimum=1e-3, maximum=1000)

    @property
    def language_codes(self) -> list[str]:
        """`languages` in lower case and sorted, without regions as in `pt-BR`."""
        text = self.languages if isinstance(self.languages, str) else " ".join(self.languages)
        return sorted({re.split("[-_]", tag)[0] for tag in re.findall(r"[^\s,;]+", text.lower())})
