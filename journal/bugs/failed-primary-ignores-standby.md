# A primary that failed its check did not resign for its own standby

- **Found by** an intermittent failure of `test_new_primary_that_cannot_write_a_checkpoint_is_replaced`.
- **Cause:** Only a detached member counted as a successor. If the check failed before the third clone did, the empty member stopped cloning and never suspected the primary.
- **Fix:** A standby that has caught up in the primary's term is a successor too.
- **Test:** `test_primary_that_failed_its_check_resigns_for_a_standby_that_has_caught_up`, on the transition function.
- **Cost:** None.
