# The example app skipped untrained text after a failed session and a withdrawal

- **Found by** an independent tester (a model).
- **Symptom:** After a refused enrolment, a withdrawal and a new opt-in, 10 of 50 untrained messages were trained on.
- **Cause:** The app took every exception for a kill, after which a withdrawal counts all offered messages as used.
- **Fix:** It fetches the token before it records the offered messages. After an error, a stopped session reports the trained ones.
- **Test:** `test_withdrawal_after_a_failed_session_skips_no_untrained_message`.
- **Cost:** A failed session encodes its messages twice. As after a stop, a step whose receipt never arrived counts as untrained.
- **[Fixed later](example-app-guesses-trained-messages.md):** After a kill, or if the stopped session raised too, the text was skipped.
