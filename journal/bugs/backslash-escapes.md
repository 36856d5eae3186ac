# A database's tab-separated export was misread

- **Found by** a study by a model. In the text format of PostgreSQL's `COPY`, NULL became the message `\N`, and a line break became `\n`.
- **Cause:** Every table was read as CSV.
- **Fix:** `--backslash-escapes` selects that format, also as ClickHouse and MySQL write it. Without the option or its negation, the first
  such sequence in a tab- or bar-separated file stops the command. A field that is only `\N` is NULL in CSV too.
- **Rejected: guessing.** Programmers' chat has `\n` as text, and the reader streams from pipes, so it cannot look at the whole file first.
- **Limit:** With commas or semicolons, escapes are text unless the option is given. In a database's export without any backslash, a message
  that is wholly enclosed in quotes loses them.
- **Tests:** `tests/phone/test_backslash_format.py`.
