# `init --after` lost parts of the enrolment policy (K44, N9)

Runs now share one log, so nothing is copied between them: see [many-runs.md](../many-runs.md). The rest describes the earlier design.

Independent testers (models) found these. The first was shown on real processes, and the others were reproduced in
`tests/run/test_succession.py`, which has a test for each.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a restore, the next run accepted a retired secret, dropped `require-tokens`, and refused its own enrolment file. | Secrets came from the directory, and their validity from the store. | The two must agree. A halted run is refused, since its store may lack revocations, which leave no trace in the directory. |
| `revoke-phone` failed for a phone that had not yet returned. | The new store knew only revoked phones. | `former_phones` holds the other IDs with their token IDs, so a misspelled ID is still refused. |
| 40,000 revocations exceeded the deadline on PostgreSQL. | Two round trips for each. | Bulk inserts. |
| `retire-previous` undid a concurrent `rotate`. Two `rotate` commands left a file that the store did not accept. | Reading and writing were separate. | One transaction, and a lock on `admin/`. |

Costs: a halted run can no longer be followed with `--after`, so its phones need new state directories, as the manual already said. Each run's
store has one more row for each earlier phone that has not withdrawn.

A run that 0.3.0 created has [no `former_phones`](revocation-in-run-of-0-3-0.md). For lost revocations, see [bug-restore-loses-revocations.md](restore-loses-revocations.md).
