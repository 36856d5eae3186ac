# `verify` does not fail on an unsent update after a history's last step

**Fixed in 0.5.0 for updates that were never offered:** see [phone-database.md](../phone-database.md). The rest describes 0.4.0.

This is open, as a cost of [the fix of false violations](verify-false-violations.md). A developer (a model) examined it.

**Failed attempt.** A check that fails every ledger step past the history's last `commit` catches the planted update. It also fails
correct runs: `test_history_with_any_lost_events_passes`.

**No check of today's records is sound.** Take a history H and a ledger L.

1. The phone sends step s, which is saved. Its directory is then restored from a backup that has H.
2. The phone sends nothing, and a faulty server saves the same row s.

In both, `verify` reads H and L with s. The first must pass, so the second does. A final `exit` event or a synced history does not
help: a backup has both, and a finished phone trains again on new text. `verify` therefore counts s as not checked, and prints that.

**What would work.** Each attempt could carry a signature or MAC of the phone, which the ledger stores. That adds a key to the protocol
and to every client, and was not built.

**Test.** `test_update_after_the_last_step_that_a_phone_sent_is_caught` is expected to fail.
