# Acknowledged steps lost their phone update

**Found by** the independent promise check (a model), see [independent-check.md](independent-check.md): 31% of the saved steps of
short sessions, and 1 to 2% of those of complete ones, trained only the shard's adapters.

**Cause.** The summed gradient was only in memory, and nothing remembered which steps it held. A stop, kill, byte limit, hint or lost
reply dropped it.

**Fix.** The progress file lists the saved steps without an acknowledged phone update, and `join` corrects that list from the ledger.
The phone replays them first. The shard already answered a second attempt of a saved step with a cut gradient and the original
receipt, so a replay saves nothing twice. `ListedStep` gained a trailing `token_count`, because the ledger compares it and the batch
may have lost messages. A private run admits a replay at the participation limit. Each replay closes its sum, so that short sessions
make progress.

A gradient on disk was rejected: it would be days stale, would hold deleted text, and cannot cover a lost reply.

**Cost.** A replay costs the step's bytes and computation again, and one adapter gradient. A listed step has up to 3 more bytes. A
step still has no phone update if its whole batch is deleted, or the run closes, before the phone returns. Steps that earlier
releases left uncovered are replayed only if the progress file is lost.

**Tests.** `tests/phone/test_phone_updates.py`, and the promise check `gradients_delivered`.
