# One stalled commit stopped 84 shards for good

The first run of [three zones](three-zones.md) collapsed 30 s after its first step, before any fault, at about 700 steps a second. No test with under 13 shards had shown it.

## What happened

1. Uploads of references filled the one event loop of each store member, and a host withheld 3.5 s. A commit timed out, and a follower claimed the log.
2. All 10,000 phones joined again. A shard sends 32 calls at a time, and each needs its own connection: 2,700 for every new leader.
3. The leader accepted 1,024 at once, and spent up to 87% of its samples in TLS handshakes. It was silent for over 2 s, so it was deposed.
4. A timeout closes its request's connection, so every attempt began with new handshakes. There were 25 elections in two minutes, and no shard had a lease.

The relay of [check-ins.md](check-ins.md) made it worse. Its shards fell back to the leader after 2 s or any error, which is exactly when the leader can take nothing.
The burst of 1,024 was the cure for [64 shards that did not recover](leader-election.md#64-shards-did-not-recover), whose stand-ins sent no `join`.

A limit of 8 calls on each shard, tried on the running machines, did not end it. Leases returned for 40 s, and then there were 20 more elections in 100 s.

## The feedback loops, and their fixes

| Loop | Fix |
| --- | --- |
| Connections follow the pending calls, and a timeout costs a handshake | Above 12 shards, a shard has at most two batches of calls in progress. No caller's timeout cancels one, and none falls back to the leader. |
| The end of each search for the leader cancels five probes, and closes their connections | A probe outlasts its search. |
| Handshakes silence the leader | It accepts 64 at a time, for half of its time. |
| Each new leader gets the same 2 s | From the third short term in succession, the timeout doubles. |
| A new leader lists no follower, so it gets all submissions | Shards keep the aggregators that they knew. |
| A claim reads the log again, and fences a rival that has just won | It gives up if it sees a later epoch. |
| A follower waits 2 s for the silent predecessor, and so finds the successor silent | A new claim ends that request. |
| A slow leader makes every shard hedge, and duplicates make each group be summed again | Each hedge doubles the shard's delay, until a submission needs none. |
| Joins delay commits until they time out, which causes more joins | After each 64 calls, batches paused for as long as those took. Cheaper batches have replaced this. |
| Joins wait in the batches for longer than their timeout, so none succeeds ([the second collapse](three-zones.md#the-partition)) | A shard sizes its batches for 2 s, and takes the newest calls first. |

    python -m benchmarks.scale.ledger_load --store replicated --shards 84 --processes 6 --aggregators 5 --shape pythia-14m \
        --steps-per-second 0.25 --rounds-per-second 0.3 --seconds 30 --fault pause --rejoining-phones 120

Timers stand in for the passes. Each row is one run on 18 cores at a load average of over 100, so only large differences mean anything. About 630 steps were due.

| Cumulative | Elections after the pause | Steps in time | Failed commits | Longest gap, s |
| --- | --- | --- | --- | --- |
| Before | 10 | It did not end in 110 s | | |
| The first five fixes | 3 | 426 | 273 | 5.9 |
| The next three | 1 | 426 | 144 | 4.6 |
| A pause after every batch, which is what the machines then ran | 1 | 590 | 90 | 6.0 |
| Shedding, and 64 calls in each iteration of the loop with no pause (dropped) | Not counted | 333 | 1,389 | 9.6 |
| Shedding, and a pause after each 64 calls | 1 | 599 | 8 | 4.5 |

With one step a second on each shard and a store on the disk, the first five fixes did not finish within 110 s on that machine. The later variants were not run at that load.

## A slow leader

    python -m benchmarks.scale.ledger_load --store replicated --shards 84 --processes 4 --aggregators 5 --shape load-test \
        --steps-per-second 1 --rounds-per-second 3 --seconds 30 --fault pause --rejoining-phones 120 --leader-slowdown 5

Every leader gets a fifth of a core, which the steady load already fills. The other processes shared eight cores with other work, at load averages over 100. Counting the leader's requests and
connections in each second showed that handshakes, not joins, silenced each successor: 30 to 90 a second. Each row adds to the one above, and is one run.

| Change | Elections after the pause, in about 25 s | What remained |
| --- | --- | --- |
| Batches commit once, without the pause ([check-ins.md](check-ins.md#answers-without-the-leader)) | 3, and 4 in another run | The leader got up to 50 submissions a second. |
| A large fleet sends a known leader no submission, batch or version request. Tried with 16 accepted connections at a time and pauses in wall time, both then dropped. | At least 3 | Shards that had not renewed yet rotated through the aggregators. |
| A follower's `NotLeaderError` no longer demotes it. Each change of rank had cancelled up to four requests, and their connections. | 4, but the first leader had all renewals within a second | One commit over 1 s made every shard probe the leader on a new connection. |
| A search does not probe a leader that has a request in progress | 1, and 3 in another run | See below |

| Three alternating runs of up to 130 s | Elections after the first | Runs that ended |
| --- | --- | --- |
| Before all four | 12, 10, 8 | None |
| After | 2, 2, 3 | One, with a longest gap of 2.7 s |

So this leader is still too slow. In the other two runs it stayed, but commits kept timing out. A timed-out step returns as a duplicate, and one duplicate makes its whole group be summed and sent again:
in one second of a further run, the leader examined 427 new updates and saved 98. Every timeout also still closes a connection (`tests/aggregator/test_slow_leader.py`). A cold start of 84 shards
at a sixth of a core had five or more elections too. The fixes removed the pause, but added two rules to `AggregatorClient` and one to the search. A halted log's shards call the leader directly,
because its followers may refuse for good.

## Not done

| Option | Why not |
| --- | --- |
| One multiplexed WebSocket for each shard | It needs its own liveness rule in place of each request's timeout, under every fault test. Batches give the same bound on connections. |
| A deposed leader keeps its state | That state has uncommitted records. It reloads 1,000,000 phones instead, and its shards use other aggregators meanwhile. |

The multiplexed connection was [built later](multiplexed-requests.md). It replaced the batches, the relay and the rules that kept probes alive.
