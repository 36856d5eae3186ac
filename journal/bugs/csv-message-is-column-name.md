# A CSV row whose message was a column's name was taken for a header

- **Found by** an independent tester (a model).
- **Symptom:** Below `date,user,role,type,text`, the row `2024,ana,user,text,date` made every later message "text".
- **Cause:** A row with both column names and another known name counted as the header of a concatenated file.
- **Fix:** If such a header is also a valid row, the file is refused once "user" or "text" recurs in that column.
- **Failed attempt:** Refusing every such row also refused concatenated files that are read correctly.
- **Test:** `test_row_whose_message_is_a_column_name_is_not_taken_for_a_header`.
- **Cost:** Such a concatenation is refused if one of its messages is "text".
- **Limit:** If neither value ever recurs, the file is also a valid concatenation, and is read as one.
