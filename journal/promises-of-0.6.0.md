# Promises that 0.6.0 adds

Three models that did not write the code listed them from the manual of commit fd8741ba, as a checklist for fault tests.

## Servers

|promise|source page|
|-|-|
|Runs share servers, store, secrets and phones with no restart, and each is paused, finished or halted alone.|docs/operating/monthly-cycle.md|
|Each run has its own settings, adapters and privacy budget. Servers start from any run's directory.|docs/operating/monthly-cycle.md|
|An archived run leaves the servers' memory, and can still be exported, verified and continued.|docs/operating/monthly-cycle.md|
|`delete` removes a run's adapters, histories and files from the store, and leaves only its rows in the log. It and `archive` need an ended run.|docs/operating/monthly-cycle.md|
|Disjoint `--share` ranges share no phone.|docs/operating/monthly-cycle.md|
|A credential is valid in all runs. Receipts, stamps, steps and references belong to one.|docs/reference/protocol.md|
|A run that is not listed has ended, and its requests get `run_closed`. A shard that does not serve a listed run answers `store_unavailable`.|docs/reference/protocol.md|
|The list of saved steps of a closed run is final. `checkpoint` is the greatest of the phone's saved steps in all runs.|docs/reference/protocol.md|
|A shard serves every run of its model and cut from one copy of the blocks, loads a new run within seconds, and gives runs equal shares of its workers.|docs/reference/architecture.md|
|Steps that share a pass cannot change each other's gradients.|docs/reference/architecture.md|
|If a shard's child process dies, its steps are repeated and the shard continues. A shard whose device fails exits.|docs/reference/architecture.md|
|A shard that is over five times slower than its peers loses its phones for two minutes. A saturated shard moves phones to a far less loaded one.|docs/reference/architecture.md|
|A follower takes over after 2 to 2.5 s of the leader's silence, also towards the shards alone.|docs/reference/ledger.md|
|The leader notices a lost object within about 10 s plus 8 minutes per GB, and rewrites it from memory, or logs it and sets `store_damaged` until a copy returns.|docs/reference/ledger.md|
|Without an unclaimed sum, the latest version or a part of the history, no update is accepted. Without an older version or an average, `export` refuses only that.|docs/reference/ledger.md|
|Sums and pruned versions are deleted about half a minute after their last use.|docs/reference/ledger.md|
|The leader writes a second copy of an entry within 1 to 5 s of its commit.|docs/operating/guarantees.md|
|No blob is deleted while all runs are halted, or until a restarted aggregator has served a shard or a command.|docs/operating/guarantees.md|
|A run continues if the intact store is put back, also under running servers. Withdrawals survive a recovery in any shard's state directory.|docs/operating/guarantees.md|
|After a failover, the weights are the latest, and the momentum is at most 16 rounds or 30 s old.|docs/operating/guarantees.md|
|A phone's concurrent steps each use a version no older than any that it had seen at their admission.|docs/operating/guarantees.md|
|References are shared and outlive every shard, except with PostgreSQL or an unwritable directory.|docs/reference/references.md|
|References are deleted when their batch is finished or deleted, their phone withdraws or is revoked, or their run ends. A deleted message also deletes all of its phone's pages.|docs/reference/references.md|
|The leader sweeps every store for the references that an outage has left, and a shard's memory keeps a copy for at most 11 minutes.|docs/reference/references.md|
|A disk refuses references below 2 GiB of free space and evicts them below 1 GiB. A directory holds at most `reference_budget_bytes` for all shards together.|docs/reference/references.md|
|If the store of references fails, steps wait for 5 s once, and then use keyframes. A member spends at most half a core on references.|docs/reference/references.md|
|After an outage or a pause, a finishing run first waits up to 5 minutes for the phones.|docs/operating/operations.md|
|On SIGTERM, a shard finishes the steps that end within `shard.stop_timeout_seconds`. A restart ends a drain.|docs/operating/operations.md|
|`/health` answers 503 while a process cannot commit, and needs no restart. A run's metrics have the label `run`.|docs/operating/operations.md|
|A destroyed member can be started anywhere under its host name, with an empty disk. A member accepts objects of up to 1,000 MiB.|docs/operating/store.md|
|With `--fallback-port`, aggregators count arriving phones in `demand_phones`, and tell them to return in 20 to 60 s.|docs/operating/capacity.md|
|Past `shard.queued_phone_limit`, phones are deferred for up to an hour. The lowest `keyframe_bytes_per_second` of all shards applies.|CHANGELOG.md|

## Phones

|promise|source page|
|-|-|
|`run_phone_session` has one session in each run that takes a message. A run that fails stops no other, and the call raises only if no open run had a session.|API: One call for an app|
|It trains one epoch of a message every `phone.epoch_interval_seconds`, and all at once with 0.|API: One call for an app; docs/reference/configuration.md|
|When a run ends, its text is erased, and its unsent messages go to the next run.|API: One call for an app|
|`max_bytes` includes the download, which the next call continues.|API: One call for an app|
|An enrolment file that an app's update ships is installed by the next call, like an announced one.|API: One call for an app|
|`runs` has a result for each run ID, and `training` is the last of them, or `None`.|API: One call for an app|
|`train_phone` skips messages of other locales, and its first call for a run ends the directory's other runs with the same audience.|API: The parts of that call|
|`decoded/` may be deleted while no runtime is loaded, and threads may share a runtime.|API: The parts of that call|
|`erase_deleted_messages` needs no runtime; `read_phone_run_id` names the last session's run.|API: The parts of that call|
|A phone sends nothing before its first message.|API: Messages|
|A plain string that gets an ID during a run is recognized.|API: Messages|
|After a kill, the next three sessions run one step at a time.|API: Killed sessions|
|A call locks the directory only for a read or commit. The newest call wins, and an older one raises a retryable error (replaces P15's "busy directory").|API: Suspended and concurrent calls|
|If a process is frozen in a commit, a deletion or withdrawal fails after 10 s, and nothing trains until it is repeated.|API: Suspended and concurrent calls|
|The server keeps an encrypted checkpoint for each phone, also after a withdrawal, from which a restored phone skips what it may have sent.|API: Backups and damage|
|With IDs that increase with time, a restored phone skips no later message.|API: Backups and damage|
|A revoked phone's call erases its text once the run has closed.|API: Errors|
|A withdrawal and a revocation hold in all runs. A later session enrols a new phone.|API: Opting out; CHANGELOG.md: Changed|
|Phones enrol with any run's `enrolment.json`, and download only the files that they lack.|MC: Many runs, Adding a run|
|`--locale pt` includes `pt-BR`. `--share` takes that range of the phones, and disjoint ranges share no phone.|MC: Audiences|
|A message trains in one run only: the most specific locale, then the smallest share, then the newest. It stays in the run that first sent it, and waits if no run takes it.|MC: Audiences|
|An evaluating phone keeps its role in later runs, and one that may have trained never evaluates.|MC: The next month|
|`announce-next-run` moves phones to another deployment.|MC: Secrets and the store|
|An unchanged copy of an earlier example app keeps working, and follows announced runs.|CHANGELOG.md: Breaks for phones|
|`splittune-phone` needs no PyTorch, JIT compiler, child process or executable memory, and builds for Android and iOS.|docs/embedding/mobile.md|
|The first call's decoding resumes after a kill, and `package/` may be excluded from backups.|docs/embedding/mobile.md|
|A pythia-1b phone downloads 75 MB, and needs about 290 MB of memory and 430 MB of storage (replaces R6).|PK: Size, memory and time; README.md|
|Pages of the dictionary are encrypted, a lost or different one only makes keyframes larger, and a deleted message deletes all of its phone's pages.|docs/reference/references.md; calibrated-codec.md: Dictionary|
|Messages that are only repetitions may not be sent, and count as trained.|docs/operating/security.md: Repeated phrases|
|A run of some locales skips the other rows of a data file.|docs/getting-started/data.md|
|`fleet` gives a returning user the former phone, withdraws a removed evaluating user, and leaves evaluating phones idle without `--eval-data`.|docs/getting-started/simulation.md: Changing a fleet's files|
|Enrolled phones continue after any rotation, however long they were away.|docs/operating/operations.md: Rotating secrets|

## The operator's tools

|promise|source page|
|-|-|
|Runs of one deployment share servers, store, secrets and enrolled phones, and a new one needs no restart.|monthly-cycle.md|
|Each run has its own settings, adapters and privacy budget, and is paused, finished or halted alone.|monthly-cycle.md|
|Servers start from any run's directory, and phones enrol with any run's `enrolment.json`.|monthly-cycle.md|
|`init --deployment` inherits the settings, `--reset` restores a default, and the run starts from new adapters or `--initial-adapter`.|monthly-cycle.md: Adding a run|
|Phones download only the files that they lack; only another base model or `cut_block` needs its own shards.|monthly-cycle.md: Adding a run|
|`--locale pt` includes `pt-BR`; disjoint `--share` ranges share no phone.|monthly-cycle.md: Audiences|
|A message trains in one run only (most specific locale, smallest share, newest), stays in the run that first sent it, and waits if no run takes it.|monthly-cycle.md: Audiences|
|`init --after` keeps the audience, archives the previous run, and refuses another model or rank. It now keeps the admin secret, signing key and store (replaces O6 in part).|monthly-cycle.md: The next month; CHANGELOG.md|
|`init --after` an archived run rolls back to it.|monthly-cycle.md: The next month|
|An evaluating phone keeps its role, and one that may have trained never evaluates.|monthly-cycle.md: The next month|
|`archive` and `delete` refuse a run that is neither sealed nor halted.|monthly-cycle.md: Archiving and deleting|
|An archived run leaves the servers' memory, and can still be exported, verified and continued.|monthly-cycle.md: Archiving and deleting|
|`delete` removes the run's adapters, histories and files from the store, and leaves only its rows in the log.|monthly-cycle.md: Archiving and deleting|
|`admin DIRECTORY --run-id ID ACTION` reaches a run whose directory is missing.|monthly-cycle.md: Archiving and deleting|
|A new directory copies the secrets and revocations; copying `admin/`, `phone/enrolment.secret` and `store.url` brings another up to date.|monthly-cycle.md: Secrets and the store|
|`announce-next-run` moves phones to another deployment.|monthly-cycle.md: Secrets and the store|
|`revoke-phone` and a withdrawal hold in all runs; `require-tokens` affects no enrolled phone.|operations.md: Revoking a phone; CHANGELOG.md|
|A token ID has one phone at a time. It passes on only while the previous phone is in no unfinished run, and never from a revoked one.|operations.md: Enrolment tokens|
|All operations commands but `drain-shard` need only the store, and each refuses an edited manifest.|operations.md|
|`backup` holds all that any run of the deployment has acknowledged.|operations.md: Backups|
|`restore` refuses a store with later commits that has lost nothing.|operations.md: Backups|
|`--old-store-lost` also returns to a former store, or replaces a halted one.|operations.md: Moving to another store|
|Recovery (`restore`, `recover`, a new run) works with servers and phones left as they are (replaces O13).|operations.md: Recovering|
|`recover` repeats the revocations and rotations of all named directories, gives up lost objects, and can be repeated; only `--discard-entries` gives up entries after a gap.|operations.md: Recovering|
|Halted runs stay halted, and `init --after` one continues from the newest adapter that survived (replaces O7 in part).|operations.md: Recovering|
|After the four steps of a change of authority, phones keep working and no longer trust the old one.|operations.md: Certificates|
|An intact store that is put back, also under running servers, continues the run.|guarantees.md: A store that loses data|
|Withdrawals survive a loss of the store in any shard's state directory.|guarantees.md: A store that loses data|
|No blob is deleted while all runs are halted, or until a restarted aggregator has served a shard or command.|guarantees.md: A store that loses data|
|The leader notices a lost object within about 10 s plus 8 min per GB, and rewrites it from memory or sets `store_damaged`. Without an older version or an average, `export` refuses only that.|docs/reference/ledger.md: Lost objects|
|A run keeps its manifest's settings across an upgrade. Every stored and wire format has a version, and a release refuses a newer one.|upgrading.md|
|Servers refuse the old protocol, and a refused phone keeps its state.|upgrading.md: Procedure|
|Deleting the objects under the first run's ID deletes a whole deployment.|store.md: Capacity|
|`plan` estimates traffic, processor time, shards or nights, and storage (measured within 11%, 27% and 20%), and refuses private runs and GPUs.|capacity.md: Planning a run|
|With `--fallback-port`, aggregators count the phones that arrive without a shard, and tell them to return in 20 to 60 s.|capacity.md: Autoscaling|
