# A phone leaves out text that would have no weight

## The problem

A step's [weight](update-weights.md) falls with the square of its unmarked rows. That stops automatic replies and an earlier run's messages, and left two faults:

- A batch with the weight 0 was still planned and sent, in every epoch. It cost its bytes, and made the run look larger, which raises the copy limit, the coding noise and the rounds' size.
- The weight applies to the whole step, so a few new messages among old ones were hardly learnt. Release 0.4.0 had [a rule on the shard](bugs/new-messages-beside-old.md) for that, which the stateless weights deleted.

Messages with IDs never had the second fault, since no later run takes them. It concerns plain strings, and only for those does the new rule consult the filter.

## Measurement

Emulations of pythia-14m without a codec. 12 phones train on 66 chat messages each. In a second run, they pass those and 4 short messages of `forum`. Held-out perplexity of `forum` / of chat:

| Second run | Seed 1 | Seed 2 | Tokens of an epoch | Mean weight |
| --- | --- | --- | --- | --- |
| Its start | 294.5 / 87.7 | 363.5 / 63.9 | | |
| All messages are sent | 278.1 / 87.2 | 353.0 / 63.7 | 13,244 and 11,597 | 0.015 |
| **Only the new ones are sent** | 230.0 / 87.1 | 277.3 / 64.5 | 743 and 681 | 1 |

So the second fault lost four fifths of the gain. Release 0.4.0 was about level with the last row, in other runs.

## Options

| Option | Verdict |
| --- | --- |
| A higher weight for mixed steps, as in 0.4.0 | It needs two exponents and a scaled head gradient, and saves no byte. |
| Skip only whole batches of weight 0 | It leaves the second fault. |
| Drop every repeated message | "ok thanks" is frequent, and a keyboard must learn that. |
| **In a batch that is mostly repeated, drop the messages without a new label** | Chosen. It changes no batch that would have had the full weight. |

## How

The keys of the counts and of the filter arrive with `join`, which also reports the plan. So the phone then counts its new batches in a temporary copy, drops segments as a deletion does, and joins again if it dropped any.
Text that is never sent still leaves no count. Nothing is stored for the rule: it runs for the batches of one call as long as none of them is marked, so a stop or a kill only repeats it.

The shard's rule stays, for messages that are partly new, and for a phone that sends everything.

## Secrets

Dropping old text raises the weight of what remains, which includes the new sentences around an old secret. So the chain of six runs was repeated, on real servers: distilgpt2, 14 phones, one seed.

| Chain | Mean weight in runs 2 to 6 | Secrets decoded after run 6 | Their exposure after runs 1 and 6 | Perplexity after runs 1 and 6 |
| --- | --- | --- | --- | --- |
| All is sent (emulated) | 0.15 to 0.20 | 0 of 48 | 4.5, 4.4 | 52.7, 45.9 |
| **Old text is dropped** | 0.85 to 1.00 | 0 of 48 | 4.1, 4.1 | 51.1, 41.0 |

The sixth run trained on 21,000 tokens, and the first on 77,000. Both chains decoded all 6 shared phrases.

## Limits

- The phone counts with `max_phrase_repetitions`, and a small run allows fewer copies. A batch with the first four copies of a phrase can still have a low weight.
- Later runs train on one copy of a known phrase, so that it is not forgotten. A message that is wholly known now gets that only in a batch that is mostly new.
- The counts have 32-bit hashes, so a collision keeps an old message in about 1 of 40 histories of 4,000 tokens.
- A dropped message counts as trained in the API's results. The first version missed that for a batch that became empty, which an independent tester (a model) found.
