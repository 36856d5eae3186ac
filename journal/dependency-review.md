# The code against what it relies on

A model that wrote none of the code read it beside its dependencies' source and documentation. Versions: SQLite
3.40.1, aiohttp 3.14.5, uvloop 0.24.0, PEFT 0.22.0, transformers 5.27.1, PyTorch 2.13.0, Patroni 4.1.6. Python
packages were read as installed. PostgreSQL and SQLite were read in public copies of their source, of other releases
than the installed ones.

## Faults

| Assumption | What is true | Fix | Test |
| --- | --- | --- | --- |
| SQLite's WAL mode is safe with any number of processes. | Before 3.51.3, a commit that resets the WAL while another connection starts a checkpoint can lose committed data. | One file lock covers a write, its commit and any checkpoint. | `tests/store/test_sqlite.py` |
| aiohttp logs nothing of a request when its access log is off. | `handle_error` logs the parser's exception, which quotes the line. An `Authorization` line that ended in a bare LF put the secret in the log. | Parser errors are not logged. | `tests/end_to_end/test_connections.py` |
| Too many connections only make `accept` fail. | psutil and the store also need descriptors. The `OSError` ended the shard. | Both tolerate it, and the shard raises its soft limit. | the same |
| aiohttp times out a client that sends nothing. | Its only limit on a request's head is `keepalive_timeout`, an hour here. | A minute, unless the last request had a valid token. | `tests/server/test_listener.py` |
| An adapter with only `lora_A` and `lora_B` tensors is plain LoRA. | `LoraLayer.update_layer` dispatches on `init_lora_weights`, and PiSSA, OLoRA and others rewrite the base weights. Such an adapter loaded without an error. | Only the initializations that leave the base alone are accepted. | `tests/model/test_export.py` |
| The time since the last reply says how long a phone has been offline. | After a long retry hint, the first failure stopped the phone. An HTTP 500 or 502 counted as a reply, so it was retried without limit. | The timeout starts at the first failure since the last acknowledgement or refusal. | `tests/end_to_end/test_offline_timeout.py` |

The tests of the lock, the log, the descriptors, PiSSA and the offline timeout were seen to fail before their fixes.

### The WAL-reset bug

SQLite describes it at sqlite.org/wal.html#walresetbug. I could open only summaries of that page
(github.com/spiculedata/hairspring/wiki/Example-SQLite-WAL-reset, github.com/vapor/sqlite-nio/pull/101). It is very
rare, and **I did not reproduce it**: the tests show that its precondition no longer occurs. A run met that
precondition often, since several processes commit large rows and every new connection ran a checkpoint.

| Option | Verdict |
| --- | --- |
| Require 3.51.3 | Python uses the system's library, which was 3.40.1 here. |
| The rollback journal | A paused reader would block every writer. |
| A `flock` around each write transaction | Chosen. The automatic checkpoint runs inside the `COMMIT` statement (`doWalCallbacks` in `vdbeapi.c`), so the lock covers it. It replaced the polling of `BEGIN IMMEDIATE`. |

`benchmarks/ledger_load.py --writers 2 --group-size 1 --updates 3000 --phones 100 --intervals 1` on SQLite,
alternately, on a 32-core AMD EPYC (Zen 5), 128 GiB, with most cores busy:

| | Commits a second | p99 commit, ms |
| --- | --- | --- |
| before | 249, 290, 255 | 15.3, 16.4, 15.0 |
| after | 285, 245, 233 | 21.4, 20.0, 19.6 |

The throughputs overlap. p99 rose by 5 ms, presumably because a writer now waits for a checkpoint. Another program
that writes to the file, such as the `sqlite3` shell, does not take the lock.

## Assumptions that hold

| Assumption | Source |
| --- | --- |
| `pg_logical_emit_message(true, ...)` makes a reading transaction wait for the standbys. | `LogLogicalMessage` in `message.c` assigns a transaction ID and writes WAL. `RecordTransactionCommit` in `xact.c` waits if both happened. |
| A cancelled replication wait is reported as a warning, or closes the connection. | `SyncRepWaitForLSN` in `syncrep.c`. It returns at once if `synchronous_standby_names` is empty, which the same statement reads. |
| A replication wait needs the client's own deadline. | `finish_xact_command` in `postgres.c` disables `statement_timeout` before the commit. |
| `loop_wait + 2 * retry_timeout <= ttl` (19 and 20), and `primary_start_timeout: 0` fails over at once. | Patroni's `config.py` and `ha.py`. The gaps in its strict mode are in [store-failover.md](store-failover.md). |
| A disconnect does not cancel a handler, so a commit runs to its end and slots are freed on the ordinary path. | `connection_lost` in aiohttp's `web_protocol.py` cancels only with `handler_cancellation`, which is not set. A pending read gets `ConnectionResetError`, which `_read_body` handles. |
| A refusal before the body is read costs no memory and leaves no stray bytes. | `RequestHandler.start` discards the body for up to 10 s, then closes. Heads are limited to 128 fields of 8,190 bytes. |
| Random 96-bit nonces are safe for AES-GCM. | A key belongs to one batch of one phone, and encrypts about two files an epoch. `os.urandom` has no state that a fork could copy. libsodium's manual advises at most 350 GB a key. |
| Each family's head is linear, without a bias or a cap. | `lm_head` in transformers' `modeling_gpt2.py`, `modeling_gpt_neox.py` and `modeling_llama.py`. |
| A stored head wins over `tie_word_embeddings`. | transformers' `modeling_utils.py` does not tie two stored tensors that differ. |
| The LoRA targets are PEFT's defaults. | `TRANSFORMERS_MODELS_TO_LORA_TARGET_MODULES_MAPPING` |
| Forked phones draw independent noise. | Each attempt seeds a new NumPy generator from the system. |

## Known, and left

- `torch.set_num_threads` also sets the count of threads that start later (`lazy_init_num_threads` in
  `ATen/Parallel.h`, and measured). `set_thread_count` now protects a shard's threads from that.
- `MKL_NUM_THREADS` overrides the fleet's `OMP_NUM_THREADS=1`. I expected forked phones to deadlock, but a simulation
  with `MKL_NUM_THREADS=3` and two threads a step finished: phones compute on threads that start after the fork.
- A backend in a replication wait does not notice that its client left. Without any standby, each read that times out
  holds a connection until one returns. From the source; not measured.
- A shard has no limit on connections per address, and no deadline for a phone that stops reading a reply. The
  attempt's slot is freed, but the reply stays buffered until the connection closes.

## Second review: CUDA, numba and the faster codec, pipeline and optimizer

Another model read the CUDA path, the libraries that the first review had left out, and the changes to `src/` since
`d3522ce`. Versions: numba 0.68.1, PyTorch 2.13.0 and 2.11.0. **Nothing here ran on a GPU**, because none was available.

### Faults

| Assumption | What is true | Fix |
| --- | --- | --- |
| numba recompiles a cached kernel when its code changes. | It checks only the file of the decorated function. In a two-file example, the caller kept returning the old value of an edited callee. `stages.py` calls `trellis.py`, so an updated checkout could run an old trellis. | `codec/kernels.py` puts a checksum of all files with kernels into the cache's names. |
| One settings file can give a simulation's shards a GPU. | The fleet read the same file, and would fork after creating a CUDA context. `_lazy_init` in `torch/cuda/__init__.py` refuses that. From the source; not reproduced. | A fleet always uses the CPU (`tests/simulation/test_fleet.py`). |
| Weight decay only limits memorization. | It also erased an initial adapter, which is how a halted run is recovered. By the product of the rounds' factors, `B @ A` kept 18% after 3 epochs and 6% after 5, and the same 18% at a learning rate of 1e-6. | `training.weight_decay` is 0 by default with an initial adapter. |

### Checks that found nothing

| Question | Method | Result |
| --- | --- | --- |
| Does any operation mix devices? | A tensor subclass on CPU storage reported the device `cuda`, and raised on a CPU operand, on `numpy()` and on oneDNN calls. It caught a planted fault. It says nothing about CUDA's kernels, streams or speed. | None in the three families' steps, calibration, the codec or evaluation |
| Does the error bound hold when one side multiplies in bfloat16 and the other in float32? | distilgpt2 and SmolLM2-135M, one batch of 60 messages, five visits, bounds of 0.05, 0.1 and 0.2, both directions | At most 0.995 of the bound |
| Do the vector kernels need AVX-512, or index out of range? | `NUMBA_CPU_NAME=generic NUMBA_BOUNDSCHECK=1 pytest tests/codec` with an empty cache. The check does not cover the vector loads and stores of `simd.py`. | 117 tests passed |
| Can a degenerate gradient make the optimizer fail? Its round would then never commit. | 16,000 rounds of zero, denormal, rank-1, constant, single-entry and huge gradients, ranks 1 to 64, rounds of 2 to 2 million tokens | No exception, warning or non-finite value |
| Did the tiled head and the exact GELU cost precision in bfloat16? | Error of the shard's adapter gradient against float32, on one batch | 0.54% to 0.57% on distilgpt2, 1.9% to 2.0% on SmolLM2-135M |
| Does the oldest supported PyTorch work? | `benchmarks/gpu_shard.py --device cpu` with pythia-14m, on PyTorch 2.11.0 and Python 3.12 | It ran to its end |

### Removed

The ledger's second version column, `Codec.keeps_references`, the unused `zstandard` dependency, a second load of the
model in the report, a second thread pool, and copies of `read_text_file` and of the `--json` option. The other
repeated lines in `src/` are imports, signatures and tables of constants.

### Known, and left

- The kernels' checksum omits files that only define their constants (`levels.py`, `entropy_tables.py`). Those constants
  are part of the frame format.
- Calibration always runs on the CPU. `benchmarks/gpu_shard.py` patches it onto the device for its own use.
- `time.thread_time` omits OpenMP's threads, so `phone_compute_seconds` and `model_cpu_seconds_total` are too low when
  `threads_per_step` is above 1.

## Third review: all of the source, the benchmarks and the documents

Another model read all of `src/` at `fdf6bd3`, and then the changes that followed it.

### Faults

| Assumption | What is true | Fix |
| --- | --- | --- |
| A stopping shard always releases its lease. | After SIGTERM and then SIGKILL, its row stayed marked as draining. The restarted shard adopted the mark, and exited with status 0 after 10 s. | The operator's request has its own column (`tests/store/test_leases.py`). |
| A lock that is only tried delays an allowance by one renewal. | After a failover, most shards got no allowance. | [in-flight-limit.md](in-flight-limit.md) |
| Equal user names have equal code points. | A name in both Unicode forms was two users, so it could be trained on and held out. | User IDs are compared in NFC. |
| The benchmarks follow the source. | Neither mypy nor a test covers most of them. `accuracy_emulation.py` and `stale_gradient_optimizers.py` ended with a `TypeError`. | Both pass the codec's settings to the optimizer. |

`mypy --check-untyped-defs --allow-untyped-defs --explicit-package-bases benchmarks experiments` found the last one, among
about 50 messages that are not faults.

### Work that was removed

CPU time for pythia-1b, on one core of a busy 32-core AMD EPYC (Zen 5), three runs. Frames are byte for byte the same over six
visits of a distilgpt2 batch, under `svd`, and under `calibrated` with bounds of 0.2 and 0.03.

| Work | No longer done by | Time |
| --- | --- | --- |
| The basis's error gains | Shards, aggregators, `init` | 1.2 to 1.3 s at each start |
| Parsing the profile, which takes about 200 MB | Aggregators, `init` | 3.6 to 3.9 s at each start |
| Measuring an unchanged residual again | Phones | 0.3 ms for 1,024 rows (best of five) |

### Checks that found nothing

Five simulations of tiny models ran with settings at their limits: ranks 1 and 256, batches of 4 tokens, error bounds of 0.001
and 1, no budget for graphs or references, one token in flight, and the largest noise targets at a learning rate of 1. Each
acknowledged every sample and passed `verify`.

### Known, and left

- Servers do not compare their `manifest.json` with the store's copy. A shard refuses phones that have another, but nothing
  notices an edited copy on an aggregator.
- User IDs that differ in letter case are different users, because IDs are often case-sensitive.

## Fourth review: release 0.2.0

Another model read `src/`, except most of the settings classes, the model's layers and the tensor and weight codecs. Versions: Python 3.11.7,
huggingface_hub 2.10.0, urllib3 2.8.1, aiohttp 3.14.5, uvloop 0.24.0. It found no fault that loses an acknowledged update.

### Faults

| Assumption | What is true | Fix | Test |
| --- | --- | --- | --- |
| Cancelling a step at a stop costs only that step's time. | The shard saves a step whose pass has begun, so the phone's adapters missed it for good. | [phone-sessions.md](phone-sessions.md#stop_event) | `tests/phone/test_session_limits.py` |
| A cached snapshot with weights and a tokenizer is complete. | 0.1.0 did not download `chat_template.jinja`, so an export silently lacked it. | The export calls `snapshot_download(local_files_only=True)`, which compares the snapshot with the cached listing of its commit. Only a missing file causes a request, and a failed one a warning. | `tests/model/test_hub_cache.py` |
| A signal handler may set a `threading.Event`. | The handler runs on the main thread, which may hold the event's lock inside `wait` (as in github.com/python/cpython/issues/126434, for `multiprocessing`). An aggregator waits up to 200 times a second, and would then hang. | The handler starts a thread that sets it. | `tests/aggregator/test_process.py` |
| `Retry-After` is a shard's short hint. | It was obeyed from any server, and reset `timeout_seconds`. A CDN in maintenance could stop a download for a day, or for ever. | Only a shard's value counts, up to a limit. | `tests/phone/test_download.py` |
| The enrolment file's shard URLs are those that `init` accepts. | Another rule checked them. It let `http://` through, which would send the secret in the clear, and refused an internationalized host. | `parse_shard_url` checks both. | the same |
| A state directory without a snapshot has nothing to withdraw. | A withdrawal deletes the snapshot first. If it was killed then, the next call returned True for a phone that was never revoked. | It returns False while the progress file exists. | `tests/phone/test_several_shards.py` |
| The key of a cached profile holds all inputs of the calibration. | It lacked `lora_targets`, so a run's profile depended on which run had calibrated first. | The key includes targets other than the default. | `tests/codec/calibrated/test_calibration.py` |
| Blank lines in `calibration_file` do not matter. | They changed the shuffle, and so the profile. | They are skipped. | the same |
| `phone --user` is spelled as the file's users are read. | Those are normalized to NFC, and the option was not. | One function normalizes both. | `tests/phone/test_session_limits.py` |
| The benchmarks follow the source. | `simulation_memory` took a child's command from a fixed index, which `-P` had moved. `recovery_times` used a renamed field. | Both are repaired, and CI starts them. | `tests/benchmarks/test_start_up.py` |

The tests of the stop, the template, the shard URLs, the withdrawal and the benchmarks were seen to fail before their fixes.
The deadlock was reproduced only by raising the signal while holding the lock.

### Assumptions that hold

| Assumption | Source |
| --- | --- |
| `SSLTransport` uses only the socket's `sendall` and `recv`, so the phone counts all ciphertext. | `_ssl_io_loop` in urllib3's `ssltransport.py` |
| `range(size)[request.http_range]` handles open, suffix and overlong ranges. | `http_range` in aiohttp's `web_request.py`. Several ranges raise `ValueError`, which becomes 416. |
| The enrolment file, the token key, and token and secret files may have a byte-order mark, CRLF or blank lines. | About 50 variants gave the same value or an error that names the file. An empty token or secret is refused where it is used. |

### Known, and left

- A cache that an older huggingface_hub wrote has no listing, so a missing template is not noticed there.
- A static server that ignores `Range` sends the stored bytes again, and they can exceed a download's `max_bytes`.
- uvloop allows a TLS handshake 60 s and allocates a 256 KB buffer for it. Until it ends, a connection does not count against
  the limit on unauthenticated ones; only the rate of accepts bounds them. From the source; not measured.
- An enrolled phone can add 256 rows to the ledger's revocations with each `leave`, by naming shards that do not exist.
- `SavedStep` and `PhoneUpdate` each name a wire message and a ledger record.

## Fifth review: the rest of release 0.2.0

Another model, briefly. Versions: PostgreSQL 15, SQLite 3.40.1, psycopg 3.3.11, SQLAlchemy 2.1.11, numba 0.68.1, torch 2.13.0,
safetensors 0.8.0, tokenizers 0.23.3, transformers 5.27.1. It reproduced no fault that loses an update or gives a wrong gradient.

### Three of the faults that the fourth review left

| Fault | Fix | Test |
| --- | --- | --- |
| A server that ignores `Range` sent 70,000 bytes under `max_bytes=40_000`. | Repeated bytes count. If they would use the whole limit, the next server is asked, since stopping would never make progress. | `tests/phone/test_download.py` |
| Only the rate of accepts bounded unfinished TLS handshakes. | Each listening socket keeps the newest 1,024. | `tests/shard/test_listener.py` |
| A `leave` could add 256 revocations. | Only shards that have held a lease count. The current leases would not do: a stopped shard returns with its references. So a released lease keeps its row. | `tests/end_to_end/test_reference_deletion.py`, `tests/store/test_leases.py` |

The first two tests were seen to fail before their fixes. A phone can still add one row for each real shard with each `leave`.

### Found, and left

- **`max_connections` cannot be lowered.** PostgreSQL wants it lowered on the primary first, but every member starts as a hot standby.
  With 200 in all three `local.conf` files, the store had no primary after 30 s. It recovered once they were deleted.
  `docs/operating/store.md` now says so.
- **A first visit does not store its cancelled rows** if the shard computed them ahead of the gradient pass (24b6b86): `Reference.derived`
  had 0 bytes. The gradient is right, but the second visit evaluates the head again. The time was not measured.
- **A standby's `end_lsn` can include an incomplete record,** which a promotion discards. If the new primary fails before any
  standby has caught up, such a standby can outrank a member whose few new records end earlier. That member would then pass
  `can_stream` with a diverged WAL on the same timeline number. Reproduced on the transition function, not on servers. A candidate
  that has not caught up with its source now names only its replayed WAL as shared.

### Assumptions that hold

| Assumption | Evidence |
| --- | --- |
| A commit waits even if no named standby is connected. A cancelled wait gives only a warning. | `SyncRepWaitForLSN` in `syncrep.c`, in a copy older than version 15 |
| `RecoveryRetrieveRetryInterval` follows the reading of `pg_wal` and the end of streaming. A promotion first replays all received WAL. | An abridged copy of `WaitForWALToBecomeAvailable` in `xlogrecovery.c` |
| Timeline numbers can collide. | `WalReceiverMain` in `walreceiver.c` |
| `synchronous_commit` is read at the commit, and local settings are safe behind a transaction pooler. | EDB's copy of the setting's reference; a message on pgsql-jdbc of 2014-12-10 |
| Cancelling `connect_accepted_socket` closes the connection. | uvloop's `loop.pyx` |
| numba's cache file names contain `__qualname__`. | `numba/core/caching.py` |
| Kernels stay in bounds on corrupt frames. | The 134 tests of `tests/codec` pass with `NUMBA_BOUNDSCHECK=1` and an empty cache. That does not check our vector intrinsics. |
| The families' defaults are those of transformers. | For eight families, a configuration with only the sizes gave the same `Architecture` as `AutoConfig`'s full one. GPT-2's was refused for lack of `n_positions`. |
| `baddbmm_` with `beta=0` ignores NaN in its output. A safetensors tensor outlives its handle, and a write does not reach the file. | Run on the CPU |
| `encode_special_tokens` makes a special token's text plain text. | Run. Pickling loses the flag, but `src/` pickles no tokenizer. |

### Coverage

Read: `replication/` except `status.py`, `metrics.py` and the end of `records.py`; `codec/entropy/`, `codec/weights/`, `codec/kernels.py`;
`model/families/` and `model/{lora,blocks,attention,layers,weights}.py`;
`store/{postgresql,sqlite,database,transaction,phones,leases,rounds}.py` and half of `ledger.py`. Of the commits after bd3000b, the source
changes of 0f661d2, 24b6b86, 5861b4a, 16ecb0e, fddb914 (in part), f99032f, 7976632, 27ab28e, 1c23027, 96dd08e, e18828d, 8e4609e, 32e871c, c009638
and b06f8ca.

Not read: the rest of `store/` and `model/`; e3d715e, 80fe438, the fourth review's own commits, and all after 0f661d2.

Judged from memory, with no documentation or source opened: PostgreSQL's reloads, `pg_basebackup`, WAL retention, isolation levels and
row locks; psycopg, SQLAlchemy, SQLite, asyncio, ssl and msgspec.

## Sixth review: release 0.3.0

Another model read part of the changes since 0.2.0. Versions: psycopg 3.3.11, SQLAlchemy 2.1.11, aiohttp 3.14.5, urllib3 2.8.1.
It found no fault that loses an update or breaks the privacy accounting.

### Faults

| Assumption | What is true | Fix |
| --- | --- | --- |
| A manifest holds all settings, so new defaults do not change a run. | A setting that it lacks gets today's default. A resumed data-rich run of 0.2.0 got six times its noise energy. | A missing `data_rich_noise_factor` is 1. |
| The run before `init --after` has a package. | One of 0.1.0 has none. `init` succeeded, and loading the new package raised `KeyError`. | The package is built. |

Both tests, in `tests/upgrade/`, were seen to fail before their fixes.

### Assumptions that hold

| Assumption | Evidence |
| --- | --- |
| Private updates are clipped before any sum, and no sum of them is rounded to 16 bits. | `submit_updates` and `rounds_sums` in `store/submissions.py` |
| A round holds one update of a phone, also if aggregators commit at once. | A new test in `tests/aggregator/test_differential_privacy.py`, which fails on PostgreSQL without the row lock |
| No rate, decay or noise target depends on gradients. | The regularization and the schedule read only counts, since `add_noise` replaces the weights. A private run has no traffic plan. |
| Pipelined statements run in order, so reads follow the lock. | psycopg.org/psycopg3/docs/advanced/pipeline.html |
| With `AUTOCOMMIT` and our own `BEGIN`, a commit or rollback still reaches the server. | `_commit_gen` and `_rollback_gen` in psycopg test the transaction's status. SQLAlchemy's `skip_autocommit_rollback` is off by default. |
| A `do_execute` listener that returns true replaces the execution. | SQLAlchemy's `engine/base.py` |
| aiohttp checks a pinned certificate before it sends the token, and pools connections by pin. | `connector.py`, and `connection_key` in `client_reqrep.py` |
| The `tcp_info` fields are at offsets 128, 144, 200 and 208. | `offsetof` on `linux/tcp.h` |

### Known, and left

- A resumed run's derived rate, decay and limits follow the new rules, and a configured rate is scaled by them too.
- A store of 0.2.0 does not tell a withdrawal from a revocation, so `init --after` keeps such a user's token ID revoked.
- A phone sends its enrolment secret to any server of an enrolment file's URL that answers 401, not only to a shard.
- aiohttp ignores a pin on an `http://` URL. Only a writer of the store could put one in a lease.
- The optimizer's child process uses pickle on a private socket pair, and replaces `apply_round` on the instance.
- `PhoneUpdate`, `SavedStep` and `Membership` still have two meanings, and `step_indexes` and `step_indices` both remain.

### Coverage

Read: `aggregator/`, and most changes in `store/`, `training/`, `run/`, `config/`, `phone/`, `shard/api/` and `shard/step/`.

Not read: `shard/admission/`, routing, `report/`, `kernels/`, and most of `replication/`, `codec/`, `model/`, `simulation/` and `cli/`.
Not checked against their source: asyncio, ssl, safetensors and PostgreSQL's replication.
