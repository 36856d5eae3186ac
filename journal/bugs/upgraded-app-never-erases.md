# An upgraded example app on nearly full storage never erased

- **Found by** an independent tester (a model).
- **Symptom:** After an upgrade from 0.3.0 with 300 kB or 0 kB free, deleted messages stayed, also after the run was sealed.
- **Cause:** A failed copy of the tokenizer left a partial file that took all free space. The migration of the cutoff files then raised before every session.
- **Fix:** A failed write deletes its partial file. If the migration fails, the session reads the cutoff itself, and the migration is repeated afterwards.
- **Test:** `test_upgraded_app_erases_on_full_storage`.
- **Cost:** None.
