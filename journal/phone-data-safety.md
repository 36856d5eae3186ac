# An app's files, a withdrawal and a phone's bytes

## Files
A first session deleted an app's `references/`. `history.jsonl`, `lock`, `manifest.json` and content-addressed `files/` had the same
fault: a name was taken as ownership. A subdirectory of our own would have moved documented paths, and a marker file is absent
from existing states. So files are recognized by their first bytes, a conflict is refused, and deletions match exact patterns.

## Withdrawal
Retrying `join` and `leave` is not enough. After a lost reply the phone is revoked, so its retry is refused, and a phone whose
enrolment never arrived would need a token to withdraw. `withdraw` is now one idempotent request. Only the derived enrolment key
waits on disk, and it decrypts nothing. A directory with no state raises: false would make an app retry a typo forever.

## Loops
| Case | Before | After |
| --- | --- | --- |
| One flipped bit on a mirror, 5 MB a call, 27 MB package | 500 MB in 100 calls, unfinished | 53.5 MB in 11 calls |
| `max_bytes` below one uncompressed step | One upload in every session | None |
| The same with `svd`, six sessions | One upload in every session | Two |

Digests of chunks would save the second 26 MB, but need another package format. A compressed step's size is unknown before it
runs. Predicting it from the last step's ratio to its activation was rejected, because a nearly empty residual gives a huge
ratio, which would block a later keyframe for good. So was recording the session's whole `max_bytes`, which a bad network can
use up. The phone records the budget that was left when the step began, except after its first adapter sync, which it keeps.

## One HTTP client
Downloads used `urllib`, and waited 20 s for each silent server or address despite `stop_event`. They now use the connection
class of sessions: a stop set after 1 s returns at 1 s, and three files behind a dead first address take 0.4 s.

## Large states
The history listed every batch in every session. It now lists changes, computed against the file itself and not the snapshot, so
that a lost line corrupts no later one. 600 sessions take 4.0 times the storage of 150.

Adding one message to 100,000 (pythia-14m, one run each) took 29.3 processor seconds and 545 MiB above the loaded runtime. With
incremental phrase counts it takes 7.5 s and 157 MiB. About 5 s are the tokenizer. A cache of message digests would remove them,
and was not built: a phone of 500 messages needs 1/200 of that.
