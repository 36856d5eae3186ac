# A directory store acknowledged a step whose fsync had failed

Found by a model's review of 72c04c1f, with a mock of `os` in the aggregator and not a real disk. The fsync of an entry's directory failed with EIO, and all later ones with EROFS, as on ext4 after a journal abort.
The phone got its receipt. Once the rename was undone, as by the next mount, the run halted.

## Cause

- A commit counted a store whose PUT had failed, if its listing showed the name.
- The listing's own fsync ignored EROFS, so that a read-only backup could be read.

## Fix

A store whose PUT failed is no holder in that attempt, so the leader writes the entry again. That also covers a file system that reports an error only once. A process that has written gets EROFS as an error.

Never ignoring EROFS lost: `backup` could then not rescue a store whose disk has just failed. Deleting the file after a failed fsync lost too, since a follower may already have listed it.

One sequence remains, and was not seen. A file system reports the error once and stays writable, and the leader dies within the 0.1 s before its second write. The successor then continues after an entry whose
name may not be durable, until its first partial pack copies it.

Tests: `test_entry_whose_fsync_failed_is_written_again_before_it_commits` and `test_only_a_process_that_has_not_written_lists_names_whose_fsync_fails`.
