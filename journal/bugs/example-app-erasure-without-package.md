# The example app kept a deleted message while its package was lost

- **Found by** an independent tester (a model), and left open by [the first fix](example-app-without-package.md).
- **Cause:** Only `train_phone` erased, and it needs a loaded model. The text is stored as token IDs, so an erasure needs the tokenizer.
- **Fix:** The app keeps copies of the tokenizer and `model.json`. If the package does not load, it calls `erase_deleted_messages`, which runs the erasure of `train_phone` with those two files.
- **Rejected on paper:** Erasing all text, or withdrawing, loses the other messages' batch IDs or the phrase filter. A digest of each message would be missing in existing snapshots.
- **Test:** `test_deleted_message_is_erased_while_the_package_cannot_be_downloaded`.
- **Cost:** One more public function, and a second copy of the compressed tokenizer.
- **Limit:** If the copies are lost too, or no session has made them yet, the erasure waits for the download.
