# One writer divides the fleet-wide limits

This replaces the protocol of [fleet-limit-claims.md](bugs/fleet-limit-claims.md). There, each shard wrote a claim into its lease, and used it once a later
renewal showed that the others left room. Four faults came from having no single decider:

| Symptom | Cause | Now |
| --- | --- | --- |
| With a limit below one step for each shard, the busiest shard could get a tenth of another's steps | Each shard guessed from means whether to yield | Whole steps, in turns |
| Every renewal read every shard that had ever existed | Claims outlasted their leases | A lease that ends leaves nothing. |
| A new shard admitted nothing for up to 10 s | It counted all former shards' keyframe claims as recent | The leader has one bucket. |
| Keyframes above their estimates were forgotten after 10 s | A window has no memory | They are a debt in the bucket. |

## One class for three limits

Tokens, phones and keyframe bytes had three sets of rules: proportional shares with a floor, max-min shares with a rotating remainder, and equal shares with a
"shortage" state. They now share `SharedLimit`. A shard reports what it holds, the size of one step, and whether a step waits. For keyframes, the limit is
what the bucket holds, and bytes are debited when they arrive. Debiting at admission was rejected: slow steps would then pile up reservations without bound,
and upload together.

**A bucket alone weakens a promise.** With a burst of 10 s, which reservations of slow steps need, it allows twice the budget in a 10 s window. So the leader keeps the
sliding window too, and the smaller remainder applies. An estimate can still be exceeded at one moment, since nobody knows a keyframe's size before it is encoded.

**A wrong guess.** At first every shard got its whole share of the bucket, and a lost shard's share counted as sent. I expected the bucket to refill within one step's
bytes, and forgot the window: after a sole shard was killed, its replacement had no keyframe budget for 10 s. A shard without a shortage now asks for 1 s of its rate.

## Turns

The order is start-time fair queuing: a shard is charged for what it holds, divided by its fraction. A change of turn takes two renewals, in which the share is
unused. `tests/aggregator/test_fleet.py` has a model with four shards, loads of 3:1:1:1, steps of 0.3 s, renewals every 0.1 s and a limit of one step.

| Variant | Steps in 300 s, of at most 1,000 | By shard |
| --- | --- | --- |
| Rank again at every renewal; the model admits only every 0.3 s | 318 | 203, 20, 46, 49 |
| A turn lasts until it is 0.5 s ahead; the model admits as soon as it has a share, as a shard does | Over 700 | The busiest has 1.5 to 4 times each other's |

The two changes were made together, so the gain is not the first one's alone.

## Soft state, and what is not

Shares, loads and the bucket live only in the leader's memory. But a new leader that knew no shard could grant the whole limit to the first one that reports, while
another still uses its old share. Waiting one lease period after every election would fix that, and delay every start by 5 s. So the log has the list of leases, which changes only when
a shard joins or leaves. A new leader waits for exactly those shards, which takes one renewal, and they keep their shares meanwhile. The bucket is not saved: an election adds at most one burst.

## Cost

A renewal's shares and its encoded list of shards take 0.17 ms of processor time with 50 shards, and 0.35 ms with 500 (a loop over the pure code, without HTTP or TLS). The list has 75 kB
at 500 shards, and each of them gets it every second: 37 MB/s from the leader, by arithmetic. Sending it only when it changes is the next step for large fleets.
