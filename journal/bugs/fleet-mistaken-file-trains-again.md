# After a mistaken file or column, a fleet trained its rows again

- **Found by** a model's review of 72c04c1f.
- **Cause:** A file that lacks a user erases that user's text, and plain strings left no record. So the right file's rows counted as new.
- **Fix:** An empty list keeps the [fingerprints](reused-message-ids.md) of the strings that have all their epochs. If most of them are in the next list, they count as trained.
  The majority keeps chance matches from skipping new text. The assignment also stores the text column, and refuses another without `--replace-users`.
- **Options that lost:** Refusing a file that lacks many users delays a real erasure, and no threshold separates the two. Skipping a returning user's first list loses new rows.
- **Open:** Rows that lacked an epoch are trained from the first again, and so are those of a user who shares a phone.
- **Test:** `test_mistaken_file_or_column_trains_no_row_again`.
