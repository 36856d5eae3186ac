# The step protocol

## Problem

A step needs admission before its upload, fresh adapters, an agreed reference, two tensor exchanges and a durable
commit. On 3G each round trip costs 300 ms, and a compressed later-epoch step transfers for about as long. These
choices were made by reasoning; the figures that test them are in `docs/performance.md` and `docs/guarantees.md`.
[phone-pipeline.md](phone-pipeline.md) later changed how admissions and commits overlap.

## Decisions

**A separate `admit` request.** `Expect: 100-continue` also refuses before the upload, but the phone needs the
adapters and the reference verdict before it can compute the activation at all.

**Adapters sync at admission only.** The first design also synced in the commit reply. That version is outdated by
the next admission whenever the phone has to wait, so it is paid for twice.

**Pipelining, not piggybacking.** Carrying the next admission on `commit` saves one of three round trips, but
overlaps nothing with compute, and lets a running phone pass the waiting ones. With two steps in flight, the serial
part is one round trip per step. Its risk is deadlock: a phone that holds one slot and waits for a second can block a
shard that has one. So a look-ahead admission never waits (`may_wait`), and a failure ends all later steps.

**Commits are in order.** Out-of-order commits would make a phone's progress a set. In order, it is one receipt, and
each commit can carry the previous signed receipt, which is how a rolled-back store is noticed on the very next step.

**A reference mismatch is normally answered in the grant** (`reference_version` 0). A refusal would send the phone to
the back of the queue just after a shard's loss, when the queue is longest. A residual frame against a wrong
reference is still refused.

**The audit rides on existing messages**: asked in the reply to `forward`, answered in `commit`. It costs no round
trip, and the phone cannot know the sample before it has sent the frame.

**The deadline is the staleness limit.** A limit in versions would starve a 3G phone whenever rounds are fast. An
attempt that meets its deadlines is accepted. Each expiry doubles that phone's next timeout.

**An attempt ends when its connection closes.** Otherwise every phone that drops out holds a slot for 30 s. A phone
that vanishes silently still does.

**Only the snapshot is fsynced on the phone.** `join` makes the shard catch up with the store first, so a phone that
lost its progress file still never sees an older version.

## Wrong guesses

- Fallback shard addresses were kept in memory only. A phone that restarted after its shard had been drained then
  knew no live shard. The draining test found it; they are now persisted.
- After a store failover all leases have expired, and the first shard to renew sees only itself. It would have drawn
  every phone, and its references with it. A shard now answers `discover` only after 1.5 s of contact with the store.
  This one was caught on paper.
- The phone reported its loss in `commit`. Under `calibrated` it sees a coarse final hidden state on first visits
  only, so on six distilgpt2 batches it read 5.46 nats where the truth was 4.26. The shard now estimates the loss
  from the head gradient and the entropy of a few rows: 4.26 on the same batches, with an error of about 0.5 per
  step at 16 rows. It uses 32.
