# The stores under the commit log

The log needs PUT, GET, LIST and DELETE ([commit-log.md](commit-log.md)). This entry records how each kind of store provides them.
Timings are single runs on 3 cores of a machine at load 65, over loopback, with one virtual disk.

| Median, ms | Directory | Three members | PostgreSQL 15, no standby | MinIO |
| --- | --- | --- | --- | --- |
| Commit of 4 KB (PUT and LIST) | 2.2 | 8.4 | 4.4 | 8.2 |
| Confirmation of a read (LIST) | 0.3 | 2.4 | 2.1 | 2.3 |
| PUT of 1.8 MB | 5.0 | 43.9 | 26.3 | 19.2 |
| GET of 1.8 MB | 2.2 | 19.2 | 6.9 | 8.1 |

## One machine: files, not SQLite

A process that was paused inside a SQLite write stopped all commits, and no setting removes that lock. Files need none: a PUT writes a
temporary file, syncs it, renames it and syncs the directory. `sqlite:///PATH` became `PATH.objects`. Turning the path itself into a directory would
have fenced old servers for free, but needs two renames, and would move the user's only copy.

- **Entries are never deleted**, and each commit lists the log's tail. So entries go into two levels of partitions that are named by the common start of
  their names. A listing merges directories lazily through a heap, and skips those before its start. Other objects stay flat: partitions by a
  random name would cost a directory and two more syncs for each.
- **`readdir` is neither atomic nor ordered**, and the log needs one of the two. The listing reads again from the lowest new name until there is none.
  Repeating the whole listing until it is stable would never end beside a writer.
- **Missed at first:** between a writer's rename and its directory sync, another process could list the entry and store it as a watermark, which a
  power loss would then contradict. A listing now syncs the directories of the highest names that it has not seen.
- Partitions are never removed, so a process can remember which directories are durable.

## PostgreSQL: one table

0.4.0 failed commits on any warning, and called `pg_logical_emit_message` and `pg_control_system`, which managed services restrict.

- **A LIST must write.** It is the leader's fence check, and a deposed primary answers reads from old data. Taking a transaction ID alone is not enough, since a
  commit without WAL does not wait for a standby. Each LIST upserts one of 4,096 empty rows, chosen by the backend's process ID so that it rarely waits for another.
- Only the warning from `SyncRepWaitForLSN` fails a commit. It is recognized by its source function, since its text is translated.
- One statement with `set_config` in a CTE would have been shorter, but cannot choose its isolation level, and a default of `serializable` would fail it. A
  pipeline with its own BEGIN is still one round trip.
- psycopg answers a cancellation with a cancel request, which hangs on a paused server. So each operation runs in its own task, and a deadline shuts its socket down.

## Buckets

obstore, without its retries, because the log retries. No conditional write is used: in a study by a model, a MinIO cluster with one old disk let a second
conditional create overwrite 20 of 20 objects. Only MinIO was tested.

## Members of `splittune store`

The supervisor, its elections and its file comparison are deleted (last in cb0ce1d). The study found that PostgreSQL takes a zeroed page for an empty one and replicates it:
37 of 200 retried steps were accepted twice. etcd and MongoDB with three members lost 50 of 50 writes when one lagged and another returned with an old disk.

- **Disk against memory.** The study's prototype failed 3 of 100 simulations with three replicas, always when a disk changed under a running one. A periodic check of the
  disk leaves a window. So a member answers LIST of a log's 1,024 highest names from memory, and adds a name only once it is durable. That LIST also needs no I/O.
  Keeping all names would grow with the steps.
- **The price is availability.** A restarted member proves nothing about what it forgot. After two overlapping faults, commits wait for all three to answer. 0.4.0 also waited in
  most of those cases, but resumed when one of two exited standbys returned beside a running primary.
- **Credentials.** Old URLs hold only a password that derives from the secret, so the TLS key derives from that password. Ed25519 signatures are deterministic, so
  every process builds the same certificate, and none is stored. It reaches OpenSSL through pipes, because a member must start on a full disk.
- **One member under two names** would be a false majority, and a certificate's names do not cover ports. Each reply names its member, and the client refuses a repeat.
- **The reserve is a real file.** A threshold on free space protects against our own blobs, but not against another program. At first it was deleted at the first ENOSPC of a log object.
  An independent test showed the flaw: beside two healthy members, entries use it up in minutes, and after a restart of all three the claim needs the full member too. Now it shrinks in steps,
  and only claims may take its second half.
- **Repair is only a late PUT**, so nothing waits for it. It compares pages of names; a Merkle tree would need digests that a changed disk invalidates. Deletions spread through 100,000 tombstones in memory.
  "Copy only what both peers have" needs no tombstones, but would not repair from the last copy.
- **Wrong at first:** a member reported its comparison as finished only after the pause that follows it, so a restart took up to 10 s longer to look healthy.
- An idle member with 600 objects takes 72 MB and 5% of a core.

`store_failover --faults random --repeats 30 --seed 1` overlapped 300 events (kills, pauses, restarts, deposed leaders, and two disk faults of one member in each cycle). None of 17,413 commits
was lost or repeated, with no watermark. Gaps reached 15 s, since the schedule often has two members down.

## A whole run under faults

One pair of `simulate --link mixed` runs on the forum corpus (277 phones, 1.97 million tokens), each on three members. **pythia-14m stands in for the default model**, which would have taken
over an hour a run. In one of them, all files of one running member were zeroed and both aggregators were killed, three times, so that each member was hit once.

| | With faults | Without |
| --- | --- | --- |
| Receipts missing from the ledger | 0 of 4,337 | 0 of 4,687 |
| `verify` | No violation | No violation |
| Held-out perplexity with stock PEFT | 92.74 (+0.4%) | 92.38 |
| Rounds of the shard and phone streams | 1,387 and 237 | 1,733 and 674 |
| Time until the zeroed member was complete | 0.4, 0.5, 1.2 s | |
| Longest gap between receipts after each fault | 32, 17, 63 s | |

The runs partly overlapped on three cores of a machine at load 65 to 125, and both had hundreds of expired attempts. So their schedules differ, and one pair cannot resolve 0.4%. The gaps include
the cold start of both aggregators under that load, and are no failover times. In the run without faults, the last phone returned about 22 minutes after its previous session, and the run waited for it. I did not find out why.
The faulted run left 8,918 entries, and 41 MB on each member.

The pair was repeated at a74ae211 **with distilgpt2, the default model**, and the same faults. Both runs shared 32 cores with other jobs, at a load of up to 230.

| | With faults | Without |
| --- | --- | --- |
| Steps in the ledger, for 2.0 million tokens | 2,511 | 2,511 |
| `verify`, with all 283 histories | No violation | No violation |
| Held-out perplexity with stock PEFT | 50.13 (+0.07%) | 50.09 |
| Rounds of the shard and phone streams | 1,339 and 161 | 1,167 and 113 |
| Training time | 18 min 56 s | 16 min 26 s |
| Bytes of a phone, with the download | 23.8 MB | 23.3 MB |

## Moving and backing up

`set-store` used to compare a user's `pg_dump` with the source. Now it copies: once while the run is open, which also proves that the target works, and again after closing the source.
The closing record names the target, and is copied with the rest. So a store may be opened exactly if it names itself, and an outdated run directory cannot open a second one.
A plain flag could not tell an interrupted move from a store that the run has since left. A claim of the highest possible epoch would close a store without the ledger's help, but for ever.

`backup` refuses a location that has a complete copy. Extending it would be cheaper, but it cannot be opened meanwhile, and the likeliest interruption is the loss of the source.
