# Open: federated perplexity is biased by the quantized weights (K18)

- **Found** by a developer (a model). With `--prior-file`, a trained pythia-1b read 1.5% high. A tiny model with much
  more noise read 0.1% low at the start, and 2.6% and 2.9% low after training, in two runs.
  Without `--prior-file`, later runs read 0.4% to 1.4% high, where the manual showed only one run within 0.2%. The tiny model read 2.7% low without it.
- **Cause:** The shard subtracts one constant, which `init` measures without adapters. The real difference depends on
  the adapters and on the users' tokens.
- **Fix:** None. The error has either sign, so neither another factor nor a divergence measured for each candidate
  removes it. Measuring it needs the labels and the exact weights in one place. `evaluate --eval-data` and
  `package.quantize = false` are not affected.
- **Test:** `test_federated_perplexity_is_close_to_that_of_stock_peft`, expected to fail.
- **Cost:** None.
