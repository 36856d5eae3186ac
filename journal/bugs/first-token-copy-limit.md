# A message's first token bypassed the copy limit (K41)

Found by an independent tester (a model). One user sent "915" as a whole message 50 times, and a pythia-14m adapter with
`all-linear` targets ranked it first of 877 three-digit tokens. A second tester found that a phone upgraded from 0.2.0 trained again on a
number that it had deleted.

## Causes

- The first labels of a batch share row 0, so the shard cannot mask one, and the phone never counted them.
- The same mistake elsewhere: in packed samples, contexts reached into the previous message, so a message's start never looked repeated.
  Two numbers that alternate in one context never reached the share of three quarters.
- The snapshot of 0.3.0 dropped 0.2.0's `has_deleted_messages`.

## Fix

The phone omits a repeated first label from its loss, and `omitted_label_count` in the offer lets the shard scale row 0. Numbers
need no share. Any other first token has no limit.
Contexts end at EOS. The flag of 0.2.0 is read again, and keeps its rule until the run closes.

A reviewer (a model) noticed that a shard of 0.3.0 ignores that field, and would scale row 0 wrongly. A phone now refuses such a shard at `join`
(`test_shard_of_release_0_3_0_is_refused`).

Rejected on paper: scaling the kept labels up, which needs no new field, but amplifies the one allowed copy.

## Failed attempt

The first fix also omitted any first token after four copies of its whole message. That [ruined everyday messages](everyday-messages.md), and is
undone. The exception for known phrases would need the shard to separate the labels of row 0, which is to reconstruct tokens. So a message that is
one word of the vocabulary has no limit: `test_message_of_one_token_has_a_copy_limit` is expected to fail.

## Failed attempts for later runs

[Over 12 runs](../accuracy-of-0.4.0.md#twelve-successive-runs), the exposure of whole messages grew. Two rules were tried that leave a first run unchanged, each in one real chain of
pythia-14m with 8 phones. In each run, a phone had 60 new chat messages and 15 of 16 shared everyday ones, and four phones typed a secret 10 times.

| First label of a message that an earlier run had | Gain of a secret's first token in nats: run 1, run 12 | Perplexity of the everyday messages: run 1, run 12 |
| --- | --- | --- |
| Trained, as it is now | 0.9, 1.0 | 47, 33 |
| Omitted | 1.0, 0.6 | 52, 86 |
| Omitted after one copy in each run | 0.9, 0.7 | 49, 42 |

Chat perplexity ended at 63 in all three. Both rules cost the everyday messages more than they take from the secret, so neither was kept.
An exception for likely tokens, which the phone could compute, would not help: the everyday first tokens had a loss of 8.6 nats, and the secrets' had 7.6.

## Tests and cost

`tests/phone/test_repetition.py` (the last four), `test_phrase_marking.py` (first labels, and release 0.2.0), and
`test_omitted_first_labels_are_not_in_the_gradient`. An offer is one byte longer. Batches that 0.3.0 has marked keep their marks.
