# The operator's commands under faults, and the upgrade with the released code

A model that had written none of this code read the commands for narrow windows, and then tried them on real processes.
Unless a row says otherwise, the runs had a tiny GPT-2, the codec `none` and a directory as their store.

## Found

Reading found the first six rows, most of which need a second command or a second directory. The sweep over every write,
described below, ran after most of these fixes, and found nothing more.

| Window | Effect | Seen on | Change |
| --- | --- | --- | --- |
| `backup` through another run's directory, after `set-store` | It copied the closed store and printed "done". The backup lacked the 12,177 tokens that were trained after the move. | Processes | `backup` reads the ledger first, which a closed store refuses. |
| The leader is killed between the commit of `rotate signing-key` and its reply | The retry appended the salt again, so the current key was its own predecessor. Shards gave phones its retirement proof, and a phone's second session halted the deployment. | Processes, at the third kill | The ledger ignores a salt that it has. |
| `set-store` from such a directory to an old backup | It succeeded, and `list-runs` showed the old state. | Processes | Only the store that the closed one names is accepted without `--old-store-lost`. |
| Two `set-store` at once, to different stores | Both succeeded, and both stores were open. | A test | The second closing is refused. |
| `restore` into an old release's store that has later commits | The restored log hid the tables for good. | A test | `restore` imports the tables first. |
| Two exports into one directory; a power loss after `export` and `admin delete` | One's weights could lie under the other's model card and epsilon. No file was flushed. | Tests; no power was cut | `export` locks the directory, and flushes it. |
| SIGTERM while torch imports NumPy | torch discards the exception. At three of five points in that import the aggregator kept running, and at two it failed later with "no attribute 'matrix'". | Processes | The exception repeats the signal when it is freed before the command has ended. |
| `simulate` again on a finished simulation of 0.2.0 | It refused its own `settings.toml`, for a setting that 0.4.0 also wrote. All fixtures are of unfinished runs. | Processes | The stored file is read without the settings that are gone. |

Two other designs for the signal lost. Deferring it until no import runs needs polling, and between two polls a short command
such as `admin delete` could finish after Ctrl-C. Exiting at once would skip the cleanup of a command that imports late.

For the outdated directory, comparing log positions does not work, because an aggregator that still runs on the closed store
appends to it. The price of the simpler rule is that a directory which is two moves behind needs `--old-store-lost`, or an edited `store.url`.

**[Fixed later](deleted-epochs.md#overlapping-backups).** If two backups to one location overlap, and the later one is killed while it copies entries, the finished one has a gap
until `backup` is repeated. A lock on the run's directory would also stop backups to different locations, which may overlap, and a bucket has no lock.

## Held

| Trial | Result |
| --- | --- |
| SIGKILL before each open for writing, rename, link and removal, then the same command again: `init`, `init --after`, two kinds of `rotate`, `require-tokens`, `renew-certificate`, `set-store`, `backup`, `restore`, `recover` of an empty and of an old store, `delete`, `revoke-phone`, `export` | 340 points. Each time the runs, secrets, certificate and adapters were as after one clean command. |
| The same commands with ENOSPC from each open for writing on, injected by an audit hook | 174 points, with the same result and no traceback. At one, `init` logged the full disk and retried its first commit until it was stopped after 120 s ([fixed later](deleted-epochs.md#init-on-a-full-disk)). |
| The leader killed just after the entry of `pause`, `resume`, `init --deployment`, `revoke-phone`, `rotate` (two kinds), `delete` and `recover`, once each | Each succeeded. Phones trained afterwards, and `verify` found no violation. |
| Two `set-store` to the same store, and two `backup` to the same location, three times each | At least one succeeded, no step was lost, and each backup could be restored. |
| Two `fleet` in one state directory, with `verify` running beside them | One stopped with an error, and the other finished. No violation. |
| `list-runs`, `recover` and `restore` from a directory whose store was closed | Each refused. |
| `simulate` stopped ten times by SIGKILL or SIGTERM, from its first file to its export, and likewise with `--run-per-locale` | It ended with exactly the planned tokens, and no violation. |

## The upgrade

Each release's own code trained pythia-14m for four epochs, and was killed. The same `simulate` command of 0.5.0 then
resumed the run with its phones' state. Each ended with 32 steps and 13,980 of 13,980 tokens, and `verify` found no violation.

| Release | Steps before the kill | Perplexity, from 1,869 |
| --- | --- | --- |
| 0.1.0 (925b52a) | 12 | 84.2 |
| 0.2.0 (b62daf0) | 11 | 80.1 |
| 0.3.0 (fbc4e7c) | 11 | 78.6 |
| 0.4.0 (cb0ce1d) | 11 | 78.7 |

0.4.0 also ran its deployment guide with distilgpt2: three PostgreSQL members, two shards, `phone`, `fleet`, `train_phone`, the
example app, and two rotations. It was stopped at 24 steps, and upgraded by steps 2 to 8 of the procedure. `status` showed the
same 24 steps before and after the import, and an old phone was refused. The commands of 0.4.0's operations guide and Python API
then ran on 0.5.0, up to `init --after`, and `verify` found no violation.

| What 0.4.0 documented | On 0.5.0 |
| --- | --- |
| `pg_dump` and `pg_restore` | Replaced by `backup` and `set-store`, as the changelog says |
| The example app after `init --after` | It stays in the closed run. After the changelog's step, it trained exactly its 10 new messages of 40. |
| `init --epsilon` | Asks for `--planned-tokens`, as the changelog says |
| `evaluate --version 2` | Refused, since this run was longer than the guide's, and no longer retained that version |
| Options, settings, public names and their parameters, compared by a script | Only the changelog's three settings are gone. |

Not run: the systemd units, Prometheus, llama.cpp's converters, `audit-privacy --memorization`, a download from an announced URL,
and the benchmarks' commands.

## A fresh clone

With empty caches, `make` installed in 2 minutes, and `make demo` then took 6 on four shared cores. `make test` collected 3,685 tests and began to pass them.
`TORCH_INDEX_URL` was a local index with the CPU build, as a stand-in for PyTorch's. It is unset by default, so that `make`
needs no host but the package index that pip already uses.
