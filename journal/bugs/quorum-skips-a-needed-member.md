# A restore failed because a slower member was not asked

- **Found by** a model as tester. `restore` into three empty members exited with "2 of 3 stores answered, which is no quorum" in 3 of 10 runs on loaded cores, and always after a 2 s pause of one member.
- **Cause:** a copy writes to a majority, so the slowest member collects 64 abandoned writes, and is then skipped. But the next listing needs all three, since no leader has confirmed them.
- **Fix:** any operation but a blob's write asks the skipped members once the others cannot suffice. That replaces the rule that asked them only if no majority was left at the start.
- **Test:** `tests/commitlog/test_log.py::test_replica_with_many_abandoned_writes_is_asked_once_the_others_are_no_quorum`.
