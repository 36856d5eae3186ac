# A paused SQLite writer stops all commits (open)

**Found by** the fault tests, which since pause a server only outside the write lock. Nothing is lost, and commits continue when the process
resumes or dies. A paused reader likewise keeps the log from being reset.

**Cause.** SQLite's locks are the kernel's, and no other process can revoke them.

**Considered, not built.**

- Killing the holder works, but a server would then kill an operator's suspended command or debugged process.
- Resuming the holder until it unlocks overrides the operator's pause, and does nothing to a frozen cgroup.
- A child process that owns the connection could roll back for its paused parent. But the child can be paused too, as it is with its
  container, and every statement would cross a pipe. That is a database server, which `splittune store` already is.

**Test.** `test_paused_sqlite_writer_does_not_stop_commits` is expected to fail.
