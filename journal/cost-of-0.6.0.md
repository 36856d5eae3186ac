# Ten random fleets at 0.6.0, against earlier releases

    python -m benchmarks.accuracy.random_fleet --data forum.jsonl languages.jsonl chat.jsonl --seed SEED --output fleet
    CHECKOUT/.venv/bin/python -m benchmarks.speed.main_job --data fleet/train.jsonl --eval-data fleet/held_out.jsonl --users COUNT --seed SEED

distilgpt2 trains 3 epochs over 4G with each commit's defaults, and stock PEFT scores the export. No rule was tuned on these fleets. Each cell is one real run.
0.4.0 (cb0ce1d) ran alternately with the code before this release's bug fixes, which is fd8741ba for this model. 0.5.0 (72c04c1f) ran alternately with 44015ced, which has most of the fixes.
Each series had its own idle virtual machine with 32 AMD EPYC cores.

| Seed | Corpus, kind, users | 0.4.0 | 0.5.0 | fd8741ba | 44015ced | Centralized | Training kB a phone: 0.5.0, 44015ced | Training, s | Step's p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | chat, repetitive, 77 | 42.1 | 42.25 | 42.66 | **42.82** | 45.12 | 319, 299 | 44.6, 31.3 | 12.8, 9.5 |
| 102 | forum, ordinary, 19 | 62.87 | 62.7 | 63.03 | **63.01** | 64.71 | 1888, 1917 | 54.6, 49.7 | 8.6, 7.2 |
| 103 | chat, dominant, 83 | 40.98 | 41.8 | 41.22 | **40.19** | 42.32 | 345, 337 | 51.3, 41.3 | 15.8, 9.6 |
| 104 | forum, repetitive, 43 | 59.24 | 59.33 | 60.08 | **60.1** | 62.95 | 920, 867 | 58.1, 44.9 | 11.5, 8.9 |
| 105 | chat, ordinary, 93 | 38.95 | 38.93 | 38.89 | **39.1** | 40.15 | 277, 279 | 48.8, 40.8 | 17.7, 14.6 |
| 106 | chat, dominant, 93 | 40.85 | 43.37 | 39.7 | **40.37** | 40.59 | 307, 299 | 50.5, 41.4 | 11.5, 8.1 |
| 107 | forum, repetitive, 63 | 58.61 | 58.16 | 58.55 | **59.06** | 61.88 | 706, 651 | 75.6, 50.6 | 17.9, 11.8 |
| 108 | forum, ordinary, 96 | 64.86 | 64.79 | 64.93 | **65.19** | 66.94 | 482, 501 | 59.6, 54.6 | 14.2, 12.9 |
| 109 | languages, dominant, 98 | 72.99 | 77.3 | 73.94 | **73.77** | 76.7 | 688, 629 | 104.2, 90.5 | 29.2, 17.6 |
| 110 | languages, repetitive, 84 | 95.43 | 95.7 | 96.3 | **97.56** | 102.74 | 589, 542 | 77.8, 55.5 | 18.7, 15.5 |

Centralized is `benchmarks.accuracy.centralized train --mode shuffled --round-tokens 1024`, with its default rate and all repetitions. It is **not tuned**, so it is no lower bound.

| Perplexity of | Against | Mean change (range) |
| --- | --- | --- |
| 44015ced | 0.4.0 | +0.5% (-1.9% to +2.2%) |
| 44015ced | 0.5.0 | -0.8% (-6.9% to +1.9%) |
| 44015ced | fd8741ba | +0.2% (-2.5% to +1.7%) |

- The limits against 0.4.0, of 1% on average and 3% at worst, hold.
- **The three fleets with a dominant phone gain 4 to 7% against 0.5.0**, through [its lower weight](dominant-phones.md). A review's reproducer of that bug ends at 66.3, and at 66.1 without the phone.
- **The other seven all lose against 0.5.0**, by 0.4 to 1.9%, and most with a repetitive phone. The [stricter limit on copies](bugs/changed-and-likely-secrets.md) is one likely cause. It was not separated.
- A repetitive phone no longer sends most of its copies, so those fleets train 14 to 20% fewer tokens. That is part of their lower bytes and times.
- The first version, 7e5f128, was not run again.
