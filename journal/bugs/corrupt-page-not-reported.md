# The status omitted a corrupt page that failed every clone

Found by `test_new_primary_with_a_corrupt_page_that_fails_every_clone_is_replaced`, on an overloaded machine.

A sole standby with a corrupt page was elected beside an empty member, resigned, and was elected again every 4 s. The status
showed only SSL errors of the clone.

PostgreSQL logs the page when it reads it, and the primary then resigns. `pg_basebackup` reports it only at the end of the clone,
and that report was the status's only source. So the cause appeared only if the rest of the clone took less time than the resignation.

The member with the page now reports it as its own last error, until its data is replaced or its server fails. The elections still
repeat until a member with intact data returns. There is no other cost.

`test_status_names_a_corrupt_page_whose_primary_resigns_before_the_clone_ends` fails without the fix.
