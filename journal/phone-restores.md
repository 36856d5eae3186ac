# A checkpoint on the server tells a restored phone what it has lost

## The problem

[An independent check](phone-database-check.md) left three wrong answers open.

| Trigger | Effect | Cause |
| --- | --- | --- |
| The first list after a restore lacks some messages | They were trained twice | The phone skipped one list, since it did not know which messages it had lost |
| `chmod` or `chown`, then a withdrawal or the next run | New messages were skipped | A file's change time stood for "this is a copy". A file system snapshot would have had the opposite error. |
| An edit of equal length of a partly sent message, after its run | Moved tokens were trained again | Only the length was compared |

The first two have one cause: nothing on a phone can say what happened after its backup. A list that grows after a restore looks the same whether its
additions are old or new. So the fact must come from a server.

## Options

| Option | Server memory for a phone | Outcome |
| --- | --- | --- |
| Inode numbers, hard links, or the mode beside the change time | 0 | Rejected on paper. Each is wrong for some way of copying, and none identifies a message. |
| A Bloom filter of the messages in each batch ID | 0 | Rejected on paper: 128 bits for about 35 messages, so a few lost batches match most new messages. |
| A keyed tag of 4 bytes for each sent ID, listed by `join` | 2.5 kB in the reference job, growing with every run | Built (commit "Try a server-side list of the messages that a phone has sent"), and passed the tests with any IDs. Rejected: the leader has 2 kB for a phone in all, and a withdrawal would leave a record for each message. |
| A counter alone | 4 bytes | Detects a restore exactly, but not which messages are old |
| **A counter, with the encrypted number of IDs and the highest ID** | 40 bytes | Chosen |

Every sent ID is at most the highest, so skipping up to it is safe for any IDs. With increasing IDs it also skips no later message. With random IDs it would skip nearly all
for ever, so the skip ends after as many messages as were lost. A list is skipped whole, so a complete list is always safe. What remains is a contract: with random IDs, a list that has
new messages and still lacks old ones can use up the count.

I first wanted the phone to record whether its IDs increase. One late message would then have turned the rule off for good. Counting the *sent* messages fails too: batches are shuffled, so unsent
messages below the highest ID would use up the count.

The checkpoint travels in the offer of a first epoch and is saved with the step, so it needs no request and no commit of its own. The phone commits its counter before that request. The reply to `withdraw`
has the old phone's checkpoint, and a session confirms pending withdrawals before its first step. The secret after a withdrawal is derived one-way from the old one, so a backup from before it reaches the
same successor. The stamp file's renewal, `is_copy`, and the rule that a restored phone must join even without work are gone.

With several runs, an independent tester (a model) had messages trained twice: the skip saw only the messages of the first run that joined, and those that had waited for a run were
below the highest ID but not in the count. Now the count includes them, and the skip takes the whole list in one commit. The price is that a restore also skips the waiting messages.

### A backup from the middle of a session

Offers of one admission all had the count "sent + 1". A backup from between their last requests therefore had the server's count, and after a withdrawal or the run's end the second batch was trained again.
Numbering the offers does not help, since batches are sent out of order: a phone would either miss a restore or suspect one after a plain kill. The checkpoint now travels in the request that can save
the step, and is sealed after the mark's commit. That removed its `is_unsent_batch` argument.

### Messages that wait for a run

| Option | Outcome |
| --- | --- |
| The checkpoint names the locales that had a run | Rejected on paper. A trained message whose locale the app has changed would be trained again. |
| **It has the XOR of the waiting messages' keys (8 bytes)** | Chosen. A restored phone tries every union of up to 10 locales. A match proves that no lost session took those messages. Without one they are skipped, as before. |

## Edits

Any test for an edit needs a digest of the text. The record of a partly sent message now has 32 bits of the keyed digest in place of the length. That confirms a guess of the whole text, so the first list that
lacks the text erases it, and the message then counts as trained. Counting every partly sent message as trained would have needed no digest, but loses the rest of a long message.
