# A revoked phone, or a second part, ended a whole fleet

- **Found** by an independent tester (a model). After `admin revoke-phone`, every start of `fleet` failed. Two parts
  with one `--state-dir` failed on `fleet.json.partial`.
- **Cause:** Every error of a phone ended the fleet. Both parts wrote their status through one temporary file.
- **Fix:** A revoked phone abandons the run. Each process has its own temporary file.
- **Test:** `test_revoked_phone_does_not_stop_the_fleet`, `test_parts_of_a_fleet_can_write_their_status_at_once`.
- **Cost:** None.
