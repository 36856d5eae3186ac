# `admin finish` after the last planned step refused the last phone updates

An independent tester (a model) suspected this from the code, and a test on the ledger confirmed it. If the phones had no planned tokens left, the run
drained at once. A phone that had just saved its last step, or was waiting out an outage, then got `run_closed` for its summed gradient.

Such a run now drains at once only if every step has its phone update. Otherwise it waits like any finishing run.
`test_run_without_planned_tokens_left_awaits_its_last_phone_update` shows it.

If an update never comes, as in a data-rich run, the run seals 15 s later, or up to 5 minutes after an outage. A new phone can train in that time,
within the cool-down's 5%.
