# Slow evaluating phones never reported, and shards read all reports every 5 s

**Found by** a model's review of 72c04c1f. The first still showed at f48a332c, and the second was found by reading.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 0 of 40 phones that need 35 s for their head saved a report in 150 s | With 16 grants, each request removed all that were older than 30 s. | Such a grant no longer counts against the 16, but stays valid, up to 4,096 of them. It holds no adapters. All 40 now report, and none repeats its work. |
| The leader's work grew with shards times reports | Each shard read all reports every 5 s while their count changed. | The interval grows so that a fleet reads 10,000 reports a second. With 60 shards and 8,000 reports, a shard's evaluation metrics and its choice of the baseline lag by 48 s. |

Letting `extend` prolong a grant was rejected: the phone sends none while it evaluates, and 16 slow phones would then block all others. Reading only new reports needs an order that the ledger's pages do not have.

**Tests.** Both of `tests/shard/test_evaluation_load.py`.
