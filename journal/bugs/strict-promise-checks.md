# The promise check ignored violations (T4, T5)

Found by an independent review (a model).

- **`gradients_delivered`** covered only the acknowledged steps of complete sessions, and skipped any reply without a frame. It now
  requires a cut gradient in each acknowledgement, and a phone update for every saved step once the phone has completed that or a
  later session. A record from before [the replays](lost-phone-updates.md) passed the old check, and has 14 violations of the new
  one. A batch that is wholly deleted, or that a restored directory lacks, cannot be replayed and is exempt.
- **`round_counts`** accepted an update with a weight of 0. Each weight must now be at least 1e-4. The lowest in one rehearsal was 0.32.
- **The rehearsal** ignored violations of `failover`, `faults_under_load` and `stop_time`, and had no fault for `rerouting`. It now
  begins with a paused shard. These four checks have wall-clock limits that a loaded machine can miss, so each is a test of its own
  that is reported but may fail. They must hold on the stored record. On three cores, they held in three rehearsals, and failed in
  the two that shared those cores with a third. No other check failed in those two.

**Tests.** `tests/benchmarks/test_promises.py`. **Cost.** The rehearsal takes 8 s longer.
