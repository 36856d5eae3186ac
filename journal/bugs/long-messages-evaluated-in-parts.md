# Evaluations divided long messages

- **Found by** a model's review of 72c04c1f. With default settings, `evaluate` read 13% above stock PEFT on forum messages. Against a run with
  `max_sample_tokens = 32`, `compare` showed +47.7% for a true +1.1%, without a warning.
- **Cause:** Evaluations built their samples with the run's settings. Each part of a long message was scored after a new BOS, without its context.
- **Fix:** No setting of a run shapes an evaluation. A message is one sample, up to the model's context or 8,192 tokens. Evaluating phones
  join their stored parts, and the shard accepts such samples. `compare` warns of an earlier release's report, which lacks `scores_whole_messages`.
- **The first fix** still divided messages at a model's sliding window, which counted as its context: a tiny Gemma 3 read 231.8 for stock PEFT's 244.6. A model as
  tester found that. Attention now applies the window in the blocks that have one. `tests/model/test_parts.py` compares each family with transformers.
- **Rejected, by reasoning:** overlapping parts beyond the context. Stock PEFT has no figure there to agree with.
- **Tests:** `test_long_messages_have_the_perplexity_of_stock_peft`, `test_evaluating_phone_sends_long_messages_whole`,
  `test_comparison_warns_of_a_report_that_divided_long_messages`.
- **Cost:** Attention is quadratic in a message's length. One of 15,000 tokens took SmolLM2-135M 256 s and 6.5 GB on four busy cores, so samples of over 2,048 tokens are computed one at a time.
