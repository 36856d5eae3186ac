# The example app was stuck without its package

- **Found by** two independent testers (models).
- **Symptom:** After a package file was lost, it neither trained, erased nor withdrew. A first fix let `withdraw_user` return true while a first session was about to store text.
- **Cause:** It downloaded only if the manifest was missing, and then the first run's. A withdrawal needed a loaded model.
- **Fix:** It keeps the installed run's enrolment file, and downloads whenever loading fails. `withdraw_phone` accepts that file for a runtime. One lock covers both calls. Erasing one deleted message still needs the tokenizer, so it waits for the download.
- **Test:** `tests/phone/test_keyboard_app.py`.
