# Requests to aggregators share lasting connections

## Problem

At 72c04c1f, the first 5,000 check-ins of a run on 60 shards caused 11 elections (a study by a model). With HTTP, each request in progress needed a connection, and each timeout closed one.
So a slow leader got more TLS handshakes, which made it slower. [The earlier fixes](connection-storm.md) avoided requests, with about ten rules. They carried that wave at f48a332c,
but a leader with a fifth of a core still had commits time out after an election. The relay through followers also added 100 ms to each `join`.

## Design

A client has up to four TLS connections to an aggregator: for submissions, versions, blobs and the rest. A frame has a request's ID, and a client can cancel one (`rpc/framing.py`).

The earlier entry rejected this because it "needs its own liveness rule". That rule turned out to be its best part. A server that owes a reply sends a heartbeat every 0.25 s, from its event loop.
Both ends count silence in their own timer's ticks, so their own pauses prove nothing.

| Silence | Consequence |
| --- | --- |
| 0.5 s | A submission also goes to another aggregator. Mere slowness now causes that after 1 s instead of 0.25 s. |
| 2 s, or 4 s in the handshake | The connection is replaced. |
| 2 s, with no new entry | A follower claims the log, [however short the last terms were](bugs/failover-gaps.md). |

Shards now call the leader directly at every size. It applies their calls in batches of 32, between renewals and commits. A shard has up to 32 in progress,
fewer if they take over 2 s, and starts the newest first. My first version had a fixed 32, and I had fitted the test's workload to it. A model as tester noticed: with the
old workload, 499 of 2,400 phones joined. All do again.

**Deleted:** the relay, its two levels of batches, the repeat of a failed call, the exception for halted logs, the second copy of a renewal, and both rules that kept a probe from being cancelled.

| Option | Verdict |
| --- | --- |
| aiohttp's WebSockets | Not built. They show no progress within a large message, so a slow link would look silent, and each message is a system call of its own. |
| HTTP/2 or gRPC | Not built. `h2` parses in Python, and gRPC's threads do not survive the servers' forks. |
| `TCP_USER_TIMEOUT` for liveness | Not built. The kernel of a paused process, or a proxy, still acknowledges. |
| One connection for all requests | Not built. A receipt would wait behind a version of 3.6 MB. |
| Keep the relay | It would save the leader a system call for each `join`, but cost a follower more, and the wait. |

## Measurements

All are on shared Xeon cores, beside other load. One client and one server process on uvloop, with three alternating runs:

| Processor time of a request, µs | HTTP: client; server | Frames: client; server |
| --- | --- | --- |
| 200 bytes | 169 to 213; 156 to 193 | 21 to 46; 23 to 49 |
| 2 MiB | 1,939 to 2,271; 1,804 to 2,237 | 1,241 to 1,404; 1,610 to 1,807 |

The transport alone, in [the load of 60 shards](receipt-latency.md) at 600 steps and 830 joins a second, one run each:

| | A `join`: p50, p99, ms | A receipt: p50, p99, ms | Cores: leader, mean follower |
| --- | --- | --- | --- |
| HTTP and the relay | 105, 352 | 202, 628 | 0.47, 0.24 |
| Frames | 17, 53 | 92, 170 | 0.59, 0.13 |

**The cost:** the leader now pays for each `join` itself, about 0.12 ms. The servers' protocol is 4, so all shards and aggregators upgrade together. Each side names the mismatch.

[The slow leader's command](connection-storm.md#a-slow-leader) with `--seconds 20`, alternating with f48a332c. The second row has all changes of that day, also the store's.

| | Elections after the pause | Longest gap, s | Failed commits | Repeated submissions | A receipt's p99, s |
| --- | --- | --- | --- | --- | --- |
| f48a332c | 1, 1 | 4.0, 4.0 | 27, 1 | 963, 840 | 7.0, 4.8 |
| Now | 1, 1 | 2.8, 2.7 | 0, 0 | 294, 137 | 3.4, 2.7 |

So the repeated elections did not show here before either, and their cause at 72c04c1f remains an inference. With 1,500 steps and 830 joins a second, a leader with a third of a core was paused once:
one election, a gap of 2.7 s, and 8 failed commits. Without the pause and with 84 shards, it had no election in two runs. A receipt's p99 was 0.3 s in one, and 1.5 s in the other, which I could not repeat.

## Duplicates

The ledger refuses a whole sum for one duplicate, so each made its group be summed, stored and checked again.

| Source | Now |
| --- | --- |
| A phone repeats a step that timed out | The follower finds it in its own copy of the ledger, and commits it apart from the others. That copy is up to 0.25 s behind. |
| A shard came or went, so most shards changed followers, and sent each submission in progress again | Only silence or lateness repeats one. In a run without faults, 67 repeats became 0. |
| Shards repeat what waits for an election | It remains, once for each election. A shard cannot tell that wait from a follower that lacks the store. |

## Tests

`tests/rpc/test_connection.py`, `tests/rpc/test_overload.py` and `tests/aggregator/test_slow_leader.py`, whose expected failure now passes.
