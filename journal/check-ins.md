# A burst of check-ins

The target is 50,000 check-ins in a minute beside 10,000 training phones. A check-in is `runs`, `join` and the first `admit`, and ends with a grant or a hint.
[three-zones.md](three-zones.md#the-second-run) has two runs at full size, which answered 21% and 93% within 2 s. [fleet-scheduling.md](fleet-scheduling.md) has the later changes to the hints and to a check-in's cost.

## Every phone entered the queue

A new phone was due at once, and the queue paces all known phones so that they finish together. So a burst takes all capacity, and moves each training phone's next step
back by the burst's share of the tokens. That is right only if every hinted phone returns on time. One that does not leaves its turn unused.

| Option | Outcome |
| --- | --- |
| Weigh hinted phones by the measured fraction that returns | Not built. The first evidence comes when the first hints end, which in a burst is minutes later. |
| Keep every phone with a long wait out of the queue | Not built. It would change the order of steps at the start of any run with slow shards, on which the accuracy results rest. |
| An equal part of a limit for each shard | Not built. Routing balances tokens, not phones, and a lost zone would raise each survivor's part by half. |
| **One limit on all queues, whose vacancies the shards divide at each renewal** | Chosen. It binds in no run of under 10,000 phones. |

A deferred phone leaves no entry. Its hint is uniform over the time that the shard would need for all that it has deferred, and at most an hour. A displaced phone is exempt.
It used to be one whose grants were all from other shards, which with spot shards is every returning phone. I first required one of the last 4,096 versions as well. But a rehearsal
then deferred a training phone that fell back to a shard which it had used before. So it is now a phone that has changed shards within its session. A private run has no limit, since its rounds need distinct phones.

Not measured: the accuracy of a run that has more phones than the limit. They now train in overlapping cohorts of 10,000.

## The leader's work

| For a returning phone whose shard is gone | Before | Now |
| --- | --- | --- |
| Operations of the ledger | 5: `resume_phone`, and two version digests on each of two shards | 1 |
| Renewals that it waits for | 2, up to 1,000 a second from the fleet | 1, up to 200 a second |
| TLS handshakes on shards, if it is deferred | 3 | 2 |

Followers could answer `join` only for a phone whose plan is unchanged, and a phone has new messages every night. Batching a shard's calls gains nothing at 10 check-ins a second on each.

A profile of the leader at 100 check-ins a second had 5% of its samples in the ledger's rules, and most of the rest in HTTP and TLS. So with three aggregators or more, and over four shards for each:

- A shard sends its operations to its follower, which sends the leader about 30 batches a second. A shard repeats a failed operation at the leader, so batches need no errors of their own.
  The first version also did so after 2 s, which [fed a collapse](connection-storm.md).
- The leader takes no shard's submissions or version requests.
- Further aggregators commit less often, since the leader reads every sum.

## Answers without the leader

The leader's profile from the burst at full size was first read as 38% outside its event loop. Those were truncated stacks of the loop itself, and the rounds' threads had under 5%.
The time went to the machinery around each call: a task, a timeout and a wait for the commit, whose removal is linear in the number of waiters. The rules of `resume_phone` had under 1%.

| Change | Why | Gain by itself |
| --- | --- | --- |
| A batch of calls commits once. The pause between batches is deleted. | The followers' batches in progress already bound the leader's work for each commit. | A relayed `resume_phone` costs the leader 64 to 66 µs, against 129 to 161 (960 at a time, three alternating runs). |
| Above 12 shards, `runs` needs no renewal if the shard's view agrees with the runs that the phone holds. | A phone erases text or records only where the list contradicts it, and then the shard renews as before. | 84 renewals a second instead of 200, and no wait, which had a median of 0.72 s |
| A shard whose queue is full waits 0.5 s for a session's first `join`, and then gives the hint that `admit` would give. The `join` continues. | It bounds the answer, whatever the leader does. A phone with an unsent update or an unconfirmed withdrawal, or one that evaluates, always waits. | Not measured apart |

    python -m benchmarks.scale.ledger_load --store replicated --shards 84 --processes 2 --aggregators 4 --shape load-test \
        --steps-per-second 1 --rounds-per-second 3 --seconds 25 --check-ins-per-second 833 --leader-slowdown 3

That measures the ledger's part of a check-in, so the first two changes together and no deferral. The leader had a third of a core, and all other processes two cores. In three alternating runs,
4 to 6% ended within 2 s before, when each also waited for a renewal, and 96 to 97% after. The medians were 3.2 to 3.7 s, and 1.0 s.

A phone without a credential needs the leader in `runs` only if its enrolment secret is retired.

| Rejected | Reason |
| --- | --- |
| A full shard defers `join` at once, and asks the ledger nothing | The run would not count the deferred phones' plans. The queued ones finish together, so it could close before the others return. |
| `runs` from any recent view | A phone that has seen its run close, and then gets it listed as open, takes that for a restored store and deletes its record. |
| Followers answer `join` | A returning phone has a new plan, which only the leader can record. |
| Renewals through the followers | A shard's watermark must reach each new leader directly, and renewals would queue behind joins. |
| A third as many batches from each follower; then also 50 renewals a second | No gain in one run each on a busy machine: medians of 2.0 and 1.7 s, against 1.3 s. |
