# An export's other files did not describe its weights (K53, N5, N8)

- **Found** by an independent tester (a model). An export over another model's kept that model's EOS token, added tokens
  and chat template. `--model COPY` dropped the pinned commit. The exported tokenizer turned a spelled special token
  into its ID. A run that started from weights trained without privacy claimed epsilon 0. A remaining model card let an
  export overwrite foreign weights.
- **Cause:** Files were only ever added. The base model's name came from where it was loaded. `tokenizer.json` does not
  store the splitting of special tokens. The guarantee counted only this run's updates.
- **Fix:** The weights' metadata lists the copied files, and the next export deletes them. The name and commit come from
  the manifest. `split_special_tokens` is set unless the model has a chat template, which it would break. With an
  initial adapter, `epsilon` is null, beside `run_epsilon`. Only a card of release 0.2.0 vouches for unmarked weights.
- **Test:** `tests/cli/test_export.py`.
- **Cost:** An export of an earlier release has no list, so all of its tokenizer files are replaced. With a chat
  template, the caller must pass `split_special_tokens`.
- **Failed attempt:** Setting `split_special_tokens` despite a chat template passes the test that is expected to fail. But `apply_chat_template` then
  spells out the template's own tokens: with SmolLM2's tokenizer and a ChatML template, one turn had 18 tokens instead of 6, none of them special.
- **Why the chat template's case stays open:** `apply_chat_template` renders a string and passes it to the same tokenizer. A message with that
  spelling is the same string, so no setting encodes the two differently. Respelling the special tokens in the vocabulary and the template would,
  but it breaks every stop string and prompt that names them.
