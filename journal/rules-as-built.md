# The rules as built

Several entries each decide one part of the log, the servers, training or privacy. This one records the rules that resulted, with their constants, at b6116c56.
The [architecture](../docs/reference/architecture.md) and the [ledger's contract](../docs/reference/ledger.md) are in the manual.

## The log

The reasons are in [commit-log.md](commit-log.md), [commit-log-scrubbing.md](commit-log-scrubbing.md) and [commit-log-histories.md](commit-log-histories.md).

| Lost in every store | Result |
| --- | --- |
| An unpacked entry that a partial pack has | Readers use that, also if it is the last entry and its name is gone |
| An unpacked entry or a snapshot, while a leader or a follower runs | The leader writes it again |
| A pack or a live blob | Its name is committed to `lost_names`, and the ledger accepts no update until a copy returns |
| An entry or a pack that a replay needs, while nothing runs | `ObjectLostError`, until a copy returns |
| The newest entries, and a watermark or a running process knows one | `LedgerRollbackError` |
| The same, and nothing knows them | **Not detected.** The log continues from the older state. |
| The newest entry, of whose copies a minority is damaged and the others are gone | It counts as never committed, so one of the last two rows applies |
| A new leader's claim, before its first entry commits | Both leaders may commit. The lower epoch's last entries are lost, as in a rollback. |
| The claim of the last epoch, which has at most two entries | They count as lost if they are foreign without it |
| Every snapshot, while nothing runs | The next start replays all packs and entries |

A single store is the only copy, so it is trusted to keep what it acknowledged. A *watermark* is a `LogPosition` (index, epoch, digest) kept outside the
store. It identifies a history exactly, also after snapshots and in copies of the log.

### When it waits

A replica is *unconfirmed* from its start until a leader confirms it, about a second later. A *quorum* is a majority whose confirmed members intersect
every other majority, or else all replicas.

| Replicas | Continues with | Waits for all replicas if |
| --- | --- | --- |
| 3 | 1 down or unconfirmed | fewer than 2 are confirmed and reachable |
| 4 | 1 down and 1 unconfirmed, or 2 unconfirmed | fewer than 2 are |
| 5 | 2 down or unconfirmed | fewer than 3 are |

An empty replica under a lost one's address counts as present. A takeover also waits for all replicas if the last entry has no intact copy. In both cases,
each replica must be able to store the claim.

A reader without a claim can find the last entry *undecided*: only some reachable replicas have it, or a claimant died before its first entry. It then has
the committed prefix before that entry, and `catch_up` returns false. The next entry decides it.

### Objects

Names are relative to the log's prefix, so several logs can share a store. Each object starts with a SHA-256 checksum of its full name and its content, and a
name never gets a second content. Claims, entries and manifests are MessagePack maps with `format_version` 1 (`commitlog/format.py`).

| Name | Content | Deleted |
| --- | --- | --- |
| `log/EPOCH-000000000000.claim` | The leader's address | Never |
| `log/EPOCH-INDEX.entry` | The parent's position, records, changes to the live and the lost objects, the blob floor | 10 to 20 s after it was packed |
| `packs/LAST-FIRST-EPOCH` | Consecutive entries: 4 MiB, or 1,024 | Never |
| `packs/LAST-FIRST-EPOCH.partial` | A second copy of the unpacked entries | 10 to 20 s after the next |
| `snapshots/EPOCH-INDEX-RANDOM.NUMBER`, `.manifest` | The state after that entry | When two newer ones exist |
| `blobs/INDEX-RANDOM` | A vector, or a value that must be erasable | Once it is not live and below the floor |

An epoch is a counter and a random number. Names under `log/` sort by epoch and then index, so one LIST from the last known entry shows both later entries
and later claims.

### Protocol

**Commit.** The leader puts an entry on each store and then lists `log/` there. The entry is committed once a quorum lists it and no higher epoch. If that
quorum is all replicas, a majority must list the entry, and all are listed again under the same boot IDs. The next entry, with all records that arrived
meanwhile, is written only then. A read repeats the listing for the last entry. An idle leader writes nothing.

**Takeover.**

1. Put a claim of a higher epoch, and list it on a quorum, twice under the same boot IDs.
2. Take the entry with the highest epoch and index as the tail, also if only a partial pack has it, and check the watermarks against its chain. A tail without an intact copy is skipped
   only if all replicas list the claim and fewer than a majority list the tail, both before and after the attempt to read it.
3. Copy the tail to a majority, and commit an empty entry after it.

**Following.** An entry is committed if a quorum lists it without a higher epoch, if it has a successor of its own epoch, or if a claim or a watermark names it.

**Replicas.** A replica takes a random boot ID at each start, and lists each log's newest names from memory, so it forgets none under one boot ID. The leader
confirms a boot after a commit that began once it had seen that boot, and only if the replica has the last entry. Repair may copy any object at any time,
since that equals a late PUT. No commit waits for it.

**Blobs.** Any process writes a blob to a majority, named after the last index it knows. A record adds it to the live set, unless that index is below the
*floor* (`StaleBlobError`: write it again). Every 10 s, the leader raises the floor to the index of 10 s before, and deletes what is below the committed
floor and was not live in two passes. No later leader accepts such a blob, so a deposed leader's deletions are safe too. A removed blob is gone after 10 to 30 s.

**Snapshots** only save time. One is due after 2 MiB of entries, each counted as 4 KiB more than its size, or after half of the last snapshot's size up to
32 MiB, or an eighth of it, whichever is most. This bounds the listing and the replay of a cold start.

**Packs.** Every process keeps the unpacked entries in memory, and snapshots include them. The leader writes each full pack, adds it to the live set, and then
deletes its entries. While it commits, it also writes all unpacked entries as one *partial pack*, with a pause of 1 s and 1 s more for each MiB. A reader that misses an entry reads its pack. A replica keeps listing its highest entry, which may be its only trace of an epoch.

**Creation.** Only `create_log` starts a log, and its last entry publishes it. An interrupted creation leaves no log, and can be repeated.

**Recovery.** An old store does not list the epochs that it has lost, so a leader of one could replace all later commits. `admin recover` therefore first commits in an epoch
above the Unix time, which needs a clock that is not behind that of the last recovery. With a gap, it needs all replicas, and continues after the last entry that loads.

**Copies.** `copy_log` serves backup and restore beside a running leader. It [pins](bugs/backup-over-slow-link.md) one position, and copies its snapshot, blobs and packs, then a
partial pack and the unpacked entries, with claims that have no address. It [reads the copy back](bugs/copies-without-proof.md) before it writes the last entry. A copy cannot be
opened before its partial pack, and a second call completes it. `repair_log` puts back single lost claims, entries, packs and blobs from a copy, and never changes the last entry.

### A replaced store

A leader that was elected on an old copy has a higher epoch than the intact store. If that store returns, the leader's requests in flight reach it, but its claim does not.
Such an epoch is *foreign* there: readers ignore its objects, its leader stops with `LedgerRollbackError`, and its deletions have no effect. If repair or a copy has *merged* both
histories, an aggregator continues the chain that has all watermarks it knows. The journal has [the exact conditions](commit-log-histories.md#the-rules-for-a-replaced-store).

### Scrubbing

The leader reads back everything that a cold start, `verify` or a backup needs, in four loops. Each reads at most 16 objects and 2 MiB a second, whatever the
log's length, and does not pause after a new loss. An object is lost once all stores have answered without an intact copy.

| Loop | Pause between passes | A loss is noticed within about |
| --- | --- | --- |
| Objects that a read or the collector's listing has missed, and `lost_names` | 1 s | 1 s of a failed read, or 11 s of a blob's deletion |
| Unpacked entries, newest first | 1 s | 1 s for each 16 entries, so about a minute at most |
| The newest snapshot | 10 s | 10 s, and 8 minutes for each GB |
| Live blobs and packs, from a random start | 10 s | 10 s, and 8 minutes for each GB or 8,000 objects |

Updates are acknowledged until then. On a bucket, the last three loops read one object in 20 s while the log does not grow. A claimant that misses the tail's parent or an unpacked entry, as after a rollback, checks its entries and lists the blobs before its first commit.
`lost_names` is part of the log, so it survives a takeover. A name leaves it when a copy returns, or when a record
removes the blob or pack from the live set.

### Cost

In sequential store requests, a blob takes 1, a commit 2 (1 on `splittune store`), a read at the leader 1, and a takeover by a current follower 9 to 11.
Commits and reads first wait for the commit in progress.

## The ledger

The reasons are in [ledger-state-machine.md](ledger-state-machine.md) and [many-runs.md](many-runs.md).

### Runs

All runs are in one log, so one record can change several, as a revocation does. Creating a run writes two versions and one record, whatever
the number of phones. A phone gets its row in a run when it first joins it.

| Evidence of a loss | Halts |
| --- | --- |
| A phone's receipt or version | Its run |
| A server's watermark, or a phone's proof of a newer signing key | Every run that is not archived, and the creation of runs and phones |

`admin recover` ends the second kind by raising the deployment's *generation*. A watermark of an earlier generation then halts only the runs that preceded the recovery.

### Two streams

Each stream has its own updates, rounds, hash chain of versions and optimizer state.

| | Shard stream | Phone stream |
| --- | --- | --- |
| Unique by | Phone and step index; also by phone, batch and epoch | Each step is covered at most once |
| Refused | `step_conflict` for a used index or a saved batch and epoch; `malformed` past the last epoch; `attempt_expired` if its shard's lease has ended since the admission | `step_conflict` for a partial overlap or a wrong token count; `malformed` for an unsaved step |
| In a paused run | Refused | Accepted |

A retry gets the original receipt. A phone's steps commit in any order, and these rules cover all of them, however old. An update that proves a loss halts the run: one of an unknown
phone, with a receipt that the ledger lacks, or on a version that it lacks.

### Operations and events

An *operation* is a function of the whole state or of one run, without I/O (`ledger/operations/`). Its annotations define its remote call. It changes the state only by
recording *events* (`ledger/events.py`), which become one atomic record of the log. Events hold effects, not requests. So a replay applies no rule
and reads no blob, and a release may change the rules without changing the past.

| Kind | Its result or error leaves the leader |
| --- | --- |
| Command | Once its record has committed. It is safe to repeat after `StoreUnavailableError`. |
| Query | Once all earlier records have committed, and the log shows no other leader |
| Peek | At once. Nothing that is acknowledged or published rests on one alone. |
| Scan | It visits every phone, so an operator's command runs it on its own copy of the state. |

A leader that loses the log, or whose operation fails halfway, drops its state and reads the log again.

### The commit path

1. A shard submits its waiting updates to an aggregator: their keys, and one sum for each stream.
2. The aggregator adds all waiting submissions, stores each stream's sum as a blob, and sends the leader the keys and the blobs' names.
3. The leader saves all those updates or none, because a sum cannot be taken apart. Only then do the shards get receipts. A submission with a duplicate
   or refused update returns to its shard, which sums the rest again. The aggregator stores a new sum of the other submissions, unless it knew of the duplicate, and so kept it apart.
4. A round stores its version as a blob. One record then claims the round's groups and extends the hash chain, if its parent is still the latest.

In a cool-down, the first step that would exceed its tokens ends it. A private run starts draining one round before its limit on rounds.

No version leaves the leader before it has committed, on which differential privacy relies.

### What is where

| Data | In | Lifetime |
| --- | --- | --- |
| Each update's row, with its weight and a 16-value linear sketch of its weighted gradient | The log only, for `verify` | The deployment |
| Enrolments, tokens, revocations, rotations and the shards' leases | Memory | The deployment |
| The package and repair of each run, in parts of 4 MiB that runs share | Blobs | Until their last run is deleted |
| Each phone's plan, totals, traffic, last receipts and evaluation reports | Memory, and blobs once the run is archived | The run |
| Each phone's *history*: its saved steps and their phone updates, in about 60 bytes a step | The latest 64 MiB of all runs in memory, the rest in blobs | The run |
| Rounds: digest, counts, claimed group IDs, and the sketch of the sum that was applied | The latest in memory, the rest in blobs of 512 | The run |
| The weighted gradient sum of one stream in one group commit | A blob | Until a round claims it |
| Versions | Blobs | The latest 8 of each stream, and at most 16 evenly spaced shard versions with their phone versions |
| Each stream's running average, momentum and covariances | Blobs | Replaced |
| Evaluation candidates | Blobs | The run |

The leader archives the histories of the phones that have been idle for the longest, in *segments* of 128 KiB. A phone's next commit reads its one segment.
A stream with 65,536 weights or more stores its sums as bfloat16 unless the run is private, and its optimizer state only after 16 rounds or 30 s, whichever is later
([details](ledger-state-machine.md#histories-and-large-streams)).

### Lost objects

An object is lost if no store has an intact copy. The leader finds it, logs its name, and sets `store_damaged`. Putting a copy
back, as `admin restore` does, ends the loss without a restart.

| Lost | Effect | `verify` reports it |
| --- | --- | --- |
| An unclaimed sum, the latest version, a segment, a page of rounds, or a pack of the log | No update is accepted, and phones get `ledger_rollback`. They keep their text, since the run is listed as paused. | Yes |
| An older version, or a candidate | `export` refuses it. | Yes |
| A running average | `export` refuses it. A new leader restarts it from the next version. | Yes |
| Momentum and covariances | A new leader restarts them. | No |

## The aggregators

The reasons are in [leader-election.md](leader-election.md), [commit-pipeline.md](commit-pipeline.md) and [fleet-shares.md](fleet-shares.md).

| Request | Goes to | Its vectors |
| --- | --- | --- |
| A shard's submission | Any aggregator. One is in use for each 4 to 32 shards, by the size of a sum, the leader first. With three aggregators or more and over 12 shards, the leader is the last choice, and for 5 s after an election the shards keep the followers that they knew. | It adds all waiting submissions, stores one sum for each run and stream, and sends the leader the keys, and any sum of up to 64 KiB. |
| The next version of a stream | The same one, as a long poll | A follower fetches them from the leader once. A shard that computes in bfloat16 gets 16 bits. |
| A lease renewal, or an operation of the ledger | The leader, with at most 32 operations in progress from each shard. Slow ones reduce that, and the newest starts first. It applies them in batches of 32, between its other work. | Only those of evaluation candidates |

Slow commits overlap: up to twelve on a shard and six on an aggregator, at least 50 ms apart if their sums are large. An aggregator waits 25 ms between commits for each other one that commits.
A shard repeats a submission at a second aggregator when the first fails, sends no heartbeat for 0.5 s, or takes four times the mean latency and 1 s, which doubles with each such repeat in succession. It repeats any other request at the
next leader. It refuses the phone with `store_unavailable` after `store.timeout_seconds`.

### The election

A follower renews its own lease at the leader every 0.25 s, and gets the log's new entries with the reply. Without one, it reads the store every 0.1 s. It claims the log once the leader has **neither answered
it nor extended the log** for a while.

| The leader | Claim after |
| --- | --- |
| Is silent: paused, cut off, or without its store | 2 to 2.5 s |
| Answers, but no shard reaches it, while a shard probes this follower | [2.4 to 3.1 s](leader-election.md#a-leader-that-no-shard-reaches) |
| Has exited, so that its port refuses connections; or there is none | 0.5 to 0.6 s |
| Has lost all leases before it could tell a shard of this follower | They have expired |
| Has made no progress with a round for 10 s, or four times as long after each such resignation | It resigns, and is then silent. |

- A follower's own pause, or a slow read of the store, counts as at most 0.5 s. So a loaded machine or a newcomer deposes no leader.
- Claims that fence each other before any commits double the timeout for silence, up to three times. So do terms of under 10 s from the third in succession, but only while the leader sends heartbeats.
- A claim fences the previous leader in the log. So a wrong decision, or any clock, costs only time.

### Finding the leader

A claim publishes the aggregator's URL, the digest of its self-signed certificate and a token. A client pins that digest, and authenticates with an HMAC of the
token under the key in `server.json`. Messages are MessagePack with fixed types (`protocol/aggregation.py`), in [frames on lasting TLS connections](multiplexed-requests.md).

A follower holds a shard's probe for 1 s, and answers it at once if it is elected. A shard reads the store only to find the leader: at its start, and while none of the aggregators that it knows leads. Before it uses an address from the
store, it has that aggregator write a random blob, and reads it back. So the servers of a restored copy never use the original's.

| Limit | Value |
| --- | --- |
| Calls that wait on a shard, and updates that await their commit there | 1,024 each |
| Requests in progress on an aggregator | 1 GiB, of which 256 MiB are reserved for small ones |
| Sums that all aggregators write | `store.write_budget_bytes_per_second` |

### Leases and shares

A shard renews its lease every 0.1 to 1 s, less often in a larger fleet. It reports its load, and what it uses of each fleet-wide limit. One renewal covers all its runs. The reply has their
states, the other servers and the shard's *shares*. The lease expires after `store.lease_seconds` on the leader's clock. Only its start, drain and end are in the log.
With more than 32 shards, a reply lists those that have changed, and the loads of 32 in rotation.

| Limit | What the leader divides |
| --- | --- |
| Admitted tokens | Each run's `training.in_flight_token_count` |
| Active phones | Each run's `training.active_phone_limit` |
| Keyframe bytes | What is left of 10 s of `shard.keyframe_bytes_per_second`, in a token bucket and in a sliding window. All runs share it, and the lowest setting of all shards applies. |

1. Each shard with work gets one whole step. The rest follows the shards' remaining tokens for each worker, and a tenth of it is divided equally.
2. If the limit does not hold one step for each, they take turns of at least 0.5 s, in proportion to those same fractions.
3. A share rises only into what the others have reported as released. A new leader raises none until every shard in the log has reported, or lost its lease, which is then 1 s shorter.

### The end of a run

After `admin finish`, the run trains on about 5% more tokens at a falling learning rate. Shards then answer `run_paused`, so that phones send their last
updates. The leader drains and seals the run once it has them all, or none has come for 15 s. It also does so if no step arrives for `round_timeout_seconds`.
Both waits stand still during an outage or a pause, and until the retry hints that it caused have ended. Aggregators keep serving a sealed or halted run until it is archived.

## The shards

The reasons are in [packed-passes.md](packed-passes.md), [shard-many-runs.md](shard-many-runs.md), [admission.md](admission.md) and [shared-references.md](shared-references.md).

The shard's own process holds the connections and commits. Each step's coder lives in a child process. On a CPU, so do the passes, on one copy of the
weights. Steps of a run that wait for a worker share one pass, and each gets its own gradients, which no other step's values can change. While workers
would be idle, a pass is divided among them by samples. If a child is killed, the steps that it was coding are repeated, and the other children or the shard
do its work until a restart. The metrics `pass_processes` and `coder_processes` count them.

| Wait | Limit |
| --- | --- |
| For a slot | 10 s, then a refusal with a hint |
| For the phone's next request | `shard.turn_timeout_seconds`, plus the transfer at 30 kB/s. A computing phone extends it, and loses its slot. |
| For a worker | The passes of earlier admitted steps |
| For the ledger | `store.timeout_seconds` |

A shard that has not renewed its lease for 4 s ends its waits for slots, workers and commits with `store_unavailable`, and refuses new
requests, so that its phones move to another shard. After a failed pass, a shard computes a fixed input. If that fails too, it exits with status 1.

### Many runs on a shard

A shard serves every run of the deployment that has the base model and cut of its own directory. It loads a new run from the store within
seconds, and drops one that is archived or deleted. A run that is halted, or that the shard cannot load, leaves the others alone.

| Once in a shard (`shard/components.py`) | For each run (`shard/served_run.py`) |
| --- | --- |
| The frozen blocks, and one head for each distinct phone package | Adapters of any rank and targets, their versions, the codec |
| The lease, secrets and revocations | The queue of phones, shares of the limits, commits, evaluation |
| Workers, which give each run with work an equal number of tokens | The key of its receipts and version stamps |
| The limit on admitted tokens, of which a run gets what the others leave, and at least an equal part | Metrics, with the label `run` |
| The memory for references, and their stores | Its references of each phone |

A further phone package costs one more output head, which for a small model is more than its blocks (`python -m benchmarks.scale.many_runs`).

### Admission

Each run has one queue on a shard, and a share of the fleet-wide limits that follows its phones' remaining tokens. A new phone goes to
the less loaded of two random shards. A saturated shard moves a phone to a far less loaded one, and one with a step in flight only after 30 s without another move.
A shard whose queue is full defers a session's first `join` if the ledger has not answered within 0.5 s ([check-ins.md](check-ins.md#answers-without-the-leader)).

A shard reports the time of its passes for each token. If that has been over five times the median of the run's shards for 6 s, and its throughput is under half of theirs, the leader
excludes it. It then refuses its waiting and computing steps like a draining shard, sets `run_excluded`, and gets phones again after two minutes.

| Limit | Protects |
| --- | --- |
| Admitted tokens: those on phones and links, plus a few steps for each worker | Latency |
| Admitted tokens: `shard.max_in_flight_tokens_per_worker` | Memory |
| Admitted tokens: a share of `training.in_flight_token_count`, of which one phone gets a third, or two thirds if it has a third of the work and has completed a step | The phone stream's staleness |
| Tokens in gradient passes or being committed: a share of `training.computing_token_count` | The shard stream's staleness |
| Phones in all queues: `shard.queued_phone_limit`, except in a private run. A further phone gets a random hint of up to an hour, unless it comes from another shard. | The training phones, from a burst of check-ins |
| Phones with an admitted step, and keyframe bytes per second | Connections and the uplink |

The queue spreads each phone's steps over the rest of the run, in short bursts, so the mix of users is steady. A phone that is
nearly due waits on the shard, and the others sleep on a hint. A new phone, or one whose step failed, is due at once. Phones from
another shard get up to three of four admissions.

### References

A step reads its reference during the phone's previous step, or else at admission, and writes it once. A keyframe does the same with pages, but reads only at admission. The shard uploads in the background, after the commit, and keeps
recent ones in `shard.reference_memory_bytes` until the phone's session ends. Nothing passes through an aggregator.

| Event | Cost |
| --- | --- |
| A shard is killed | The uploads in progress. After SIGTERM, it completes them for up to 2 s. |
| A store fails or hangs | Steps wait for it for 5 s once. Until it responds, a shard sends it one call every 2 s or less, and waits 0.1 s. Steps use keyframes if the shard's memory lacks the reference. Uploads are retried for 60 s. |
| A member uses over half a core, or has 16 transfers | It refuses references, as if it had failed. They still share its process, disk and network with the log. |
| Two shards write one reference | One keyframe, if the older version arrives last |
| The budget is used, or a disk has under 2 GiB free | New references are refused. Those that are stored keep hitting, and files that are unchanged for 7 days are evicted. |
| A disk has under 1 GiB free | References are evicted, so that the log can grow. On a disk under 8 GiB, the two limits are a quarter and an eighth of it. |

Each process measures a directory after writing 1/64 of the budget, so each further shard can exceed the budget by about that much.
A phone keeps its own references in `references/` of its state directory, within `phone.reference_budget_bytes`.

The shard that receives a withdrawal, a deleted batch or a phone's last `leave` deletes at once. The leading aggregator also sweeps every store, and each shard its directory:

- Within about a second, it deletes a phone that was revoked, withdrew, or was named in `admin delete-references`. A store that was unreachable catches up when it returns.
- Each pass compares all names with the ledger, at about 1,000 to 10,000 a second. It deletes the references of sealed, archived and deleted runs, and of revoked phones. A phone that
  has finished keeps only the batches that were trained since and have an epoch left. This covers lost requests, late uploads and old disks.

No sweep reaches a store that the deployment has left, so delete its `references/` after `set-store` or `restore`.
A deleted message's reference that survives an outage stays until then, but the phone has erased its key. A shard's memory keeps a copy for at most 11 minutes.

### Dictionary

With row prediction, each saved keyframe step also leaves a *page*, which is stored like a reference.
From four pages on, the next one replaces them. A page and a reference each decode by themselves, so a step reads either its batch's
reference or about five pages, and never another batch.

| Event | Cost |
| --- | --- |
| A page is lost, evicted or corrupt on either side | No keyframe. Later keyframes are larger until new pages replace it. |
| A reference is lost, evicted or corrupt | One keyframe, which is predicted from the pages that are left |
| A message is deleted | One keyframe for its batch. Both sides delete all pages, and the phone replaces their key. |

A frame's header has a digest of all its pages, which is bound to the run, the phone and the batch. Other batches' references keep their own rows,
which may have been predicted from a deleted message's, but cannot give those back.

## Training

The reasons are in [optimizer.md](optimizer.md), [schedule.md](schedule.md), [staleness.md](staleness.md), [update-weights.md](update-weights.md) and [traffic-by-run-size.md](traffic-by-run-size.md).

### How the defaults are derived

`T` is the sum of the plans that phones have reported.
For the limits, `planned_token_count` adds at most their remaining tokens, and has no effect below `T`.
`w` is the tokens of one epoch for each adapter weight, from 0.04 to 200. A run has `U = 2.8 x w^0.2` useful epochs.

| Quantity | Default |
| --- | --- |
| Limit on tokens in gradient passes | `T / 800`; at least `min(3 x sqrt(T), 2048)`; at most `16 x sqrt(T)` and `T / 30`. Measured up to 38 million tokens |
| Limit on admitted tokens | `T / 20`, and at most 64 times the limit above |
| Round size | Half of the measured tokens in flight |
| Optimizer | Momentum 0.6, whitened along 64 axes of the gradient's noise (less below `w` = 1), then orthogonalized as in Muon. Without privacy, a round advances its state by the round's mean weight |
| Peak learning rate (RMS of a step) | `0.0055 x (768 / hidden size) x (6 / blocks)^(1/3)`; at most 0.0055, and 0.002 for GPT-NeoX |
| Its factor for B | `2 x rank / alpha`; above rank 8, also `sqrt(8 / rank)` |
| Its factor for a small round | `sqrt(round tokens / 4096)`, unless the run has few rounds |
| Its factor with an initial adapter | `sqrt(w / 30)`, or the [excess loss](bugs/initial-adapter-undertrains.md) over 0.1 nats if that is larger, and at most 1 |
| Schedule | Warm-up over 6 rounds, then the mean remaining fraction of the open plans, and at least 5% |
| Staleness | Past 3 rounds, the rate falls in proportion |
| Cool-down of `admin finish` | The rate falls linearly over 5% more tokens |
| Weight decay | 0.3 an epoch at the peak rate; with an initial adapter, times that second factor |
| More than `U` epochs | More decay and a lower rate. Past `2 x U`, the same path in shorter steps |
| Exported adapter | An average in which a version's weight grows with the 32nd power of the tokens before it. The power falls to 2 if phones replace each other or a late plan raises the rate, but not below `(100,000 / those tokens)^1.5` |

For Llama models, the adapters of the early blocks are kept from changing the BOS row, on which attention depends.
The exported adapter is still standard LoRA. An initial adapter from elsewhere keeps whatever it does to that row.

### The weight of an update

Five rules decide an update's effect on its round. Only [the share](dominant-phones.md) depends on other phones, through their count and their plans.

| Rule | Effect | Against |
| --- | --- | --- |
| Clipping | The gradient is scaled to a norm of at most `C x sqrt(tokens)` | Any adapter gradient that a faulty phone sends |
| Repetition | If under half of the step's rows lack a repetition mark, the weight falls with the square of that fraction. A single row between two marks counts as marked | Repeated phrases, and the text of earlier runs |
| Loss | The weight is divided by `(1 + x)^4` if the loss exceeds that of a uniform prediction by `0.5 + x` nats | Random tokens |
| Share | Let `m` be the larger of 5% and 3 over the peak of the queued phones, and `p` the phone's part of all plans. The weight is multiplied by the larger of `(m / p)^2` and `m` times the queued phones, up to 1 | Large phones that finish alone |
| Plausibility | The weight is 0 if no labels can cause the head gradient: its rows are too long, or point away from the head's rows | Flipped and scaled gradients |

The weight multiplies the gradient, and a phone update has the mean weight of its steps. A round's step is multiplied by its mean weight over `f`, up to 1.
`f` is the run's mean squared round weight so far, and at least 0.1. Whether a run has few rounds is also judged by `f x T`, so a large repetitive phone does not slow the others.
A private run ignores the weights, and clips again to its own `clip_norm`.

`init` measures `C` for each stream, and stores it in the manifest as `clip_norms`. It trains the run's initial adapters for 16 rounds on 1,300 tokens of bundled,
model-written text, and takes 2.5 times the median norm of the last 8.
The shard's metrics `clipped_updates_total` and `implausible_steps_total` count the first and the last rule.

### Run size

A run's size is the tokens of one epoch that its phones have reported, for each adapter weight. From 180 on, a run is *data-rich*. 40,000 phones with pythia-1b have 290 to 2,400.

| Size | Gradients' noise energy | Cut activation's |
| --- | --- | --- |
| Up to 15, from a hidden size of 2,048 | 0.5x | 0.6x |
| Up to 30, to a hidden size of 1,024 | 1x | 1x |
| From 180 | 6x | 3.8x |

In between, the factors grow with the size.
Data-rich phones skip the sync while their adapters are under 1/250 of the run old.

A very large run can train the phone's adapters in [only some steps](phone-step-sampling.md). It keeps 7,300 tokens, over all epochs, for each weight of those adapters,
and at least `data_rich_phone_fraction` of the steps. A shard selects evenly spaced blocks of up to 8 of each phone's steps. The others have no cut gradient, no backward pass on the phone and no
phone update, and no sync while the phone's adapters are under a tenth of the run old. The phone stream keeps its number of rounds and its learning rate.

| `[codec.calibrated]` | Effect |
| --- | --- |
| `data_rich_noise_factor = 1` | Turns it off |
| `data_rich_phone_fraction = 0.25` | From 29,200 tokens for each of the phone's weights, one step in four trains them. At that size, it and the cut gradient's noise cost pythia-14m 0.5% of perplexity in three emulated pairs. The default is 1. |
| `assumed_tokens_per_weight = 2400` | Gives a small run a large one's traffic, for measurements |

## The calibrated codec

The reasons are in [head-correction.md](head-correction.md), [noise-targets.md](noise-targets.md) and [codec-profile.md](codec-profile.md).

The phone computes its loss and head gradient `g` at the coarse hidden state `h'` that it received. For the frozen
head `W`, the gradient at any other `h` is `g - e(h') + e(h)`, where `e(h) = softmax(h Wᵀ) W` and the BOS row's
change counts once for each sample whose first label is not omitted. The shard applies this correction under every codec (`training/head_correction.py`). Here it also
cancels the error of `h'`, and replaces both head tensors on later visits, for which the shard stores `g - e(h')`. The loss that the phone sees is too high, and has no effect on training.

### Method

1. **Basis.** The profile's axes decorrelate the columns, after weighting each direction by how much an error in it
   matters to training.
2. **Row rotations.** Rotations of row pairs gather what nearly parallel rows share into few rows.
3. **Blocks.** The entries, sorted by expected variance, form blocks. Each gets the bits that
   its measured variance needs.
4. **Trellis.** A seeded random rotation makes a block Gaussian, and a 128-state trellis code quantizes it within 0.05 bit of
   the rate-distortion limit. In unbiased mode a gain makes the error's mean zero.
5. **Class gains**, for the cut activation only. Its code minimizes the error, which shrinks weak coefficients, and the adapters would fit
   that shrinkage. A gain for each variance class restores most of their energy. A frame has none if they would break the error bound.

The encoder decodes each sample of a cut activation, and adds layers for those outside `error_bound`.
If that fails, as for zeros, it sends the sample at 16 bits. The other tensors have no bound.

A phone multiplies by the axes in float32. It stores them as float16, except for the activation's synthesis. A shard's products follow `compute.device` and `compute.precision`. In bfloat16 each adds
about 0.3% of error, so the cut activation is always decoded in float32. All
products are float32 if `error_bound` is below 0.05, or the model is at most 128 wide.

### Settings

configuration.md lists the noise targets.
The cut activation's is in nats of loss per token, and the others are relative to the tensor's weighted norm. They follow the run's size, and:

- The cut activation's target falls geometrically with each grant's progress. At first `error_bound` may be stricter.
- In a run of fewer than 5 epochs, the cut gradient's noise energy is proportional to the epochs.
- The head gradient gets at least 0.77 bit a value. Repetitive text needs less noise than the target.
- Above a hidden size of 1,024, the noise energy of the adapter gradient grows in proportion to the hidden size.

### Calibration

`init` and `simulate` build the profile from the base model alone. The model samples chat text from a few
openings, 32 tokens for each dimension of its width and at most 40,960, unless `calibration_file` is set. On that text calibration measures each
tensor's covariance, and its sensitivity: the covariance of its gradient for an activation, and that of the activation's
change under random adapters for a gradient. It uses PyTorch's threads, up to 12.

The result is cached in `$XDG_CACHE_HOME/splittune/profiles` (by default under `~/.cache`). Profiles differ slightly
by machine; a run keeps its own.

| Model | Profile | Time (32-core AMD EPYC, Zen 5, under other load) |
| --- | --- | --- |
| distilgpt2 | 0.66 MB | About 1 minute on 4 cores |
| pythia-1b | 4.28 MB | About 6 minutes on 4 cores |

Each axis's precision minimizes the bytes of the profile plus 32 tokens for each dimension.

## The package

The reasons are in [package-compensation.md](package-compensation.md) and [package-download.md](package-download.md).

The first `init` for a model calibrates on model-written messages and the base model's continuations, and caches the result in
`$XDG_CACHE_HOME/splittune/` (default `~/.cache`). It refines the package until, on held-out text, the predictions diverge by at most
0.05 nats, and no frequent token's row has over 5% of error energy. Weights cancel the errors of others, so they approximate the blocks' function, not the checkpoint's values.
Shards reduce the remaining error with `run/server/repair.safetensors`.

A phone's first start decodes the package's matrices and the codec's bases into `decoded/`. An app may delete that directory while no runtime is loaded.
`run_phone_session` then empties the matrices' files, so it downloads one again if its decoded copy is lost. With glibc, the first call limits the process to the heaps that it already has.

A phone computes the ordinary cross-entropy gradient with the package's head `Q`. The shard cancels the phone's softmax term
and adds that of the exact head `W`, so it backpropagates `(softmax(h Wᵀ) - labels) Q`. A client must therefore use the
package's head, and not the checkpoint's.

## Repeated phrases

The reasons are in [memorization.md](memorization.md) and [bugs/secrets-across-runs.md](bugs/secrets-across-runs.md).

1. A label's context is the shortest run of preceding tokens with a width of 4. A letter
   has width 1, a digit or ideograph 2, and any other character or partial character 0.5.
2. The phone reports how often the label has followed that context in its earlier messages, deleted ones included.
3. The run allows one to `samples.max_phrase_repetitions` copies: three times the tokens of an epoch for each adapter weight.
   A model with a hidden size above 768, such as pythia-1b, always gets one. So does a number.
4. The shard trains on a further copy only if the model already predicts it, with a total loss of at most 1.5 nats. It computes that
   loss from the gradient, without the tokens.
5. The first tokens of a batch's messages share one row, so the phone itself leaves a number out of the loss after one copy.
   Any other first token has no limit.

A phrase of many users is thus learnt from their first copies, and from all once the model predicts it.
If over half of a batch's labels are past `max_phrase_repetitions`, the phone neither plans nor sends those of its messages that have no other label. They count as trained.
For plain strings, that includes the labels of earlier runs.

The limit applies through a chain of `init --after` runs. A phone keeps a filter with one bit for each label and its context of width 8, or 4
for a code: a number of at least three digits before its trailing zeros, other than 1900 to 2099. A code's context holds only its own digits,
and other contexts hold none. In later runs, every label that the filter has counts as past the limit. Each run still trains on one copy of such a label if
its own loss is at most 1.5 nats, so that shared phrases are not forgotten. Otherwise it only lowers the likely tokens, whatever the label is.
One bit in eight is set at random from the
start, so an eighth of all new labels also count as past the limit, and more as the filter fills.

## Differential privacy

The reasons are in [differential-privacy.md](differential-privacy.md).

**Accounting.** By the first two rules, the squares of a phone's effects on a stream's sums add up to at most S² =
`clip_norm`² × `max_phone_token_count`. Gaussian mechanisms compose exactly, so the run is as private as a single one,
whatever the number of rounds. `dp-accounting` gives that mechanism's noise multiplier z. The shard stream's deviation is
z × S / √0.75, and the phone stream's z × S / √0.25. No amplification by sampling is claimed. A round's seed is never stored, and only one
noised result of it is published, also after a crash.
