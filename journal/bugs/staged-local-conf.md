# A misspelled `local.conf` stopped all three members

**Found by** an independent tester (a model). The file was copied to all running members, and one standby was restarted.
Ten seconds later no server ran.

**Cause.** The configuration included the live file. PostgreSQL rejects a whole reload for one unknown setting, so the
change of role never took effect, and the watchdog killed each server, which then could not start.

**Fix.** The server includes a copy, `local.conf.active`. The supervisor renews it when the member starts, and after a
server has failed to start, so that a correction needs no restart. No cost.

**Test.** `test_running_members_ignore_a_staged_local_conf`.
