# New messages under reused IDs were never trained, and were reported as trained

- **Found by** a model's review of 72c04c1f.
- **Symptom:** An app passed SQLite's rowids. After the user cleared the history, 30 new messages had no step, and `untrained_message_indexes` was empty.
- **Cause:** A sent ID counted as trained for good, and the phone kept no evidence about its text.
- **Fix:** An ID keeps a fingerprint of three bytes: the text's length, and digests of its first and last 10 characters with all digits masked. If a list lacks the ID, and it returns with another
  start and another end, it is a new message. Any other text is an edit, as before, but is now reported as untrained. A withdrawal erases the fingerprints.

| Option | Why it lost |
| --- | --- |
| Forget a deleted ID | An empty or partial list would train everything twice. |
| A full digest | It confirms a guess of erased text. With 8 bits and the digits, a known sentence would narrow a PIN from 10,000 to about 39. |
| One byte for the whole text, and the length | Built first. A model as tester had 267 tokens trained again by a message that returned with one more character. |
| The length alone | It leaks nothing new, but skips every new message of equal length. |
| Similarity, to tell an edit from a reuse | A signature of n-grams reveals words of erased text. |

- **Limits:** A reuse between two calls cannot be told from an edit. A new text is skipped if it starts or ends like the old one, and otherwise with probability 1/128.
  A message that is edited at both ends while the app leaves it out of a list counts as new.
- **Test:** `tests/phone/test_reused_ids.py`.
