# A future timestamp made the example app skip new text

- **Found by** an independent tester (a model).
- **Symptom:** the next run trained on 0 of 150 new messages.
- **Cause:** the app's cutoff was the largest timestamp.
- **Fix:** the app stores the set of used timestamps and migrates the cutoff files; 150 of 150 are trained on. It costs one timestamp on disk for each message. See also [a cutoff already in the future](migrated-future-cutoff.md).
- **Test:** `tests/phone/test_keyboard_app.py`.
