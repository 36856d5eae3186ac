# Patroni loses commits after an old disk

**Found by** the project's own test of the shipped configuration, which the manual nevertheless recommended for production.
Commit 3125ccf had also removed an order of restarts from a test, because the members diverged in it.

**Cause.** Patroni's list of synchronous standbys holds names, so a member keeps its rank with any disk.

**Attempt.** Stock Patroni has one hook that can refuse a leader, `pre_promote`. Before writing a rule for it, I tested the
strictest possible one, which refuses every promotion. It does not suffice: a paused primary that resumes can take a vacant
leader key without a promotion, and then confirms commits with a standby that has an old disk. With Patroni 4.1.6 that lost 114
confirmed commits in one of two runs. Closing it needs a patch of Patroni, as in [store-failover.md](../store-failover.md), and
[store-quorum.md](../store-quorum.md) has the losses that remained with those patches. A watchdog device was not tried. It is paused with
its virtual machine.

**Result.** Not fixed. The manual now recommends `splittune store`, and advises against Patroni.

**Tests.** Three expected failures in `tests/deploy/test_patroni_known_issues.py`: the promoted old disk (118 commits lost), the
resumed primary, and the order that 3125ccf avoided, in which the standby takes the key and commits do not resume.
