"""Tables in the text format of PostgreSQL, ClickHouse and MySQL."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from splittune.cli import options
from splittune.cli.main import build_parser
from splittune.config.data import DataFileSettings
from splittune.errors import DataError
from splittune.phone.data.reader import clean_message, read_messages

POSTGRESQL = {"\\": "\\\\", "\n": "\\n", "\r": "\\r", "\t": "\\t", "\b": "\\b", "\f": "\\f", "\v": "\\v"}
DIALECTS = {
    "postgresql": ("\t", POSTGRESQL),
    "postgresql-bar": ("|", POSTGRESQL | {"|": "\\|"}),
    "postgresql-comma": (",", POSTGRESQL | {",": "\\,"}),
    "clickhouse": ("\t", POSTGRESQL | {"'": "\\'", "\0": "\\0"}),
    "mysql": ("\t", {"\\": "\\\\", "\n": "\\\n", "\t": "\\\t", "\r": "\\r"}),
}


def read_table(directory, content, backslash_escapes=None):
    path = directory / "export.tsv"
    path.write_text(content, newline="")
    return read_messages(path, DataFileSettings(backslash_escapes=backslash_escapes))


@pytest.mark.parametrize("dialect", DIALECTS)
@given(
    texts=st.lists(st.none() | st.text("an\\N.\"' ,|\t\n\r\b\0é👍", max_size=12), max_size=6),
    line_end=st.sampled_from(["\n", "\r\n"]),
)
def test_export_round_trips(tmp_path_factory, dialect, texts, line_end):
    delimiter, escapes = DIALECTS[dialect]
    texts = [*texts, "last"]
    fields = ["\\N" if text is None else text.translate(str.maketrans(escapes)) for text in texts]
    rows = [("user", "text", "id"), *(("u", field, "1") for field in fields)]
    content = "".join(delimiter.join(row) + line_end for row in rows)
    expected = [message for text in texts if (message := clean_message(text or ""))]
    assert read_table(tmp_path_factory.getbasetemp(), content, True) == {"u": expected}


@pytest.mark.parametrize("delimiter", "\t|")
@pytest.mark.parametrize("text", ["\\N", "milk\\neggs", "C:\\\\", "it\\'s", "a\\\nb"])
def test_escape_sequence_needs_the_option(tmp_path, delimiter, text):
    with pytest.raises(DataError, match=r"export\.tsv, line 3: .*--backslash-escapes"):
        read_table(tmp_path, f"user{delimiter}text\nu{delimiter}hi\nu{delimiter}{text}\n")


def test_other_backslashes_are_text(tmp_path):
    assert read_table(tmp_path, "user\ttext\nu\t\\o/ C:\\News\n") == {"u": ["\\o/ C:\\News"]}
    assert read_table(tmp_path, "user\ttext\nu\tC:\\new\nu\t\\N\n", False) == {"u": ["C:\\new", "\\N"]}


def test_null_in_csv_is_skipped(tmp_path):
    assert read_table(tmp_path, "user,text\nu,\\N\nu,hi\n") == {"u": ["hi"]}


@pytest.mark.parametrize("delimiter", ",;")
def test_escape_sequence_is_text_only_in_a_file_that_has_csv_quoting(tmp_path, delimiter):
    content = "user,text\nu,a\\nb\n".replace(",", delimiter)
    with pytest.raises(DataError, match=r"line 2: .*--backslash-escapes"):
        read_table(tmp_path, content)
    quoted_row = f'v{delimiter}"yes{delimiter} now"\n'
    assert (
        read_table(tmp_path, content + quoted_row)["u"]
        == read_table(tmp_path, content, False)["u"]
        == ["a\\nb"]
    )


@pytest.mark.parametrize("delimiter", "\t|")
def test_wholly_quoted_message_needs_the_option(tmp_path, delimiter):
    content = f'user{delimiter}text\nu{delimiter}"to be"\n'
    with pytest.raises(DataError, match=r"line 2: the quotes .*--backslash-escapes"):
        read_table(tmp_path, content)
    assert [read_table(tmp_path, content, option)["u"] for option in (True, False)] == [
        ['"to be"'],
        ["to be"],
    ]
    assert read_table(tmp_path, content + f'v{delimiter}"5"" long"\n')["u"] == ["to be"]


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("u\ta\\\nb\n\\N\thi\n", "line 4: 'user' is empty"),
        ("u\ta\tb\n", "line 2: the row has 3 fields.*backslash"),
        ("u\ta\\", "line 2: .*ends after a backslash"),
    ],
)
def test_invalid_row_is_named(tmp_path, rows, message):
    with pytest.raises(DataError, match=message):
        read_table(tmp_path, "user\ttext\n" + rows, True)


def test_quoted_csv_is_not_read_as_that_format(tmp_path):
    with pytest.raises(DataError, match="line 1: the header is quoted"):
        read_table(tmp_path, '"user"\t"text"\n"u"\t"hi"\n', True)


def test_end_of_data_marker_is_skipped(tmp_path):
    assert read_table(tmp_path, "user\ttext\nu\thi\n\\.\n", True) == {"u": ["hi"]}


@pytest.mark.parametrize(
    "command",
    ["simulate", "evaluate run", "fleet run --data d --state-dir s", "phone run --data d --state-dir s"],
)
def test_commands_have_the_option(command):
    for flag, expected in (("--backslash-escapes", True), ("--no-backslash-escapes", False)):
        arguments = build_parser().parse_args([*command.split(), flag])
        assert options.read_settings(arguments).data.backslash_escapes is expected
