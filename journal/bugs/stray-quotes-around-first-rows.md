# Stray quotes around a user's first rows merged them into another user's message

- **Found by** a developer (a model), as a limit of [the first fix](stray-quotes-merge-rows.md).
- **Symptom:** In a comma-separated file sorted by user, a quote in one user's last row took in the next user's first rows.
- **Cause:** Only users of earlier rows counted as evidence that an enclosed line is a row.
- **Fix:** Users of later rows under the same header count too.
- **Rejected:** Needing no known user would refuse a correct file for any message whose second line is like `ok,see you`.
- **Test:** `test_stray_quotes_that_enclose_the_first_rows_of_a_user_are_refused`.
- **Cost:** A correctly quoted message whose lines look like a later user's rows needs JSON Lines.
- **Open:** If no enclosed user has another row, the rows are still one message: `test_stray_quotes_that_enclose_only_rows_of_new_users_are_refused`.
  No reader can fix it: that test's bytes are what `csv.writer` writes for one message of three lines, which `test_csv_round_trip` requires to be read as such.
