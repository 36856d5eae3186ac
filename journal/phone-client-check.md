# An independent check of many runs, the runtime and row prediction on a phone

A model that wrote none of the code used the client as an app developer would, on tiny models, with shards, an aggregator and each call as real processes.
What was trained was read from the ledger. Both sides also wrote every uplink tensor that they encoded or decoded, and these were compared by their frame's digest.
The campaigns were throwaway scripts, and are not in the repository.

No random campaign found a bug. Every find came from reading the code or the manual, and then building the one sequence that it suggested.

## Finds

| Trigger | Effect | Outcome |
| --- | --- | --- |
| A restore, while messages waited for their locale's run | In 2 of 5 phones, by the order of the runs, the waiting messages used up the count of lost ones, and those were trained twice | Fixed. A restore now also skips the waiting messages. |
| A deletion while an older call had the message in its list, but had not stored it | The older call then stored the text and trained on it | Fixed: every list ends older calls |
| The example app of 0.4.0 follows an announced run | The new manifest did not list the previous run, so the app asked a shard for `/enrolment.json` in every later call | Fixed: manifests list their ancestors again. After a rollback, that app still needs `run_phone_session`. |
| A batch of nothing but repeated messages | They stayed in `untrained_message_indexes`, and each later run trained on more copies | Fixed |
| SIGSTOP during a session | 83 of 150 stops were inside the lock, and a deletion or a withdrawal then failed after 10 s | Open. Writing references outside the lock did not help a tiny model: 86 of 150. The share at 1B is not measured. |
| A lone surrogate in a locale | `UnicodeEncodeError` in every call | Fixed |

## What held

| Check | Count | Result |
| --- | --- | --- |
| SIGKILL at random times, edits, deletions and withdrawals, in four runs with prediction | 6 phones and 433 calls: 135 killed, 16 restores, 6 withdrawals | No message twice, and no deleted text in the state directory |
| Deleted, corrupt, swapped and rolled-back references and pages on both sides, in two runs on two shards | 1,621 messages, 39 killed sessions, 3 killed shards | Every message had each epoch once. All 1,340 decoded activations were within the bound, 274 of them predicted. 500 keyframes for 443 batches. |
| An edit, and a deletion while the shard is down | One each | No file has the old keys, and neither side keeps the old reference or pages |
| `simulate` with prediction, `data_rich_phone_fraction = 0.25` and killed phones | A tiny model with up to 7 steps in flight, and pythia-14m | `verify` passes |
| The install without torch | All nine families at a width of 256 or 264, over the three codecs, all-linear LoRA, 16-bit packages and evaluating phones | All finish, and `verify` passes |
| A run and two app directories of 0.4.0, upgraded after one epoch | One with the old app, one with `run_phone_session` | Both finish, with nothing twice |
| distilgpt2's `decoded/`: 8 kills, 3 processes at once, damage, read-only storage | | Equal outputs and gradients, bit for bit. No kill left a finished file, since the first matrix takes over a third of the time. |

The 8-bit products against torch in float32 on the same package, for one batch of about 400 rows with the real model's gradients. Errors are relative.

| Model | Cut activation, worst sample | Head gradient | Adapter gradient | The package's own error in that gradient |
| --- | --- | --- | --- | --- |
| distilgpt2 | 1.2% | 0.07% | 1.3% | 8.0% |
| pythia-70m, 3 blocks, all-linear | 0.7% | 0.05% | 0.3% | 4.3% |
| SmolLM2-135M, 3 blocks, all-linear | 1.2% | 0.03% | 0.8% | 4.3% |

With `compute.precision = "float32"`, all are below 0.01%. pythia-1b and Arm were not tried.
