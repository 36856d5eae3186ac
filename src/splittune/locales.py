"""Locale tags, such as `pt-br`. The empty string stands for an unknown locale."""

LOCALE_PATTERN = r"^[a-z0-9-]{0,35}\Z"
"""Of a normalized tag that a phone may report."""


def normalize_locale(locale: str) -> str:
    """BCP 47 tags ignore letter case, and Android and POSIX write `_` for `-`."""
    return locale.strip().replace("_", "-").lower()
