# One deployment, many runs

## Problem

Each run had its own log, secrets and servers. `init --after` copied every phone of all earlier runs into the next log, the operator restarted every server, and a shard sent the phones of
`previous_runs` to the one successor. A study by a model (`study/accuracy`, emulations with pythia-14m) then found that one adapter for languages that arrive by time zone ends 8 to 23% above
centralized training, and one run for each language 16% below it ([the real runs](locale-runs.md)). Eight runs would have needed eight clusters. The copying also failed in three ways, each with a script:

- A second `init --after` the same run stranded the first successor's phones.
- A recovered run, or another rank, was a new deployment that no phone followed.
- With 2,000,000 phones, the copy of 0.4.0 exceeded its own deadline.

## Options

I built only the first, and compared the others on paper.

| | One log | A log for the deployment, and one for each run | The same, all under one leader |
| --- | --- | --- | --- |
| Elections, watermarks and polls of the store, with 8 runs | 1 | 9. A follower lists each log every 0.1 s. | 1 election, but 9 claims at a takeover |
| A shard's lease renewals | 1 | 8 | 1 |
| A revocation | One record | It must be copied into each run's log, or checked across two leaders | It holds only once all 9 claims have committed |
| Backup, move, recovery | As before | 9 copies, at 9 positions | The same |
| Deleting a run | Its blobs go; its rows stay in the log | Its prefix goes | The same |
| A finished run's memory | Needs archiving | None | None |
| The leader's load | All runs | Spread over aggregators | All runs |

One log removes rules, and the others add a protocol between logs. Its two costs are real. Archiving took about 40 lines. The rows of a deleted run (135 bytes an update) stay, and `verify` of one
run reads all runs' entries since its start, though it decodes only records that contain its ID. Deleting the packs before the oldest remaining run would bound that, and is not built.

## Decisions

- **Every run has a whole directory.** One directory for the deployment with small ones for runs would keep each secret once. But servers of a documented `init --after` start from the new
  directory, and operators delete the old one. Symbolic links fail the same way. So secrets are copied, a rotation updates one directory, and `init` refuses a stale one. A default store cannot be copied, and stays in the first directory.
- **Files go through the store**, in parts by digest. So a shard needs no new file from the operator, and equal packages are stored once.
- **The phone selects the run.** Servers then learn no locale that a run's audience does not reveal. An audience is in the manifest, so it cannot be widened later; a new run replaces it.
- **A token belongs to the deployment**, but passes to a new phone once its owner is in no unfinished run. Without that, a user with a stable token ID could never replace a phone, which each new run used to allow.
- **A receipt halts only its run.** It does prove that the log lost entries, perhaps of other runs too. But those have their own receipts, and the watermarks halt everything.
- **A server never loads an archived run.** My first version loaded its tables on demand and dropped them after 10 s. A `status` would then have stalled the leader for a second with 1,000,000 phones.
  The operator's command now replays the state itself, so `init --after` an archived run, as in a rollback, does cost time in proportion to the phones.
- **Optimizers are pickled for each round.** The child processes must fork before any thread starts, which is before most runs exist. Building each optimizer in each child would read the base model's blocks once for each pair.

## Recovery with running servers

Watermarks are meant to halt a log that lacks them, so a recovered log would be halted again at once. A *generation* in the log now says which watermarks still count. It follows the clock, because the lost part may have had recoveries too.

I first assumed that a lost store is either empty or an old copy. Two tests with running aggregators showed two more states:

- The leader appends its next entry to the restored copy before it notices. The log then has a gap, and never loads.
- The leader's scrubber writes its entries from memory into the emptied store. They have a higher epoch than a new log's, and so replace it.

`restart_log` handles both. It claims an epoch above the Unix time, and continues after the last entry that loads, with the halt in the same entry. It gives up committed entries, so it needs `--discard-entries` unless the store is empty.
The protocol's model and simulation do not cover it. A test removes each entry of a small log in turn.

## Creating a run

`python -m benchmarks.scale.next_run`, pythia-14m, one run each on 4 loaded cores. Every phone has a token and a row in the sealed run.

| Phones | 0 | 1,000,000 | 2,500,000 |
| --- | --- | --- | --- |
| `init --after`: CPU seconds | 4.4 | 4.2 | 4.5 |
| Its peak memory, MB | 374 | 374 | 375 |
| The aggregator with torch, before, MB | 311 | 879 | 1,587 |
| 20 s later, with that run archived, MB | 318 | 724 | 1,269 |

Without a running aggregator, the command loads the ledger itself.

## A released chain

Once, by hand: 0.4.0 created two runs with `init --after`, and left one phone in the second, one still in the first, and one revoked. On new servers, the first two trained the second run
and then a third without a restart. The revoked phone stayed refused, and `verify` found no violation in any of the three runs.

## Rounds a second at saturation: not fixed

[commit-pipeline.md](commit-pipeline.md) blamed the fall from 1.7 to 1.0 on the leader's summing of rounds. I profiled the leader with 4 shards of the pythia-1b shape on 4 saturated cores, at 1.2 rounds a second. Of about 540 samples
outside the event loop's own code, decoding and adding the rounds' sums had 35, writing replies 62, and copying the optimizer's vectors 36. The optimizer's child used about 0.35 CPU-seconds for each round. So moving the sums elsewhere would
gain little there. Four cores cannot reproduce the original load, so I changed nothing on a guess. The rounds of different runs do use up to 8 child processes. Sending submissions to followers first is the next thing to try.
