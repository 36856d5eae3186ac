# A blob on a bad sector stopped the rounds, without an alert

Found by a model's review of 72c04c1f. The momentum's blob read with EIO. A restarted aggregator committed no round in 30 s, and `store_damaged` stayed 0.

A directory store reported every read error as an outage, which callers wait out. It now reports EIO and EBADMSG as a copy that is not readable, like a wrong checksum. Other errors, such as EMFILE and EACCES,
say nothing about the file, and remain outages. If the error was temporary, the leader's scrubber finds the object again.

Test: `test_object_on_a_bad_sector_is_lost_and_other_read_errors_are_outages`.
