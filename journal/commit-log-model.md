# Three replicas suffice, once the restart rule is fixed

## Question

A study's prototype of the [commit log](commit-log.md) let a restarted replica count again once a leader had confirmed it. That rule had no proof. In
its simulation, three replicas failed when a disk changed under a running replica, and four did not. Three are what three zones need. Do they suffice if a
replica lists from memory?

## Model

`tests/commitlog/commit_log.pml`, for spin 6.5.2. Epoch 0 leads and writes two entries. Each further epoch claims at any time and writes one. Leaders also repeat
their last round, as for a read. Any object that was sent may arrive anywhere at any time. A fault removes any objects from one replica, but for the last intact copy of
what a majority was seen to hold. The assertions: a new leader's chain has all that lower epochs ever commit, a replaced leader completes no round that began after
its successor's commit, and a reader's quorum misses no commit.

[Deletion and a replaced store](commit-log-histories.md#models) were added later. Not modelled: blobs, snapshots, packs, the copy of the adopted tail, liveness, and more than one skipped entry. The simulation covers all but the last.

## Counterexamples

Each needs only one faulty disk among the replicas A, B and C. All four are now tests of the real code (`test_interleavings.py`).

1. **The prototype's rule,** modelled as `CLAIM_LISTED_ONCE`. A rival's claim reaches A and is listed. A restarts with an old disk, and the old leader confirms it through B and C. The claim reaches B, and
   the rival counts A and B. The old leader commits through A and C. The study had guessed that this needs a second old disk. *Fix:* list the claim twice under the same
   boots, so that a quorum held it at one instant.
2. **My first code.** To let a takeover pass a full disk, it accepted a claim on a majority if all replicas answered. C acknowledges an entry and loses it. The rival claims A and C,
   and lists all three without the entry. B, which never got the claim, receives the entry and completes its commit. *Fix:* with unconfirmed replicas, all must hold the claim.
3. **My first code, again.** A acknowledges an entry, whose only copy is then damaged. The rival claims A and B, and skips the entry as abandoned. C receives it and completes its commit.
   *Fix:* skip only if all replicas list the claim.
4. **A simplification that I had convinced myself of,** and tried in the model only: confirm a replica that does not hold the leader's entry. It has forgotten the whole epoch, and the
   previous leader counts it together with an earlier listing.

One more violation, with three epochs, was the model's own. It demanded that a long-deposed claimant find an entry that a *higher* epoch had adopted. The run with three epochs was repeated
after that assertion was corrected. With two epochs the change has no effect.

## Results

One core of a loaded AMD EPYC host. "Hashed" searches store hashes of states (`-DHC4`), so they omit a state with a small probability. "Bitstate" ones (`-DBITSTATE`,
`-w34 -k3`) do so more often.

| Definitions | Search | States | Seconds | Violation |
| --- | --- | --- | --- | --- |
| `FAULTS=1` (in the test suite) | complete | 1.5 million | 14 | none |
| `FAULTS=1 DAMAGE=1`: also under a running replica | complete | 8.0 million | 93 | none |
| `FAULTS=2` | complete, hashed | 26 million | 165 | none |
| `FAULTS=0 READERS=1` | complete | not recorded | 43 | none |
| `FAULTS=1 READERS=1` | bitstate, **stopped early** | 78 million | 590 | none so far |
| `FAULTS=2 DAMAGE=1` | bitstate, **stopped early** | 85 million | 590 | none so far |
| `FAULTS=1 EPOCHS=3` | bitstate, **stopped early** | 81 million | 590 | none so far |
| `MUTATION=NO_MEMORY_CHECK`, 3 replicas | | | under 10 | **yes** |
| `MUTATION=NO_MEMORY_CHECK REPLICAS=4` | complete, hashed | 10 million | 65 | none |

So three replicas suffice within these bounds, and only because they list from memory. Four tolerate one faulty disk without that.

Eleven of the model's twelve mutations gave a violation. The test suite runs eight. `READER_IGNORES_CLAIMS` needs a reader, `ALL_LISTED_ONCE` two faults, and
`SKIP_WITHOUT_CLAIM_ON_ALL` 6 million states. `NO_LISTING_AFTER_READS` showed none in the first 7 million states with two faults. Only a scripted sequence on the real code shows that its rule is needed.

## Keeping the search small

With objects arriving at any moment, one fault took over 4.8 million states before the first violation. Letting them arrive only just before a listing gave 2.1 million for the complete
search. Ending the search where a process fails, and not varying what lies below a replica's highest entry, gave 1.5 million. A reader that kept all its listings took minutes without any fault.
