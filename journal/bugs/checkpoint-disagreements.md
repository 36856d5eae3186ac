# Checkpoints whose tokenizer, configuration and weights disagree

Two reports of a study by a model: a tokenizer whose EOS is an untrained chat token gave 3 to 5 times the perplexity with no
warning, and a tied head that the checkpoint also stores was shipped twice. Both came from trusting one file's claim about the
weights. The fix reads the weights.

## Recognizing an untrained token

The head is frozen, so adapters can only move the hidden state. If a token's row nearly equals other rows, no hidden state
separates them. The table has the distance to the nearest other row, over the median distance of the rows from their mean.

| Checkpoint | Its document separator | Untrained tokens | Other |
| --- | --- | --- | --- |
| distilgpt2 | 0.85 | None | |
| pythia-14m, pythia-70m | 1.41, 1.20 | Padding: 0.000 | |
| pythia-1b | 1.27 | Padding: 0.107, 0.108 | |
| SmolLM2-135M | 1.22 | `<\|im_end\|>`: 0.021; `<\|im_start\|>`: 0.030 | |
| SmolLM2-135M-Instruct | 1.23 | `<file_sep>`: 0.000 | `<\|im_end\|>`, trained only in fine-tuning: 0.198 |

The threshold is 0.15. **The margin is thin**, and Qwen's checkpoints were not available to measure. A wrong "untrained" is cheap,
since the document separator is a candidate too. A wrong "trained" leaves the bug.

- **Rejected: the row's norm.** Untrained rows have 0.33 (pythia-14m) to 2.92 (pythia-70m) times the median.
- **Rejected: the cosine to the nearest row.** pythia-1b's padding has 0.974, and the instruct model's trained token 0.969.
- **Rejected: always the token of `config.json`.** An instruct model's tokenizer names the right one, and some checkpoints have the
  untrained token in both files.
- A single token that `resize_token_embeddings` added has no twin, but is the mean row. That distance counts too.

## The other cases

| Disagreement | Before | Now |
| --- | --- | --- |
| `eos_token_id` is `LlamaConfig`'s default 2, which is `"` in a byte-level vocabulary, and the tokenizer names none | Messages ended with `"` | The next candidate |
| The same for BOS | Samples started with `!` | Refused |
| `eos_token_id` is a padding row without a token | Accepted | The next candidate |
| Untied in the configuration, with two equal matrices | Shipped twice | Once |
| Tied, with only `lm_head.weight` stored | Refused, although transformers loads it | Accepted |
| Tied, with two different matrices | The stored head, as in transformers 5 | The same, now tested |
| Qwen3 weights with the `model_type` `llama`, or leftover `weight_scale` tensors | Those tensors were ignored | Refused |
| NaN in a row of the head | Accepted | Refused |
| Untied without a head; another `vocab_size` | Refused | The same |

The new checks run only for a new run. `simulate` used to select the EOS token again when it resumed, and exported that one; it
now uses the manifest's.

`init --after` of 72c04c1f kept an untrained token, with a warning (found by a model's review). Phones tokenize anew for each run, so the next run now selects
another, and builds its own package.

**Open.** Another model's tokenizer with a vocabulary of equal size passes: only the loss on known text would show it, and that cannot tell it from a model of
another language, or from a random one. An untrained BOS embedding is not checked. Both have a strict expected failure.

Tests: `tests/model/test_checkpoint_disagreements.py`.
