"""Rewrite the reference in docs/reference/configuration.md from the settings classes and their docstrings."""

import ast
import dataclasses
import inspect
import itertools
import json
import textwrap
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from splittune.cli.options import SETTING_OPTIONS
from splittune.config.loading import Settings

DOCUMENT_PATH = Path(__file__).parents[1] / "docs/reference/configuration.md"
MARKER = "<!-- The rest is written by `make docs` from src/splittune/config/. -->\n"
FLAGS_BY_SETTING = {name: flag for flag, (name, _) in SETTING_OPTIONS.items()}


def read_field_docstrings(settings_class: type) -> dict[str, str]:
    docstrings = {}
    for base in filter(dataclasses.is_dataclass, settings_class.__mro__):
        match ast.parse(textwrap.dedent(inspect.getsource(base))).body:
            case [ast.ClassDef(body=statements)]:
                for pair in itertools.pairwise(statements):
                    match pair:
                        case ast.AnnAssign(target=ast.Name(id=name)), ast.Expr(ast.Constant(str(text))):
                            docstrings[name] = " ".join(text.split())
    return docstrings


def format_default(value: Any) -> str:
    if value is None:
        return "unset"
    return f"`{value:_}`" if type(value) is int and value >= 10_000 else f"`{json.dumps(value)}`"


def format_tables(settings: Any, prefix: str = "") -> Iterator[str]:
    values = {field.name: getattr(settings, field.name) for field in dataclasses.fields(settings)}
    tables = {name: value for name, value in values.items() if dataclasses.is_dataclass(value)}
    docstrings = read_field_docstrings(type(settings))
    yield f"\n### `[{prefix[:-1]}]`\n" if prefix else "\n### Top level\n"
    yield "| Setting | Default | Meaning |\n| --- | --- | --- |"
    for name, value in values.items():
        if name not in tables:
            flag = FLAGS_BY_SETTING.get(prefix + name)
            label = f"`{name}` (`{flag}`)" if flag else f"`{name}`"
            yield f"| {label} | {format_default(value)} | {docstrings[name]} |"
    for name, table in tables.items():
        yield from format_tables(table, f"{prefix}{name}.")


def build_document() -> str:
    introduction = DOCUMENT_PATH.read_text().partition(MARKER)[0]
    return introduction + MARKER + "\n".join(format_tables(Settings())) + "\n"


if __name__ == "__main__":
    DOCUMENT_PATH.write_text(build_document())
