import bz2
import csv
import gzip
import io
import json
import lzma
import unicodedata

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from splittune.config.data import DataFileSettings
from splittune.errors import ConfigurationError, DataError
from splittune.example import HELD_OUT_PATH, TRAIN_PATH
from splittune.phone.data import reader as data_file
from splittune.phone.data.reader import clean_message, hold_out_users, iterate_rows, read_messages

EXPECTED = {"7": ["hi, you", "ça va 😀"], "b": ["你好"]}
JSON_LINES = '{"user":7,"text":"hi, you"}\n{"user":"b","text":"你好"}\n{"user":"7","text":"ça va 😀"}\n'
CSV = 'user,text\n7,"hi, you"\nb,你好\n7,ça va 😀\n'
seeded = settings(derandomize=True, database=None, deadline=None, max_examples=200)


@pytest.fixture(scope="module")
def read_content(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")

    def write_and_read(name, content, **columns):
        (directory / name).write_bytes(content.encode() if isinstance(content, str) else content)
        return read_messages(directory / name, DataFileSettings(**columns))

    return write_and_read


@pytest.mark.parametrize(("name", "content"), [("a.jsonl", JSON_LINES), ("a.csv", CSV)])
@pytest.mark.parametrize(
    "transform",
    [
        lambda content: content,
        lambda content: "\ufeff" + content,
        lambda content: content.replace("\n", "\r\n"),
        lambda content: content.replace("\n", "\r"),
        lambda content: "\n" + content.replace("\n", "\n \n\n"),
        lambda content: content.rstrip(),
        lambda content: content.replace("user", "USER").replace("text", "Text "),
    ],
)
def test_saved_variants_equal_the_clean_file(read_content, name, content, transform):
    assert read_content(name, transform(content)) == EXPECTED
    assert read_content("no_suffix", transform(content)) == EXPECTED


@pytest.mark.parametrize(
    "content",
    [
        "user;text\n7;hi, you\nb;你好\n7;ça va 😀\n",
        "text\tuser\nhi, you\t7\n你好\tb\nça va 😀\t7\n",
        "sep=;\nuser;text\n7;hi, you\nb;你好\n7;ça va 😀\n",
        "Exported messages,\n,\n" + CSV + ",\n,\n",
        'user, text\n7, "hi, you"\nb, 你好\n7, ça va 😀\n',
        ',user,text,\n0,7,"hi, you",\n1,b,你好,\n2,7,ça va 😀,\n',
        CSV.replace("b,", "\ufeffuser,text\nb,"),
        CSV + "c,\nc,  \n",
        CSV.replace("b,", "User,Text\nb,"),
        'user,text\n7,"hi, you"\ntime,text,user\n1,你好,b\n2,ça va 😀,7\n',
    ],
)
def test_spreadsheet_variants_equal_the_clean_file(read_content, content):
    assert read_content("a.csv", content) == EXPECTED


def test_data_row_that_holds_both_column_names_is_no_header(read_content):
    content = "user,role,type,text\na,user,text,hello\nb,bot,reply,hi\na,user,text,text\n"
    assert read_content("a.csv", content) == {"a": ["hello", "text"], "b": ["hi"]}
    assert read_content("a.csv", content + "role,user,text,type\nuser,c,yes,text\n")["c"] == ["yes"]
    with pytest.raises(DataError, match="line 5: the row has 5 fields"):
        read_content("a.csv", content + "a,user,text,hi,you\n")
    with pytest.raises(DataError, match="line 3: the row may be a message or a header"):
        read_content("a.csv", "user,type,text\na,text,hi\na,text,user\nb,text,hi\n")


def test_data_row_does_not_replace_a_header_that_lacks_a_column(read_content):
    with pytest.raises(DataError, match="line 1: no column 'text'"):
        read_content("a.csv", "user,role,type,content\na,user,text,hello\nb,bot,text,hi\n")


def test_further_header_in_formerly_ignored_columns_is_no_message(read_content):
    first = "user,text,date,lang\na,hi,2024,en\n"
    for second in ("id,date,user,text\n1,2025,b,yes\n", "id,date,user,text,lang\n1,2025,b,yes,en\n"):
        assert read_content("a.csv", first + second) == {"a": ["hi"], "b": ["yes"]}
    with pytest.raises(DataError, match="line 3: the row may be a message or a header"):
        read_content("a.csv", first + "id,year,user,text\n1,2025,b,yes\n")


def test_row_whose_message_is_a_column_name_is_not_taken_for_a_header(read_content):
    rows = "date,user,role,type,text\n2024,ana,user,text,date\n2024,bob,bot,text,hi\n"
    for later_row in ("", "2025,ana,user,text,bye\n"):
        with pytest.raises(DataError, match="line 2: the row may be a message or a header"):
            read_content("a.csv", rows + later_row)


def test_further_header_below_rows_that_hold_both_names_is_refused(read_content):
    chat = "user,role,type,text\na,user,text,hi\nbot,bot,text,hello\nb,user,text,hey\n"
    assert read_content("a.csv", chat + "bot,bot,text,bye\n")["b"] == ["hey"]
    with pytest.raises(DataError, match="line 5: the row may be a message or a header"):
        read_content("a.csv", chat + "id,user,text,date\n1,c,yes,2025\n")


def test_further_header_whose_rows_look_like_headers_is_refused(read_content):
    with pytest.raises(DataError, match="line 3: the row may be a message or a header"):
        read_content("a.csv", "user,id,date,text\na,7,2024,hi\ntype,user,text,role\ntext,b,yes,user\n")


def test_stray_quotes_that_enclose_the_first_rows_of_a_user_are_refused(read_content):
    with pytest.raises(DataError, match="line 2: a quote that closes in line 4"):
        read_content("a.csv", 'user,text\na,"hi\nb,see you\nb,it is 5"\nb,bye\n')


def test_stray_quotes_that_enclose_other_rows_are_refused(read_content):
    with pytest.raises(DataError, match="line 2"):
        read_content("a.tsv", 'user\ttext\na\t"hi\nb\tsee you\nc\tit is 5"\n')
    with pytest.raises(DataError, match="line 3: a quote that closes in line 4"):
        read_content("a.csv", 'user,text,time\nb,hi,1\na,"hi,2\nb,it is 5",3\n')


@pytest.mark.parametrize(
    ("delimiter", "text"), [(",", "hi\na, see you"), (",", "1\n2,5"), ("\t", "if x:\n\ty")]
)
def test_message_with_line_breaks_and_delimiters_is_one_row(read_content, delimiter, text):
    assert read_content("a.csv", f'user{delimiter}text\na{delimiter}"{text}"\n') == {"a": [text]}


def test_columns_are_selectable(read_content):
    columns = {"user_column": "author", "text_column": "body"}
    assert read_content("a.csv", "text,body,author\nx,hi,a\n", **columns) == {"a": ["hi"]}
    assert read_content("a.jsonl", '{"text":1,"body":"hi","author":"a"}', **columns) == {"a": ["hi"]}
    with pytest.raises(ConfigurationError, match="user_column"):
        DataFileSettings(user_column="Text")


@pytest.mark.parametrize(
    ("literal", "expected"),
    [
        (r'"cut \ud83d"', ["cut \ufffd"]),
        (r'"\ud83d\ude00"', ["😀"]),
        ('"a\u2028b\x85c"', ["a\u2028b\x85c"]),
        (r'"a\r\nb"', ["a\nb"]),
        ("1.50", ["1.50"]),
        ("null", None),
        ("NaN", None),
        ('" "', None),
    ],
)
def test_unusual_text_values(read_content, literal, expected):
    assert read_content("a.jsonl", JSON_LINES + f'{{"user":"c","text":{literal}}}').get("c") == expected


def test_canonically_equivalent_user_ids_are_one_user(read_content):
    content = "user,text\nZo\u00eb,hi\nZoe\u0308,cafe\u0301\n"
    assert read_content("a.csv", content) == {"Zo\u00eb": ["hi", "cafe\u0301"]}


def test_odd_user_ids_stay_distinct(read_content):
    users = ["007", "7", "../x", "A", "a", "12345678901234567890123", "12345678901234567890124", "😀"]
    assert list(read_content("a.csv", "user,text\n" + "".join(f"{user},hi\n" for user in users))) == users


def test_very_long_message_is_read_up_to_the_limit(read_content, monkeypatch):
    text = "word " * 100_000
    assert read_content("a.csv", f"user,text\na,{text}\n") == {"a": [text]}
    monkeypatch.setattr(data_file, "MAX_LINE_CHARACTERS", 1000)
    with pytest.raises(DataError, match="line 2: the line exceeds 1000"):
        read_content("a.csv", f"user,text\na,{text}\n")
    with pytest.raises(DataError, match="line 2: as JSON, the row exceeds 1000"):
        read_content("a.csv", 'user,text\na,"' + "x\n" * 400 + '"')


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.jsonl", JSON_LINES + '\n{"user": "a", "te', "line 5: invalid JSON"),
        ("a.jsonl", JSON_LINES + "1", "line 4: the value is not an object"),
        ("a.json", "[\n" + JSON_LINES, "line 1: found a JSON array"),
        ("a.jsonl", '{"a":' * 100_000, "line 1: JSON is nested too deeply"),
        ("a.jsonl", '{"user": "a", "body": "x"}', "line 1: no column 'text'.*'body'.*text_column"),
        ("a.jsonl", '{"user": "a", "text": ["x"]}', "line 1: 'text' is a list"),
        ("a.jsonl", '{"user": null, "text": "x"}', "line 1: 'user' is empty"),
        ("a.jsonl", JSON_LINES.encode() * 500 + b'{"text": "\xe9"}', "line 1501: byte 0xe9 .* UTF-8"),
        ("a.jsonl", "", "no usable samples"),
        ("a.csv", CSV.encode("utf-16"), "line 1: .*UTF-8"),
        ("a.csv", "user,text\n", "no usable samples"),
        ("a.csv", "title\nname;text\na;b\n", "line 2: no column 'user'.*'name'.*user_column"),
        ("a.csv", "user,text,text\na,b,c\n", "line 1: 2 columns are named 'text'"),
        ("a.csv", 'user,text\na,"b\nc"\na,hi, you\n', "line 4: the row has 3 fields"),
        ("a.csv", "user,text,time\na,hi\na,hi, you,5\n", "line 3: the row has 4 fields"),
        ("a.csv", "user,text,note\na,omw,ok,\n", "line 2: the row has 4 fields"),
        ("a.csv", 'user,text,note\na, "omw, ok",\n', "line 2: the row has 4 fields"),
        ("a.csv", "user,text,note\na,omw, ok\n", "line 2: the text seems to continue"),
        ("a.csv", 'user,text\na, "omw"\n', "line 2: a space precedes"),
        ("a.jsonl", gzip.compress(JSON_LINES.encode(), mtime=0), "compressed with gzip"),
        ("a.jsonl", bz2.compress(JSON_LINES.encode()), "compressed with bzip2"),
        ("a.csv", lzma.compress(CSV.encode()), "compressed with xz"),
        ("a.parquet", b"PAR1\x15\x04\x15\xc0", "a Parquet file"),
        ("a.xlsx", b"PK\x03\x04\x14\x00", "a spreadsheet"),
        ("a.csv", CSV + "a\n", "line 5: the row has 1 fields"),
        ("a.csv", CSV + 'a,"unclosed\nb,hi\n', "line 5: invalid CSV"),
    ],
    ids=lambda value: repr(value[:30]),
)
def test_error_names_the_file_line_and_cause(read_content, name, content, message):
    with pytest.raises(DataError, match=f"{name}.*{message}"):
        read_content(name, content)


def test_missing_file_is_named(tmp_path):
    with pytest.raises(DataError, match=r"absent\.csv.*No such file"):
        read_messages(tmp_path / "absent.csv", DataFileSettings())


users = st.text(min_size=1, max_size=5).filter(
    lambda user: user == unicodedata.normalize("NFC", user.strip()) and "\ufeff" not in user
)
texts = st.text(st.sampled_from(',;|\t"\n\\{ ') | st.characters(codec="utf-8", exclude_characters="\r\ufeff"))
rows = st.lists(st.tuples(users, texts.filter(str.strip)), min_size=1, max_size=8)


def group_rows(rows):
    return {user: [text for author, text in rows if author == user] for user, _ in rows}


@seeded
@given(rows, st.booleans())
def test_json_lines_round_trip(read_content, rows, ensure_ascii):
    lines = [json.dumps({"user": user, "text": text}, ensure_ascii=ensure_ascii) for user, text in rows]
    assert read_content("a.jsonl", "\n".join(lines)) == group_rows(rows)


@seeded
@given(rows, st.sampled_from(",;\t|"), st.sampled_from([csv.QUOTE_MINIMAL, csv.QUOTE_ALL]))
@example([("a", "x\nuser;text\ny")], ",", csv.QUOTE_MINIMAL)
def test_csv_round_trip(read_content, rows, delimiter, quoting):
    buffer = io.StringIO()
    csv.writer(buffer, delimiter=delimiter, quoting=quoting).writerows([("user", "text"), *rows])
    assert read_content("a.csv", buffer.getvalue(), backslash_escapes=False) == group_rows(rows)


@seeded
@given(st.sampled_from([JSON_LINES, CSV]), st.integers(0, 110), st.binary(max_size=6), st.integers(0, 6))
def test_corrupt_file_gives_messages_or_a_data_error(read_content, content, offset, inserted, deleted_count):
    corrupt = content.encode()[:offset] + inserted + content.encode()[offset + deleted_count :]
    try:
        messages = read_content("corrupt", corrupt)
    except DataError as error:
        assert "corrupt" in str(error)
    else:
        assert all(user and all(text.encode().strip() for text in texts) for user, texts in messages.items())


@seeded
@given(st.text(st.sampled_from("\r\n a\ud83d\ude00") | st.characters()))
def test_cleaned_message_is_encodable_and_stays_unchanged(text):
    cleaned = clean_message(text)
    assert clean_message(cleaned.encode().decode()) == cleaned
    assert bool(cleaned) == bool(text.strip())


def test_message_that_is_not_a_string_is_refused():
    with pytest.raises(DataError, match="bytes"):
        clean_message(b"hi")


@pytest.mark.parametrize(("user_count", "expected_count"), [(2, 1), (9, 1), (100, 10)])
def test_hold_out_partitions_users_regardless_of_file_order(user_count, expected_count):
    messages = {f"u{index}": [str(index)] for index in range(user_count)}
    train, held_out = hold_out_users(messages, seed=1)
    assert (len(train), len(held_out)) == (user_count - expected_count, expected_count)
    assert train | held_out == messages
    assert hold_out_users(dict(reversed(messages.items())), seed=1) == (train, held_out)


def test_hold_out_needs_two_users():
    with pytest.raises(DataError, match="--eval-data"):
        hold_out_users({"a": ["hi"]}, seed=0)


def test_bundled_example_has_disjoint_users():
    train, held_out = (read_messages(path, DataFileSettings()) for path in (TRAIN_PATH, HELD_OUT_PATH))
    assert (len(train), len(held_out)) == (8, 2)
    assert not train.keys() & held_out.keys()


def test_stray_quotes_that_enclose_only_rows_of_new_users_are_refused(read_content):
    with pytest.raises(DataError, match="line 2"):
        read_content("a.csv", 'user,text\na,"hi\nb,see you\nc,it is 5"\n')


@pytest.mark.parametrize("quoted_text", ['"yes, now"', '"a ""b"""', '"two\nlines"'])
def test_message_that_looks_like_rows_is_read_if_another_row_needs_its_quotes(read_content, quoted_text):
    messages = read_content("a.csv", f'user,text\na,"hi\nwell,maybe"\nb,{quoted_text}\n')
    assert messages["a"] == ["hi\nwell,maybe"]


@pytest.mark.parametrize(
    ("name", "content", "column"),
    [
        ("a.jsonl", '{"user":"a","text":"x","locale":"pt_BR"}\n{"user":"a","text":"a locale"}', "locale"),
        (
            "a.jsonl",
            '{"user":"a","text":"x","Locale":" PT-br"}\n{"user":"a","text":"y","locale":null}',
            "locale",
        ),
        ("a.jsonl", '{"user":"a","text":"x","lang":"pt-BR"}\n{"user":"a","text":"y","lang":""}', "lang"),
        (
            "a.jsonl",
            '{"user":"a","text":"x","LOCALE\\t" : "pt_BR"}\n{"user":"a","text":"\\"locale\\": \\"de\\""}',
            "locale",
        ),
        ("a.csv", "user;text; Locale\r\na;x;pt_BR\r\na;y\r\n", "locale"),
        ("a.csv", "lang,user,text\npt-BR,a,x\nuser,text,lang\na,y,\n", "lang"),
    ],
)
def test_locale_column_is_normalized(tmp_path, name, content, column):
    (tmp_path / name).write_text(content)
    rows = iterate_rows(tmp_path / name, DataFileSettings(locale_column=column))
    assert [row.locale for row in rows] == ["pt-br", ""]


@pytest.mark.parametrize(("name", "content"), [("a.jsonl", JSON_LINES), ("a.csv", CSV)])
def test_named_locale_column_is_required(read_content, name, content):
    with pytest.raises(DataError, match=r"no column 'lang'.*locale_column"):
        read_content(name, content, locale_column="lang")
