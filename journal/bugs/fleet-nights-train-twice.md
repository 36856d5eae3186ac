# A restarted fleet with `nights` trained text twice after rows were appended

- **Found by** an independent tester (a model).
- **Symptom:** 136 samples for 120 rows.
- **Cause:** The deletions between nights depend on the message count, so deleted messages returned.
- **Fix:** With several nights, the stored assignment includes each phone's message count, and a change is refused.
- **Test:** `test_more_messages_are_refused_only_with_several_nights`.
- **Cost:** Such a fleet can only gain users with phones of their own.
