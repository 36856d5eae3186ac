"""The text format of PostgreSQL's COPY, ClickHouse's TabSeparated and MySQL's INTO OUTFILE."""

import csv
import re
from collections.abc import Iterable, Iterator

NULL_FIELD = "\\N"
_CONTROL_CHARACTERS = {"0": "\0", "a": "\a", "b": "\b", "f": "\f", "n": "\n", "r": "\r", "t": "\t", "v": "\v"}
_END_OF_DATA = "\\."
_ESCAPE = re.compile(r"\\(.)", re.DOTALL)
_EXPORTED_ESCAPE = re.compile(r"\\(?:[0bfnrtv\\'|\t\r\n]|N(?=[\t|\r\n]|$))")


def find_escape(line: str) -> str | None:
    """Return the first sequence in `line` that one of those databases writes."""
    match = _EXPORTED_ESCAPE.search(line)
    return match[0] if match else None


def parse_rows(lines: Iterable[str], delimiter: str, max_row_characters: int) -> Iterator[list[str]]:
    """Yield each row's fields. NULL is an empty field, and quotes are text. Raises csv.Error."""
    field_pattern = re.compile(rf"((?:[^\\{re.escape(delimiter)}]|\\.)*+){re.escape(delimiter)}", re.DOTALL)
    parts: list[str] = []
    character_count = 0
    for line in lines:
        content = line.rstrip("\r\n")
        character_count += len(line)
        if character_count > max_row_characters:
            raise csv.Error(f"the row exceeds {max_row_characters} characters")
        # MySQL writes a line break in a value as a backslash and that line break.
        if (len(content) - len(content.rstrip("\\"))) % 2:
            parts.append(content + "\n")
            continue
        row = "".join(parts) + content
        parts, character_count = [], 0
        yield [] if row == _END_OF_DATA else list(map(_decode_field, field_pattern.findall(row + delimiter)))
    if parts:
        raise csv.Error("the file ends after a backslash")


def _decode_field(field: str) -> str:
    if field == NULL_FIELD:
        return ""
    return _ESCAPE.sub(lambda match: _CONTROL_CHARACTERS.get(match[1], match[1]), field)
