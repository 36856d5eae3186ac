# A standby with an incorrect checksum leaves a new primary without a quorum

- **Found by** an independent tester (a model), as a regression of [the check of checksums](corrupt-standby-counts-as-copy.md). All three members restarted, one with a corrupt page and one empty or corrupt too. The intact one was elected, but confirmed no commit, in 4 of 4 runs. A forced recovery resumed commits and lost none, in 2 of 2.
- **Also** with [a random page header](random-page-header-counts-as-copy.md) instead, in 2 of 2 runs of another tester.
- **Release 0.3.0** resumed commits after 5 s with one corrupt and one empty standby (one run), because it does not check a standby's pages.
- **Cause:** The standby restarts as damaged, and a quorum of all three allows only one empty or damaged disk.
- **Failed attempt:** That standby cloned without a restart, so it kept its vote. It also stayed a candidate, and [won every election](corrupt-cloning-standby-wins-every-election.md) if the primary failed during the clone. That was worse, so it is reverted.
- **After a minute** the standby tries its data again and [wins every election](corrupt-standby-forgets-its-damage.md). `recover` then refused in 2 of 3 runs. With that member stopped, it resumed commits and lost none, in one run.
- **Open.** The check of checksums stays, because without it a corrupt standby counts as a copy. `test_standby_with_an_incorrect_checksum_keeps_the_quorum_of_a_new_primary` is expected to fail.
