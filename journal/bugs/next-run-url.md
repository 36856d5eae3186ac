# `announce-next-run` accepted a URL without a scheme

Found by an independent tester (a model).

Only targets with `://` were validated. Now every non-empty target is.

Test: `test_next_run_url_without_a_scheme_is_refused`.
