# The old store acknowledged steps after a move

Found by an independent tester (a model).

Nothing marked the run in the old store. Its state there now gets the prefix `moved:`, on which transactions fail as unavailable.

Test: `test_move_closes_only_the_old_store_and_can_be_repeated`.
