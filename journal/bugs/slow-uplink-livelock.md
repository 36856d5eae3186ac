# On a slow uplink, a phone's own upload failed its ping (K66)

- **Found by** an independent tester (a model): at 128 kbit/s with a 256 kB buffer, 1.5 MB were sent and no step was saved.
- **Cause:** the time in which the kernel still transmitted a body counted as silence. The ping queued behind that body,
  and its timeout aborted every request. New handshakes and the kernel's 5 s timeout on other connections fail likewise.
- **Fix:** silence starts with the last segment that any request to the shard had delivered or received, by `TCP_INFO`.
  During a transfer, a failed ping is ignored and a failed handshake is repeated. The kernel's timeout for a session's
  connections is 120 s, since pings and [the check for lost requests](lost-requests.md) detect the same failures.
- **Result:** the tester's link saves its first step after 38 s and 0.49 MB. At 64 kbit/s, 6 steps took 242 s and 1.84 MB.
- **Tests:** `test_upload_that_the_kernel_still_transmits_is_not_silence`, `test_handshake_that_fails_behind_an_upload_is_repeated`.
- **Cost:** by arithmetic, one dropped flow is detected after 8 s instead of 5, and a partition during `admit` after 6 s.
- **Not covered:** outside Linux and Android only completed reads and writes count as progress. A proxy on the phone's
  side of the slow link hides the progress too.
