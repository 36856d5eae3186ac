# Word figures split Hindi words, and counted emoji as letters (K54)

- **Found** by an independent tester (a model). `evaluate` scored 49 fragments for 25 Hindi words. A final emoji lowered
  the keystrokes saved from 52.4% to 37.5%, and `suggest` printed emoji and half characters.
- **Cause:** `str.isalnum` is false for combining marks, and every token with a part of a UTF-8 character counted as a
  letter.
- **Fix:** The true text is divided at whole characters, from the tokens' bytes. A predicted partial token has no
  context, so it gets the kind of most characters that it can start. Suggestions are cut to their word, and replaced if
  they have none. An apostrophe that is a token of its own no longer splits a word.
- **Test:** `test_words_are_letters_digits_and_marks`, `test_suggestions_hold_no_symbols_or_partial_characters`.
- **Cost:** Word figures are not comparable with those of earlier releases. A word after which the model predicts an
  apostrophe, or a curly quote's first bytes, counts as completed too far.
