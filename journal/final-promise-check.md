# The final promise check

`splittune verify` shares its readers, digests and assumptions with the product, so a fault common to both would pass.
This check was written separately, from the requirements and the docs. It imports nothing from the package: it reads
`history.jsonl` and `metrics.jsonl` as plain JSON, the store by `SELECT *`, and the machines' files as bytes.

    python -m benchmarks.promise_check DIRECTORY --config SETTINGS.toml --self-test

Two commits were checked. Their only difference under `src/` is the fix of finding 2. These are all the runs on them:

| Commit | Where | Runs | Result |
| --- | --- | --- | --- |
| 9b100b7 | Five virtual machines, 313 s | 1 | All 35 checks hold |
| | Network namespaces on one machine | 9 | All 35 hold |
| **959800c** | Three virtual machines, 89 s | 1 | 32 hold; `pause`, `drain` and `revocation` were not exercised |
| | Namespaces | 8 | All 35 hold in six runs. **One failed `fleet_in_flight`** (finding 5), and one had an error in its scenario |
| | Namespaces, rehearsals of the 89 s run | 2 | The same 32 hold in one; the other timed out on saturated cores |

With `--self-test`, each check also detected a violation planted in a copy of each record, except in the rehearsal that timed out.
The seventh run on 9b100b7, a control, had no self-test. **The targets for recovery time were missed** in the overloaded main
scenario on both commits, and met in the 89 s run.

## 959800c on three virtual machines

- One AMD EPYC core each, 73 to 99% busy. All ran a store member, two a shard and an aggregator, and the third the phones.
- The codec, TLS, store and text of the run on five machines, and a newly pretrained load-test model of the same size.
- 89 s, 144 phones, 732 updates, 149 rounds and 646 refusals, of which 201 were for the keyframe budget.
- Step latency: median 1.8 s, p99 26 s, longest 38 s. At most 7,886 tokens were in flight, and 79% of the keyframe budget was used.

```toml
seed = 558063100
compute = { precision = "float32", threads_per_step = 1 }
shard = { worker_count = 1, keyframe_bytes_per_second = 60_000, max_reference_age = 4 }
training = { epochs = 5, planned_token_count = 8_000_000, round_token_count = 2048, in_flight_token_count = 8000 }
fleet = { phones = 250, active_phones = 36, link = "mixed", mean_messages_per_phone = 50, dropout_fraction = 0.2, abandon_fraction = 0.1 }
```

| At, s | Event | No phone acknowledged for | Phones | First, median, last receipt, s |
| --- | --- | --- | --- | --- |
| 22 | Power loss on a machine with a shard, a standby and an aggregator | under 1 s | 8 | 2.4, 4.0, 6.8 |
| 48 | The primary, the other shard and an aggregator killed, and restarted with empty directories | 13.3 s | 23 | 13, 19, 27 |
| 87 | `admin finish`, during training | | | |
| 97 | A dump with 178 of the updates restored; shards and phones restarted | The run halted | | |

The times cover phones that had a receipt before the fault, except one that dropped out. The power loss left 9 corrupt reference
files that the shard rejected. The run had no pause, drain or revocation, so those three checks were removed for it, and
`reference_deletion` and its planted violation covered only finished phones. **On this commit, partitions, paused processes and
power loss on all servers also ran only in namespaces.**

## 959800c in network namespaces

The scenarios are those of 9b100b7, described below. Only runs with the same seed are a controlled comparison: they had
one model and one schedule of faults, and ran at the same time. The others differ in seed, model and the load on the cores.

| Load | Commit | Seed | Updates | Step latency: median, p99, longest, s | Most keyframe refusals before a grant |
| --- | --- | --- | --- | --- | --- |
| 40 kB/s of keyframes | 9b100b7 | 275604541 | 2,083 | 1.4, 169, 346 | 16 |
| | 9b100b7 | 40322912 † | 2,015 | 3.6, 133, 218 | 10 |
| | 959800c | 40322912 † | 2,514 | 4.3, 90, 134 | 5 |
| | 959800c | 355977722 | 2,439 | 2.9, 65, 105 | 6 |
| Main scenario, with 56 phones | 9b100b7 | 236887691 | 1,895 | 3.8, 43, 80 | 3 |
| | 959800c | 324486990 † | 610 | 11, 120, 184 | 4 |
| | 959800c | 595211424 | 1,509 | 5.6, 42, 114 | 3 |
| | 9b100b7 | 715225739 ‡ | 3,426 | 2.2, 35, 60 | 7 |
| | 959800c | 715225739 ‡ | 3,490 | 2.3, 30, 59 | 3 |
| Pipelines | 9b100b7 | 314606869 | 3,002 | 1.9, 23, 46 | 8 |
| | 959800c | 69595952 | 2,615 | 2.2, 24, 53 | 2 |
| | 9b100b7 | 735632791 ‡ | 1,905 | 1.5, 19, 41 | 11 |
| | 959800c | 735632791 ‡ | 1,960 | 1.5, 18, 46 | 3 |
| 400 kB of references, `active_phone_limit` 24 | 9b100b7 | 295075147 | 3,898 | 2.7, 65, 154 | 13 |
| | 959800c | 131906550 | 4,362 | 2.7, 59, 209 | 3 |

† Three runs shared the five cores and saturated them. ‡ Each run had five cores, which it shared with the test suite, and was
checked without `--self-test`. Otherwise two runs shared five cores.

- The fix saved more updates in all three controlled pairs, though fewer in the uncontrolled main and pipeline runs.
- The steps of 114 and 184 s spanned several faults and the pause, and slept 45 and 75 s on keyframe hints. The step of 209 s was
  refused 91 times by the cap on active phones, which keeps no positions.
- In the main scenario, the last phone took 14 and 23 s after a shard's fault, and 31 to 112 s after the primary's.
  On saturated cores, it took 22 and 44 s, and 48 to 185 s.
- With seed 40322912, `faults_under_load` failed on 959800c: the aggregators were killed while the servers were still
  starting after a power loss, which stopped training for 53 s (47 s in the control).
- The first rehearsal also ran as a third run. It saved 94 updates, never injected the primary's loss, and failed `rollback_halt`
  because its timeout ended before any phone had restarted. Its self-test missed `rollback_halt` and `keyframe_budget`.

## 9b100b7 on five virtual machines

- One AMD EPYC core each. Three ran a store member and a shard, the fourth a shard, two of those four an aggregator, and the
  fifth the phones. The phones' core was saturated.
- The [load-test model](earlier-measurements.md#capacity), the `calibrated` codec with its default bound of 0.2, TLS and the replicated store.
- 72 phones at once, each replaced when it finished, and one more to revoke. The text is The Self-dialogue Corpus
  (Fainberg et al. 2018), with a planted message in place of every 41st.
- 313 s, 276 phones, 3,380 updates, 2.2 million tokens, 488 rounds and 6,545 refusals, at 11 to 24 steps a second before each fault.

The limits are far below their defaults, so that so small a fleet reaches them:

```toml
seed = 472882027
compute = { precision = "float32", threads_per_step = 1 }
shard = { worker_count = 1, keyframe_bytes_per_second = 90_000, max_reference_age = 8 }
training = { epochs = 10, planned_token_count = 8_000_000, round_token_count = 4096, in_flight_token_count = 22_000 }
fleet = { phones = 900, active_phones = 72, link = "mixed", mean_messages_per_phone = 70, dropout_fraction = 0.2, abandon_fraction = 0.1 }
```

The only intervention was to restart programs that a fault had killed, and the drained shard. The last column is the time
until a phone had a receipt for a new attempt (`benchmarks.recovery_times`).

| At, s | Event | No phone acknowledged for | Phones | First, median, last, s |
| --- | --- | --- | --- | --- |
| 32 | The primary and a shard partitioned from the other servers for 22 s; phones reached both sides | 18.3 s | 58 | 18, 21, **32** |
| 69 | A shard killed, and restarted with an empty directory | under 1 s | 17 | 2.6, 5.0, **45** |
| 91 | The primary and a shard killed, and restarted with empty directories | 17.0 s | 69 | 18, 22, **59** |
| 129 | Both aggregators killed, and restarted after 8 s | 10.1 s | | |
| 152 | Power loss on all four servers | 24.0 s | 70 | 24, 35, 71 |
| 195 | A training phone revoked | | | |
| 198 | `admin pause`, for 12 s | 11.4 s | | |
| 217 | The shard with the most phones drained; it exited after 18 s | under 3 s | | |
| 250 | The primary paused for 16 s, past its lease | 16.5 s | 68 | 17, 19, 29 |
| 286 | A shard and an aggregator paused for 8 s | under 1 s | 20 | 4.6, 7.6, **16** |
| 311 | `admin finish`, during training | | | |
| 323 | A dump with 361 of the updates restored; shards and phones restarted | The run halted | | |

The targets are 10 s for a shard's phones and 30 s after the loss of the primary, both to the last phone. Four of five faults
missed theirs. In three, the last phone was refused for the keyframe budget (finding 2), and the one at 45 s then met the next
fault. The times leave out five phones that had no later step.

## 9b100b7 in network namespaces

The same five roles on five cores of one AMD EPYC (Zen 5), which two runs shared. Each role had its own ext4 image. A power
loss killed its processes and replaced the file system with a copy of the image, which lacks unsynced writes. One run had
the faults above. The others drew their order, targets and durations (3 to 24 s) at random, from those and from these, which
**ran only in namespaces**: power loss on one server or on the phones' machine, a server cut off from everything or only in one
direction, a store member that returns with a 12 s old disk, any member with an empty one, and a flipped bit in every
reference. Two runs restored the dump while the shards were running.

| Load | Seed | Faults | Updates | Most tokens in flight, of the limit |
| --- | --- | --- | --- | --- |
| Main scenario: as above, with 56 phones | 236887691 | 7 | 1,895 | 21,423 of 22,000 |
| Overload: 130 phones on 3G, with a median step latency of 24 s | 256203161 | 10 | 1,523 | 5,721 of 6,000 |
| 40 kB/s of keyframes, and references refreshed after 3 visits | 275604541 | 14 | 2,083 | 23,885 of 30,000 |
| 400 kB of references for each shard, and `active_phone_limit` 24 | 295075147 | 13 | 3,898 | 21,439 of 22,000 |
| Pipelines: 8 large phones on 3G | 314606869 | 13 | 3,002 | 27,128 of 40,000 |
| 30 epochs, with references of up to 29 links | 334214459 | 13 | 7,842 | 23,671 of 24,000 |

## Promises and checks

The counts are from 9b100b7 on five virtual machines.

| Promise and source | Check | Comparisons |
| --- | --- | --- |
| The scenario is valid | `faults_under_load`: phones were active when each fault began, and trained after it | 8 |
| Saved means acknowledged (requirements) | `receipts_saved`: every receipt names the ledger's one attempt of its step | 3,523 |
| | `finished_phones`: all steps of a finished phone are saved | 183 |
| Training resumes, never from an older state (requirements) | `resumption`: no `join` returns a step that had a receipt | 499 |
| | `phone_identity`: ID and batches survive a restart | 499 |
| | `shard_version_order`: no shard's version falls, also across restarts | 1,113 |
| A member with an old or empty disk catches up (store) | `members_equal`: each member's own copy equals the sealed ledger | 19 |
| An old backup halts the run (operations) | `rollback_halt`: the run is halted, phones are refused, and none gets a forked version | 3 |
| `finish` applies everything acknowledged (operations) | `run_sealed`: sealed, not halted, nothing unclaimed | 2 |
| No silent decoding (requirements) | `reference_names`: both sides named the same reference; with none, only keyframes were sent | 3,587 |
| | `reference_origins`: the decoding shard had served a saved step that built a reference of that length | 2,355 |
| A phone's versions only increase (requirements) | `version_order` | 4,149 |
| Versions form one hash chain (guarantees) | `version_digests`: each version that a phone saw is the ledger's | 4,149 |
| | `hash_chain`: recomputed, with the retained weights and the optimizer's version | 514 |
| Each update is in exactly one round (requirements) | `updates_sent`: the ledger holds only what phones sent | 3,381 |
| | `single_round` | 3,381 |
| | `round_counts` and `round_sketches`: a round equals the sum of its updates | 488 each |
| Each epoch visits every batch once (protocol) | `epochs` | 2,881 |
| Bounded error (requirements) | `step_errors`: at most 0.1990 | 3,587 |
| | `audits`: 124 audits, at most 0.1954 | 1,034 |
| Refuse rather than pile up (requirements) | `refusals`: hints are in (0, 300] s, no upload is refused for load, no fatal code occurs | 6,545 |
| Queues, tokens, keyframes and memory are limited (guarantees) | `shard_limits`: at most 18 waiting steps, of 256 | 1,173 |
| | `fleet_in_flight`: at most 21,381 tokens, of 22,000, with no allowance for the documented exceptions | 3,380 |
| | `keyframe_budget`: at most 69% of the budget in any 10 s (88% in namespaces) | 1,112 |
| | `backlog`: no grant while too many tokens have awaited a round for 5 s | 3,650 |
| | `shard_memory`: at most 625 MB, against 1 GiB chosen before the run | 1,173 |
| References have a maximum age and a budget (references) | `reference_limits` | 4,760 |
| Phones wait during a pause (operations) | `pause`: no grant from 5 s after it until `resume` | 2 |
| A drained shard refers its phones to others (operations) | `drain`: it stops granting, and exits only after the last of them has returned | 2,647 |
| A revoked phone is refused (security) | `revocation` | 33 |
| References are deleted (security) | `reference_deletion`: on a finished phone's final shard, and on all for a revoked one | 147 |
| References are encrypted (security) | `reference_encryption`: distinct nonces, and no constant byte after the magic | 29 |
| No text leaves a phone (requirements) | `text_privacy`: the planted message, as text or token IDs, is in phones' files and in no server's | 4,287 |
| Logs hold no text or secrets (security) | `log_secrets`: store secret and password, signing key, enrolment secret | 709 |

The faults reached the code that they were meant for. Power loss left 196 corrupt reference files that the shards
rejected, 494 offered references did not match, and a standby was promoted three times.

## Findings

1. **The fleet-wide limit on tokens in flight was exceeded** when all phones resumed at once: by 12% on 12 virtual machines
   (65cd7b6; that run is in this file's history), and by 18% in namespaces (fdf6bd3). Fixed: see [in-flight-limit.md](in-flight-limit.md).
2. **The keyframe budget was not fair.** A refused phone had no position, so each refusal sent it to the end again. In the run
   with 40 kB/s, the median step latency was 1.4 s, the p99 169 s and the longest 346 s, after 13 such refusals and several faults.
   No data was at risk. Fixed in 959800c ([admission.md](admission.md)): the controlled comparison has 25% more updates, a shorter
   tail and a higher median. From reading the fix: a waiting phone that leaves still holds its bytes for up to 20 s.
3. **Keyframe hints were 55 to 77 s after a shard's start**, because they assumed 16-bit tensors until a step had been measured.
   Fixed: such hints are capped.
4. From reading the code: a step that waited for its slot was still granted after a pause or a drain, and the keyframe shares
   could sum to more than the budget after a store outage. Both are fixed. Each shard accepts twice its share of
   `active_phone_limit`, which the docs now state.
5. **A documented exception to the limit on tokens in flight occurred** (959800c, seed 324486990): 24,031 tokens of 22,000.
   A shard was paused past its lease with 2,313 admitted tokens, and finished those steps after its allowance had gone to the
   others, which stayed within the limit. `fleet_in_flight` allows no exception, so it failed. Neither it nor the product was changed.

Ten earlier runs in namespaces, on fdf6bd3 and 97f3b8c, failed no other check of the product. Three had an error in the scenario,
which the checker reported: the drained shard had no phone, the revoked phone had finished, and a restore deadlocked with running shards.

## Not checked

- Scale: at most 130 phones and 4 shards, and a tiny model. The phones' core and the limits bounded the load, not the
  shards' processors, and no queue came near 256 steps.
- No machine was destroyed or replaced: a lost disk was a deleted state directory. Nor were full disks, clock skew, packet loss,
  pacing, the other codecs or SQLite tried.
- The record holds no tensors. A phone reports its own error, so only the audits are a second measurement of it,
  and the sketches do not check the optimizer's arithmetic. `reference_encryption` would find a plaintext format, not a weak cipher.
- `fleet_in_flight` and `keyframe_budget` count attempts from grant to commit request, which gives lower bounds.
- On 9b100b7, no shard counted a duplicate commit, since the Python phone asks `join` before it repeats a step.
- The shards' metrics are sampled once a second. They, the logs and the histories were kept outside the disks that lost power.
- Commits after 959800c.
