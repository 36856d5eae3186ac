# Two stray quotes merged users' rows (N2)

- **Found** by an independent tester (a model). In a TSV file without quoting, a message that starts with a quote took
  in all rows up to a message that ends with one.
- **Cause:** That is valid CSV for one message of several lines.
- **Fix:** A record of several lines is refused as ambiguous if each line has the header's number of fields. Commas are
  common in real messages of several lines, so for separators other than a tab one line must also name a known user,
  without a space after the separator.
- **Test:** `test_stray_quotes_that_enclose_other_rows_are_refused`.
- **Cost:** A correctly quoted message that looks like rows needs JSON Lines. In a comma-separated file, stray quotes
  around only users [without other rows](stray-quotes-around-first-rows.md) cannot be told from a message, and are read as one.
