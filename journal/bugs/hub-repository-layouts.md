# Exports named other base weights than the run had trained on

Found by a model's review of 72c04c1f, with a mock Hub.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A resumed `simulate` reported and exported for the Hub's newest commit: perplexity 330 for a true 179, and a refusal of the good adapter. | It resolved the model's name again. | It reads the model from the run's manifest. `audit-privacy` had the same mistake. |
| A repository with merged weights beside `adapter_config.json` was accepted. PEFT followed that file to another base, and 30% of top-1 tokens differed. | The file was not downloaded, so the check did not see it. | A new run downloads all that transformers reads beside the weights, also into a cache that already has those. |
| Shards that are not named `model-*` were never downloaded. | A fixed pattern | The index names them. |
| `configuration_files` and `fast_tokenizer_files` make transformers read other files. | Not checked | Refused for a new run |
| `--initial-adapter` accepted a base that differs only in embeddings, norms or biases. | The fingerprint covered only the blocks' matrices. | A second one covers all other tensors whole. Earlier exports have only the first. |

A stored run on a repository with adapter files still resumes, and exports with `--merged`. Its adapter export is refused.

- **Rejected, by reasoning:** an export that names the original base and holds the sum of both adapters. The merged weights need not equal that sum.
- **Limit:** Offline, a cache without the repository's listing cannot prove that a file is absent. The command then warns.
- **Cost:** One request to the Hub for such a cache, and a hash of the embedding and head in each export.
- **Tests:** `tests/model/test_hub_cache.py`, `test_repeated_simulation_reports_and_exports_the_pinned_commit`,
  `test_base_with_one_other_embedding_row_or_norm_is_refused`.
