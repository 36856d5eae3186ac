# A first call with a very small `max_bytes` moves more (open)

- **Found by** a model as tester, with a relay that counts bytes.
- **How it shows:** a first `run_phone_session` with `max_bytes` under about 5,530 moves up to that many bytes (f48a332c: 6,700). No tested limit from 6,000 to 200,000 was exceeded.
- **Cause:** a step reserves its reply's size, and the shard obeys that limit. The TLS handshake, `runs` and `describe` have no such limit. The phone refuses to read a reply that does not fit,
  but it has arrived by then. With `max_bytes=500`, the phone sends 276 bytes, and 819 arrive.
- **Why it is open:** a minimum for the first connection would only move the threshold, since the certificate, the list of runs and the manifest have any size. `runs` and `describe` need a limit on
  their replies, which changes the phones' protocol. Neither was tried.
- **Test:** `test_unread_replies_of_a_first_call_stay_within_max_bytes` in `tests/phone/test_moved_servers.py`, a strict expected failure.
