# One flipped bit in a shard's watermark halted an intact run

**Found by** an independent tester (a model), in the fix of [an old store that trained on](old-store-trains-on.md). After a restart, the
run was halted for good with "the store has 0 rotations, but had confirmed 1 to a shard".

**Cause.** The shard trusted any `watermark.json` that could be parsed.

**Fix.** The file has a CRC-32, and is ignored if that does not match.

**Cost.** A shard with a damaged file cannot contradict an old store, like one with an empty disk.

**Test.** `test_watermark_with_a_flipped_bit_is_ignored` flips each bit.
