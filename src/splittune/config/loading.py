"""All settings together, from a TOML file and command-line overrides."""

import dataclasses
import difflib
import re
import tomllib
import typing
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
import tomli_w

from splittune.config.data import DataFileSettings
from splittune.config.model import ComputeSettings
from splittune.config.phone import PhoneSettings
from splittune.config.run import RunSettings
from splittune.config.shard import ShardSettings
from splittune.config.simulation import ClusterSettings, FleetSettings
from splittune.config.store import StoreSettings
from splittune.errors import ConfigurationError
from splittune.files import read_text_file


@dataclass(frozen=True, kw_only=True)
class Settings(RunSettings):
    """Each field that is a settings class is a table of the TOML file."""

    data: DataFileSettings = field(default_factory=DataFileSettings)
    store: StoreSettings = field(default_factory=StoreSettings)
    compute: ComputeSettings = field(default_factory=ComputeSettings)
    shard: ShardSettings = field(default_factory=ShardSettings)
    phone: PhoneSettings = field(default_factory=PhoneSettings)
    fleet: FleetSettings = field(default_factory=FleetSettings)
    cluster: ClusterSettings = field(default_factory=ClusterSettings)

    def get_run_settings(self) -> RunSettings:
        return RunSettings(
            **{item.name: getattr(self, item.name) for item in dataclasses.fields(RunSettings)}
        )


def flatten_table(table: Mapping[str, Any], prefix: str = "") -> dict[str, Any]:
    """Return a nested table's values by dotted name, such as `codec.error_bound`."""
    values: dict[str, Any] = {}
    for key, value in table.items():
        values |= (
            flatten_table(value, f"{prefix}{key}.") if isinstance(value, Mapping) else {prefix + key: value}
        )
    return values


def flatten_settings(settings: RunSettings) -> dict[str, Any]:
    return flatten_table(dataclasses.asdict(settings))


def _nest_values(values: Mapping[str, Any]) -> dict[str, Any]:
    root: dict[str, Any] = {}
    for name, value in values.items():
        *table_names, key = name.split(".")
        table = root
        for table_name in table_names:
            table = table.setdefault(table_name, {})
        table[key] = value
    return root


def _list_setting_types(settings_class: Any, prefix: str = "") -> Iterator[tuple[str, Any]]:
    for name, field_type in typing.get_type_hints(settings_class).items():
        if dataclasses.is_dataclass(field_type):
            yield from _list_setting_types(field_type, f"{prefix}{name}.")
        else:
            yield prefix + name, field_type


def _find_nearest_name(name: str, valid_names: Collection[str]) -> str:
    if f"{name}.name" in valid_names:
        return f"{name}.name"

    def compute_similarity(valid_name: str) -> float:
        pairs = ((name, valid_name), (name.rpartition(".")[2], valid_name.rpartition(".")[2]))
        return sum(difflib.SequenceMatcher(None, left.lower(), right).ratio() for left, right in pairs)

    return max(valid_names, key=compute_similarity)


def build_settings(values: Mapping[str, Any], base: Settings | None = None) -> Settings:
    """Return `base`, or the defaults, with `values` applied. Their names are dotted, or nested."""
    values = flatten_table(values)
    types = dict(_list_setting_types(Settings))
    for name in values:
        if name not in types:
            raise ConfigurationError(
                f"unknown setting {name}; did you mean {_find_nearest_name(name, types)}?"
            )
    merged = (flatten_settings(base) if base else {}) | dict(values)
    try:
        return msgspec.convert(_nest_values(merged), Settings, strict=False)
    except msgspec.ValidationError as error:
        problem, _, location = str(error).partition(" - at `$.")
        name = location.rstrip("`")
        if typing.get_origin(types.get(name)) is typing.Literal:
            problem = f"it must be one of {', '.join(typing.get_args(types[name]))}"
        subject = f"{name} is {merged[name]!r}" if name in merged else f"in [{name}]"
        raise ConfigurationError(f"{subject}: {problem}" if name else problem) from None


def reset_settings(settings: Settings, names: Collection[str]) -> Settings:
    """Return `settings` with the defaults of the dotted `names`."""
    defaults = flatten_settings(Settings())
    return build_settings({name: defaults.get(name) for name in names}, settings)


def _quote_line(text: str, error: tomllib.TOMLDecodeError) -> str:
    """Show the line with non-ASCII characters escaped, unless it has a URL, which may hold a password."""
    location = re.search(r"at line (\d+)", str(error))
    line = text.split("\n")[int(location[1]) - 1] if location else ""
    return f": {line[:120]!a}" if line and "://" not in line else ""


def load_settings(
    path: str | Path | None, overrides: Mapping[str, Any] | None = None, base: Settings | None = None
) -> Settings:
    """Return `base`, or the defaults, with the file's settings, if any, and then `overrides` applied."""
    overrides = overrides or {}
    if path is None:
        return build_settings(overrides, base)
    text = read_text_file(Path(path))
    try:
        settings = build_settings(tomllib.loads(text), base)
    except tomllib.TOMLDecodeError as error:
        raise ConfigurationError(f"{path} is not valid TOML: {error}{_quote_line(text, error)}") from None
    except RecursionError:
        raise ConfigurationError(f"{path} has a value that is nested too deeply") from None
    except ValueError as error:
        raise ConfigurationError(f"{path}: {error}") from None
    return build_settings(overrides, settings)


def format_settings(settings: Settings) -> str:
    """Return TOML that `load_settings` reads back as `settings`."""
    values = {name: value for name, value in flatten_settings(settings).items() if value is not None}
    return tomli_w.dumps(_nest_values(values))
