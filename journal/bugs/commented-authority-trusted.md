# An authority with a commented BEGIN line stayed trusted

- **Found by** an independent tester (a model).
- **Symptom:** Phones trained with a shard of an authority that the operator had disabled with `# -----BEGIN`. Release 0.3.0 refused it.
- **Cause:** The pattern that removes private keys from the authority's file matched BEGIN in the middle of a line, where OpenSSL does not.
- **Fix:** BEGIN must start a line, or follow a byte-order mark or an END, as in concatenated files.
- **Test:** `test_certificate_with_a_commented_begin_line_is_not_trusted`.
- **Cost:** None.
