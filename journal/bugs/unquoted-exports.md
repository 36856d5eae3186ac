# Exports without quoting were read as CSV

- **Found by** models as testers, as the rest of [stray quotes](stray-quotes-merge-rows.md) and [backslash escapes](backslash-escapes.md).
- **Symptoms:** Two stray quotes merged the rows of users who had no others. With commas, `\n` stayed text. With tabs, a wholly quoted message lost its quotes.
- **Cause:** Each such row is also valid CSV, and the reader judged rows alone.
- **Fix:** The file decides. A program that writes CSV quotes its header, or sooner or later a field with a separator, a line break or a doubled quote.
  Without any such field, a row with two readings is refused after the last row, so pipes still work.
- **Rejected, by reasoning:** refusing every such row. Large correct exports have messages with a line break and one comma, or with `\n` in code.
- **Limits:** A file with both correct and stray quotes is read as CSV. So is a wholly quoted message in a comma-separated file.
- **Cost:** A small correct file without any quoted field may need `--no-backslash-escapes`.
- **Tests:** `test_stray_quotes_that_enclose_only_rows_of_new_users_are_refused`, `test_escape_sequence_is_text_only_in_a_file_that_has_csv_quoting`,
  `test_wholly_quoted_message_needs_the_option`.
