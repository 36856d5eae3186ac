# Servers terminated `pg_dump` if the store's URL had an `application_name`

**Found by** an independent tester (a model), in the fix of [a paused client that blocked vacuum](paused-client-blocks-vacuum.md). A dump of
15 s failed with a closed connection.

**Cause.** A transaction with the servers' `application_name` that published no deadline was taken for one of an earlier release. The
documented backup uses the same URL, and so the same name.

**Fix.** If the URL sets the name, such a transaction is terminated only after a lock timeout, and only if it has written or holds an
advisory lock. A dump does neither.

**Cost.** With such a URL, a paused server of an earlier release can block vacuum until it resumes or is stopped.

**Test.** `test_servers_keep_a_dump_that_shares_their_application_name`.
