# A paused SQLite writer stops all commits (open)

**Found by** the fault tests, which since pause a server only outside the write lock. Nothing is lost, and commits continue when the process
resumes or dies. A paused reader likewise keeps the log from being reset.

**Cause.** SQLite's locks are the kernel's, and no other process can revoke them.

**Why the lock cannot be bypassed.** A paused writer cannot be told from a slow one. It may stop between any check of ours and SQLite's next
write, at an offset of the log that it has already computed. If another process had committed there meanwhile, that write would destroy an
acknowledged commit. So others may continue only once the writer can never write again, which means that it is dead, or that they use
another file. With a copy of the file, the process that makes the copy needs exclusive access in turn, and can itself be paused.

**Considered, not built.**

- Killing the holder works, but a server would then kill an operator's suspended command or debugged process.
- Resuming the holder until it unlocks overrides the operator's pause, and does nothing to a frozen cgroup.
- A child process that owns the connection could roll back for its paused parent. But the child can be paused too, as it is with its
  container, and every statement would cross a pipe. That is a database server, which `splittune store` already is.

**Test.** `test_paused_sqlite_writer_does_not_stop_commits` is expected to fail.
