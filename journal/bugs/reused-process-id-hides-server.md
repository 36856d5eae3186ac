# A server process with a reused ID was not found

- **Found by** one failure of `test_primary_that_serves_no_new_client_is_replaced[pause_postmaster]` on a loaded machine: the primary had no checkpointer. That run could not be repeated, so the cause below is inferred.
- **Cause:** `psutil.process_iter` caches its objects by process ID. If an ID is reused between two calls, the stale object raises `NoSuchProcess` for a signal or `ppid`, and the next call omits that ID. With 32,768 IDs, a loaded machine reuses them within minutes. A supervisor could thus leave a process of its previous server running.
- **Fix:** `find_member_processes` creates new objects.
- **Test:** `test_server_with_a_reused_process_id_is_killed`.
- **Cost:** One more read of `/proc` for each process.
