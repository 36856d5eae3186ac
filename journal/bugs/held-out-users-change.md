# A second simulation held out users that the first had trained on

- **Found by** a model's review of 72c04c1f. After two users were added to the file, the initial adapter had been trained on 67% of the "held-out"
  messages. Their perplexity read 58.5, where users that stayed held out gave 67.3.
- **Cause:** The selection sampled indexes of the sorted users, so one new user shifted it.
- **Fix:** A hash of the user's ID decides. Users of a resumed simulation, and of the one that wrote the initial adapter, keep their role, which
  also covers the selections of earlier releases.
- **Rejected, by reasoning:** the tenth of the users with the lowest hashes. It keeps the count exact, but its boundary moves with the file.
- **Limit:** If no hash is low enough, the lowest is held out, and that user can change. It matters only if the adapter was also moved out of its simulation's directory.
- **Cost:** The held-out share varies in a small file, and figures of new simulations without `--eval-data` are on other users than before.
- **Tests:** `tests/simulation/test_held_out_users.py`.
