# A revoked evaluating user returned to a fleet as a new phone

- **Found by** a model's review of 72c04c1f.
- **Cause:** A removed evaluating user withdraws to leave the quorum, and a withdrawal ends the identity.
- **Fix:** The phone joins first, and keeps its identity if it is revoked. It also keeps it in a later run, in whose quorum it never was. Its text is erased either way.
- **Test:** `test_revoked_evaluating_user_returns_as_the_same_phone`.
