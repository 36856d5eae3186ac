"""Which phones and messages a run is for."""

import hashlib
import re
from collections.abc import Mapping
from dataclasses import dataclass
from typing import TypeVar

from splittune.errors import ConfigurationError
from splittune.locales import normalize_locale

Key = TypeVar("Key")

_LOCALE_PATTERN = re.compile(r"[a-z]{2,8}(-[a-z0-9]{1,8})*")


@dataclass(frozen=True)
class Audience:
    locales: tuple[str, ...] = ()
    """BCP 47 tags. `pt` also matches `pt-br`. Without any, the run takes the messages of every locale."""
    share: tuple[float, float] = (0.0, 1.0)
    """The range of the phones' positions. A phone has the same position in all runs."""

    def __post_init__(self) -> None:
        object.__setattr__(self, "locales", tuple(dict.fromkeys(map(normalize_locale, self.locales))))
        for locale in self.locales:
            if not _LOCALE_PATTERN.fullmatch(locale):
                raise ConfigurationError(f"locale is {locale!r}; it must be a tag such as pt or pt-BR")
        if not 0 <= self.share[0] < self.share[1] <= 1:
            raise ConfigurationError(
                f"share is {self.share[0]:g}:{self.share[1]:g}; it must satisfy 0 <= START < END <= 1"
            )

    def __str__(self) -> str:
        start, end = self.share
        phones = "all phones" if end - start == 1 else f"phones {start:g} to {end:g}"
        return f"{' '.join(self.locales) or 'all locales'}, {phones}"

    def includes_phone(self, phone_id: bytes) -> bool:
        position = int.from_bytes(hashlib.sha256(b"audience" + phone_id).digest()[:6]) / 2**48
        return self.share[0] <= position < self.share[1]

    def accepts_locale(self, locale: str) -> bool:
        """Return whether a client that names this run trains on a message in `locale`, which may be empty."""
        return not locale or self.count_matching_subtags(locale) is not None

    def count_matching_subtags(self, locale: str | None) -> int | None:
        """Return the length of the longest of `locales` that is a prefix of `locale`, or None if none is."""
        subtags = normalize_locale(locale or "").split("-")
        counts = range(len(subtags), 0, -1)
        return next(
            (count for count in counts if "-".join(subtags[:count]) in self.locales),
            None if self.locales else 0,
        )


def select_audience(audiences: Mapping[Key, Audience], phone_id: bytes, locale: str | None) -> Key | None:
    """Return the run for a phone's new messages in `locale`. `audiences` has the oldest run first.

    The most specific locale wins, then the smallest share, and then the newest run.
    """
    ranks = {
        key: (count, round(audience.share[0] - audience.share[1], 9), index)
        for index, (key, audience) in enumerate(audiences.items())
        if (count := audience.count_matching_subtags(locale)) is not None
        and audience.includes_phone(phone_id)
    }
    return max(ranks, key=ranks.__getitem__, default=None)
