# Failovers that were late, or did not happen

A model's review of 72c04c1f found the first four, and they were known issues of 0.6.0. A model found the others in runs under load. Tests are in `tests/aggregator/`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The fourth and later of leaders that were paused in succession took up to 20 s to replace | Short terms doubled the timeout, since a paused leader looked like an overloaded one | An overloaded one still sends [heartbeats](../multiplexed-requests.md). Only it gets the longer timeout. | `test_each_of_six_leaders_that_are_paused_in_succession_is_replaced_within_5_seconds` |
| A leader that no shard reached stayed if its follower had started since | Shards learn of followers from the leader | Once the last leases have expired, a follower that no renewal has listed claims the log | `test_follower_that_starts_during_the_partition_replaces_the_leader` |
| One pause raised the timeout for stalled rounds to up to 600 s, for good | It followed the longest stall, whatever its cause | It grows fourfold with each resignation over a stall. The measurement is deleted. | `test_pause_of_a_leader_does_not_raise_its_timeout_for_stalls` |
| After a leader and a shard died together, no share rose for 5 s | The inherited lease restarted | It is 1 s shorter. See below. | `test_share_of_a_silent_shard_moves_once_its_lease_has_expired` |
| The leader of a zone that was cut off reported `is_standby` 0 until the partition healed | It cannot read its successor's claim | It reports 1 while the store has not confirmed it for 2.5 s. It keeps its state, since the whole store may be down. | `test_leader_that_is_cut_off_from_the_store_reports_that_it_is_a_standby` |
| After a pause of the leader, versions reached the shards 6 s late | Followers waited out their connection to it, and then a second handshake. This came with the new transport. | A change of leader ends the request | `test_follower_stops_waiting_for_the_versions_of_a_replaced_leader` |

The second fix costs one needless election if the last shard dies without releasing its lease, and an aggregator starts afterwards. No shard runs then.

## A zone that is cut off

Three zones in network namespaces each had a store member, two aggregators and a shard, with nine phones on 4G and a tiny model. The leader's zone was cut off from the other servers, but not from the phones, five times.

| | Seconds after the cut |
| --- | --- |
| The election, one each time | 2.2 to 2.8 |
| Longest gap between receipts | 2.1 to 3.1 |
| The old leader reports that it is a standby | 2.3 to 2.6 |
| The cut-off shard refuses its phones (one phone's record) | 4.1 |
| Their first receipt elsewhere | 5.1 to 11.4 |

The late ones waited 5 s at their new shard for a reference on the unreachable member. Since a shard's reads end with its first timeout there,
three more trials had 4.9 to 6.9 s, and gaps of 3.0 to 3.3 s. Healing caused no election, and no gap over 0.4 s.

A cut-off shard could refuse sooner only by guessing, since for the first 3 s it sees what every other shard sees during an election.

On machines, f48a332c needed 5.5 s for that election. Its members were saturated, and a claim is about ten requests in sequence, which probably explains it. It did not repeat here.

## Open

- **A shard that starts during a partition from the leader** knows no follower, so it causes no election. It would have to signal through the store. Followers would then poll for that all day
  while no shard runs, and shards would need to write outside `references/`. Not built. `test_shard_that_starts_during_the_partition_gets_another_leader` is an expected failure.
- **An idle shard may still wait 4 s for a share.** A shard that is cut off admits steps for 4 s after its last renewal, which can precede the election by any short time. An earlier grant could exceed the limits that
  hold across a failover. Stopping admissions after 3 s would allow it, but would also refuse steps during every slow renewal. The expected failure asks for 3 s.
