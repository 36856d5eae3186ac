# One overrun of `max_bytes` stopped a phone for good (K67)

- **Found by** an independent tester (a model): after one audit, or one ping with a 200-host certificate, every later
  session returned `is_byte_limit_too_low`, although the step fitted.
- **Cause:** any `ByteLimitError` was stored as the step's size and never retried. A ping reserved a fixed 5,120 bytes
  for a handshake of any size.
- **Fix:** the first overrun is retried in the next session, and overrun n > 1 after 2**n sessions. This replaces the
  exception for the first sync. The handshake's reservation follows the largest one of the session, which `join` measures.
- **Tests:** `test_overruns_of_max_bytes_do_not_block_later_sessions`, `test_probe_fits_its_reservation_with_a_large_certificate`.
- **Cost:** a step that never fits is uploaded about log2(n) times in n sessions, instead of once or twice.
