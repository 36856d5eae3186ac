"""Type checks of the arguments that an app passes. Each raises ConfigurationError."""

import os
from pathlib import Path

from splittune.errors import ConfigurationError


def parse_path(name: str, value: object) -> Path:
    path = os.fspath(value) if isinstance(value, os.PathLike) else value
    if not isinstance(path, str) or "\0" in path:
        raise ConfigurationError(f"{name} is {value!r}; pass a path")
    return Path(path)


def require_methods(name: str, value: object, *method_names: str) -> None:
    """Accept None, and an object that has all of `method_names`."""
    for method_name in method_names:
        if value is not None and not callable(getattr(value, method_name, None)):
            raise ConfigurationError(f"{name} has type {type(value).__name__}, which lacks {method_name}()")
