# A change of the voter set cancelled the election that replaces a failing primary

- **Found by** an intermittent failure of `test_primary_that_cannot_create_a_file_is_replaced` in CI.
- **Symptom:** A primary that failed every probe stayed for over 30 s, instead of about 10 s. On four overloaded cores, 3 of 29 runs failed, and 5 more took over 16 s. No commit was lost.
- **Cause:** The standbys detach one after the other. If the primary saw only the first one leave, it removed that one from its voter set. Both the outage's timer and the published suspicion belonged to one version of the membership, so the standbys attached again and waited another 8 s. Their timers then expired together, and the race could repeat. The model's probe never restarted its count, so the model missed this.
- **Fix:** Both belong to the primary's term, and to whether it is established.
- **Rejected:** A primary that keeps its set while it is suspected. The suspicion can reach it after the standby has left.
- **Test:** `tests/replication/test_suspicion.py`. Under the same load, 42 of 42 runs of the original test took 8.5 to 12.5 s. A failing store test now prints the members' logs.
- **Cost:** Two short outages in a minute start an election even if the voter set changed between them. If the sole standby hangs while the other returns, [commits stop for 26 to 30 s](hung-receiver-doubles-outage.md) instead of 15 to 16 s.
