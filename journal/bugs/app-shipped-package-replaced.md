# The example app stopped if the servers had replaced its shipped run's package

- **Found by** an independent tester (a model). It is a regression of `bug-app-ignores-shipped-enrolment.md`.
- **Symptom:** After an update that shipped an intermediate run, the app trained nothing and kept the closed run's text.
- **Cause:** Every call failed in the download of the shipped run, before the session in which the shards name the current one.
- **Fix:** After a failed installation, the app runs a session with the installed package.
- **Test:** `test_app_follows_the_shards_if_the_shipped_package_is_no_longer_served`.
- **Cost:** Offline, a call with a pending installation waits for the download's timeout and then for the session's.
