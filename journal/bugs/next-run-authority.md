# `init --after` reverted a change of authority

Found by an independent tester (a model).

It decided by the existence of the authority key. It now checks that this key signed the certificate in use.

Test: `test_next_run_keeps_a_changed_authority`.
