# A process that an app forked during a session kept the state directory locked

- **Found by** an independent tester (a model).
- **Symptom:** While that process lived, every call raised "another download or session uses", and erased nothing.
- **Cause:** The lock was released only by closing its descriptor, which the child shares. The example app's lock had the same mistake.
- **Fix:** Both unlock explicitly.
- **Test:** `test_lock_is_released_although_a_child_process_has_its_descriptor`.
- **Cost:** None. If the app is killed during that session, the lock lasts until the child exits.
- **Open, from the same tester:** `concurrent.futures` refuses jobs once the main thread has returned, so a session on a thread that nobody joins raises `RuntimeError`. Nothing is lost. `test_session_runs_after_the_main_thread_has_returned` is expected to fail.
- **Failed attempts:** A prototype pool of the phone's own ran that session's loop. With daemon threads, a process that exited while a computation outlasted `Workers.close` aborted with "terminate called". With other threads, the idle pool of `map_tasks` kept the process from exiting. Also, importing `concurrent.futures.thread` on such a thread raises "can't register atexit after shutdown".
