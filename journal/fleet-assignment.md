# A fleet's stored assignment selects its phones

**Problem.** 0.4.0 divided the users by their position at every start, and refused a file whose division differed from the stored one. A refused
start erased nothing, so removing any user but the last kept that user's text. Evaluating users had no check, and swapped phones.
A study by a model traced four known issues to this, and proposed that the stored map select the phones.

**Two earlier attempts failed.** [A map of directories](bugs/evaluating-map-orphans-phones.md) left the part to the position, and left orphaned phones
in the quorum. [Erasing before the refusal](bugs/fleet-refusal-keeps-last-user.md) erased everything for a mistaken file, and locked other parts' phones.
So each phone now stores its part key, a removed evaluating phone withdraws, a part erases only its own phones, and a file with no known user is refused whole.

| Question | Options | Choice |
| --- | --- | --- |
| A new user's directory | The user's digest, as the study proposed; the next unused index | The index. It also seeds links and kills, and only the part must agree among machines. |
| A new user's part | Index; digest | Digest. Parts with separate directories see different versions of a file, and would number users differently. The parts are less even. |
| A part under `--phones` | Digest; index | Index. A shared phone has no single user, and one user's 100 phones would be one part. |
| One user on several phones | Ranges; a hash of each text; stored digests | Stored digests. A deleted row shifts every range. A hash leaves phones empty, and cannot resume an old division. Only added rows use it. |
| `nights` after an edit | Refuse, as before; a hash of each text; stored digests | The same digests. A deleted row leaves a gap, so no other message changes its nights. A hash would lose the exact replaced fraction. |

The digests cost 8 bytes a message, only for divided users and with `nights`. A deleted message's digest is zeroed, so that no hash of erased text remains.

**Conversion.** 0.4.0 stored a digest of each divided user's range, and not its bounds. One pass with an incremental hash finds them. If that text, or a phone's
message count with `nights`, has changed within the run, the conversion is refused as 0.4.0 would have done. It also gave a removed user's phone to a new user and kept both
in its file, which looks like a shared phone. The listed user keeps it.

**Tests.** 36 seeded sequences of 60 file changes, with two parts that miss versions of the files, over three runs. No message may change phones or nights, no phone may gain
a user, and the phones must hold exactly the file's rows. They model the phones; `test_kept_state.py` checks erasure and withdrawal with real processes.

An independent tester (a model) ran 15 starts with changed users and 6 kills, and the ledger was exact. It then deleted the assignment file. That looked like a
directory of 0.3.0, so reordered users swapped phones and trained again. A phone of the current format without the file is now refused.

**Cost of a start**, in CPU seconds on a loaded machine, one run each, without reading the data:

| Fleet | First start | Restart | File |
| --- | --- | --- | --- |
| 1,000 users, 100,000 messages | 0.22 | 0.01 | 65 kB |
| 200,000 users, 1,000,000 messages | 4.5 | 2.8 | 14 MB |
| 10,000 users, 1,000,000 messages, `nights` | 2.0 | 2.0 | 11 MB |
| 100 users, 1,000,000 messages, 10,000 phones | 5.3 | 4.1 | 11 MB |

**Limits.**
- A file with one known user erases all others. No threshold separates that from a real change.
- The right users with a wrong `--text-column` replace all text, as they do on one phone.
- A row that is deleted and added again may go to another phone of a divided user. If only one of two separate state directories saw the deletion, they can disagree on that phone.
- Withdrawal ends an identity, so a returning evaluating user loses a revocation.
