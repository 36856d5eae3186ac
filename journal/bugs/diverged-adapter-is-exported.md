# A diverged adapter was exported silently, and an adapter was applied to other weights

## A diverged run

- **Found by** a study by a model. With `--learning-rate 0.3`, perplexity went from 311 to 27,978. `evaluate` exited with 0, `export` had no
  warning unless phones had evaluated, and `init --after` inherited the rate with no way to unset it.
- **Cause:** A result was printed and forgotten. Only `summary.json` kept one, as text.
- **Fix:** Each evaluation stores a verdict in the run directory, under the digest of the weights that it measured. `export`, `init --after`,
  `evaluate` and the model card read the same list: held-out text, training text, and the evaluating phones.
- **Why the digest, not the version number:** a version and the average up to it share a number, and so do two versions of a restored store.
- **Why not the store:** `evaluate` would need write access to it. The cost is that another copy of the run directory does not know the
  verdict, and then says that nothing has evaluated the adapters.
- **Rejected, by reasoning:** judging by the training loss. It follows which languages are awake, so it would refuse good runs.
- **Without a verdict,** 72c04c1f only warned (found by a model's review). Now the adapters are refused if the last quarter's training loss exceeds the first round's, and
  perplexity on the bundled English text is over 25% above the start's. Each sign alone would refuse good runs in other languages. pythia-14m at a rate of 0.3 went
  from 7.5 to 15.8 nats, and from 1,869 to 49 million. The model is loaded only after the first sign. A run that overfits, or is only slightly worse, still needs an evaluation.
- **The English text alone missed** runs whose held-out perplexity had doubled to quadrupled (found by a model as tester): the base model predicts its slang so badly that gains hide
  the damage. Leaving out end tokens helped little. So the package's multilingual text counts too, at 20 times the start's perplexity. One run of pythia-14m on 8 phones each:

  | Learning rate | Held-out, from 139 | English, from 1,869 | Multilingual, from 158 |
  | --- | --- | --- | --- |
  | 0.002 | 80 | 1,003 | 225 |
  | 0.006 | 96 | 1,073 | 641 |
  | 0.010 | 325 | 1,937 | 11,570 |
  | 0.012 | 584 | 1,896 | 86,890 |

  The factor was chosen on these runs. With it, three further bad runs of the same model were refused.
- **Tests:** `tests/cli/test_bad_adapters.py`.

## Other base weights

- **Symptom:** `--initial-adapter` checked only shapes. It accepted a sibling model's adapter, and applied one again to its own merged export.
- **Fix:** An export's weights carry a hash of 16 rows of each base matrix, rounded to bfloat16. Without it, the base model that the adapter
  names is hashed if the machine has it, and otherwise compared by name.
- **Rejected: the run's model digest.** It covers `config.json` and the files' bytes, so `save_pretrained` of the same weights would be refused.
- **Limit:** A float32 model that was converted to float16 rounds twice, and can be refused. [A second hash](hub-repository-layouts.md) covers embeddings and norms.
- **Tests:** `tests/model/test_initial_adapter.py`.
