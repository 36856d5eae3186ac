# A new run gave phones an authority that had been removed

Found by a model as tester. The authority was changed in one run's directory. `init --after` another directory exited 0, and wrote an `enrolment.json` with only the removed authority.

Each directory has its own `authority.pem`, and the store recorded only secrets. `init` and `update-enrolment` now record their directory's authorities there, and which ones it has removed or added since.
`init` refuses a directory with a removed one. So do `update-enrolment` and `rotate enrolment-secret`, which the first fix had missed. The cost is that `update-enrolment` needs the store.

Recording only the newest list lost: an `update-enrolment` in an outdated directory, say for a new shard, would have replaced it. A removal under an earlier release is not recorded.

Test: `test_no_run_is_created_from_a_directory_with_a_removed_authority`.
