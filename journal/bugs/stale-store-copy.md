# `set-store` accepted a stale copy

Found by an independent tester (a model).

A dump from a lagging standby had 2 of 6 steps, and the command checked only that the run existed. It now compares both stores under the lock of the run.

Test: `test_stale_copy_of_the_store_is_refused`.

A second independent tester (a model) found four defects in that fix. `tests/run/test_store_moves.py` has their tests.

| Defect | Fix |
| --- | --- |
| An old store that was unreachable, read-only or locked was taken for lost, with only a warning | Refused without `--old-store-lost` |
| If the new store was lost, the intact old one could not be used again | That option reopens it |
| An outdated copy of the run's directory reopened a closed store beside the open one | Refused without that option |
| An interrupted restore was accepted | The keys must exist, and every table's row count must match |
| For a dump newer than a rolled-back store, the error said to dump that store instead | It names the rollback and the option |

**Cost.** A script that replaces a lost store needs the option. The command counts all rows, with a timeout of 60 s.
An old store that answers and holds no such run still causes only a warning, because it has nothing to lose.
