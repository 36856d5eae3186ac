# A slow phone extends its turns

**Problem.** A study by a model found that a phone whose head takes 95 s saved no step in 320 s. A turn had 30 s, doubled after each expired attempt.
The shard forgot the doubling once the phone had been absent for 60 s, which such a phone always is, and also after every saved step.
The goal: a phone that is 20 times slower than a server core saves every step and wastes at most one attempt in a session, while a silent phone cannot hold a shard.

| Option | Verdict |
| --- | --- |
| Remember the doubling longer, and across saved steps | Not built. From 30 s to 120 s it wastes two attempts, and again on each new shard. |
| The phone requests a timeout in `admit`, from its measured speed | Not built. The first attempt is wasted, throttling changes the speed, and a slow phone that dies holds its slot for the whole long timeout. |
| A longer default | Not built. Every silent phone would hold its slot that long. |
| The phone sends `extend` after half a timeout of computing | Chosen. It needs no estimate, a silent phone still expires after 30 s, and the doubling is deleted. |

A phone that has extended a turn offers one step at a time, until a step needs no extension.

**The limit.** My first design kept the former maximum of 16 timeouts for a turn. But a phone with a fast forward pass has several steps admitted before its first
head shows that it is slow, and their heads then queue on one processor. So the limit is 16 timeouts for each attempt that the phone holds at the turn's start.
**The cost:** a malicious enrolled phone that keeps sending `extend` can hold its share of a shard for 8 minutes a turn with one attempt, and 64 with eight.
Before, it could hold one step for 8 minutes a turn. A shard does not penalize extensions.

**Measurement.** Real shard and aggregator processes with the default timeout, the tests' tiny model, and 4 steps; one run each. Sleeps stand in for the slow processor:
the study's 95 s for the head, and my estimates for two blocks of the 1B model. The phone's event loop ran at full speed, and no real slow device was tested.

| Forward, head, backward | Version | Saved steps | Attempts | Expired | Time | `extend` |
| --- | --- | --- | --- | --- | --- | --- |
| 47, 95, 95 s | 0.4.0 | 2 | 13 | 11 | Stopped at 1,000 s | |
| 47, 95, 95 s | New | 4 | 4 | 0 | 952 s, of which the sleeps are 948 s | 54 requests, 12.9 kB |
| 0, 95, 0 s | New | 4 | 4 | 0 | 383 s | 24 requests, 5.7 kB |

An extension costs 239 bytes, both directions together, every 15 s. A phone whose turns are shorter than 15 s sends none.
