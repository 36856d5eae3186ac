# Journal

Each file records one design decision, with the options that lost. [bugs/](bugs/README.md) has the bug reports, and the project's
[known issues](../README.md#known-issues) describe the open bugs for users. An entry describes the code of its time.

## The ledger and its store

- [A log of immutable objects replaces the replicated PostgreSQL store](commit-log.md)
- [Three replicas suffice, once the restart rule is fixed](commit-log-model.md)
- [The commit log under faults on real processes](commit-log-faults.md)
- [The leader scrubs the log, and packs its entries](commit-log-scrubbing.md)
- [The stores under the commit log](object-stores.md)
- [A store member's index, repair and protocol](store-members.md)
- [The ledger as a state machine whose memory follows the phones](ledger-state-machine.md)
- [One deployment, many runs](many-runs.md)
- [One shard serves many runs](shard-many-runs.md)
- [One run for each locale, against centralized training](locale-runs.md)
- [`plan` measures a short real run](planning.md)
- [Packs, many runs and recovery under faults](many-runs-faults.md)
- [Watermarks choose between two histories, and entries get a second copy](commit-log-histories.md)
- [A deleted epoch, overlapping backups, and recoveries](deleted-epochs.md)
- [Aggregators elect the ledger's leader](leader-election.md)
- [Overlapping group commits](commit-pipeline.md)
- [The commit path](commit-path.md)
- [Requests to aggregators share lasting connections](multiplexed-requests.md)
- [From a submission to its receipt](receipt-latency.md)
- [What the log and the ledger cost the leader and the store](ledger-cost.md)
- [Two streams in the ledger](two-stream-ledger.md)
- [Importing the SQL ledgers](store-import.md)
- [The rules as built: the log, the servers, training and privacy](rules-as-built.md)
- [One writer divides the fleet-wide limits](fleet-shares.md)

## The phone

- [One database on the phone, and message IDs](phone-database.md)
- [An independent check of the phone's database](phone-database-check.md)
- [A checkpoint on the server tells a restored phone what it has lost](phone-restores.md)
- [One phone in many runs, without a lock](phone-many-runs.md)
- [The phone's model without torch](phone-model.md)
- [A phone's processor time](phone-speed.md)
- [What a small step costs a phone](phone-step-cost.md)
- [An independent check of many runs, the runtime and row prediction on a phone](phone-client-check.md)
- [A third check of the phone: windows between two statements](phone-window-check.md)
- [Phone updates without replay](phone-updates.md)
- [What a lost phone update costs](phone-update-loss.md)
- [A phone's sessions](phone-sessions.md)
- [A phone's pipeline and memory](phone-pipeline.md)
- [A phone's memory without bfloat16](phone-memory.md)
- [An app's files, a withdrawal and a phone's bytes](phone-data-safety.md)
- [h11 parses the phone's HTTP replies](phone-http-parser.md)
- [A slow phone extends its turns](slow-phones.md)
- [Phone transport](transport.md)
- [The step protocol](step-protocol.md)
- [A fleet's stored assignment selects its phones](fleet-assignment.md)
- [Thousands of simulated phones](fleet-workers.md)

## Training

- [The optimizer: whitened, orthogonalized momentum](optimizer.md)
- [A schedule that needs no run length](schedule.md)
- [Stale gradients, round size and the learning rate](staleness.md)
- [Regularization by the text for each adapter weight](regularization.md)
- [The weight of an update](update-weights.md)
- [Large phones that finish alone](dominant-phones.md)
- [A phone leaves out text that would have no weight](repeated-text-on-the-phone.md)
- [Measuring the clip norm without any user's text](clip-norms.md)
- [Detecting a head gradient that no labels can cause](flipped-gradients.md)
- [The head correction](head-correction.md)
- [How far back the exported average reaches](export-average.md)
- [Judging a run without text on the server](federated-evaluation.md)
- [Figures for groups of users](evaluation-by-group.md)
- [Successive runs](successive-runs.md)
- [Baseline](baseline.md)

## Bytes

- [What compression costs pythia-1b, in paired emulations](compression-gate.md)
- [Why do long runs lose more to compression?](long-run-cost.md)
- [Noise targets of the calibrated codec](noise-targets.md)
- [Why compression cost 1.4% on eight languages](gradient-bias.md)
- [Traffic that follows the run's size](traffic-by-run-size.md)
- [Row prediction](row-prediction.md)
- [Only some steps train the phone's adapters](phone-step-sampling.md)
- [Removing redundancy from a keyframe](keyframe-transform.md)
- [The quantizer of the calibrated codec](trellis-quantizer.md)
- [Entropy coding and 16-bit frames](entropy-coding.md)
- [Adapter traffic](adapter-codec.md)
- [The `svd` codec](svd-codec.md)
- [The size of the codec profile](codec-profile.md)
- [Comparing with other schemes](rival-codecs.md)
- [The phone's weights](phone-package.md)
- [From 100 MB to 69 MB](smaller-package.md)
- [Weights that cancel each other's errors](package-compensation.md)
- [Serving the package beside the steps](package-download.md)

## Speed and the model

- [The codec on NumPy](codec-on-numpy.md)
- [Kernels compiled ahead of time](kernel-library.md)
- [The CPU time of the calibrated codec](codec-speed.md)
- [The codec's small loops become kernels](codec-kernels.md)
- [Speed of the whole system](system-speed.md)
- [A small run's processor time, and the first start](small-run.md)
- [Where the time goes](where-the-time-goes.md)
- [Own transformer blocks, without padding and without autograd](model-implementation.md)
- [Six more families, and exports that work as people use them](model-families.md)
- [Where bfloat16 is safe](model-precision.md)
- [8-bit products on shards](int8-products.md)
- [Sampling the head's second product](head-sampling.md)
- [Dividing a pass among processes](pass-processes.md)
- [Packed passes, and processes for passes and coders](packed-passes.md)
- [The model's share of a step, and a shard with one core](narrow-passes.md)
- [What a step costs a shard besides the model and the codec](step-overhead.md)
- [Bounding oneDNN's kernel cache](kernel-cache.md)
- [Memory of a simulation's processes](process-memory.md)

## Admission and scale

- [Admission and the keyframe budget](admission.md)
- [Pacing phones by their progress](pacing.md)
- [Dividing the limit on tokens in flight](in-flight-limit.md)
- [Reference cache: eviction that survives cyclic scans](reference-cache.md)
- [References that outlive their shard](shared-references.md)
- [Excluding a slow shard](slow-shards.md)
- [Running 40,000 phones](scale.md)
- [Three zones at the nightly peak](three-zones.md)
- [A burst of check-ins](check-ins.md)
- [One stalled commit stopped 84 shards for good](connection-storm.md)
- [Keeping a large fleet's shards busy](fleet-scheduling.md)
- [40,000 phones at twice the speed](fleet-at-twice-the-speed.md)

## Privacy

- [Privacy: what the uplink reveals, and what mitigations buy](privacy.md)
- [Keeping one user's secrets out of the adapter](memorization.md)
- [User-level differential privacy](differential-privacy.md)
- [A limit on a private run's rounds](private-round-limit.md)
- [Rotating secrets, and single-use enrolment](secret-rotation.md)

## Checks and operation

- [Races in the tests](test-races.md)
- [The promise check](promise-check.md)
- [The independent check of two streams and sessions](independent-check.md)
- [The final promise check](final-promise-check.md)
- [The promise check with several runs](promise-check-many-runs.md)
- [The operator's commands under faults, and the upgrade with the released code](operator-commands-check.md)
- [The code against what it relies on](dependency-review.md)
- [The Helm chart](helm-chart.md)
- [Making a run operable from the documents alone](operability.md)
- [Proxies, the phone distribution, Arm, and programs written for 0.1.0](distribution.md)
- [Ten random fleets at 0.6.0, against earlier releases](cost-of-0.6.0.md)
- [Promises that 0.6.0 adds](promises-of-0.6.0.md)
- [Accuracy and memorization with the defaults of 0.4.0](accuracy-of-0.4.0.md)
- [What the fixes of 0.4.0 cost](cost-of-0.4.0.md)
- [The main job at 0.5.0, against earlier versions](cost-of-0.5.0.md)
- [Measurements of earlier code](earlier-measurements.md)

## The SQL store, which the commit log replaced

- [The ledger's transactions](ledger.md)
- [One quorum rule for the replicated store](store-quorum.md)
- [When a store member votes, and when a primary is healthy](store-health.md)
- [Failover of the replicated store under Patroni](store-failover.md)
- [Locks of a failed process](store-locks.md)
