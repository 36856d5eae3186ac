# Phone updates after a kill

## The problem

A step has two updates, and the phone's follows later, summed over several steps. 0.4.0 replayed every saved step whose phone update was lost. A study by a model counted replay in about 15 source files
and six further bugs, and it still could not cover a deleted batch or a closed run. The plan was to delete it if dropping 30% of the phone updates cost under 0.3% of perplexity.

**That condition was missed.** In paired emulations, dropping 30% cost 1.0% at the small size (distilgpt2, 3 pairs, standard error 0.24%), and 0.7% in a data-rich run (pythia-14m, 2 pairs, standard error 0.5%).
If the cost is proportional, which is an extrapolation, a loss of 5% costs 0.17%. So the replay could go only if kills lose about that little.

## What a kill loses

`benchmarks/phone/killed_sessions.py`: real processes, pythia-14m, `none`, batches of 128 tokens, three phones at once. Every session gets SIGKILL within the step after its 19th, which is about 10 minutes of a slow phone
with the 1B model. A phone has about 55 steps. "Long sums" has rounds of 16,384 tokens, so that a sum spans a session, as in a large fleet. One run each, on a loaded machine.

| Design | Steps without an update, of 696 | Updates | Mean staleness | With long sums, of 438 | Updates |
| --- | --- | --- | --- | --- | --- |
| The sum in memory | 13.1% | 325 | 2.0 | 81.5% | 8 |
| The sum in the database | 10.2% | 333 | 3.6 | 9.6% | 28 |
| In memory; after a kill, one update for each step | | | | 43.2% | 249 |
| Both | 10.1% | 522 | 3.2 | 10.3% | 238 |
| **Both; after a kill, also one step at a time** | **4.5%** | 575 | 1.75 | **6.2%** | 284 |

- Storing the sum was the obvious remedy, and was not enough. About 2.4 steps are in flight at each kill, saved by the shard and without their backward pass on the phone.
- A stored sum is stale when it arrives, and past a mean staleness of 3 the learning rate is [damped](staleness.md). So it should be the exception: the first kill.
- Sending each step's update alone fails on the first kill, which takes the whole sum. I had expected it to be enough by itself.

Much of the remaining loss is each phone's first kill, so it should fall for phones with more steps. That was not measured.

## Costs

- A phone that is being killed sends one adapter gradient for each step instead of each 2.75. For pythia-1b that is about 21% more training traffic (extrapolated from the payloads of one run). A replay would
  have cost the lost share of the steps again: 13% and 82% above.
- It loses the pipeline, which matters on a slow link. After three sessions without a kill, both end.
- Every phone writes its sum after each step that has a cut gradient: 0.5 MB for pythia-1b, and as much to the journal.
- No perplexity was measured for a killed fleet, and none for the stale first sum after a night.

The first design is in commit 5d3cc5a, and the replay in cb0ce1d. The other rows were a few lines away from the chosen one.

## One replay, on the phone alone

A later review counted the remaining loss as lost data: 11 of 189 steps after three kills. The replay is back, in about 50 lines and with no change of the servers, which already answer a second
attempt of a saved step with a gradient and the first receipt.

Most of 0.4.0's six bugs came from making the replay certain, so that it could block other steps. This one is tried once. A batch records the index of its last saved step until that gradient is in a
sum, and the record is cleared when a replay is granted. A replay has an update of its own, because the ledger refuses a whole sum for one covered step.

`killed_sessions` as above with `--phones 6`, on three cores of a loaded machine, one run each:

| | Steps | Kills | Without an update | Updates | Mean staleness |
| --- | --- | --- | --- | --- | --- |
| Without the replay | 324 | 13 | 4.0% | 267 | 1.31 |
| With it | 324 | 13 | 0.0% | 277 | 1.27 |

A replay costs the step's bytes again, with keyframes, and one adapter gradient. A step still has no update if its replay fails too, in a private run, or if a message of its batch or its run ends first.
[No protocol covers the last two](bugs/lost-phone-updates.md).
