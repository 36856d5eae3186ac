# One client could use up a shard's shared limits (K45, K10)

An independent tester (a model) sent about 630 request heads from one phone, and no bodies. Eight other phones then saved no step, and
`admin revoke-phone` failed with `overloaded`. A reviewer (a model) had listed the other limits below from reading.

The cause was always a limit on the total, with none for one client.

| Resource | Now | Test |
| --- | --- | --- |
| The 256 MiB of request bodies | A phone gets 16 MiB or one larger body, and 16 requests. | `test_stalled_uploads_of_one_phone_block_neither_others_nor_the_operator` |
| The queue of the store | Also 96 of its 128 entries for one address without a credential. The operator has a separate queue, and no budget. | `tests/shard/test_request_reader.py` |
| Download slots | When all are taken, the address with the most loses its oldest. | `test_one_address_cannot_hold_all_download_slots` |
| Authenticated connections | A phone keeps 16. Further ones, and those without a phone, share 2,048, of which the client with the most loses its oldest. | `test_one_phone_loses_its_oldest_connections_past_its_limit` |
| Unread replies | A phone keeps 16 connections that have carried a reply above 64 KiB. | The same |
| Rows from `leave` | One for each shard, and one more for each saved step. | `test_repeated_leave_requests_add_one_deletion_for_each_shard` |
| Evaluation reports | No change: `select_candidate` already allowed a phone four for each candidate. | |

A request with the enrolment secret counts only once its body has arrived. Counting it earlier would let 96 stalled requests block all
enrolments behind a proxy.

Behind a proxy all clients have one address, so only the proxy can separate those without a credential. A preempted download resumes
with a range request. One address can now have 96 enrolments in progress, not 128.

The first version also stopped metering a refused enrolment, so shards counted 3% fewer bytes than phones in
`test_status_and_report_need_no_file_of_a_phone`. The meter and the limit now use separate fields.
