# The phone API raised the wrong errors

- **Found by** independent testers (models).
- **Symptom:** Wrong argument types and EIO gave bare exceptions or errors that were not retryable. A wrong clock was hidden from a finished phone, and retryable if a shard was down.
- **Cause:** Arguments were not checked; shared readers call every OSError a configuration error; a finished phone ignored every failure of `join`.
- **Fix:** Check the arguments first. Convert transient storage errors at the API. Always raise for a certificate outside its validity period. An expired one stays retryable while another shard is down, since that shard may have a renewed one.
- **Test:** `tests/phone/test_errors.py`.
