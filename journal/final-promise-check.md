# The final promise check

`splittune verify` shares its readers, digests and assumptions with the product, so a fault common to both would pass.
This check was written separately, from the requirements and the docs. It imports nothing from the package: it reads
`history.jsonl` and `metrics.jsonl` as plain JSON, the store by `SELECT *`, and the machines' files as bytes
(`benchmarks/promise_disk_scan.py`).

    python -m benchmarks.promise_check --store STORE --histories DIRECTORY --in-flight-tokens 80000 \
        --backlog-tokens 96384 --self-test

**Result on commit 65cd7b6: 27 of 29 checks hold.** No update was lost, repeated or decoded against a wrong reference.
`fleet_in_flight` failed: the limit was exceeded by 12%. `revocation` failed because the run did not exercise it.
One run was made. The previous one, with 20 checks on c5481df, is in this file's history.

## The run

- 12 AMD EPYC virtual machines: 3 store members, 4 shards, 2 aggregators and the operator with 1 core each, and 2 fleets with 2.
- The load-test model, the `calibrated` codec with its default bound of 0.2, TLS and the replicated store. Seed 15485863.
- 240 unpaced phones on `mixed` links, all started at once, and one to revoke, with 603 batches of The Self-dialogue Corpus
  (Fainberg et al. 2018) between them. A fifth were killed once in the middle of a step. Every 41st message was a planted one.
- Not default: 25 epochs, 8,192 tokens a round and 80,000 in flight, so that faults meet many rounds and long references.
- 437 s, 15,075 updates, 12.3 million tokens and 1,347 rounds, at up to about 65 steps a second, with 13,361 refusals.

## Faults

Those from 234 to 317 s were drawn at random, in kind, time and target, with seed 32452843. The only intervention was to
restart programs after a power loss. The last column is the time until a phone had a receipt for a new attempt.

| At, s | Fault | No phone acknowledged for | Phones | First, median, last, s |
| --- | --- | --- | --- | --- |
| 43 | The primary paused for 17 s, past its lease | 16.4 s | 224 | 16, 23, **39** |
| 81 | Power loss on a shard | under 3 s | 61 | 1.6, 5.3, 8.8 |
| 101 | Power loss on the machine of 120 phones | under 3 s | | |
| 109 | Power loss on both aggregators, for 10 s | 6.8 s | | |
| 133 | `admin pause`, for 10 s | 9.9 s | | |
| 152 | Power loss on all nine servers, for 4 s | 13.7 s | 240 | 14, 19, 28 |
| 194 | The primary, a shard and an aggregator partitioned from the other servers for 25 s; phones reached both sides | 17.5 s | 230 | 18, 22, 28 |
| 234 | A shard's outgoing packets lost for 8 s | under 3 s | 55 | 4.1, 7.2, **10.9** |
| 249, 265 | An aggregator paused for 8 s | under 3 s | | |
| 279 | Power loss on a shard | under 3 s | 15 | 1.9, 3.7, 6.2 |
| 292 | A shard paused for 8 s | under 3 s | 39 | 5.5, 7.3, **13.6** |
| 305, 317 | Power loss on one aggregator; the other's outgoing packets lost for 8 s | under 3 s | | |
| 449, 459 | A shard, then the primary, destroyed with their disks | All phones had finished | | |

The ledger was read from the promoted standby, after the last fault. The targets are 10 s for a shard's phones and 30 s
after the loss of the primary, both to the last phone. Three of seven faults missed theirs; in the previous run, eight of nine.

## Promises and checks

With `--self-test`, each check also detected a violation planted in a copy of this record, with the restart of finding 2.

| Promise and source | Check | Comparisons |
| --- | --- | --- |
| Saved means acknowledged (requirements) | `receipts_saved`: every receipt names the ledger's one attempt of its step | 16,546 |
| | `finished_phones`: all steps of a finished phone are saved | 241 |
| Training resumes, never from an older state (requirements) | `resumption`: no `join` returns a step that had a receipt | 1,046 |
| | `phone_identity`: ID and batches survive a restart or power loss | 1,046 |
| | `shard_version_order`: no shard's version falls, also across restarts | 1,864 |
| `finish` applies everything acknowledged (operations) | `run_sealed`: sealed, not halted, nothing unclaimed | 2 |
| No silent decoding (requirements) | `reference_names`: both sides named the same reference; with none, only keyframes were sent | 15,725 |
| | `reference_origins`: the decoding shard had served a saved step that built a reference of that length | 13,139 |
| A phone's versions only increase (requirements) | `version_order` | 16,914 |
| Versions form one hash chain (guarantees) | `version_digests`: each version that a phone saw is the ledger's | 16,914 |
| | `hash_chain`: recomputed, with the retained weights and the optimizer's version | 1,368 |
| Each update is in exactly one round (requirements) | `updates_sent`: the ledger holds only what phones sent | 15,076 |
| | `single_round` | 15,076 |
| | `round_counts` and `round_sketches`: a round equals the sum of its updates | 1,347 each |
| Each epoch visits every batch once (protocol) | `epochs` | 6,507 |
| Bounded error (requirements) | `step_errors`: at most 0.1990 | 15,725 |
| | `audits`: 301 audits, at most 0.1955 | 1,722 |
| Refuse rather than pile up (requirements) | `refusals`: hints are in (0, 300] s, no upload is refused for load, no fatal code occurs | 13,361 |
| Queues, tokens and memory are limited (guarantees) | `shard_limits`: at most 59 waiting steps, of 256 | 2,228 |
| | **`fleet_in_flight`: up to 89,860 tokens, of 80,000** | **32 of 15,075 failed** |
| | `backlog`: no grant while too many tokens have awaited a round for 5 s | 15,868 |
| | `shard_memory`: at most 747 MB, against 1 GiB chosen before the run | 2,228 |
| Phones wait during a pause (operations) | `pause`: no grant from 5 s after it until `resume` | 2 |
| A revoked phone is refused (security) | **`revocation`** | **1 of 427 failed** |
| References are deleted (security) | `reference_deletion`: on a finished phone's final shard, and on all for a revoked one | 303 |
| References are encrypted (security) | `reference_encryption`: distinct nonces, and no constant byte after the magic | 29 |
| No text leaves a phone (requirements) | `text_privacy`: the planted message, as text or token IDs, is in 215 phones' files and in no server's (2.2 GB read) | 8,372 |
| Logs hold no text or secrets (security) | `log_secrets`: store secret and password, signing key, enrolment secret | 512 |

The faults reached the code that they were meant for. Power loss left 425 corrupt reference files that the shards
rejected, and 1,090 grants answered an offered reference by asking for keyframes. 13 updates were saved without a
receipt event. 3,049 refusals were `aggregation_backlog`.

## Findings

1. **The fleet-wide limit on tokens in flight was exceeded**, three times: by 7% for 1.4 s after the primary's failover, by
   3% for 0.3 s after the aggregators returned, and by 12% for 0.6 s after `resume`. All phones arrive at once then. The
   probable cause is that each shard takes its share from a different, lagging view of the demands, so the shares sum to more
   than 1. No data is at risk. It is not fixed: `docs/guarantees.md` now states it, and the check is unchanged.
2. **`revocation` failed through an error in the scenario.** The phone had no link throttle, and finished 58 s before it was
   revoked, so it never got the refusal that the check requires. Started again after the run was sealed, it got
   `unauthorized`, and with that event the check holds. Revocation during training passed only in a rehearsal on a96909d.
3. **The docs promised too much about deletion.** They said that a phone's references are deleted when it finishes. In that
   rehearsal, a shard that the phones had left kept those of all 40. The docs now state this, and `reference_deletion` was
   narrowed to the corrected promise before this run.
4. **Phones do not return to a shard that they left.** The shard that was paused at 292 s served no step from 300 s on.

## Not checked

- The loss of a disk under load, and an empty replacement of a store member. The previous run had both.
- The record holds no tensors. A phone reports its own error, so only the 301 audits are a second measurement of it,
  and the sketches do not check the optimizer's arithmetic. `reference_encryption` would find a plaintext format, not a weak cipher.
- `fleet_in_flight` counts saved attempts from grant to commit request, which is a lower bound.
- The shards' metrics are sampled once a second. They, the logs and the histories were kept outside the disks that lost power.
- The halt after a restored backup, and the limit on keyframe bytes.
- Deep pipelines, which need an idle shard. A rehearsal on 0212772 with 8 phones on 3G and five faults passed all checks but
  `revocation`, with the same error in its scenario.
- Commits after 65cd7b6.
