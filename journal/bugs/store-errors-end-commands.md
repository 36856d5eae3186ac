# An ordinary error of a store ended a command

**Found by** a model's review of 72c04c1f.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One 503 in 500 requests ended every `verify` and `backup`, and `restore` made no progress | Only the leader retried | `RetryingStore` repeats a failed request to a bucket or database up to four times. A server does so only within its timeout. A command also repeats two timeouts, once the store has answered |
| A member with a failed disk made `backup` and `verify` exit 2 | It answered first, so each quorum had one holder of the last entry | A command's last attempt lists all members |
| `init` needed all three members | A new log has no confirmed member | No member can have forgotten an object of a new random ID, so `init` confirms those that answer |
| No command could read a read-only PostgreSQL primary | Each listing writes a row, which excludes a deposed primary | A command omits that write if the only primary is read-only, and every other host answers as a standby |
| `verify` took 79 s beside a paused leader | Each call probed it for 2 s | Reads skip the probe for five times its duration, unless the epoch changes. Writes always probe |
| A command with a round trip of 0.25 s to the store, and no path to the leader, was deposed 10 times and failed | Aggregators replaced a claim without an address after 0.5 s | They wait 3.5 s for its first entry, and then as long as that took |
| A command under root left files in a directory store that the servers could not read | Files have the mode 0600 | Root gives what it creates to the owner of the store's directory |

**Rejected.** obstore's own retries, which would leave PostgreSQL with a second mechanism. Retries for the members, whose quorum already hides one failure, and for a directory, where
a repeated fsync can report a false success. Waiting for all members in an aggregator, which would delay an election while one is paused.

**Cost.** A command that is killed between its claim and its first entry stops commits for up to 4.4 s instead of 0.6 s. A wrong bucket or password is reported up to 0.4 s later.

**Open.** `restore` and `set-store` need all members of their target, since an absent one may hold a later entry, or remember the deletion of a restored object. A command
whose round trip exceeds about 0.5 s is still deposed.

**A lead that did not show.** MinIO sorts one `readdir`, so a listing might show an entry without a higher claim that preceded it. Beside 4,096 other objects, a writer put 519 such pairs
in 60 s, and none of 9,768 concurrent listings had the lower name alone (one server, one run). A listing that is empty after an I/O error lacks the claimant's own claim, which fails
the takeover; that was only read. Google Cloud's soft delete could not be tried, and the manual says to turn it off.

**Tests.** `tests/run/test_store_errors.py`, `test_objects_that_root_writes_belong_to_the_stores_owner`, `test_only_a_command_reads_a_read_only_primary_and_only_if_no_other_can_exist`, and
`test_command_on_a_slow_path_commits_before_it_is_replaced`.
