# The expiry metric ignored the authorities

- **Found by** two independent testers (models).
- **Symptom:** The metric said 365 days, and phones failed on day 11, when the root or an intermediate had expired. A commented old
  certificate in the shard's file also set the metric.
- **Cause:** It read the file's first certificate, with a parser that ignores what precedes BEGIN on its line.
- **Fix:** It follows the issuers up to a trusted authority. All readers of that file skip what OpenSSL skips.
- **Test:** `test_expiry_time_is_the_earliest_on_the_path_to_the_authority`.
- **Cost:** None.
- **Second tester:** The first fix crashed a shard whose root is on the curve prime239v1, and preferred a served intermediate to a
  trusted copy that expires earlier. Both are fixed, with tests in the same file.
- **Third fix:** An issuer with such a curve, or whose name has another string encoding, was still ignored. If `cryptography` cannot check
  the signature, the normalized names and the key identifiers now decide, as in OpenSSL. The last three tests of that file show it.
