# 21 contradictions between the documents

A reviewer (a model) listed them from the documents of 0.3.0. Each was settled by reading the code, and by the test that it names.

| | Contradiction | Outcome |
| --- | --- | --- |
| 1 | Upgrade one server at a time, or all at once | All shards and aggregators at once. A release now refuses to upgrade a store that is in use. |
| 2 | New defaults never change a run, or derived values follow the release | **Code unchanged.** Values in the manifest stay; unset ones follow the release, and the manual says so. Runs that 0.3.0 has resumed already follow its rules, so restoring the older ones would change them again. See `upgrade-from-0-2-0.md` for a configured rate. |
| 3 | Shards' disks need no trust, but hold `server/` | **Code unchanged.** True only of the state directory and logs. A shard cannot serve without its TLS key, signing key and store password. The threat model has a new row for them. |
| 4 | On SIGTERM a shard finishes its steps, and exits within 5 s | **Code unchanged.** A step of 11 s allows only one of the two. The shard waits 4 s, and phones repeat the other steps. `drain-shard` waits for all. `test_sigterm_ends_a_shard_without_waiting_for_its_running_pass` |
| 5 | The best evaluated version is exported, or the latest average | The latest average, unless it is a significant regression. The changelog of 0.2.0 was imprecise. |
| 6 | `is_run_closed` at a private run's limit | Fixed in the phone: `test_phone_at_its_privacy_limit_replays_and_awaits_the_end_of_the_run`. The refusal is still `run_closed`, so the protocol now says that only `join` reports the run's end. |
| 7 | The example's withdrawal raises before the first session | Fixed in the example: `tests/phone/test_keyboard_app.py` |
| 8 | A revoked phone stops, or learns of the run's end | Both: it never trains, and a later `join` reports the closure. The API guide and the protocol now say so. `tests/end_to_end/test_successive_runs.py` |
| 9 | No sample is left out, but `excluded_sample_count` exists | Every encoded message is kept or added, so today's phones report 0. The field stays for old histories. |
| 10 | The protocol page lacks `lora_targets`, six families and the width of A; one connection or two | Completed. `test_lora_modules_are_documented_in_order` compares it with all nine families. |
| 11 | The round timeout counts from the first update, or the latest step | From the latest step only in a private run, where it also shrinks with the remaining tokens. Both pages say so. |
| 12 | Which settings are fixed | Those of the manifest, including `package` and `evaluation`. Servers read `store` from `server.json` at each start. |
| 13 | `admin` talks to a shard, or to the store | The manual lists which action does which. |
| 14 | The operator needs the store's port | Added to the table of ports. |
| 15 | What `declared_durable` skips | Both checks, `fsync` and the standby. All pages agree now. |
| 16 | The source of the headline figures | `simulate` always has held-out text. Only `report` without `--eval-data` uses the evaluating phones. |
| 17 | A phone evaluates at most 256 tokens, or a whole longer sample | **Fixed in the phone**: `bug-evaluation-token-limit.md`. The default number of phones is 0.35% of the tokens; "1 to 2% of the traffic" was an estimate. |
| 18 | Batch IDs are random, or keyed | Random for training. Keyed for an evaluation, and for batches from 0.1.0. Neither is an unkeyed hash of text. |
| 19 | `simulate` computes `planned_token_count`, or keeps it | It keeps a value that is set. It always computes `active_phone_limit`. |
| 20 | Python versions, and the CPU build of torch | The deployment guide now agrees with the README. |
| 21 | The README omits +2.61% for pythia-1b | The README now gives it. It is one pair with other noise targets. |
