# An independent check of the phone's database

A model that wrote none of the code used it as an app developer would: a tiny GPT-NeoX, `codec.name = "none"`, two epochs, one shard and one aggregator
as real processes. What was trained was read from the ledger, and every file outside the package was searched for the token IDs of erased text.
The design is in [phone-database.md](phone-database.md). The campaigns were throwaway scripts, and are not in the repository.

Random kills found one bug. Reading the code found most others: each needs two events in a row, such as a restore and then a withdrawal.
The first round of fixes brought three regressions, so recheck any change of the stamp or of the skip flags.

## What was tried

In a campaign, phones add, edit and delete messages, withdraw, and pass through three runs. Each message has a length of its own, so an offer's row counts
identify it. A call gets SIGKILL at a random time, request, reply or storage call, and may run on a full tmpfs. An upgrade campaign starts with 0.4.0's
library, example app and servers, and changes the release in the second run, where a fifth of the phones have just been killed in a withdrawal. A third keep 0.4.0's app, and in
three campaigns half of those change apps later. A message that was offered before a withdrawal or the end of its run may miss epochs.

| Check | Count | Result |
| --- | --- | --- |
| Campaigns on new state | 6, with 74 phones and 1,261 calls: 657 killed, 146 on full storage | No repetition, skip or erased text in 1,808 steps |
| Upgrade campaigns | 6, with 98 phones; 490 calls of 0.4.0 (237 killed), then 1,081 (508 killed, 118 on full storage) | One phone skipped messages (find 14). Its seed passes after the fix. |
| 0.4.0's `train_phone` for one epoch, then the second with strings or IDs in reverse order | 20 phones: long, duplicate and odd messages, with and without `pack` | Equal token counts in both epochs, and none with IDs in the next run |
| A phrase filter of 0.4.0 in the next run | 4 phones | 37 tokens marked, and 0 on a new phone |
| A flipped bit, a replaced page or a truncation in the database, journal, marker or history; then a deletion or withdrawal | 1,500, twice | Text stayed in 10 cases before the fixes and in none after. Only `SplittuneError` was raised. |
| Two processes and two threads on one directory | 40 completed calls | Exact token count. The threads' 275 refusals were retryable. |
| Odd IDs, lists and arguments | 29 | Find 13. A duplicate ID of over 4,300 digits raises `ValueError`. |
| A stored gradient after a kill, then a session, restore, deletion, withdrawal or closed run | 5 | Applied once, or erased |
| The earlier report's restored backup, with pythia-14m | 1 | 6 steps, as without the restore, and a warning |
| `fleet` with shuffled, added and removed users, and three values of `--phones` | 15 completed starts, and 6 more with SIGKILL after their first step | Exact token counts, text erased, no phone with another user. Find 17. |
| Downloads from a static server with 14 kinds of reply: chunked, cut, HTTP/1.0, 103, folded fields and others | 14, and 6 with mixed kinds and a `max_bytes` of 40 kB | 19 identical packages. One clear error: without `Range`, the limit was too low. |

Only two campaigns ran after the fixes of finds 14 to 16, and none after that of 18. Not tried: power loss, copy-on-write file systems, state of 0.1.0 to 0.3.0, evaluating phones, private runs,
`fleet` with `nights` or `--part`, and proxies.

## Finds

| # | Trigger | Effect | State |
| --- | --- | --- | --- |
| 1 | 0.4.0's app on the new library, then `run_phone_session` | The run's sent text was erased, and lost its epochs | Fixed |
| 2 | A short first list after the upgrade | Earlier runs' messages were trained again | Fixed |
| 3 | An edit or an empty list around a change of runs | Trained again | Fixed |
| 4 | A missing or empty database beside a withdrawal | Trained again | Fixed |
| 5 | A restore that leaves unchanged files alone, or a backup made after a withdrawal | Trained again in the next run | Fixed |
| 5b | `chmod` of the state, then the next run | Looks like a copy, so new messages are skipped | **Open** |
| 6 | An empty first list after a restore | Trained twice in an epoch | Fixed |
| 6b | A partial first list after a restore | The same | **Open** |
| 7 | A flipped bit in a version number or SQLite's header | No erasure, even by a withdrawal | Fixed |
| 8 | An edit of a partly sent message after a withdrawal | Moved tokens were trained again | Fixed, but **open** for an edit of equal length |
| 9 | IDs, plain strings, then IDs again | Lost epochs | Fixed |
| 10 | Two messages of the old app with one time | Every call is refused | The changelog has the step |
| 11 | A directory of `train_phone` passed to the app's calls | Trained again; `withdraw_user` returned true and kept the text | Fixed |
| 12 | A flipped bit in the table's index | A confirmed withdrawal kept unsent text | Fixed |
| 13 | A dictionary, one `Message` or `b""` as the list | All text was erased, and IDs were trained on | Fixed |
| 14 | Opting in after a withdrawal under 0.4.0 (from the fix of 4) | The first list was skipped | Fixed |
| 15 | A kill directly after the stamp's `touch` (from the fix of 5) | New messages were skipped in the next run | Fixed |
| 16 | A restore, an empty list, then one without new messages (from the fix of 6) | Later messages were skipped | Fixed |
| 17 | `fleet` without its assignment file, with reordered users | Users got each other's phones | Its author reports a fix; not retested |
| 18 | A withdrawal directly after a restore | The messages since the backup were trained again | Fixed |

The finds marked as open were fixed later, by [a checkpoint on the server](phone-restores.md).
