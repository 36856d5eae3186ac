# A CSV data row was read as a header

**Found by** two independent testers (models). With the columns `user,role,type,text`, a run trained on 135 samples of
2 phones instead of 480 of 8, with no warning.

**Cause.** Any row that held both column names, such as `u1,user,text,hello`, counted as the header of a concatenated file.

**Fix.** A row is a header if its user and text fields are names of the current header. It is a message if its ignored
columns hold both names. Otherwise it is a header if it has the wrong width for a message, and is refused if it may be either.

**Rejected.** Deciding by width first: a message with an unquoted comma would become a header.

**Cost.** Concatenated files of equal width with different column names may now be refused. The fix misread a further header that puts both
names in formerly ignored columns: see bug-csv-header-in-ignored-columns.md.

**Test.** `test_data_row_that_holds_both_column_names_is_no_header` in `tests/phone/test_data_file.py`.
