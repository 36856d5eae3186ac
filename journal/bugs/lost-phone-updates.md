# Acknowledged steps lost their phone update

**The replay was removed, and later rebuilt in a smaller form:** see [phone-updates.md](../phone-updates.md). The rest describes 0.4.0.

**Found by** the independent promise check (a model), see [independent-check.md](../independent-check.md): 31% of the saved steps of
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

**Why the two remaining cases stay open.** The phone computes its gradient from the reply that carries the receipt, so a kill or a lost
link can always fall between the two updates.

- *The batch is deleted.* A replay needs the erased text. A stored gradient would train on a message after its deletion, which is
  promised never to happen, and so would a replay before the erasure. A batch that keeps any message is replayed with the rest.
- *The run closes.* The phone may never return, so the run cannot wait for it, and a sealed run's export must not change. The next
  run cannot replay the step, because closing erases the text.
- Only one commit for both updates would cover these. With a sum over several steps, the shard would hold their updates unsaved, and
  a kill would lose both halves instead of one. Without sums, every step would upload an adapter gradient. Neither trains on the
  text in question; they only withhold its receipt. They were not built.

So no protocol trains both halves of every saved step. The phone's gradient is a function of the text and of the cut gradient. Take a
phone that stops after the shard's commit, before that gradient arrives. If it never returns, or first erases the text, one of the two
inputs exists nowhere. The shard could only discard its own half too, which turns a partly trained step into an untrained one.

**Tests.** `tests/phone/test_phone_updates.py`, and the promise check `gradients_delivered`.
