# One quorum rule for the replicated store

Measured with PostgreSQL 15.18 on a 32-core AMD EPYC (Zen 5) at a load average of 20 to 60, with all members on one disk.
"Outage" is the longest gap between confirmed commits.

## The problem

The store of 925b52a was etcd, Patroni, a promotion fence and three patches ([store-failover.md](store-failover.md)). An
independent check found five more faults in it, and one in the client. Each is now a test, which I also ran on that commit:

| Scenario | 925b52a | Now |
| --- | --- | --- |
| One standby restarts outdated and the other from a snapshot, before the intact primary | 331 of 728 commits lost, and the primary never rejoined | Waits for the primary; none lost |
| A deposed primary resumes beside a member with an old disk (found while deriving the rule) | 1,980 commits confirmed on the old branch | None confirmed |
| The only standby is an unfinished clone | 8 commits confirmed | None confirmed |
| The primary dies, one standby has every commit, and the other needs a clone | No primary in 90 s | Outage of the clone's duration |
| The primary falls silent during a clone | No primary in 90 s | The same, after 5 s |
| The primary's file system is frozen | The test timed out | Outage of 15.3 to 16.9 s |
| A proxy drops start-up options | `synchronous_commit` stayed off, and the standby check was skipped | On, and checked |

## Options

**Keep etcd and Patroni, and gate them.** Not built. Raft assumes that no member's disk goes back, so with old disks
etcd's answer cannot be trusted for safety, and Patroni promotes and deletes data on that answer. Holding a restarted etcd
back until it has caught up needs an etcd quorum, which is missing in exactly the cases that matter: one survivor with every
commit, and a restart of all three. Both would need `--force-new-cluster`, after an election of our own. We would also have
replaced Patroni's choice of candidate, its list of synchronous standbys and its removal of diverged data. That leaves two
programs as a failure detector, and a state-machine test could have checked only a model of them.

**Elect in the supervisors, over stock PostgreSQL.** Chosen. PostgreSQL does the replication, the synchronous commit, the
clone and the promotion. `rule.py` and `transitions.py`, about 250 lines without I/O, make every decision, and the
state-machine test runs that same code. The price: `replication/` grew from 860 to about 1,700 lines, with metrics, status and
forced recovery; the election is ours to maintain; `patronictl` is gone; and the upgrade stops all three members.

| Outage | Patroni (earlier runs, on 3 cores) | Now |
| --- | --- | --- |
| Primary killed | 14.3, 13.4, 13.2 s | 0.5, 0.6, 0.5 s |
| Primary paused | 15.9, 15.8, 13.6 s | 5.3, 5.3, 5.4 s |
| All killed | 24.6, 9.8, 8.8 s | 5.8, 7.1, 7.1 s |

## What the rule had to resolve

- **Staying up is not enough.** My first rule was "a member that stayed up is current". But a standby that was paused
  cannot tell whether the other two confirmed commits meanwhile. It knows that it has every commit only if the primary has
  made it the sole standby, and cannot add another without its acknowledgement. Hence voter sets, changed in two phases.
- **Two wishes conflict.** With voters P (primary) and X, we want X to go on with a restarted Y if P is lost, and P to go
  on with a restarted Y if X is lost. If P and X are only partitioned, a Y whose disk is rolled back in between does both,
  and commits are lost. So X decides, and P needs evidence about X.
- **An exit is evidence, and silence is not.** A member sends each new term on all its streams before it votes. TCP
  delivers the FIN after the data, so a stream that ends in the primary's term proves that the standby never voted. Without
  this, restarting one standby while the other is down would stop the store. A refused connection plus a time limit was the
  alternative, but makes safety depend on a clock. After a power loss of both standbys the primary still waits for both.
- **Timelines are not terms.** Two promotions can select the same timeline number. So a file beside the data names the
  term whose WAL it follows, and the last term that it caught up with. A replication slot that is named after the term keeps a
  standby from streaming another term's WAL at the same address.
- **Commits wait for any one standby, not for all.** Waiting for all would stall commits for 5 s whenever a standby falls
  silent; the outage is now 0.2 s. The price is that a standby cannot go on alone if the other two die together.
- **A frozen disk.** The supervisor's loop syncs a file and commits once a second, and heartbeats stop when it has hung for
  10 s. The watchdog also kills the server, which could otherwise keep accepting clients.

## The state-machine test

`tests/replication/test_rule.py` runs up to 60 faults for each seed: kills (also between two streams of one publication), power
losses, pauses, one-way partitions, lagging standbys, and old or empty disks. 5,000 seeds lost no commit, and all recovered
to three copies with no operator. CI runs 400.

Its first version checked only the commits that were confirmed, and missed 5 of 10 weakened rules, because a loss needs
several more faults after the mistake. It now also checks, after every round of events, each election that the rule would
allow. That found four more. The last needed a standby that lags for longer than one fault.

| Weakened rule | Failing seeds of 400 |
| --- | --- |
| Any two members are a quorum | 400 |
| Any member of the quorum is promoted | 390 |
| One of two standbys is a quorum | 362 |
| Any connection counts as a copy | 153 |
| The primary needs no evidence about its standbys | 97 |
| An election ignores a proposed set | 51 |
| A proposed standby counts at once | 45 |
| A set is installed before its standbys have caught up | 18 |
| A set is installed before a quorum knows it | 18 |
| An exit counts in any term | 2, so it also has a scenario of its own |

## Several old disks at once

A review ran the model without its limit of one old disk at a time, and required only that no commit is lost while a disk
has it. One seed of 200 failed. Once two disks are old, the store can forget terms and use their numbers again. A member that
later returns with a snapshot from a forgotten term has the highest term, so it deposed the running voters, won the election of
all three, and overwrote both intact copies. An operator gets there by restoring all members from Monday's snapshots, and
later one from Tuesday's.

Term numbers from the clock would order the two histories in three lines, but make safety depend on a clock. Instead, the origin
file keeps the last 32 terms of its WAL, and the last one in which commits were confirmed. A member supports only a candidate that
descends from that term. With one old disk at a time, every later primary does, so the store never waits longer than before.
Two seeds of 2,000 still fail. In both, all copies of some commits had been gone, and snapshots of two histories that split
inside one term returned. A disk cannot tell its confirmed tail from an unconfirmed one, so the later term wins.

## On real processes

- `old_disk --link mixed --active-phones 40 --seed 101` trained distilgpt2 to the end on a forum corpus (277 phones, 1.87 million
  tokens), through the first scenario above. All 4,230 receipts were in the ledger, among them 107 that only the primary's
  disk held after the fault. No phone got a receipt for 10.9 s, and `verify` passed with every history.
- `store_failover --faults random`: 42 rounds of ten or eleven overlapping faults, each with an old disk. No commit was
  lost, and every round ended with three copies.
- One-off runs, with each member in a network namespace: primary partitioned, 5.3, 5.3 and 6.0 s; cut off from its peers
  but not from its clients, 6.1 s; one link cut, 0.2 s; its disk full, 0.9 s; stopped with SIGTERM, 0.7 s and no clone.
- Behind a real PgBouncer in transaction mode, `synchronous_commit` was on, and the missing standby was refused. Setting
  it in each transaction adds one round trip to a write.
- Pausing every PostgreSQL process but the WAL senders does not reproduce the frozen disk: 925b52a passed that test. Only a
  frozen loop device does, so that test needs root.

## Failover times

| Fault (`--faults`) | Longest gap between commits | Until all three are complete |
| --- | --- | --- |
| A member is killed (`kill`) | 0.2, 0.2, 0.4 s | 6.4, 7.4, 5.6 s after its start |
| It is paused (`pause`) | 0.2, 0.2, 0.3 s | 5.7, 6.6, 5.2 s after it resumes |
| It loses its disk (`wipe`) | 0.2, 0.3, 0.2 s | 5.9, 6.3, 7.1 s after its start |
| It is killed with the leader (`kill-with-leader`) | 1.6, 1.0, 1.0 s | 4.1, 5.8, 5.5 s after its start |
| All are killed and started (`kill-all`) | 3.9, 4.3, 3.1 s | |

The figures are from `python -m benchmarks.promises.store_failover`, with about 500 entries, on three overloaded cores and one disk of an AMD EPYC (Zen 5). No commit was lost.
The next leader starts at once there. [Guarantees](../docs/operating/guarantees.md#recovery-times) has the times that phones see.
