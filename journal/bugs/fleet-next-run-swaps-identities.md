# In a next run, `fleet` gave a user another user's phone

- **Found by** an independent tester (a model).
- **Symptom:** A revoked user trained 31 messages, and another user none of 32.
- **Cause:** The assignment was checked only within a run.
- **Fix:** `fleet` refuses a data file that moves a user, or gives a former user's phone to a new one.
- **Test:** `test_next_run_gives_no_user_the_phone_of_another`.
- **Cost:** Such a file needs a new state directory. Runs of 0.3.0 stored no assignment, and are not checked.
- **Why that stays open:** Their directories hold no user's name, and no text once the run is closed, so a reordered file looks like the
  original. Refusing every such directory would also refuse the documented monthly cycle.
