# Watermarks and remembered halts stopped runs that had lost nothing

Found by a model's review of 72c04c1f, in three forms:

- A backup that was taken beside running servers halted the run, although nothing was acknowledged after it.
- Servers that still ran during `set-store` halted the moved run after their restart.
- A shard that had seen a halt on an old copy halted the intact store when that returned.

## Cause

A watermark named the log's last entry. Leases, retry hints, the blob floor and elections add entries to an idle log, to a closed one and to an old copy, so each of those forked from the store that had all data.
A shard also wrote a halt that it remembered into any store that did not show it.

## Fix

Each entry's header names the last entry on which an acknowledgement rests: an update, an enrolment, a report, a revocation, a rotation, a recovery or a private round. A position has both parts.

- Only the acknowledged part is saved, and only its loss halts.
- A running server whose other part is missing may hold a version that the store lacks. The leader tells it so, and it loads its runs again. So does a shard that sees a halt end, which also drops its remembered halt.

| Option | Why not, or why |
| --- | --- |
| Give no watermark on a closed store | It fixes only the second form |
| Count every round as acknowledged | The last round follows the last receipt by up to `round_timeout_seconds`, so a backup taken right after training would still halt. So would an old copy's round over its own unclaimed sums. |
| Keep the acknowledged position only in the leader's memory | After an election, a new shard would have no watermark until the next update |
| **Two parts** | Chosen. It costs one field in each entry, and the file is written less often. |

A phone that has received a lost round still halts the run, because its versions must form one chain. A pause, a `finish`, a new run or a deletion after the backup is lost without a halt, and can be repeated.
The watermark files of 72c04c1f name any entry, until the next acknowledgement replaces them.

Tests: `tests/aggregator/test_watermarks.py`.
