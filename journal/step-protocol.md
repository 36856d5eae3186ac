# The step protocol

## Problem

Protocol 1 (commit 925b52a) pinned one version from `admit` to `commit`, so a step's time on a link or a phone counted as
staleness for all adapters; [staleness.md](staleness.md) has the cost. A later visit took three round trips and a first
visit four, at 300 ms each on 3G, and a session began with three more. Each step waited for the previous one's commit.

## Decisions

These were made by reasoning, except where figures are given. All figures are from four cores of a 32-core machine
whose load average was 30 to 60.

**The shard commits when its gradient pass ends**, on the version that is newest when a worker starts that pass. The
receipt travels with the cut gradient, and `commit` is gone.

**Steps commit in any order.** In protocol 1 a phone's progress was one receipt, but waiting for another step's link is
staleness. Now `join` lists saved steps. `admit` still carries the newest receipt, and the commit checks it, so a store that
was rolled back is noticed on the next step.

**The next admission and the phone update are fields of a step's request.** Protocol 1 rejected this because it lets a
running phone pass waiting ones. Such an admission now goes through the same queue and never waits, since a wait would
hold back the cut gradient. Their refusals are fields of the reply, so that neither ends the step.

**A retry of a saved step is computed again**, and the ledger's key returns the original receipt. Caching replies would
work on one shard only, and a lookup at admission would cost every step a store round trip. A phone that lost the reply
learns from `join` that the step is saved, and skips its phone update.

**The step is an async generator.** It spans two HTTP requests. With one handler for each, its state was fields
of three objects; now it is the local variables of one function.

**An audit of a later visit costs a round trip.** The sample must be checked before the commit, and the phone must not
know it before sending the frame. On a first visit it still uses `backward`.

**One `join`** enrols, routes and lists progress. It leaves no state on the shard, so the chosen shard needs no second one.

**Every request carries the credential.** Binding it to the connection would save 87 bytes a request, and would mix up phones behind
a proxy that pools connections.

**Former shards are named in `leave`, not in `join`.** Ordering the deletion of references locks the run, and `join` is
on the path of a failover.

Unchanged from protocol 1:

- `admit` precedes the upload. `Expect: 100-continue` would not do: the phone needs the adapters and the reference's
  verdict before it can compute the activation.
- Adapters sync at admission only. A sync with the receipt is outdated whenever the phone then waits.
- A reference mismatch is answered in the grant. A refusal would queue the phone again just after a shard's loss.
- The deadline is the staleness limit of the phone's adapters. A limit in versions would starve 3G phones. The shard
  now counts expired attempts itself, because a phone could claim 480 s for 8 grants and stall the run.
- An attempt ends when its connection closes. Otherwise each phone that drops out holds a slot for 30 s.

## Keeping or recomputing the first pass

`python -m experiments.first_pass --model MODEL` at cb0ce1d: CPU seconds of one thread for 1,024 tokens, median and range.

| | distilgpt2, 5 repeats | pythia-1b, 3 repeats |
| --- | --- | --- |
| First visit, pass kept | 1.59 (1.40 to 1.73) | 11.5 (11.2 to 15.4) |
| First visit, pass recomputed | 1.78 (1.70 to 2.19) | 16.2 (15.7 to 20.8) |
| Forward pass, with state for a backward pass | 0.213 | 4.8 (4.2 to 5.0) |
| Forward pass, without | 0.211 | 4.4 (4.2 to 4.7) |
| Memory of a kept pass, by the model's estimate | 85 MB | 602 MB |

Always keeping the pass is protocol 1's staleness. Always recomputing adds 12% and 41% to a first visit. Keeping the state
costs no time that these ranges resolve, so the shard keeps a pass until it sees a newer version, and then frees all of them.

That helps only a lightly loaded shard. With two phones in the fault tests, 561 of 856 passes were reused. In `simulate`
with pythia-14m, 12 phones of the forum corpus, 2 epochs and `--link 4g`, **28 of 539** were. Plan for two
forward passes on every first visit. A cheaper first pass, such as one in int8, is untested.

## A shard without the store

Store calls now have deadlines, and once the view is 4 s old, the shard cancels every wait for a slot or a worker. `ping`
still reports only that the process runs. The phone names the refusing shard in its next `join`, since that shard's lease
outlives the partition.

`python -m benchmarks.promises.recovery --faults shard-without-store`, two repeats: the last phone was acknowledged elsewhere after
5.0 to 5.1 s on 4G, and 8.0 to 8.4 s on 3G. The fault test on 925b52a took 13.4 s for its first 4G phone.

## Wrong guesses

- Limits on headers would bound the memory of unauthenticated connections. 200 connections with 1 MB heads added 464 MB
  before, and still 195 MB with the limits: the TLS layer's buffers had grown, and an orderly close waits 30 s for the
  client. A large body did the same with a valid head. Aborting such connections leaves 29 MB.
- msgspec's `omit_defaults` would drop trailing fields of an array. It did not, which costs one byte for each.
- Fallback shard addresses were kept in memory only. A phone that restarted after its shard had been drained then
  knew no live shard. They are now persisted.
- A shard that starts first sees only itself, and would draw every phone. It routes new phones only after 1.5 s.
- The phone reported its loss. Under `calibrated` it sees a coarse final hidden state on first visits
  only, so on six distilgpt2 batches it read 5.46 nats where the truth was 4.26. The shard now estimates the loss
  from the head gradient and the entropy of its predictions: 4.26 on the same batches.
