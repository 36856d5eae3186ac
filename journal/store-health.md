# When a store member votes, and when a primary is healthy

Measured with PostgreSQL 15.18 on a 32-core AMD EPYC (Zen 5) at a load average of 15 to 50, with all members on one disk.
[store-quorum.md](store-quorum.md) has the rule itself.

## The problem

An independent check of b62daf0 lost 176 to 200 confirmed commits. A standby's server hung, its data was replaced by an
older copy, and the watchdog restarted it with its vote. The check also found four ways for the store to stay down. The rule
was right in each case, and its inputs were wrong: the supervisor equated its own life with that of the data, and a local
commit on an open connection with health. The state-machine test had the same assumptions.

| Scenario | b62daf0 | Now |
| --- | --- | --- |
| Old data under a running supervisor | 494 commits on the old branch, and confirmed ones lost | Waits for the primary |
| A standby's WAL is recycled, with a 4 ms round trip | No commits in 90 s | Cloned |
| One corrupt `pg_control` | No election in 90 s | Counts as an empty disk |
| The primary's port is blocked or throttled, or its postmaster paused | No failover in 30 s | Replaced |
| The primary's replication stalls for 6.5 s of every 8.5 | No failover in 30 s | Replaced |
| Outage with a frozen file system | 15.3 to 16.9 s | 9.4 to 10.3 s |
| Outage with a killed primary | 0.5 to 0.6 s | 0.6 to 1.2 s (not alternated with the old runs) |

## Which restarts end a vote

**Every restart.** Built for clones first, and it livelocked. The cloned member came back as a new incarnation, the primary
lacked a quorum for a moment and stepped down, and its successor made the others clone again. The model and two tests of real
processes showed it. For a demoted primary I did not build it: the primary could no longer continue when one of two killed
standbys returns.

**Every restart but the supervisor's own two.** Chosen. Three checks cover what remains:

- The supervisor sets a file's modification time in the data at each step, and reads it back. A copy has an older time. This
  also finds data that is replaced under a server which never restarts, which b62daf0 promoted too.
- A demoted primary first stops confirming commits and writes a record. It votes only after it has replayed that record.
- A standby used to vote with the LSN that it had received, although a corrupt record can end its replay earlier. The
  difference must now be one incomplete record, judged by the length in its header.

## A wrong extension of the rule

A standby must restart when a new primary has a higher `max_connections`, and that must not cost the primary its quorum. So a
standby that exited counts for the new primary. My first version counted any exit up to the primary's term. It passed the
400 seeds of the test, and failed seed 2,396: the old and the new primary each completed a quorum with the same dead standby.
An exited standby now counts only for the candidate of its last term.

After that, 20,000 seeds lost nothing and all recovered, half of them with more crashes, suspicions and partitions. So did
25 rounds of `store_failover --faults random --seed 201`, which now also stops and kills servers under their supervisors.

## Who judges the primary

A primary that resigns when its own replicated commit fails would also resign when its only standby is the slow one, and it
cannot see that its port is blocked. So the other members probe it, twice a second. They leave it only if those that suspect
it form a quorum, because otherwise a sole standby would stop the clients that still have a connection.

A limit of 5 s would turn every stall of a shared disk into a failover and a clone, and one of 8 s never sees stalls of 6 s.
Hence 8 s once, or 5 s twice in a minute. With a file system frozen for 6 s of every 8, the second stall ended the term.

## Corrupt data, or a faulty machine

A server that does not start says little about the cause, and a list of PostgreSQL's messages would be incomplete. After three
equal failures the supervisor starts a server on new, empty data with the same settings. If that works, the data is damaged.
If not, it reports the error and retries. A setting that arrives with the clone passes that trial, so a clone that fails
is never repeated.

Keeping all replaced data would fill the disk, because nearly every failover leaves an unconfirmed tail. If voters elected the
successor, the rule proves that tail unconfirmed, and two such copies are kept in case the rule is wrong. All other diverged
data stays.

## Two waits that safety needs

- X is paused, then Y, and X resumes. Y was the sole standby, and could be elected with X once X has an old disk.
- The new primary restarts during its promotion. The other standby cannot tell this from a member that confirmed the last
  commits and returned with an old disk.

## Stock Patroni

| Version and configuration | Result |
| --- | --- |
| 3.0.2 (Debian 12), one synchronous standby, `pg_rewind` | Passed the ledger's fault suite once, and failed it once. A paused primary that resumed lost 517 to 541 commits in four runs of five: it overwrote the leader key, and the others were rewound. |
| 4.1.6, one synchronous standby, no rewind | No loss. But if the asynchronous standby was ahead, it could not follow the new primary. Four pauses of seven ended with no commits. |
| 4.1.6, two synchronous standbys, no rewind | Shipped. The newer standby wins, and 13 pauses lost nothing. A lost standby now delays commits, and the operator rebuilds a deposed primary. |

Quorum mode loses commits ([store-failover.md](store-failover.md)).

## Also found

- A SIGTERM was lost once, because its `KeyboardInterrupt` was raised inside a handler of `fork`. Members now stop through an event.
- The kernel had no `netem`, so the tests' latency comes from a relay, which must pass on resets as resets.
