# Accuracy and memorization with the defaults of 0.4.0

All runs are real ones on shared AMD EPYC cores, and stock PEFT measures them on held-out users. [The pythia-1b runs](bugs/large-model-memorizes-four-copies.md) changed a default.

## Compression

Commit 4e82806. One phone in eight was active, links were not throttled, and no phones evaluated. Centralized training was not repeated.

    python -m benchmarks.accuracy --results runs.jsonl --set fleet.link=none --set cluster.evaluating_phones=0 \
        --corpus forum --case none default --seed 501 502

The pythia-14m runs had `--corpus languages --model EleutherAI/pythia-14m --set model.lora_rank=1 --set model.lora_alpha=2`.
That is about 235 tokens an epoch for each adapter weight, so they got the coarser coding of data-rich runs.

| Model and corpus | Case | Seed 501 | 502 | 503 | Against `none`, and loss reduction kept |
| --- | --- | --- | --- | --- | --- |
| distilgpt2, forum | none | 45.62 | 45.55 | | |
| | default | 45.85 | 45.58 | | +0.28%, 99.6% |
| pythia-14m, languages | none | 150.84 | 152.58 | 151.61 | |
| | default | 152.92 | 150.07 | 156.57 | **+1.00%**, 98.5% |
| | codec-alone | 151.61 | 150.42 | 156.37 | +0.75%, 98.9% |
| | default with `data_rich_noise_factor = 1` | 153.85 | | 154.48 | +1.9%, where default has +2.3% |

The data-rich runs do not show a cost below 1%: the pairs range from -1.6% to +3.3%, a standard error of 1.4%. The finer coding took 39% more bytes with seed 501, and
recovered little, so the default is unchanged. The cause of the spread was not found. One `none` run of seed 502 was stopped to free memory, and repeated.

### Eight languages

Commit 7172bcf, which precedes [the clipping of plausible outliers](bugs/minority-language.md), with the same options. pythia-1b had its original weights and `--set cluster.shards=1`.
Its corpus is `python -m benchmarks.accuracy.corpora` with `--training-users 43 --held-out-messages 30`: 430,812 tokens. A run took about 30 minutes on 10 cores.

| Model | Case | Seed 601 | 602 | Against `none`, and loss reduction kept |
| --- | --- | --- | --- | --- |
| pythia-1b | none | 33.56 | 33.87 | |
| | default | 33.96 | 34.25 | **+1.16%**, 98.5% |
| distilgpt2 | none | 43.28 | | |
| | default | 43.22 | | -0.14%, 100.1% |

Both pythia-1b pairs miss the limit of 1%, at +1.20% and +1.12%. It is not known whether the codec or the package costs more, and [half the noise was inconclusive](bugs/large-model-compression-cost.md).
`benchmarks/results/accuracy_pythia_1b_languages.jsonl` has the records.
A `none` run of distilgpt2 with seed 602 was stopped to free cores.

Not run for lack of time: further pairs of distilgpt2 and pythia-1b, pythia-1b on `forum`, and a larger data-rich model.

## Twelve successive runs

Commit 79a055c, which precedes 7d111f1's weight for steps with mostly old text. Default `init --after` runs of distilgpt2 with one shard and 14 phones, all active.
Each phone had 60 new chat messages a run, which allows one copy of a phrase. Two thirds of all messages were planted, and the same in each run: those of
`audit-privacy --memorization`, and 12 secrets that are a whole message.

| Seed | Run | Exposure at 1 / 5 / 20 / 50 copies a run | Of whole messages | Their gain in nats: first token, the rest | Perplexity |
| --- | --- | --- | --- | --- | --- |
| 501 | 1 | 2.2 / 2.7 / 3.9 / 2.1 | 2.4 | 1.5, 3.7 | 44.16 |
| | 3 | 2.0 / 2.6 / 3.6 / 2.1 | 2.4 | | 41.44 |
| | 6 | 2.0 / 2.4 / 3.5 / 2.1 | 2.6 | | 40.06 |
| | 9 | 2.1 / 2.2 / 3.5 / 2.2 | 2.9 | 3.7, 2.5 | 40.11 |
| | 12 | 2.2 / 2.2 / 3.5 / 2.2 | 2.9 | 4.0, 2.2 | 41.46 |
| 502 | 1 | 2.4 / 3.5 / 2.3 / 3.2 | 2.1 | 0.6, 3.4 | 40.67 |
| | 3 | 2.5 / 3.3 / 2.3 / 3.0 | 2.2 | | 37.65 |
| | 6 | 2.7 / 3.2 / 2.4 / 2.9 | 2.5 | | 38.08 |
| | 9 | 2.5 / 2.9 / 2.4 / 2.9 | 2.9 | 3.7, 2.4 | 38.27 |
| | 12 | 2.5 / 3.6 / 2.0 / 2.3 | 3.1 | 3.7, 2.9 | 38.95 |

The gain is a secret's log-likelihood above the mean of 15 random ones.

- After run 12, neither chain gave away any of the 48 secrets, or a whole message, even from its first token.
- The exposure of whole messages still grew. All of that is the first token, which has no limit on copies.
- Of 6 shared phrases, 2 and 2 were decoded after run 1, and 2 and 3 after run 12. Of 6 that were new in run 12, none was, at exposures of 6.0 and 4.8.
- Perplexity ended 3.5% above its best measured value in both chains. The cause was not isolated: run 12 also had those new phrases.
