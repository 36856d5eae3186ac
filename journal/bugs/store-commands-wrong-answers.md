# `store recover` and `store status` gave wrong answers

**Found by** an independent tester (a model).

- `recover` named another store's disk as the newest, and its election never happened. It did not apply the filter that
  the election has. It now leaves that member out, and refuses on an empty member between two stores.
  Test: `test_forced_recovery_leaves_out_the_disk_of_another_store`.
- `status` reported 3 copies for 15 s after the store had stopped, because it checked only the age of `status.json`. The
  supervisor now holds a lock that ends with its process. The directory's own lock was not used, since a `status` that
  tested it could make a member's start fail. Test: `test_status_of_a_member_ends_with_its_supervisor`.

Neither fix has a cost.
