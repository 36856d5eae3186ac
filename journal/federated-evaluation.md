# Judging a run without text on the server

`evaluate` and `report` needed held-out text, which a keyboard's operator does not have. The goal was a perplexity within 1%
of stock PEFT's, for under 3% of a run's traffic and server time.

## Who evaluates what

Users differ far more than versions do: seven phones of a multilingual corpus had a perplexity of 150 where all held-out
users had 119. Letting each phone evaluate whichever version is current would therefore measure who happened to be online.
So versions are frozen as a few candidates, and a phone evaluates the start, the best and the newest on one batch.

Shards create a candidate when a phone asks and one is due. Doing it in the round transaction would cost every run, also those
without evaluating phones. The price is uneven spacing: the second candidate came at 81% of one run, not 67%.

A plain 2% draw would take a phone from 15% of eight-phone fleets, and never form a group. So the first 200 phones train.

## Precision

Loss of distilgpt2's base model on 3,222 tokens of 16 training users, with exact phone weights. The exact loss is 4.6854.
"Corrected" subtracts the Kullback-Leibler divergence of the phone's prediction from the shard's, which needs no label.

| Coding | Bytes a token, up and down | Error in nats | Corrected | Top-3 words (exact: 32.1%) |
| --- | --- | --- | --- | --- |
| `calibrated` as in training (0.01 nats, hidden error 0.4) | 183, 13 | +1.195 | -0.266 | 21.9% |
| `calibrated`, 0.002 nats, 0.2 | 299, 74 | +0.188 | -0.091 | 29.1% |
| `calibrated`, 0.002 nats, 0.1 | 299, 171 | +0.015 | -0.022 | 31.7% |
| `calibrated`, 0.001 nats, 0.05 | 354, 273 | -0.001 | -0.008 | 32.0% |
| Uniform steps for each column, error 0.1 | 349, 352 | +0.006 | +0.002 | 32.1% |
| Uniform, 0.05 | 441, 444 | +0.004 | +0.004 | 32.0% |

The first guess was to keep the training codec and correct for its noise. That fails: the correction overshoots, probably
because that codec's error is not independent of the signal. At a usable precision the codec saves only a tenth over uniform
steps. Uniform steps won, because the measurement then does not depend on the codec under test.

The second guess was that no correction is then needed. It held until phones got quantized weights. Errors in nats, on 20 users:

| Model and version | Coding only | Quantized head only | Quantized blocks, coded uplink | All | All, corrected | All, with the exact normalizer |
| --- | --- | --- | --- | --- | --- | --- |
| distilgpt2, start | +0.003 | +0.010 | +0.005 | +0.017 | +0.001 | +0.003 |
| distilgpt2, early in a run | 0.000 | +0.007 | +0.005 | +0.012 | -0.004 | -0.007 |
| pythia-14m, start | +0.019 | +0.003 | +0.006 | +0.020 | +0.004 | +0.006 |
| pythia-14m, final | +0.009 | +0.003 | +0.009 | +0.019 | +0.006 | +0.005 |

The correction is one number a batch, and costs the shard two passes through the head. Sending each row's exact log-normalizer
is no better. What remains is mostly the phone's quantized blocks, which the shard cannot see. A coarser package raises it.

## Choosing the best candidate

The lowest perplexity would make the final average lose to an equally good earlier candidate half of the time. So an earlier
one wins only by 0.01 nats plus three standard errors over phones. With synthetic noise of 0.03 nats a report, 2,000 trials:

| Phones | Final is equal | 0.05 nats worse | 0.1 nats worse |
| --- | --- | --- | --- |
| 5 | replaced in 0.8% | 33% | 92% |
| 20 | 0.05% | 87% | 100% |

## Words

Over half of the gain in token accuracy was the end-of-message token. A beam search over words would need further round trips
to the shard. A keyboard that completes its three best first tokens greedily can be scored exactly from one pass over the true
text, and `suggest` runs the same keyboard. Ranking costs 41 µs a token at 50,000 tokens. Filtering the higher logits first took
38 µs, and was dropped.

## Error and cost in a real run

```sh
splittune simulate --data train.jsonl --eval-data held_out.jsonl --epochs 1 --active-phones 16 --output-dir run
python -m benchmarks.evaluation run
```

The error is that of each candidate's perplexity against stock PEFT on the original weights, **on the same tokens**. One
run of 0.3.0 or earlier, on 6 shared AMD EPYC cores:

| Model and corpus | `cluster.evaluating_phones` | Error of 4 candidates | Share of the traffic, without downloads | Share of the shards' processor time |
| --- | --- | --- | --- | --- |
| distilgpt2, programmers' chat, 121 phones, 1 epoch | 8 | -0.2% to +0.1% | 3.9% | 2.8% |

A longer run has smaller shares. Other runs read 0.4% to 1.4% high. With `--prior-file`, a trained pythia-1b read 1.5% high in an offline check: the correction for the
quantized weights is measured before training.
