# A copy went to another place than its URL named

**Found by** a model's review of 72c04c1f. `backup` and `set-store` exited 0 after writing to the server in `AWS_ENDPOINT_URL_S3`, to a new directory
`Backup%20Disk`, to `./~`, or to `./s3:`. Options such as `?allow_http=true` ended in a Rust panic, and `AWS_ALLOW_HTTP` was ignored.

**Cause.** obstore ranks that variable above the option `endpoint`. Paths are literal. The options of obstore's HTTP client were passed as the store's.

**Fix.** A URL that conflicts with the variable is refused. So is a new directory whose path has `~` at its start, a `%` escape, or a scheme with one slash. The
commands print where they wrote. The client's options and variables reach the client. An Azure account is part of a store's name.

**Rejected.** Letting the URL win, or decoding paths. A deployment whose data is at the other place would then find an empty store. obstore 0.12.1 also
has no option that outranks the variable: `aws_endpoint_url_s3` is refused as unknown.

After a fork, obstore has no threads, which looked like an unresponsive bucket. The error now names the fork.

**Tests.** `test_location_that_would_become_another_directory_is_refused`, and the last three of `tests/objects/test_bucket.py`.
