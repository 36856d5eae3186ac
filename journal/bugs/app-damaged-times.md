# A damaged list of times stopped the example app before its erasure

- **Found by** an independent tester (a model), by reading.
- **Symptom:** With zeros in `used-times`, every call raised `ValueError`, and deleted messages stayed on the phone.
- **Cause:** The app parsed its lists of times without handling an error.
- **Fix:** A damaged list counts as empty, and the other two replace it: `next-used-times` holds the used and the sent times. If `used-times` cannot be read, the app erases before it retries.
- **Tests:** `test_damaged_list_of_times_prevents_no_erasure_and_repeats_no_message` and `test_unreadable_list_of_used_times_prevents_no_erasure`.
- **Cost:** None. The lists have no checksum, so damage that still parses makes the app offer the affected messages again.
