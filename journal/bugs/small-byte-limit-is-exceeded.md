# An app's first call exceeds a `max_bytes` of a few kilobytes

- **Found by** a model as tester, with a relay that counts the bytes between a new app and a shard.
- **How it showed:** a first `run_phone_session` with a `max_bytes` under 5,530 moved up to that many bytes, and up to 6,700 at f48a332c. None of the limits tried from 6,000 to 200,000 was exceeded.
- **Likely cause,** not confirmed: the shard's handshake and its reply to `describe` arrive whole, although the phone stops reading.
- **Open.** No fix was attempted, and it has no test. No step fits such a limit.
