# A standby with an incorrect checksum left a new primary without a quorum

- **Found by** an independent tester (a model), as a regression of [the check of checksums](bug-corrupt-standby-counts-as-copy.md). All three members restarted, one with a corrupt page and one empty or corrupt too. The intact one was elected, but confirmed no commit.
- **Cause:** The standby restarted as damaged, and a quorum of all three allows only one empty or damaged disk.
- **Fix:** Until the primary has its voter set, that standby clones without a restart, so it keeps its vote. A new clone that fails the check still counts as damaged, so clones do not repeat.
- **Test:** `test_standby_with_an_incorrect_checksum_keeps_the_quorum_of_a_new_primary`.
- **Cost:** Its old data is set aside as `*-outdated`, of which only two stay.
