# A fleet's part in a new directory selected other users than its converted peers

- **Found by** a model's review of 72c04c1f.
- **Symptom:** After the upgrade, two parts trained 4 of 12 users twice and 5 never.
- **Cause:** A converted directory divided the users by position, for good, and a new one by digest. Neither can see the other.
- **Fix:** The run decides, since every part has its manifest: by position if 0.4.0 or earlier created it, and otherwise by digest. A converted directory changes over with its next run,
  and first erases the phones whose part changes.
- **Options that lost:** Always by position makes parts that first see different files disagree. A refusal leaves a new fleet no way to join an old run.
- **Cost:** With separate directories, a moved user starts that next run with a new phone. A directory that 72c04c1f assigned keeps its parts until its next run.
- **Test:** `test_part_in_a_new_directory_agrees_with_a_converted_one_in_every_run`.
