"""Read users' messages from a JSON Lines or CSV file."""

import csv
import io
import itertools
import json
import random
import re
import unicodedata
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence, Sized
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec

from splittune.config.data import DEFAULT_LOCALE_COLUMN, DataFileSettings
from splittune.errors import DataError, NoMessagesError
from splittune.locales import normalize_locale
from splittune.phone.data import backslash_format
from splittune.phone.data.quoting import QuotingEvidence

MAX_LINE_CHARACTERS = 1 << 24
MAX_HEADER_LINE_COUNT = 50
HELD_OUT_SHARE = 0.1

_PROGRESS_LINE_COUNT = 100_000
_LINE_END = re.compile(r"(?<!\r)\r+\n")
_LOCALE_KEY = re.compile(DEFAULT_LOCALE_COLUMN + r'(?:\s|\\[tnrf]|\\u[0-9a-f]{4})*+"\s*+:')
"""The end of a JSON key that may name the locale's column. In a value, each quote has a backslash."""
_EXPORT_ADVICE = "export it as JSON Lines or CSV"
_BINARY_FORMATS = {
    b"\x1f\x8b": "compressed with gzip; decompress it first",
    b"BZh9": "compressed with bzip2; decompress it first",
    b"\xfd7zXZ": "compressed with xz; decompress it first",
    b"\x28\xb5\x2f\xfd": "compressed with Zstandard; decompress it first",
    b"PK\x03\x04": f"a ZIP archive or a spreadsheet; unpack it, or {_EXPORT_ADVICE}",
    b"\xd0\xcf\x11\xe0": f"an Excel workbook; {_EXPORT_ADVICE}",
    b"PAR1": f"a Parquet file; {_EXPORT_ADVICE}",
    b"ARROW1": f"an Arrow file; {_EXPORT_ADVICE}",
    b"\xff\xff\xff\xff": f"an Arrow stream; {_EXPORT_ADVICE}",
    b"SQLite format 3\0": f"an SQLite database; {_EXPORT_ADVICE}",
}
_AMBIGUOUS_HEADER_CAUSE = (
    "the row may be a message or a header with other columns; "
    "give concatenated files the same columns, or use JSON Lines"
)
_FORMAT_ADVICE = (
    "pass --backslash-escapes for the text format of PostgreSQL, MySQL or ClickHouse, "
    "and otherwise --no-backslash-escapes"
)
_CSV_DELIMITERS = ",;\t|"
_JSON_SUFFIXES = (".jsonl", ".ndjson", ".json")
_JSON_DECODER = json.JSONDecoder(
    # A number keeps its spelling, so that user 7 is user "7" and long IDs lose no digits.
    parse_int=str,
    parse_float=str,
    parse_constant=lambda _: None,
    strict=False,
)

Messages = dict[str, list[str]]
Texts = TypeVar("Texts")
_Record = tuple[int, str, str, str]
"""Line number, user, text and locale."""


class Row(NamedTuple):
    user: str
    text: str
    locale: str
    """Normalized, and empty if the file has none."""


class _LineError(Exception):
    """A cause and its line number. `read_messages` adds the file name."""

    def __init__(self, line_number: int, cause: str) -> None:
        super().__init__(f"line {line_number}: {cause}")


def read_messages(path: Path | str, settings: DataFileSettings) -> Messages:
    """Return each user's messages, both in file order. Blank messages are skipped. Raises DataError."""
    messages: Messages = {}
    for user, text, _ in iterate_rows(Path(path), settings):
        messages.setdefault(user, []).append(text)
    return messages


def iterate_rows(
    path: Path, settings: DataFileSettings, on_progress: Callable[[float], None] = lambda fraction: None
) -> Iterator[Row]:
    """Yield each message that is not blank, with its text cleaned. Raises DataError."""
    has_message = False
    try:
        for line_number, user, text, locale in _parse_records(path, settings, on_progress):
            if not (text := clean_message(text)):
                continue
            if not (user := normalize_user(user)):
                raise _LineError(
                    line_number, f"{settings.user_column!r} is empty; every message needs a user"
                )
            if _exceeds_line_limit(user, text):
                raise _LineError(line_number, f"as JSON, the row exceeds {MAX_LINE_CHARACTERS} characters")
            has_message = True
            yield Row(user, text, locale and normalize_locale(clean_message(locale)))
    except _LineError as error:
        raise DataError(f"{path}, {error}") from None
    except OSError as error:
        raise DataError(f"{path}: cannot read the data file: {error.strerror}") from None
    if not has_message:
        raise NoMessagesError(f"{path}: no usable samples; no row has a non-empty {settings.text_column!r}")


def normalize_user(user: str) -> str:
    return unicodedata.normalize("NFC", clean_message(user).strip())


def clean_message(text: object) -> str:
    """Return `text` as it is trained on, or "" if it is blank.

    Line ends become LF. Lone surrogates (truncated emoji), which tokenizers reject, become U+FFFD.
    """
    if not isinstance(text, str):
        raise DataError(f"a message is of type {type(text).__name__}; every message must be a string")
    if text.isspace():
        return ""
    if "\r" in text:
        text = _LINE_END.sub("\n", text)
    return text if text.isascii() else text.encode("utf-16", "surrogatepass").decode("utf-16", "replace")


def require_two_users(users: Sized) -> None:
    if len(users) < 2:
        raise DataError(
            f"the data has {len(users)} user, so none can be held out for evaluation; "
            "pass --eval-data, or use data with at least 2 users"
        )


def hold_out_users(messages: Mapping[str, Texts], seed: int) -> tuple[dict[str, Texts], dict[str, Texts]]:
    """Split users into (train, held_out). A random tenth of them, and at least one, is held out."""
    require_two_users(messages)
    held_out_count = max(1, round(len(messages) * HELD_OUT_SHARE))
    return split_users(messages, set(random.Random(seed).sample(sorted(messages), held_out_count)))


def split_users(
    messages: Mapping[str, Texts], held_out_users: set[str]
) -> tuple[dict[str, Texts], dict[str, Texts]]:
    return (
        {user: texts for user, texts in messages.items() if user not in held_out_users},
        {user: texts for user, texts in messages.items() if user in held_out_users},
    )


def _exceeds_line_limit(user: str, text: str) -> bool:
    """`simulate` reads the row again as JSON, in which a character takes up to six."""
    if 6 * (len(user) + len(text) + 4) < MAX_LINE_CHARACTERS:
        return False
    return len(msgspec.json.encode({"user": user, "text": text}).decode()) >= MAX_LINE_CHARACTERS


def _read_lines(path: Path, on_progress: Callable[[float], None]) -> Iterator[str]:
    line_number = 1
    with path.open("rb") as binary_file, io.TextIOWrapper(binary_file, "utf-8-sig", newline="") as file:
        for signature, description in _BINARY_FORMATS.items():
            if binary_file.peek().startswith(signature):
                raise DataError(f"{path} is {description}")
        # A pipe has no size.
        size_bytes = path.stat().st_size if binary_file.seekable() else 0
        try:
            while line := file.readline(MAX_LINE_CHARACTERS + 1):
                if len(line) > MAX_LINE_CHARACTERS:
                    raise _LineError(line_number, f"the line exceeds {MAX_LINE_CHARACTERS} characters")
                # Concatenated files have a byte-order mark at the start of a later line.
                yield line.removeprefix("\ufeff")
                if size_bytes and line_number % _PROGRESS_LINE_COUNT == 0:
                    on_progress(binary_file.tell() / size_bytes)
                line_number += 1
        except UnicodeDecodeError as error:
            raise _LineError(
                line_number + error.object.count(b"\n", 0, error.start),
                f"byte 0x{error.object[error.start]:02x} is not valid UTF-8; "
                "the file must be JSON Lines or CSV text, saved as UTF-8",
            ) from None


def _parse_records(
    path: Path, settings: DataFileSettings, on_progress: Callable[[float], None]
) -> Iterator[_Record]:
    lines = _read_lines(path, on_progress)
    first_lines = list(itertools.islice(lines, MAX_HEADER_LINE_COUNT))
    first_text = next((line.strip() for line in first_lines if line.strip()), "")
    if not first_text or first_text.startswith("{") or path.suffix.lower() in _JSON_SUFFIXES:
        return _parse_json_lines(itertools.chain(first_lines, lines), settings)
    return _parse_csv(first_lines, lines, settings)


def _match_column(names: Sequence[str], column: str) -> list[int]:
    """Return the indexes of the names that equal `column`, ignoring case if none equals it exactly."""
    return [index for index, name in enumerate(names) if name == column] or [
        index for index, name in enumerate(names) if name.strip().casefold() == column.strip().casefold()
    ]


def _find_column(names: Sequence[str], parameter: str, column: str, line_number: int) -> int:
    matches = _match_column(names, column)
    if len(matches) > 1:
        raise _LineError(line_number, f"{len(matches)} columns are named {column!r}; rename all but one")
    if not matches:
        found = ", ".join(repr(name[:40]) for name in names[:12]) or "none"
        raise _LineError(
            line_number, f"no column {column!r} (found {found}); add it, or set {parameter} to its name"
        )
    return matches[0]


def _find_columns(names: Sequence[str], settings: DataFileSettings, line_number: int) -> tuple[int, int]:
    """Return the indexes of the user column and the text column."""
    return (
        _find_column(names, "user_column", settings.user_column, line_number),
        _find_column(names, "text_column", settings.text_column, line_number),
    )


def _find_locale_column(names: Sequence[str], settings: DataFileSettings, line_number: int) -> int | None:
    if settings.locale_column == DEFAULT_LOCALE_COLUMN:
        return next(iter(_match_column(names, DEFAULT_LOCALE_COLUMN)), None)
    return _find_column(names, "locale_column", settings.locale_column, line_number)


def _parse_json_lines(lines: Iterable[str], settings: DataFileSettings) -> Iterator[_Record]:
    example = json.dumps({settings.user_column: "u1", settings.text_column: "hello"})
    expected = f"each line must be one JSON object such as {example}"
    column_names = {"user": settings.user_column, "text": settings.text_column}
    fields: list[Any] = [("user", str | int), ("text", str)]
    if settings.locale_column not in column_names.values():
        column_names["locale"] = settings.locale_column
        fields.append(("locale", str, ""))
    decode_regular_row = msgspec.json.Decoder(msgspec.defstruct("Row", fields, rename=column_names)).decode
    is_locale_optional = settings.locale_column == DEFAULT_LOCALE_COLUMN
    for line_number, line in enumerate(lines, start=1):
        # A row with the exact column names and types is decoded ten times as fast.
        try:
            row: Any = decode_regular_row(line)
        except (msgspec.DecodeError, RecursionError):
            pass
        else:
            locale = getattr(row, "locale", "")
            if locale or (is_locale_optional and not _LOCALE_KEY.search(line.casefold())):
                yield line_number, str(row.user), row.text, locale
                continue
        content = line.strip()
        if not content:
            continue
        if content.startswith("["):
            raise _LineError(line_number, f"found a JSON array, not JSON Lines; {expected}")
        try:
            record = _JSON_DECODER.decode(content)
        except json.JSONDecodeError as error:
            cause = f"invalid JSON ({error.msg}: character {error.pos + 1})"
            raise _LineError(line_number, f"{cause}; {expected}") from None
        except RecursionError:
            raise _LineError(line_number, f"JSON is nested too deeply; {expected}") from None
        if not isinstance(record, dict):
            raise _LineError(line_number, f"the value is not an object; {expected}")
        names = list(record)
        user, text = (
            _get_string(record, names[index], line_number)
            for index in _find_columns(names, settings, line_number)
        )
        locale_index = _find_locale_column(names, settings, line_number)
        locale = "" if locale_index is None else _get_string(record, names[locale_index], line_number)
        yield line_number, user, text, locale


def _get_string(record: dict[str, object], name: str, line_number: int) -> str:
    value = record[name]
    if value is None or isinstance(value, str):
        return value or ""
    raise _LineError(line_number, f"{name!r} is a {type(value).__name__}; it must be a string or a number")


def _count_columns(names: Sequence[str], settings: DataFileSettings) -> int:
    """Return how many of the user column and the text column are among `names`."""
    columns = {settings.user_column.strip().casefold(), settings.text_column.strip().casefold()}
    return len(columns.intersection(name.strip().casefold() for name in names))


def _find_header(lines: Sequence[str], settings: DataFileSettings) -> tuple[int, str, list[str]]:
    """Return the index, delimiter and fields of the first line that names the most of the two columns."""
    candidates = [
        (index, delimiter, next(csv.reader([line], delimiter=delimiter, skipinitialspace=True)))
        for index, line in enumerate(lines)
        if line.strip()
        for delimiter in _CSV_DELIMITERS
    ]
    header = max(candidates, key=lambda header: _count_columns(header[2], settings))
    for candidate in candidates:
        index, delimiter, fields = candidate
        has_same_shape = delimiter == header[1] and len(fields) == len(header[2]) > 2
        is_table_row = has_same_shape and all(field.strip() for field in fields[1:])
        if index < header[0] and is_table_row and _count_columns(fields, settings):
            # This is the header, which lacks a column. The later line is a row that holds both names.
            return candidate
    return header


class _CsvLayout:
    """The columns that one header line defines for the rows below it."""

    def __init__(
        self, header: list[str], delimiter: str, settings: DataFileSettings, line_number: int
    ) -> None:
        self.user_index, self.text_index = _find_columns(header, settings, line_number)
        self._locale_index = _find_locale_column(header, settings, line_number)
        self._header = header
        self._delimiter = delimiter
        self._field_count = len(header)
        self._named_field_count = max(index for index, name in enumerate(header) if name.strip()) + 1
        self._settings = settings
        self._names = {name.strip().casefold() for name in header}
        self._header_like_rows: dict[tuple[str, ...], int] = {}
        """Up to two different rows that hold both column names, with their line numbers."""
        self._guessed_line_number = 0
        """Of this layout's header, if that is also a valid row of the previous layout."""
        self._has_later_row = False
        self._possible_header_line = self._last_line_number = 0
        self._users: dict[str, int] = {}
        """The line number of each user's first row."""
        self._enclosed_user_errors: dict[str, _LineError] = {}

    def get_locale(self, fields: list[str]) -> str:
        index = self._locale_index
        return "" if index is None or index >= len(fields) else fields[index]

    def is_header(self, fields: list[str], line_number: int) -> bool:
        """Return whether the row is a further header. A data row may also hold both column names."""
        if self._guessed_line_number and fields != self._header:
            # A role or a type recurs in its column, and a column's name does not.
            for index in (self.user_index, self.text_index):
                if fields[index : index + 1] == [self._header[index]]:
                    raise _LineError(self._guessed_line_number, _AMBIGUOUS_HEADER_CAUSE)
        if _count_columns(fields, self._settings) < 2:
            return False
        indexes = (self.user_index, self.text_index)
        has_columns = max(indexes) < len(fields)
        if has_columns and all(fields[index].strip().casefold() in self._names for index in indexes):
            return True
        ignored = [field for index, field in enumerate(fields[: self._field_count]) if index not in indexes]
        if _count_columns(ignored, self._settings) == 2:
            is_first = (
                has_columns and not self._header_like_rows and fields[self.user_index] not in self._users
            )
            other_names = self._names - {"", *(self._header[index].strip().casefold() for index in indexes)}
            if is_first and any(fields[index].strip().casefold() in other_names for index in indexes):
                return True
            if has_columns and len(self._header_like_rows) < 2:
                self._header_like_rows.setdefault(tuple(fields), line_number)
            return False
        if not has_columns or len(fields) > self._field_count:
            return True
        raise _LineError(line_number, _AMBIGUOUS_HEADER_CAUSE)

    def build_next_layout(self, header: list[str], line_number: int) -> "_CsvLayout":
        layout = _CsvLayout(header, self._delimiter, self._settings, line_number)
        if len(header) == self._field_count and header[self.user_index].strip().casefold() not in self._names:
            layout._guessed_line_number = line_number
        return layout

    def record_row(self, fields: list[str], line_number: int) -> None:
        if error := self._enclosed_user_errors.get(fields[self.user_index]):
            raise error
        self._track_possible_header(fields, line_number)
        if not self._header_like_rows or tuple(fields) not in self._header_like_rows:
            self._users.setdefault(fields[self.user_index], line_number)
            self._has_later_row = bool(self._header_like_rows)

    def _track_possible_header(self, fields: list[str], line_number: int) -> None:
        """The last row with both names may be a header if no user from it on has an earlier row."""
        if not self._header_like_rows:
            return
        first_line_number = self._users.get(fields[self.user_index], line_number)
        if _count_columns(fields, self._settings) == 2:
            self._possible_header_line = line_number if first_line_number == line_number else 0
        elif first_line_number <= self._possible_header_line:
            self._possible_header_line = 0
        self._last_line_number = line_number

    def require_unambiguous_rows(self, *, precedes_header: bool = False) -> None:
        """Call it after the last row. A lone row with both names and an unknown user may be a header."""
        if 0 < self._possible_header_line < self._last_line_number:
            raise _LineError(self._possible_header_line, _AMBIGUOUS_HEADER_CAUSE)
        if len(self._header_like_rows) == 1 and (self._has_later_row or precedes_header):
            [(fields, line_number)] = self._header_like_rows.items()
            if fields[self.user_index] not in self._users:
                raise _LineError(line_number, _AMBIGUOUS_HEADER_CAUSE)

    def check_enclosed_rows(self, fields: list[str], error: _LineError) -> bool:
        """Return whether a record of several lines may be several rows between two stray quotes.

        Raise `error` if that is likely. If only a later row's user is evidence of it, `record_row` raises.
        """
        lines = re.split(r"[\r\n]+", self._delimiter.join(fields))
        rows = [line.split(self._delimiter) for line in lines if line.strip()]
        if len(rows) < 2 or any(len(row) != self._field_count for row in rows):
            return False
        if self._delimiter == "\t":
            if all(row[self.user_index].strip() for row in rows):
                raise error
            return False
        # Commas are common in messages, so those need further evidence.
        users = [row[self.user_index] for row in rows[1:] if not any(field.startswith(" ") for field in row)]
        for user in users:
            if user in self._users:
                raise error
            self._enclosed_user_errors.setdefault(user, error)
        has_numeric_id = rows[0][self.user_index].isdigit()
        return sum(user.isdigit() == has_numeric_id for user in users) == len(rows) - 1

    def find_ambiguity(self, fields: list[str], line: str) -> str | None:
        """Return why the row's text may not be the whole message. `line` is the row's last line."""
        if not max(self.user_index, self.text_index) < len(fields) <= self._field_count or any(
            fields[self._named_field_count :]
        ):
            return f"the row has {len(fields)} fields and the header has {self._named_field_count}"
        text = fields[self.text_index]
        delimiter = self._delimiter
        if text.lstrip().startswith('"') and text[0] == " " and delimiter + text in line:
            return "a space precedes the text's opening quote"
        next_field = "".join(fields[self.text_index + 1 : self.text_index + 2])
        if next_field.startswith(" ") and next_field.strip() and text + delimiter + next_field in line:
            return f"the text seems to continue in the next field, {next_field[:40]!r}"
        return None


def _parse_csv(first_lines: list[str], lines: Iterable[str], settings: DataFileSettings) -> Iterator[_Record]:
    csv.field_size_limit(max(csv.field_size_limit(), MAX_LINE_CHARACTERS))
    header_index, delimiter, header = _find_header(first_lines, settings)
    layout = _CsvLayout(header, delimiter, settings, header_index + 1)
    evidence = QuotingEvidence(delimiter, has_quoted_header='"' in first_lines[header_index])
    last_line = ""
    last_line_number = header_index + 1
    is_escaped = bool(settings.backslash_escapes)
    may_be_escaped = settings.backslash_escapes is None and delimiter in "\t|"
    null_field = backslash_format.NULL_FIELD if settings.backslash_escapes is None else None

    def iterate_lines() -> Iterator[str]:
        nonlocal last_line, last_line_number
        for line in itertools.chain(first_lines[header_index + 1 :], lines):
            last_line, last_line_number = line, last_line_number + 1
            if settings.backslash_escapes is None and (escape := backslash_format.find_escape(line)):
                error = _LineError(
                    last_line_number,
                    f"{escape.rstrip()} may be text or an escape sequence; {_FORMAT_ADVICE}",
                )
                if may_be_escaped:
                    raise error
                if escape != backslash_format.NULL_FIELD:
                    evidence.record_ambiguity(error)
            yield line

    rows: Iterator[list[str]]
    if is_escaped:
        if first_lines[header_index].startswith('"'):
            raise _LineError(header_index + 1, "the header is quoted, as in CSV; omit --backslash-escapes")
        rows = backslash_format.parse_rows(iterate_lines(), delimiter, MAX_LINE_CHARACTERS)
        quoting_rule = f"put a backslash before each {delimiter!r}, line break and backslash in a text"
    else:
        skips_space = f"{delimiter} " in first_lines[header_index]
        rows = csv.reader(iterate_lines(), delimiter=delimiter, skipinitialspace=skips_space, strict=True)
        quoting_rule = (
            f'enclose a text that contains {delimiter!r}, a quote or a line break in "", with " doubled'
        )
        if may_be_escaped:
            quoting_rule += " (a database's text format, which has no quoting, needs --backslash-escapes)"
    line_number = header_index + 2
    try:
        for fields in rows:
            if null_field in fields:
                # ClickHouse and MySQL write NULL so in their CSV too.
                fields[:] = ["" if field == null_field else field for field in fields]
            if layout.is_header(fields, line_number):
                # Concatenated files repeat the header, possibly with other columns or in another order.
                layout.require_unambiguous_rows(precedes_header=True)
                layout = layout.build_next_layout(fields, line_number)
            elif any(field.strip() for field in fields):
                if cause := layout.find_ambiguity(fields, "" if is_escaped else last_line):
                    raise _LineError(line_number, f"{cause}; {quoting_rule}")
                layout.record_row(fields, line_number)
                encloses_rows = False
                if last_line_number > line_number and not is_escaped:
                    quote_error = _LineError(
                        line_number,
                        f"a quote that closes in line {last_line_number} encloses lines that look like rows; "
                        f"{quoting_rule}, or use JSON Lines",
                    )
                    if encloses_rows := layout.check_enclosed_rows(fields, quote_error):
                        evidence.record_ambiguity(quote_error)
                elif may_be_escaped and (text := fields[layout.text_index]) and f'"{text}"' in last_line:
                    cause = f"the quotes around the text may be part of it; {_FORMAT_ADVICE}"
                    evidence.record_ambiguity(_LineError(line_number, cause))
                if not encloses_rows:
                    evidence.record_row(fields, last_line)
                yield (
                    line_number,
                    fields[layout.user_index],
                    fields[layout.text_index],
                    layout.get_locale(fields),
                )
            line_number = last_line_number + 1
        layout.require_unambiguous_rows()
        evidence.require_one_reading()
    except csv.Error as error:
        raise _LineError(line_number, f"invalid CSV ({error}); {quoting_rule}") from None
