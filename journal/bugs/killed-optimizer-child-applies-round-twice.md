# A killed optimizer child made the leader apply a round twice

Found by a model as tester, who killed the child just before its reply. The round's step had the norm 9.44 instead of 5.94. That version was committed and exported, and `verify` passed, since it does not check the optimizer's arithmetic.

The child wrote its result over its arguments in the shared memory. Another child repeated the call with the same offsets, and so took the new weights and momentum as its input.

The result now follows the arguments, which no child changes. That costs one more copy of the vectors in touched pages. The shards' pass processes send their arguments through the socket, and have no such mistake.

Test: `test_parent_computes_the_same_weights_after_its_children_are_killed[--kill-before-reply]`.
