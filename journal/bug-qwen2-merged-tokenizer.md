# A merged `qwen2` export can encode text unlike training

- **Found by** an independent tester (a model). It is open, and release 0.3.0 has it too. No fix was attempted.
- **Symptom:** With a `qwen2` checkpoint that had distilgpt2's tokenizer, `AutoTokenizer` gave 3 of 18 messages other token IDs after `export --merged`.
  The adapter's export matched, as did a tokenizer with Qwen's own pipeline.
- **Cause:** If `config.json` has the type `qwen2`, transformers ignores the export's `tokenizer_class`. Its own class replaces the normalizer and the pre-tokenizer.
- **Test:** `test_merged_export_keeps_the_normalizer_of_training` is expected to fail for `qwen2`.
