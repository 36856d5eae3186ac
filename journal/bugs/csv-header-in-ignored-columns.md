# CSV headers and rows were still confused after the first fix (K37)

- **Found** by an independent tester (a model). A file whose header lacked the text column was read with a data row as
  its header. The first fix also made a further header `id,date,user,text` below `user,text,date,lang` a message, so
  that dates were trained on.
- **Cause:** The first header was the line that named the most columns. Any row with both names in ignored columns was a
  message.
- **Fix:** An earlier full row of the same width that names one column is the header. The first row with both names in
  ignored columns is a header if its user is new and its user or text field names another column. If it stays the only
  such row, and its user has no other message, the file is refused.
- **Second fix:** a header below a chat export's rows still hid among them. The last row with both names is now refused too,
  if other rows follow and no user from it on has an earlier row.
- **Third fix:** such a row is also refused if a header follows it, since that header may be its first data row.
- **Test:** `test_data_row_does_not_replace_a_header_that_lacks_a_column`,
  `test_further_header_in_formerly_ignored_columns_is_no_message`.
- **Cost:** A file with exactly one message of that form, from a user without others, needs JSON Lines.
