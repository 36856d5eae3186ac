# An export could encode text unlike training

- **Found by** an independent tester (a model). With a `qwen2` checkpoint that had distilgpt2's tokenizer, `AutoTokenizer` gave 3 of 18
  messages other token IDs after `export --merged`. With a chat template, a message that spelled a special token got that token.
- **Cause:** The export wrote the fields that it expected transformers to obey, and never looked. For the `model_type` `qwen2`,
  transformers ignores `tokenizer_class`, and its own class replaces the normalizer and the pre-tokenizer.
- **Fix:** Before it touches the output directory, an export writes its tokenizer to a temporary one, loads it with `AutoTokenizer`, and
  compares the IDs of probe texts: several scripts, digits and spaces, each added token, and about 2,000 tokens of the vocabulary.
  It rewrites `added_tokens_decoder` from training's tokenizer, and drops the fields that replace parts of the pipeline.
- **`qwen2` is refused, not repaired.** In transformers 5.27 only an `auto_map` entry bypasses that class, and it would name code that
  does not exist. Qwen's own pipeline passes, and so does the adapter's export.
- **Wrong guess:** that `split_special_tokens` with `sanitize_control_tokens` would serve messages and templates at once. The template's
  end token then became 13 text tokens. One tokenizer cannot do both, so the default export has no template, and `apply_chat_template`
  raises. `--chat-template` gives the earlier behaviour. Keeping the template beside `split_special_tokens` was rejected: every chat prompt
  would be wrong, silently.
- **Limit:** The check covers the installed release of transformers, not the user's.
- **Tests:** `tests/model/test_export_tokenizer.py`.
