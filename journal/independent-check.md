# The independent check of two streams and sessions

The check of 0.1.0 ([final-promise-check.md](final-promise-check.md)) read the phones' histories. That no longer sufficed: a
history is written by the product, lives on the disk that the faults replace, and does not say which message a step trained on.

## What to record

| Option | Outcome |
| --- | --- |
| Histories, as before | Rejected, for those reasons. Only the largest activation error still comes from them. |
| A proxy that terminates TLS | Rejected. It records replies that the phone never read, and hides the kernel's behaviour under a partition. |
| **A subclass of `ssl.SSLObject` in the keyboard's process** | Chosen. It sees exactly the plaintext that the phone wrote and read, and needs no hook in the package. |

Each message of a phone has a different token count, so an offer's `sample_row_counts` name its messages. "No deleted message
is offered" and "a message is saved once in an epoch" can then be read from the traffic alone.

## Runs of 0.2.0

Twelve AMD EPYC virtual machines: three store members, four shards, two aggregators, and three with 32 keyboards each, behind
60 ms of delay and 0.2% loss. pythia-14m with the default codec, batches of 256 tokens, four epochs, and generated text. Each
run took ten minutes, with a seed that was drawn at random. These are all the runs with faults, and the last had the final source.

| Seed | Phones | Sessions | Shard and phone updates | Result |
| --- | --- | --- | --- | --- |
| 28824 | 511 | 2,505 | 14,946 and 4,806 | 44 of 45 checks held. Three sessions found a corrupt snapshot, which was the keyboard's own backup copy: it had no fsync before a power loss. |
| 152423 | 505 | 2,901 | 13,209 and 6,326 | 44 held. After a key rotation, the recorder could not attribute `join` requests, whose token then has a suffix. Attributed by session, all their comparisons hold. |
| 296781 | 413 | 2,316 | 10,260 and 5,880 | 44 held. A drained shard exited after 72 s, and the check allows 60 s. Each hint postpones the exit, and it gave `store_unavailable` hints while a later episode had paused the primary. It exited 11 s after the last one, as the docs state. That delay also skipped its own pause in that episode. |

The first run was too easy. It used 42% of the limit on admitted tokens and 31% of the keyframe budget, and no partition hit the
primary, nor any power loss but that of all servers. The limits are now lower, and those faults hit the three members in
consecutive episodes. The second run reached 91% of the keyframe budget, and exceeded the token limit by 0.6%, within what
the guarantees allow while shards return.

## What the check and the review found

- **A disk of an abandoned history could overwrite the running store** ([store-quorum.md](store-quorum.md#several-old-disks-at-once)). Fixed.
- **`withdraw_phone` did not sync its deletions**, so a power loss could bring the text back. Found by reading, and fixed.
- An old disk brings back references of finished phones: 4 of 390 comparisons in the first rehearsal. Recording every finish in the
  ledger would remove them, but a restarted shard replays those orders, and would delete the references of phones that have resumed.
  The files are encrypted with keys that only the holder of the text has, so this became a stated limit, and the check exempts exactly
  these cases. Revoked and withdrawn phones have no exemption.
- Sessions that were stopped within 3 s of their start left 31% of their saved steps without a phone update, in both runs. Sessions
  that ran to their end left 1 to 2%, for example where a fault had lost the reply.
- A phone needs about 3 s longer to leave a partitioned shard than a paused one. The kernel's timeout fires before the probe's, so the
  phone tries its own shard once more. That attempt keeps its references after a short outage of its own link, so it stays.
- The first rehearsal had 59 `malformed` refusals within 2 s. I had updated the codec's source under the running rehearsal, and a
  restarted shard loaded it. They did not recur.

## Release 0.3.0

### New promises

| Promise | Check |
| --- | --- |
| Commits pass through aggregators, and survive their loss | Eight new episodes kill or pause both, or pause each, or cut each off from the shards or the store. Five shards make the run use both. |
| A primary that serves no new connection is replaced | `failover`: a step is acknowledged in the last 4 s of any 14 s fault of one server, and a failed primary has a successor. The old limit of 30 s on an outage could not fail, since faults end sooner. |
| Replaced data ends a vote | An episode replaces a paused standby's data under its supervisor, with the other members dead. |
| `withdraw` succeeds only with a confirmation | `withdrawal` compares the result with the traffic and the ledger. |
| A closed run's text is erased | `closed_run_erased`, which also counts references. The exemption for records of 0.2.0 is gone. |
| The phrase key is never stored | `phrase_key`: the keyboard takes it from the traffic, and searches its directory after each session for the raw, hexadecimal and base64 forms. |
| A history lists only changed batches | `history_batches` replays the changes, and compares the tokens with the current messages. |
| The limit on admitted tokens is exact | `fleet_in_flight` no longer allows more while shards join. |
| Rebalancing | `refusals`: it names another shard of the run, and precedes the upload. |

Unknown requests used to go unrecorded, which would have hidden `check`. Only `ping` does now.

The short rehearsal in the tests had stopped requiring a comparison of each check, because chance decided whether it had a
withdrawal, a stop or ten references. The slots' first sessions now have fixed kinds, and shards sample their references before
every episode. The requirement is back, and held in three of three runs with a load average of up to 79 on 32 cores.

### Runs

Thirteen virtual machines: three store members, five shards and two aggregators with 2 cores each, and three with 8 cores and 32
keyboards. The other conditions were as above. The injector of power losses and partitions covered ten minutes, so other episodes
were moved behind the last of those. All seeds were drawn at random.

| Commit, seed | Phones | Sessions | Shard and phone updates | Result |
| --- | --- | --- | --- | --- |
| 0e23a70, 172451 | 837 | 4,951 | 24,116 and 14,360 | 48 of 50 held. `session_errors` and `failover` failed, for the two reasons below. |
| ba81f1e, 3400 | 571 | 3,499 | 15,298 and 9,336 | All 50 held, and each detected its planted violation. Shards rebalanced 155 times. The run reached 97% of the keyframe budget, but only 57% of the limit on admitted tokens; the first reached 82%. |
| 440f050, 97496, on one machine | 153 | 705 | 4,452 and 2,186 | All 50 held. |

- **A key rotation ended 25 sessions with an error that is not retryable.** A phone that slept until its next step got
  `unauthorized` from `check`, and noted that it must join. It then sent `admit` instead, and took that refusal for one of `join`.
  The first local rehearsal had shown it once. The phone now joins after such a sleep.
- One store member began its schedule 3 s late. In two episodes it had just been elected, took itself for the primary of the
  episode, and was killed too, once with an old disk. Nothing was lost, but a single fault had become a double one. The second run
  wrote the start time before it started Python.
- The first run's slowest recovery after a single fault, 44 s, was a pacing hint of 17 s that ended within the next episode's outage.

### The main job through the store's worst faults

pythia-14m with default settings, 20,954 forum messages of 277 users, mixed links, two shards, two aggregators and the replicated
store, on six cores. The source was 5dc4641 with the fix above. Phones ran from `deploy/phone`, installed without the project's
constraints. Training took 758 s.

| Fault | First new step |
| --- | --- |
| One standby killed, the other paused and given old data under its supervisor, the primary killed | No election in 20 s without the primary; 5 s after its restart |
| The primary's postmaster paused | 10.5 s, on a new primary |
| Its WAL senders paused for 6.5 s in every 8.5 s, in place of disk stalls | 18.5 s, on a new primary |

All 2,349 step receipts and 1,788 phone receipts were in the ledger, by plain SQL, and `verify` found no violation. A blocked port
was not injected.

### Tests, compared with 925b52a and b62daf0

- The bounds of the queue's tests (1.25 and 1.5) are the earlier ones, with and without pacing.
- New phones no longer get three of four slots; only displaced ones do. That priority cut the diversity of a run's last tenth
  ([pacing.md](pacing.md)). A new phone's wait is bounded by one burst of each busy phone.
- The cap on active phones is counted outside the queue again. It counts phones with an admitted step, as the setting is defined
  now. 925b52a also counted phones between steps.
- Three tests had been deleted, and are back: the store's write budget, the delivery of versions between lease renewals, and
  that new phones do not starve the others. All passed at once.

## The final source of 0.3.0

### What the list of promises lacked

| Promise | Why no check could fail | Now |
| --- | --- | --- |
| Phones leave a failed shard | `failover` needs one receipt, which any of the other four shards supplies | `rerouting` follows each session that lost a request, and allows no `store_unavailable` from a healthy shard |
| A deleted message is erased before the first request | The search ran only after the session | It also runs when the first request is written |
| A hint is at most 6 hours | Only its sign was compared | `refusals` compares it, though these runs' hints are far shorter |

Only tests cover differential privacy, the package's download, enrolment tokens, successive runs, the cap on active phones and a
phone's share of a shard. pythia-14m's adapters are also too small for the optimizer's child process and the replayed average.

### Runs

Both had thirteen virtual machines and a random seed. The keyboards' machines had 6 cores, and then 5. In the second, two shards had
3 cores, so that they computed in child processes. One of its partitions, between store members, took effect up to 10 s late.

| Commit, seed | Phones | Sessions | Shard and phone updates | Result |
| --- | --- | --- | --- | --- |
| 320b59f, 740762 | 488 | 3,070 | 11,842 and 7,597 | All 51 held. Its keyboards did not yet search at the first request. |
| f56bf1b, 121574 | 617 | 3,458 | 15,636 and 9,377 | 49 held. It reached 97% of the keyframe budget and 67% of the limit on admitted tokens. |

### Two failed checks

Neither lost or changed an update.

- **`rerouting`: two sessions with `max_bytes` stayed on a paused shard until it resumed.** Their `check` request reserved room for a
  step's reply, which was all of their remaining bytes. The liveness probe then waited for that reservation. `join` reserves in the
  same way. The other sessions that lost a request had a receipt within 9.1 s.
- **`session_errors`: one session logged "Future exception was never retrieved"** for an aborted `join`. A done callback retrieves that
  exception, and does not run if the future fails in the event loop's last iteration. That mechanism reproduces alone; the record
  cannot prove that it was the cause.

Such requests now leave a probe's bytes unreserved, and a request's thread returns its error instead of raising it. A probe that still gets no
bytes for 10 s marks the shard as unreachable. Our first fix raised `ByteLimitError` there. A second reader found that this kept the shard, and could
record the step as too large for every later session. With both fixes (0fc6bb0), a rehearsal with seed 583920 passed all 51 checks. It may not have
met either rare case, and the run on thirteen machines was not repeated. Unit tests cover the first.

An earlier rehearsal, on a loaded machine with two shards, had failed `failover` on a paused shard, and its record is lost. Five further
pauses under load passed. The longest outage was 8.9 s: 5 s until the lease expired, and 3 s for the other shard's first passes. A
shard that was paused inside its lease renewal also blocked the others for 3.75 s, until 799797b. Both together would fail the check.

### What reading found

| Finding | Outcome |
| --- | --- |
| numba writes its cache without fsync. Empty cache files made every later `load_phone_runtime` raise `EOFError`, and a failed write raised too. | Fixed |
| A full disk while decoding the package was not retryable, and rejected packages stayed in the cache. | Fixed |
| The example app trained on the same messages again in each run. | Fixed, except for text that only a run's last session trained on |
| A starting shard gets its whole keyframe share at once: 150% of the budget when one shard becomes two. | Now a stated limit |
| Histories are not synced. On the first run's phones, `verify` reported 1,821 updates as never sent on the machine that lost power, and 583 on one with only old directories. | Open |
| Truncation at `max_sample_tokens` drops 6.8% of the forum corpus's tokens (distilgpt2), and nothing reports it. | Open |

Two replaced tests were looser, and both were corrected. One doubled the noise against which a gradient's bias is measured. The other
started phones until one was refused, and so passed with a backlog limit 20 times too large, which its predecessor did not.
