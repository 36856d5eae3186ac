# Successive runs

Runs now share one log, so nothing is copied between them: see [many-runs.md](many-runs.md). The rest describes the earlier design.

## Problem
A second run from `--initial-adapter` was a separate deployment. It dropped `require-tokens` and the revocations. On reused
addresses, a late phone got a certificate error and never the next run's URL. Phones that had trained in the first run
evaluated the second on the same text, and measured +10% where held-out users gave +2%. Nothing erased a closed run's text.

## Finding the next run
| Option | Outcome |
| --- | --- |
| Keep an old shard running for each closed run | Not built. It needs new addresses every month. |
| Verify old credentials with the old signing keys | Not built. It would let phones with a retired enrolment secret through, but a shard holds only the hash of a rotated secret, so it could not give them the new one. |
| **Keep the authority and the enrolment secret; list earlier manifests' digests in the new manifest** | A `join` for an earlier run gets "closed" and a URL. The shard builds the enrolment file around the secret that the request presented, so a rotation still locks out a leaked one. |

Designing the test showed two gaps. A revoked phone was refused before it could learn of the closure, so it kept its text: a
closed run now reports its closure to phones that it refuses. And with a shared secret, an old run's shard would confirm the
withdrawal of a newer run's phone, so `withdraw` names the run.

## Evaluating on unseen text
Keyed hashes of trained messages would let a phone evaluate on its new ones. That was not built: the hashes are a trace of a
closed run's text, and the adapter has still seen that user's style. The phone stores one value instead, its role.

## Bytes per phone from the servers
| Option | Outcome |
| --- | --- |
| Phones report their counts in `leave` | Not built. It misses killed sessions and other clients, and adds a store write to each session. |
| Bodies plus an estimate of headers and TLS | Not built. The handshake depends on the client's key shares. |
| **`TCP_INFO` after each reply** | Three phones, two shards, one restart: 151,646 bytes up and 79,192 down, equal to the phones' counts. |

uvloop's TLS layer exposes no ciphertext counts, hence the kernel's. Totals are keyed by phone and shard process, so a repeated
write is harmless and no two shards lock one row. They are not in `phones`, whose rows each commit locks.
