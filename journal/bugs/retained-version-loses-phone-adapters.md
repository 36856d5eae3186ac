# A retained version lost its phone adapters

**Found by** two independent testers (models). If 8 phone rounds committed during one shard round's transaction on PostgreSQL,
`status` listed that shard version, `export --version` failed, and `verify` passed.

**Cause.** The shard round named the phone version that it read at its start. The phone stream could not see that uncommitted row,
and pruned the version.

**Fix.** A shard round names its parent's phone version or a later one. So the phone stream prunes only versions below the one that
the latest committed shard version names. `verify` now reports a retained version whose phone version is missing. A version that an
earlier release has pruned cannot be recovered.

**Rejected.** A lock would make each stream's round wait for the other's replication.

**Cost.** The phone versions since the latest shard version are kept, even if there are more than 8.

**Tests.** `test_shard_version_keeps_its_phone_version_during_concurrent_phone_rounds`, and "lost phone version" in
`tests/audit/test_verification.py`.
