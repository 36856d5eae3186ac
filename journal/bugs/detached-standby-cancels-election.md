# A standby that detached cancelled its own election

- **Found by** an intermittent failure of `test_primary_with_repeated_stalls_is_replaced`. The comparison of bug-zeroed-block-spreads.md introduced it.
- **Cause:** A standby that left a stalled primary reported itself as unverified. The primary then changed the membership, which ended both standbys' suspicion before they had voted.
- **Wrong guess:** That detaching had become too slow for the stall.
- **Fix:** A detached member keeps its comparison's result until the term changes.
- **Test:** That test failed 3 of 10 runs without the fix, and 0 of 20 with it.
- **Cost:** None.
