# A download on a daemon thread kept the app from exiting

**Found by** a model as tester, before any release: the process outlived its main thread by over 30 s while the download retried.

**Cause.** A thread for each read had inherited the caller's daemon flag. The one long-lived thread that replaced them did not.

**Fix.** It inherits the flag, as do a session's request threads.

**Test.** `test_download_on_a_daemon_thread_starts_only_daemon_threads`.
