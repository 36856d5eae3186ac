# What a lost phone update costs

## The question

A step has two updates. The phone's is summed in memory, so a kill or a lost link can lose it, and release 0.4.0 [replayed such steps](bugs/lost-phone-updates.md).
The replay is about 250 lines, and costs a step's bytes again. The plan was to delete it if dropping 30% of the phone updates costs under 0.3% of perplexity, at both sizes of run.

## Measurements

Paired emulations on `languages`, with the default codec and package and the same order of steps. Each phone update is dropped with probability 0.3.

| Size | Model and fleet | Perplexity with all updates | With 30% dropped | Change | Standard error |
| --- | --- | --- | --- | --- | --- |
| 0.5 tokens a weight | distilgpt2, 55 phones, 210,000 planned tokens | 60.56, 60.44, 60.69 | 61.11, 61.32, 61.08 | +1.0% | 0.24% |
| Data-rich, 235 tokens a weight | pythia-14m at rank 1, 220 phones, 2.2 million | 155.55, 154.47 | 155.85, 156.31 | +0.7% | 0.5% |

The first row is the case `lost-updates` of `benchmarks.accuracy.update_weights`, with the rules of 7a98101. It is far smaller than a fleet's 1.8 million tokens: a pair of that size
would have taken two hours of a core for each run, and was stopped. The second row ran on release 0.4.0. `benchmarks.accuracy.emulation --lost-updates 0.3` repeats its method.

**The condition was missed:** clearly at the small size, and probably at the data-rich one, where two pairs decide nothing.

## Why, and what follows

The guess was that the phone's adapters have gradients to spare, since large runs can omit the second half's. But a round closes on tokens, so the phone stream had 45 rounds instead of 65
in the data-rich runs. The adapters then move less, and do not only see more noise.

If the cost is proportional, each 1% of lost updates costs 0.03%, and 10% reach the threshold. That is extrapolated from one point. So the replay can go only where phones lose
well under a tenth of their updates. An orderly stop must send the open sum. Short sessions of an earlier release lost 31%, and complete ones 1 to 2%.

Not tried: closing a phone-stream round on the steps' acknowledged tokens, so that losses do not lower the number of rounds.

## A kill in every session

    python -m benchmarks.phone.killed_sessions --data MESSAGES.jsonl --set model.name=EleutherAI/pythia-14m --set codec.name=none \
        --set samples.batch_token_count=128 --set training.pace_phones=false --messages 200 --phones 12

With every session killed after 19 steps, 4.5% of the steps had no phone update, and 6.2% with `--phones 8 --set training.round_token_count=16384` (one run each).
The further gradients add about a fifth to a pythia-1b phone's training traffic (extrapolated).
