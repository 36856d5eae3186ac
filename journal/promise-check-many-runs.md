# The promise check with several runs

The check of [two streams and sessions](independent-check.md) covered one run, and on one machine it replaced power losses by kills, and partitions by pauses.
This extension was written by a model that wrote none of the product. It imports the package only in its keyboards, which call the public API.

    python -m benchmarks.promises.rehearsal /var/tmp/check --model PYTHIA_14M --seed 1 --isolated [--store local]
    python -m benchmarks.promises.rehearsal /var/tmp/control --model PYTHIA_14M --seed 1 --control-of /var/tmp/check/records
    python -m benchmarks.promises.check /var/tmp/check/records --control /var/tmp/control/records --self-test

## The scenario

- **Servers.** Two shards, two aggregators, and three store members or one directory. Each has its own ext4 image, in one network namespace.
  A power loss shuts the file system down without a flush, and a partition drops packets with nftables.
- **Runs.** English throughout. Portuguese, with another rank, is finished halfway, and `init --after` replaces it. German is created after 15% of the faults.
- **Phones.** Twelve at once, each with 6 to 61 messages by a Pareto distribution. Four call `train_phone` with plain strings. Eight call `run_phone_session` with two or three
  locales, one of which may have no run, and a third of those download the package. Text changes between sessions, which are stopped, capped, killed, restored from a backup or withdrawn.
- **Faults.** 37 seeded episodes of 22 s, with up to four faults each. The directory store is the only copy, so it only loses power with all servers, which leaves 32 episodes. At the end, old store disks must halt the runs.
- **Text.** Random words of each locale's vocabulary, so an adapter shows whose text it got. That task detects a ruined or crossed adapter, but says little about real text.

## Promises and checks

Checks in italics have time limits, and are reported as `LATE`. Those with a star are new. Those of the ledger run once for each run.

| Promise | Source | Checks |
| --- | --- | --- |
| An acknowledged update survives any crash | Requirements | `step_receipts_saved`, `phone_receipts_saved`, `run_sealed` |
| Training resumes from the last committed version | Requirements | `resumption`, `served_version_order` |
| No residual is decoded against another reference | Requirements | `granted_references`, `frame_references`, `reference_origins` |
| A phone's versions only increase, and form one chain | Requirements, guarantees | `shard_version_order`, `phone_version_order`, `version_digests`, `hash_chain` |
| Each update is in exactly one round; any other is applied at most once | Requirements, guarantees | `steps_sent`, `phone_updates_sent`, `single_round`, `round_counts`, `round_sketches` |
| A batch and a message are saved once in an epoch | Guarantees | `single_visit`, `message_saved_once` |
| Bounded error | Requirements | `step_errors`, `audits`. Both figures are the product's own. |
| Overload is refused with a hint, before the upload | Requirements | `refusals`, `shard_limits`, `backlog` |
| Admitted tokens and keyframe bytes are limited over all shards | Guarantees | `fleet_in_flight`, `keyframe_budget` |
| References are refreshed, and within their budget | Requirements | `reference_limits` |
| No text leaves a phone | Requirements | `text_not_sent`, now also in `runs`, `describe`, `ping`, `extend` and downloads, and for a second message; `text_not_stored` |
| Faults cost time, but not a right answer | Guarantees | `exported_weights`\*, `exported_perplexity`\*, `control_perplexity`\* |
| A member with an old or empty disk catches up | Store | `members_equal` |
| An old store halts every run that is not archived | Guarantees | `rollback_halt` |
| Commits resume within 5 s of the leader's loss, and phones leave a failed shard | Guarantees | *`leader_outage`*\*, *`failover`*, *`rerouting`*, *`faults_under_load`* |
| `verify` finds no violation where there is none | Guarantees | `verify_agrees`\* |
| Runs are added and finished without a restart | Many runs | `runs_under_load`\* |
| A run takes only its locales, and shares no step, reference or version | Many runs | `audiences`\*, `identifiers_in_one_run`\* |
| A run is paused or finished alone, and is listed until then | Many runs | `run_states`\*, `pause` |
| A message is trained on in one run, also after a withdrawal or a restore | Many runs, Python API | `message_in_one_run`\* |
| `--after` archives a run, whose references are deleted | Many runs | `ended_run_released`\* |
| A finished phone has all epochs of all messages, and sent its gradients | Python API | `finished_phones`, `finished_apps`\*, `gradients_delivered`, `history_batches` |
| Deleted text is erased before the next request, and all of it on withdrawal or at the run's end | Guarantees | `only_current_text_offered`, `deleted_text_erased`, `closed_run_erased`, `app_text_erased`\*, `withdrawal` |
| `max_bytes` and `stop_event` hold | Python API | `byte_limit`, `app_byte_limit`\*, *`stop_time`*, *`app_stop_time`*\* |
| No fault raises in an app, a key rotation included | Python API, operations | `session_errors` |
| A revoked phone is refused in all runs, and a drained shard abandons no step | Operations | `revocation`, `drain` |
| References are encrypted and deleted, the phrase key is not stored, and logs hold no text or secret | Security | `reference_encryption`, `reference_deletion`, `phrase_key`, `log_secrets` |

No check of this record can cover these:

| Promise | Why not | Covered by |
| --- | --- | --- |
| 40,000 phones, a 1B model, throttled links; compression costs no accuracy | The scale, and no uncompressed run | The measurements in the manual. The 1B pairs miss the limit of 1%. |
| The decoded tensors and the optimizer's arithmetic are right | The record has no tensors. The exports show only gross errors. | `tests/faults` |
| Differential privacy, the limit on repeated phrases, enrolment tokens, rotations other than the signing key's | The scenario does not use or measure them | Tests, `audit-privacy` |
| `--share`, another base model, evaluating phones, `delete`, `set-store`, `recover`, upgrades | The same. No run reaches the 200 phones after which some evaluate. | Tests |
| Buckets, PostgreSQL, full or damaged disks, the loss of every copy of an object | Other stores and faults | `benchmarks.promises.store_faults` |
| The caps on active phones, on one phone's share and on its requests; a phone's position in the queue | Twelve correct phones do not reach them | Tests |
| What the threat model's parties cannot do | The record has no attacker | Tests of single guards |

## The final source

Commit b7f1f832, with pythia-14m on six or seven cores of an AMD EPYC (Zen 5) for each rehearsal. The whole test suite shared the 32 cores, at a load average of 50 to 115.
The seeds were drawn at random, and these are all its rehearsals with faults. **No acknowledged update was lost, repeated or saved in another run. Each rehearsal missed a time limit.**

| Store, seed | Steps; phone updates; phones | Failed, of 60 checks without a time limit | Missed time limits |
| --- | --- | --- | --- |
| Replicated, 846381 | 8,850; 4,759; 311 | None | `app_stop_time` 1 of 111, 2.1 s; `rerouting` 1 of 2,077 |
| Replicated, 425177 | 7,892; 4,332; 275 | None | `stop_time` 1 of 67, 1.6 s |
| Directory, 575449 | 6,201; 3,464; 230 | None | `app_stop_time` 1 of 77, 1.1 s |

- Each of the twelve exports has exactly its ledger's weights. Stock PEFT's perplexity fell from 2,464 to 47 or 48 in English, from 510 to between 32 and 34 in Portuguese, and from 319 to 28 or 29 in German.
- Against controls without faults, their perplexity was from 0.6% lower to 1.4% higher, within the 2% of `control_perplexity`.
- In all three, each of the 66 checks detected its planted violation.
- Three of 511 stops exceeded their limit of 1 s. The call that took 1.6 s sent no request after the stop, and had its last reply 0.2 s after it. The record does not show where the time went.
- The miss of `rerouting` is one `join` for a run that was created under 2 s earlier. The healthy shard refused it with "the list of shards is incomplete", and a hint of 0.7 s. Every phone left its failed shard in time.
- `leader_outage` held in all 22 episodes. A leader that was cut off from the shards alone was replaced after 2.3 to 2.6 s, five times of five. The aggregators' logs show 55 elections in the 106 episodes, and never two in one.
- Admitted tokens reached 99.5% of their limit, but keyframes only 56% of their budget, so `keyframe_budget` had little to find.

After these rehearsals, the short one of the test suite once found references of finished and withdrawn phones on two members, up to 47 s after they had left. The members were refusing transfers for overload, and the leader was new.
Its sweep then could not read its cursor, and deleted nothing. That cause is inferred from the logs, and a unit test reproduces it. The pass now continues without the cursor; `delete-references` still waits for it. The rehearsals were not repeated.

## Before the fixes

Commit fa927835 had the [findings](#findings) below. Each rehearsal had four or five cores, at a load average of 60 to 230.

| Store, seed | Steps; phone updates; phones | Failed checks without a time limit | Missed time limits |
| --- | --- | --- | --- |
| Replicated, 508443 | 5,976; 3,275; 223 | `gradients_delivered`, 1 of 10,904 (finding 5) | Finding 1, 11.9 s; `rerouting` for 2 apps; `app_stop_time` 10 of 75 |
| Replicated, 607550 | 6,126; 3,386; 209 | `session_errors`: the phones' disk was full | Finding 1, 11.0 s; `app_stop_time` 3 of 76 |
| Directory, 708198 | 5,779; 3,063; 213 | None | Finding 1, 11.4 s; `rerouting` for 1 app; `app_stop_time` 9 of 63 |

The exports of seeds 508443 and 708198 were within 0.5% of their controls. With seed 607550, the state and backups of 209 phones filled the scenario's 512 MB for the last four episodes, so its disks now have 2 GB.
Two calls then reported a corrupt database, each after the restore of a backup whose copying had been interrupted.

Two more rehearsals ran on four cores while the fixes landed, at a load average of 50 to 130:

| Source | Store, seed | Steps; phone updates | Safety | Missed time limits |
| --- | --- | --- | --- | --- |
| d1ebd042, with drafts of the fixes but that of finding 3 | Replicated, 868130 | 1,421; 814 | All held. It had no control. | `app_stop_time` 11 of 22, one by 12 s; `faults_under_load` 6 of 39; `leader_outage` 1 of 8, 13.4 s |
| 18c27452 | Directory, 938557 | 6,095; 3,313 | All held. The exports were within 0.3% of their control. | None |

A fuzzer shared the first one's cores. Aggregators then took up to 26 s to start, and successive episodes without one left a gap of 75 s between receipts.

## Rehearsals during the work

pythia-14m on three cores of an AMD EPYC (Zen 5), which the scenario saturates, in a machine with a load average of about 100. All seeds were drawn at random.
Before any change, the 51 earlier checks held on b6116c56 (seed 114425, one run, 3,952 steps). One short trial of the new scenario preceded these.

| Source | Store, seed | Steps; phone updates | Safety | Missed time limits |
| --- | --- | --- | --- | --- |
| 95eaf6af | Replicated, 224928 | 3,578; 1,949 | All held. It had no control, no `verify`, and six apps. | Finding 1; `app_stop_time` 6 of 29; `faults_under_load` 1 of 39 |
| f35a7455 | Directory, 306835 | 4,077; 2,237 | All held but `session_errors`: the keyboards had filled their disk. | Finding 1; `app_stop_time` 9 of 56 |
| f0d3ff18 | Replicated, 406749 | 3,042; 1,636 | All held but `verify_agrees`: with no history of one run left, it exited with status 2, and no violation. | Findings 1 and 2; `app_stop_time` 15 of 42; `faults_under_load` 1 of 39 |

Against a control with the same seed, the exports' perplexity was 0.9% lower to 1.1% higher in the eight runs of the last two rows. The limit of 2% was set before the first control.

Three errors of the check were corrected, and none of those rehearsals was repeated:

- The apps kept the packages that an old disk had brought back, and filled their 512 MB. They now delete them.
- `verify` got only the phones' disk, which a fault had emptied after that run's end. It now gets the shards' metrics too.
- `failover` counted a partition of the only phones' machine as the fault of one server. That episode exists only with the directory store.

After the short trial, `app_stop_time` also began to exempt a call that downloads files, since the manual says that decoding them ignores `stop_event`.

## Findings

These describe fa927835 and its predecessors. None lost or changed an acknowledged update.

1. **A leader that is cut off from all shards, but not from its follower and the store, is never replaced.** A follower claims the log only if the leader stops answering it.
   Receipts stop until the partition heals. A pause in place of the partition had hidden this.
2. **An app's call does not fall back to a shard that was down when it began.** The listed shards replace those of the enrolment file. One phone sent ten `join` requests to a
   cut-off shard, and none to the healthy one. All five misses of `rerouting` were apps, but the record lacks the listed shards, so it does not prove that cause.
3. **`run_phone_session` loads a run's runtime without looking at `stop_event`.** That takes 0.3 processor seconds for pythia-14m, and a median of 3.3 s on these saturated cores.
4. `faults_under_load` needs a receipt in the 10 s before each episode. Both misses followed 14 s without any aggregator, whose restart then took 8 to 10 s.
5. **A stopped call can report `is_finished` while its last phone update is unanswered.** Both of its `leave` requests fell into a fault of three servers. The scenario's phone never called again,
   so that step trained only the shard's adapters. Whether a later call would send the update was not tried.
6. On the full disk, 13 calls in new directories raised the retryable "another call has changed" the directory, although each had one caller. The cause was not examined.

### Their fixes

| Finding | Cause and fix | Measured |
| --- | --- | --- |
| 1 | [A follower now claims](leader-election.md#a-leader-that-no-shard-reaches). The expected failure demanded a relay, so its replacement partitions a shard, and demands a lease and exactly one election. | There |
| 2 | Requests now try the listed shards, and then the enrolment file's. Merging the two lists was rejected, since a first `join` or a download would then begin at dead addresses. | The only listed shard failed during a step of a tiny model. The other had the receipt 0.5 to 0.6 s after a kill, and 5.4 s after a pause (3 runs each). Before, none came in the 30 s after a kill (1 run). If the other shard had only just started, it took 5.1 s (1 run). |
| 3 | The load now ends between its stages. A thread was rejected, since an abandoned load would overlap the next call's. This shortens the wait, but cannot hold 1 s on cores that are ten times overloaded. | For pythia-14m, the longest stage takes 0.17 of the load's 0.38 processor seconds (one profile). No rehearsal was run for it. |
| 5 | The update was stored, and a later call would have sent it. `is_finished` now waits for that. | A test |
| 6 | With exactly one free block, SQLite writes its journal but not the first page. That changes `data_version`, which the phone took for another call's commit. The phone now reads it again after each own write. That first fix was not enough: while the file is empty, every later read changes it too, so an empty file now has version 0. | 1 of 15 amounts of free space reproduced it. |

## Attacks on the last changes

A model that wrote none of them read every change of the source from efd4d3c8 to b7f1f832. Its two fuzzers use the log's simulated network, and are not in the repository.

| Target | Trial | Result |
| --- | --- | --- |
| `recover` searches for missing blobs | Two running aggregators, 60 lost blobs, 20 ms for each read | **A livelock**: 16 claims and no end in 25 s, against one claim before. The search lay between the claim and its first entry. 55f7bccc moved it. A store that is slower still remains a known issue. |
| Blobs identify an epoch without a claim | A blob is written before the old copy is made, and added by that copy's leader, whose partial pack reaches the intact store | **The old copy replaced the intact history**, in the simulation only. dc96709f fixed it. |
| The marker of an epoch | 300 seeds replace all disks at once, beside delayed PUTs | The intact history always won, as before. |
| The same | 300 seeds replace one disk at a time, without repair | **Worse**: the intact history needed a watermark to win in 53 seeds, against 29 before. One more seed, before and after, was still hidden after three resumptions, since each claimed an epoch below a hidden one that had no claim. |
| A copy's partial pack | 150 seeds with overlapping backups beside changing leaders, of which 538 crashed, and interrupted restores | Every copy was absent or whole. On efd4d3c8, 5 of 12 seeds left a gap. |
| The log | 400 new seeds of the simulation | No violation |
| Real stores, with the marker but without dc96709f | 25 trials of `store_faults` on replicas or a directory: backups, restorations, recoveries, returning and merging stores (seeds 1621, 5068 and 7741) | No violation in 22. Three timed out while waiting for their damage to cause an error. In one, the running leader had rewritten the entries, since a partition does not separate it from a directory. Two were `restoration` with `--small-limits`, whose aggregators restarted without an error, probably from a later snapshot. It passed twice without that option. |

Reading found no way for a shard of another base model to serve a phone, since it answers `store_unavailable`. The weight of a large phone depends on other phones, but a private run replaces that weight.

## Changed fault tests

| Commit | Test | Compared with its predecessor |
| --- | --- | --- |
| b6116c56 | A revocation holds in all runs | As strict. It drops only an order that nothing promises. It fails if the shard ignores revocations, or ignores them in `admit` alone. |
| 99a7bd5e | The log's simulation leaves no garbage | Stricter. In 24 seeds, the old bound caught four faulty collectors 10, 0, 0 and 0 times, and the new rule 15, 15, 15 and 5 times. |
| d493643a | Copying an old disk, and deleting a lost store | As strict, by reading |
| 89e70551 | The scrubber on real stores | As strict, by reading. It now clears the tombstones before it puts objects back, as `admin restore` does. |
| 85762ed2 | A killed step's pages | As strict, by reading |
| 85762ed2 | Recovery of a lost store under running aggregators | **Looser in one branch.** If the leader has rewritten an entry, `recover` may be repeated until the old run halts, as the manual says. |
| 4a2fe042 | The same | Stricter: that repetition is gone. Its new case fails on efd4d3c8. |
| d1ebd042 | Interrupted copies and backups | Stricter: a crash at every write must leave no log or all records. The test of two overlapping backups fails on efd4d3c8. |
| 7fbc3b7c | No attempt crosses runs | As strict, by reading. It retries only an admission that was refused for overload. |
| 3d66390f, 4fd67847 | A shard that reaches only a follower | Stricter: it demands a lease and exactly one election, and fails on efd4d3c8. It passed 4 of 4 runs whose process was paused for up to 3.5 s at random. A fixed sleep in the test with real processes was replaced by a condition. |
| 8f8a8543 | A follower fills a gap from its memory | As strict, by reading. Only the follower's start has moved, and it must still write every deleted entry again. |
