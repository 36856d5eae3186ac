# The authority in the phones' files was stale, malformed or secret

Found by an independent tester (a model). The tests are in `tests/run/test_authority.py`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After the documented change of authority, no phone could download with `enrolment.json` | Only a rotation rewrote that file. An edited `shards.txt` had the same problem. | `admin update-enrolment`. Every `admin` command and a starting shard also copy the authority. |
| `renew-certificate` then replaced the operator's certificate with one of the abandoned authority | It checked only that the key existed | It refuses unless that key signed the certificate in use, or there is none |
| A run that 0.3.0 created kept a private key in `authority.pem` and `enrolment.json` | The filter applied only in memory | The same commands move the key to `admin/removed_keys.pem`, and warn |
| A certificate that was commented out with `#` stopped shards, and `init` refused a non-ASCII comment | The filter matched inside comments, and `init` checked the unfiltered file | The filter skips such a block, and `init` checks its result |
| `announce-next-run` accepted a space or non-ASCII text in the query, and a password | Only the part before the query was checked, and phones never send a password | Refused, as is a password in a package URL |

**Limits.** A key that phones have received cannot be recalled. A read-only run directory gets only the warning.
