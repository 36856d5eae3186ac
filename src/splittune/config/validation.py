"""Range checks for the `__post_init__` methods of settings classes."""

import math

from splittune.errors import ConfigurationError


def require_range(settings: object, *names: str, minimum: float, maximum: float = math.inf) -> None:
    """Raise unless each named field is None or a finite number from `minimum` to `maximum`."""
    for name in names:
        value = getattr(settings, name)
        if value is not None and not (minimum <= value <= maximum and math.isfinite(value)):
            allowed = f"at least {minimum:g}" if maximum == math.inf else f"from {minimum:g} to {maximum:g}"
            raise ConfigurationError(f"{name} is {value}; it must be {allowed}")
