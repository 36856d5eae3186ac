# An upgraded private run had a quarter of its `round_count`

This describes release 0.4.0. A private run now needs a plan, and has [a limit on its rounds](../private-round-limit.md).

An independent tester (a model) resumed a private run of 0.3.0: 9 and 11 rounds of 40, and a perplexity of 147 instead of 139 to 141.

The fix in [bug-private-round-count.md](private-round-count.md) sizes rounds from all of `planned_token_count`. But an older
manifest's hint also counts tokens past `max_phone_token_count`, and a manifest cannot be edited.

New manifests have `use_planned_token_count`. A private run without it keeps its release's rule, and so do runs `--after` it
until the operator sets it. The cost is that they also keep too many rounds with gradual arrivals. Ignoring the old hint was
rejected, since early rounds would be up to half as large as before.

Test: `test_private_run_of_release_0_3_0_keeps_its_round_size`.
