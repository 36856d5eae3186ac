# One database on the phone, and message IDs

## The problem

A study of 0.4.0 by a model found that "was this message trained on?" was stored in seven records with no common transaction: the progress file, the
sent-batches file, the history, the snapshot's batch counts, and three lists of times in the example app. A message had no identity, so erasure needed
the tokenizer, and the app invented IDs from timestamps. The example app had grown from 89 to 440 lines.

The first step was a test that both versions can run (`tests/phone/test_state_machine.py`). Three apps add, edit and delete messages, withdraw, restore backups,
fill a real tmpfs and move to a second run. Each call is a process that is killed at a random request or storage call, or loses a request or a reply. The model reads
only the wire and the ledger: each sample has its own length.

| Client | Seeds that fail |
| --- | --- |
| 0.4.0 | 11 of 12, all with a sample that was trained twice in an epoch |
| 0.4.0, without the restores | 0 of 12 |
| The database, after the first fixes below | 2 of 12 |
| With both corrected | 1 of 12 |
| Finally | 0 of 12 |

One of those two was the model's error, which it also has for 0.4.0: it restored a backup from before the first session, which equals a lost directory. The other was a bug: a restored phone
that passed through a closed run did not join the open one until it had new messages, and then skipped those too. The last failure was its relative: a phone with nothing to train did not retry a
failed `join`, so it still counted as a copy at its withdrawal.

I expected more from the old code. Its other known faults need rarer sequences than 48 actions reach, such as a withdrawal between the two batches of one message,
and have tests of their own. The model exempts sent batches and what a restore skips, as the contract does.

## The layout

One table of records, each a MessagePack value with a CRC-32 over its name, key and content. Writes are staged in memory, and one short transaction commits them, so SQLite holds no
lock while an app could be suspended. A commit took 2.3 to 6 ms, of which 0.7 ms is processor time. A step has two, and a third at a batch's first visit.

| Record | Key | Content |
| --- | --- | --- |
| `identity`, `filter` | | They span runs |
| `messages` | One of 16 buckets | For each keyed ID: the digest of its text and its batches while a run holds it; afterwards only whether, or which tokens, it was sent |
| `run`, `progress`, `adapters`, `sums`, `counts` | Run ID | The batches' sizes and epochs; what the servers said; caches |
| `text` | Batch ID | Segments with their message, range, marks and filter hashes; the reference key |

New fields with defaults need no new format. [Several runs and the end of the session's lock](phone-many-runs.md) came later, and [a checkpoint](phone-restores.md) replaced the stamp below.

## Erasure

The study had measured that only `journal_mode=PERSIST` with a preallocated journal commits on a full file system, and that the journal then holds the deleted text. Three more things were needed.

| Finding | Evidence | Remedy |
| --- | --- | --- |
| `secure_delete` leaves copies of cells that SQLite has moved between b-tree pages | 4 of 8,040 deleted records, in 10 seeds | A page of zeros before each record puts its content on overflow pages, which never move: 0 of 8,040. Hence buckets, not a row for each message. |
| An `UPDATE` that changes a row's size allocates before it frees | Closing a run failed at random on a full tmpfs: the checksum was an integer of 4 or 6 bytes, so the 256 kB filter sometimes moved | A checksum of fixed size; delete before insert; 8 free pages that only an erasure may use |
| A damaged index hides a row from `DELETE` | 4 of 752 random damages left text after a confirmed withdrawal | Closing a run reads every batch first, and a deletion also scans |

The journal doubles the directory's size. Torn writes are tested by killing the process at 30 file offsets, and copy-on-write storage by refusing every write. No real power loss was tested.

I departed from the plan in one place: a pending withdrawal is the name of a file, not a row. A rename needs no block, works for the old formats without an import, and survives a
database that must be discarded. `snapshot.msgpack` stays as a marker with a copy of the secret. Earlier releases refuse it, and copies of the old example app, which test for that name, keep working.

A corrupt database used to be an error until somebody moved the file away, after which all text was trained again. An app has nobody to do that. Now the database is erased, the identity
stays, and the next list is skipped.

## What counts as sent

0.4.0 took an open run's `join` as proof that an unlisted step was unsaved. A delayed shard can still save it, so now only a closed run's list is proof. That skips more: a batch whose request
was lost, if the user withdraws or the run is replaced before the retry.

Phrases are marked when a batch is first offered, and the marks commit with the first sent batch that follows. Committing only the sent batch's own marks was my first plan. But then a batch in
flight beside it would be marked again in the next session, against the copy that it had caused to be marked, and neither copy would be trained. The counts are tables of doubling sizes, so
a step does not rewrite them all. Each segment carries 32 tokens of context on both sides, which makes hashes independent of where a message is divided.

## Restored backups

| Option | Outcome |
| --- | --- |
| Derive batch IDs from the messages | Rejected. Batches depend on which call added a message. |
| Skip the batches created since the last `join`, once a `join` lists an unknown batch | Chosen. It needs nothing from the server, and works for plain strings. |
| The same after the run was replaced, when no server lists anything | The change time of a file, which no copy preserves, shows a copy. If no open run has answered since, the next list is skipped. |
| That time on the marker, which is written once | Failed an independent test: a restore that leaves unchanged files alone, and a backup made after a withdrawal. Now each `join` touches an empty stamp file. |

A `chmod` looks like a copy, and can cost one list. Inode numbers would ignore it, but are reused after a deletion.

## Wrong guesses that an independent tester (a model) found

- I dropped the record of an ID that a run's last list lacked, to bound the file. One empty list, or an edit in the call that changed runs, then trained everything again. IDs now stay, at about 25 bytes each.
- The import keyed only the old app's times that were in the first list, and hid held strings behind the records that it had just made.
- An empty first list used up the skip after a restore. A database that was lost beside a withdrawal left no trace.
- The first fixes had their own: a kill between touching the stamp and its commit looked like a copy, and a withdrawal of 0.4.0 looked like a lost database.
- A flipped bit in a version number read as "upgrade splittune", and blocked every erasure.

## A proof for each attempt

An attempt ID is 4 random bytes and a 4-byte MAC of the step's fields, under a key that only the history has. That needs no ledger column and no byte on the wire. It proves that the phone offered
the step. A proof in the last request would also exclude a shard that saves an admitted step without its tensors, but such a shard can as well replace the gradient of one that was sent.

## Cost and size

`benchmarks/phone/message_change.py`, pythia-14m, one edited message. Processor time in ms, three runs of each version side by side on a loaded machine, each the median of 9 calls:

| Call | Release | 100 messages | 1,000 | 10,000 |
| --- | --- | --- | --- | --- |
| No change | 0.4.0 | 17 to 20 | 88 to 101 | 758 to 828 |
| | Database | 10 to 11 | 17 to 20 | 76 to 82 |
| An edit | 0.4.0 | 27 to 34 | 106 to 122 | 1,047 to 1,166 |
| | Database | 16 to 18 | 23 to 27 | 105 to 129 |
| An edit and its step | 0.4.0 | 93 to 99 | 190 to 198 | 1,062 to 1,223 |
| | Database | 87 to 94 | 95 to 109 | 195 to 206 |
| Its written kB | 0.4.0 | 657 | 1,544 | 9,242 |
| | Database | 1,095 | 1,125 | 1,430 |

What still grows with the list is cleaning and hashing it, and looking up each key: about 7 µs a message. With 100 messages, the new client writes more bytes, because the journal has a copy of each page.

The goal was 1,000 fewer lines in `phone/`, and was missed. This change took it from 7,811 lines to about 7,500, with the 220 lines of the one call; the example app went from 440 to 49, and `upgrade/`
gained 640. The study's estimate left out restores, damaged databases, ranges of partly sent messages, and the stored gradient.

## The cost of a call

A call reads and hashes the whole list, and otherwise touches only the batches that change:

    python -m benchmarks.phone.message_change --data MESSAGES.jsonl --set model.name=EleutherAI/pythia-14m --set codec.name=none

| Processor time on a loaded AMD EPYC (Zen 5), in ms | 100 messages | 1,000 | 10,000 |
| --- | --- | --- | --- |
| No change, `max_bytes=0` | 12 | 28 | 94 |
| One edited message, `max_bytes=0` | 23 | 41 | 192 |
| One edited message, and its step | 90 | 109 | 202 |
