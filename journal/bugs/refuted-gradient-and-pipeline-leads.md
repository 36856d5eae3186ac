# Two suspected wrong answers that did not occur

Independent testers (models) reported both as leads.

**Gradients of a frozen model differed between epochs under `svd` and faults.** The table has the distance between the normalized sketches of one batch,
with pythia-14m, two shards and three phones. The faults were killed phones and shards, broken connections, and damaged or evicted references.

| `svd` error bounds | Precision | Faults | Pairs | Median | Maximum |
| --- | --- | --- | --- | --- | --- |
| Default | `auto` | Yes (the report) | 302 | 0.07 | 0.86 |
| Default | `auto` | No | 162 | 0.28 | 1.17 |
| 0.003 | `auto` | Yes | 400 | 0.06 | 0.19 |
| 0.003 | `auto` | No | 106 | 0.05 | 0.12 |
| 0.003 | `float32` | Yes | 463 | 0.003 | 0.022 |

So the differences are the codec's error, which `gradient_error_bound = 0.3` allows, and the noise of `auto` precision.

**Terminated store connections logged "cannot exit pipeline mode".** Three threads wrote while `pg_terminate_backend` ended 1,709 connections.
The traceback appeared 7 times, from the pool's reset, after which SQLAlchemy discards the connection. No connection was handed out in pipeline
mode or in a transaction. All 2,033 confirmed transactions were stored, none was partial, and every failure was a `StoreUnavailableError`.
