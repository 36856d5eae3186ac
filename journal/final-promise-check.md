# The final promise check

`splittune verify` shares its readers, digests and assumptions with the product, so a fault common to both would pass.
This check was written separately, from the requirements and the docs. It imports nothing from the package: it reads
`history.jsonl` and `metrics.jsonl` as plain JSON, and the store by `SELECT *`.

    python -m benchmarks.promise_check --store STORE --histories DIRECTORY --in-flight-tokens 80000 --self-test

**Result on commit c5481df: all 20 checks hold.** The recovery-time targets were missed under this overload, as
`docs/guarantees.md` says they are. One sentence of the README was too strong, and is corrected. One run was made.

## The run

- 12 virtual machines: 3 store members and 4 shards with 2 cores each, 2 aggregators with 1, and 3 fleets with 8.
- The load-test model, the `calibrated` codec with its default bound of 0.2, TLS and the replicated store. Seed 7919.
- 240 unpaced phones on `mixed` links, all started at once, with 662 batches of The Self-dialogue Corpus (Fainberg et
  al. 2018) between them. A fifth were killed once in the middle of a step.
- Not default: 20 epochs, 8,192 tokens a round and 80,000 in flight, so that faults meet many rounds and long references.
- 466 s, 12,362 updates, 10.5 million tokens and 1,193 rounds, at about 35 steps a second, with 20,907 refusals for overload.
- The run was finished under load. 201 phones had completed every epoch, and each of the other 39 got `run_closed`.

## Faults

The order and times were scripted; the paused and power-cycled shards were drawn with seed 104729. The only
interventions were to restart programs after a power loss, and to start a store member on an empty machine.
The last column is the time until a phone had a receipt for a new attempt.

| At, s | Fault | No phone acknowledged for | Phones | First, median, last, s |
| --- | --- | --- | --- | --- |
| 45 | The primary paused for 27 s, past its lease | 24.9 s | 240 | 25, 28, 38 |
| 88 | A shard paused for 14 s, and meanwhile an aggregator for 9 s | under 3 s | 63 | 7, 10, 24 |
| 106 | Power loss on that shard, then on the other aggregator | under 3 s | 2 | 2, 2, 2 |
| 122 | Power loss on a standby, for 24 s | under 3 s | | |
| 166 | Power loss on the primary, for 24 s | 23.0 s | 229 | 23, 28, 51 |
| 203 | Power loss on another shard | under 3 s | 67 | 1, 6, 40 |
| 218 | Power loss on all nine servers within 1.4 s, for 8 s | 16.9 s | 206 | 17, 21, 67 |
| 258 | The primary, a shard and an aggregator partitioned from the other servers for 35 s; phones reached both sides | 25.1 s | 188 | 25, 29, 42 |
| 344 | A shard destroyed with its disk | under 3 s | 62 | 6, 11, 51 |
| 356 | The primary destroyed with its disk; an empty replacement started at 424 s and became a standby | 27.0 s | 140 | 27, 31, 40 |

The last times at 203, 218 and 344 s include the next fault's outage. The targets are 10 s for a shard's phones and 30 s
after the loss of the primary, both to the last phone: only the fault with 2 phones met its target.

## Promises and checks

No comparison failed. With `--self-test`, each check also detected a violation planted in a copy of this record.

| Promise and source | Check | Comparisons |
| --- | --- | --- |
| Saved means acknowledged (requirements) | `receipts_saved`: every receipt names the ledger's one attempt of its step | 12,890 |
| Training resumes, never from an older state (requirements) | `resumption`: no `join` returns a step that had a receipt | 803 |
| | `shard_version_order`: no shard's version falls, also across restarts | 1,614 |
| `finish` applies everything acknowledged (operations) | `run_sealed`: sealed, not halted, nothing unclaimed | 2 |
| No silent decoding (requirements) | `reference_names`: both sides named the same reference; with none, only keyframes were sent | 12,929 |
| | `reference_origins`: the decoding shard had served a saved step that built a reference of that length | 10,384 |
| A phone's versions only increase (requirements) | `version_order` | 13,833 |
| Versions form one hash chain (guarantees) | `version_digests`: each version that a phone saw is the ledger's | 13,833 |
| | `hash_chain`: recomputed, with the retained weights and the optimizer's version | 1,213 |
| Each update is in exactly one round (requirements) | `updates_sent`: the ledger holds only what phones sent | 12,363 |
| | `single_round` | 12,363 |
| | `round_counts` and `round_sketches`: a round equals the sum of its updates | 1,193 each |
| Each epoch visits every batch once (protocol) | `epochs` | 5,131 |
| Bounded error (requirements) | `step_errors`: at most 0.1990 | 12,929 |
| | `audits`: 191 audits, at most 0.1890 | 1,508 |
| Refuse rather than pile up (requirements) | `refusals`: hints are in (0, 300] s, no upload is refused for load, no fatal code occurs | 48,017 |
| Queues, tokens and memory are limited (guarantees) | `shard_limits`: at most 34 waiting steps, of 256 | 1,653 |
| | `fleet_in_flight`: at most 66,854 tokens, of 80,000 | 12,362 |
| | `shard_memory`: at most 748 MB, against 1 GiB chosen before the run | 1,653 |

The faults reached the code that they were meant for. Power loss left 546 corrupt reference files that the shards
rejected, and 1,390 grants answered an offered reference by asking for keyframes. 13 updates were saved without a
receipt event, and their phones learned of each from `join`.

## Findings

1. **The fleet-wide limit on tokens in flight is approximate.** A rehearsal on SQLite with two shards failed
   `fleet_in_flight` once, with 2,186 tokens at a limit of 2,048. An idle shard always admits one step, and shares follow
   leases that lag. No data is at risk. The README said "at most 1%", and now states the exception. The check is
   unchanged, so it can fail on a run whose limit is only a few steps.
2. **Recovery times** are missed under overload, as above.
3. A wrong guess: another rehearsal had `store_unavailable` refusals without any fault, which looked like a stall in the
   store. The shard's metrics showed it getting a fifth of a core on an overloaded host. It had no store error.

## Not checked

- The record holds no tensors. A phone reports its own error, so only the 191 audits are a second measurement of it,
  and the sketches do not check the optimizer's arithmetic.
- `fleet_in_flight` counts saved attempts from grant to commit request, which is a lower bound.
- The shards' metrics are sampled once a second, and were kept outside the disk that lost power. The destroyed shard's
  end about 30 s before its loss.
- Privacy, encryption at rest, revocation, pausing the run, the halt after a restored backup, and the limits on keyframe
  bytes and on unclaimed updates. No phone's machine lost power.
- Commits after c5481df.
