# Limits that held for each shard, but not for the fleet (K4, K14)

An independent tester (a model) found the excess of tokens ([final-promise-check.md](../final-promise-check.md)). The others were
known from the manual's exceptions and from reading. Each row is a test in `tests/end_to_end/test_fleet_limits.py`, with
real shard processes, that failed before the fix.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A shard that was paused past its lease saved a step while another held the whole limit | Its claim ended with the lease, but its attempts did not | The store counts the renewals that find a lease expired. When the count changes, the shard expires its attempts and confirms its claims again. A pass needs a current view at its start and end. |
| It still saved a step whose pass had ended before the pause | Only the shard checked its lease | The update carries that count. The commit refuses it if the count has changed, or the lease has expired, when its transaction starts. A duplicate still gets its receipt. |
| Two shards admitted more than `active_phone_limit` phones | Each took twice its equal share | Phones are claimed in the lease, like tokens. Shares are max-min fair in the shards' demands, so one shard can have the whole limit. |
| A new shard admitted keyframes while another had reserved the whole budget | Its share applied at once | The bytes of a window are claimed too. |
| A restarted or replaced shard admitted a second window's bytes after 3 s | A window was lost with its process | A keyframe claim counts for 10 s after its lease. A restarted shard inherits its own. |
| One phone sent 108,090 bytes of keyframes in a window of 40,000 | An encoder may replace a residual by a keyframe, and such steps reserved nothing | Every step reserves bytes: with a reference, the size of its first link. The rest is released when its last frame arrives. |

`lease_seconds = 600` is gone from that file (T3). If a lease expires on a loaded machine, the tests now require that
a step beyond the limit is granted only together with the refusal of an earlier one.

## Rejected designs

- **Expire attempts by the shard's own clock.** Every store failover would cost all uploads, although it expires no lease.
- **Let a new shard wait for one window.** Every start would take 10 s longer. A shard instead claims only its usage plus a
  sixteenth of its share, and the whole share after a shortage. A lost claim then rarely blocks anything.
- **Forbid keyframes under a residual grant.** That needs a new protocol, and the retry would send the head gradient again.

## Cost

- Four nullable columns in `shard_leases`, and one more statement in a round trip of each renewal and each commit.
- Steps of a shard whose lease expired are uploaded again.
- A share of phones moves within about four renewals, which is 0.4 to 4 s. A lost shard's share moves after its lease.
- While the keyframe budget is exhausted, steps with references wait too. A shard that restarts then admits nothing for 10 s.
- Throughput at scale was not measured again.

## Still open

- A reservation is an estimate. Keyframes that are larger than all recent ones exceed it, and only delay later steps
  (`test_keyframes_that_exceed_their_estimate_stay_within_the_budget`). A phone encodes after its grant, with the
  adapters of that grant, so nobody knows the size earlier, and a shard learns it once the bytes are on the link.
  Reserving the 16-bit size was tried on the budget alone, with simulated keyframes of a tenth of that size. With steps of 2, 10 and 30 s,
  they used 32%, 9% and 3% of the budget, instead of 79%, 45% and 22%. A first epoch that the budget limits would take 2.5 to 7 times as long,
  so it was not kept. With estimates, doubling all keyframes at once filled at most 100%, 81% and 46% of a window in those runs.
  The remaining option is a byte limit in the grant, and a second offer by a phone that exceeds it. That changes the protocol, and was not built.

**A test that contradicted the lease check.** `test_two_attempts_of_one_step_on_two_shards` holds a shard until the phone has moved on, and then
expects its commit. On a loaded machine that took longer than the lease, so the commit was refused, and the store showed one expiry. The tests of
that race now use long leases. `test_second_attempt_wins_if_the_first_commits_after_its_lease_has_expired` covers the other order, with the default.
