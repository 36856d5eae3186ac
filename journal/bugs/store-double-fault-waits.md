# The store waits after some double faults

**Found by** the state-machine test and the first independent checks. If the primary and a standby fail together, and only the
standby restarts, two intact disks have every commit but elect nobody.

**Why it stays.** The two running members cannot tell this from another history: the third member was cut off, the primary and the
restarted standby confirmed more commits, and that standby returned with an old disk. Their disks and states are equal in
both, which `test_double_fault_with_an_intact_disk_looks_like_one_with_an_old_disk` asserts. So any rule that elects in the first
history loses commits in the second. The rule that counts restarted members was tried, and loses commits in the model
(`count_restarted_voters`). Only a record outside the three disks could separate the two. `store recover` is the operator's way out.

**Test.** The expected failure `test_commits_resume_with_two_intact_disks_after_a_double_fault`.
