# Bursts of connections stopped a shard

**Found by** a model's review of 72c04c1f. Both still showed at f48a332c.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 5,000 phones joined one shard in a second. 372 got through, and then none for 115 s. | The backlog of 4,096 was served in order, at under 500 handshakes a second. So each accepted connection was older than the phone's timeout of 3 s, and still got its handshake. | The acceptor reads `TCP_INFO`. It closes a connection that its peer has closed, or that has waited over 1 s while more than 128 follow it. |
| With 256 descriptors and 300 idle phones, a shard had not reached its restarted aggregator after 60 s. | Waiting phones took each descriptor that became free, and idle ones stayed for an hour. | A connection that gets one of the highest eighth of the descriptors is closed. While connections have half of them, idle ones are closed after 30 s. |

On two busy cores that also ran the clients, all 5,000 phones then joined in 40 to 55 s, in three runs. The second case saved a step at once.

A closed connection carries no hint, since a hint needs the handshake. The phone asks its next shard, or backs off.

| Option | Why not |
| --- | --- |
| Accept everything, and serve the newest first | It holds a descriptor for each waiting connection. |
| Close by age alone | A shard that was paused for 1.5 s would reset phones that it can still serve. |
| A backlog of 128 | The kernel then drops SYNs, which a phone repeats after 1 s and 3 s, and so waits for its whole timeout. |
| Evict the least recently used connection for each new one | Under a flood, a connection would live shorter than a step. |

**Tests,** in `tests/shard/test_listener.py`: `test_abandoned_connections_and_the_head_of_a_stale_backlog_get_no_handshake`,
`test_highest_descriptors_stay_free_for_the_server` and `test_idle_connections_are_closed_sooner_while_descriptors_are_scarce`.
