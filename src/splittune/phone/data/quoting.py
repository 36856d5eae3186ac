"""Decides whether a table's quotes and backslashes are CSV's, or the text of an export without quoting."""

from collections.abc import Sequence


class QuotingEvidence:
    """A row that has both readings is an error, unless another row shows that the file has CSV's quoting."""

    def __init__(self, delimiter: str, *, has_quoted_header: bool) -> None:
        self._delimiter = delimiter
        self._has_quoting = has_quoted_header
        self._error: Exception | None = None

    def record_row(self, fields: Sequence[str], line: str) -> None:
        """Call it for each row that does not enclose other rows. `line` is the row's last line."""
        if not self._has_quoting and '"' in line:
            self._has_quoting = any(self._requires_quotes(field, line) for field in fields)

    def record_ambiguity(self, error: Exception) -> None:
        self._error = self._error or error

    def require_one_reading(self) -> None:
        """Call it after the last row."""
        if self._error and not self._has_quoting:
            raise self._error

    def _requires_quotes(self, field: str, line: str) -> bool:
        is_escaped = '"' in field and '"' + field.replace('"', '""') + '"' in line
        return is_escaped or any(character in field for character in (self._delimiter, "\r", "\n"))
