# `max_bytes`, `stop_event` and a result's counts held only inside a session

- **Found by** a model's review of 72c04c1f, and a model as tester.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A proxy's page gave 40,139 bytes with `max_bytes=20000`. Downloads counted only content, and concurrent requests for the list of runs each had the whole limit. | Each phase had its own limit, or none | The call's `Link` has the limit, and every socket and tunnel claims from it. A read peeks first, since a claim that blocks would starve the other requests. | `test_error_page_of_a_proxy_*`, `test_concurrent_connections_share_the_limit_of_their_link`, `test_download_and_requests_of_a_call_*` |
| A stop waited until the whole package was checked and decoded | It was read only between stages | It is read for each file and tensor. A tensor is not interrupted, or a short call would never complete it. | `test_stop_ends_the_load_of_a_runtime_after_its_current_tensor` |
| `result.training` was `None` in a call without a session, so no deletion was reported, and programs for 72c04c1f raised | It was the last of `runs` | It then has the stored progress | `test_call_without_a_session_reports_the_stored_progress` |

**Cost:** A limited call leaves up to 8 kB of its bytes unused in a download.
