# Two members with the same damage serve until the third has compared its files

- **Found** by reading, and shown with the same zeroed block on two stopped members. A clone of a damaged primary is the likely source.
- **Cause:** A new primary admits clients after the first comparison that matches. Until the intact member's ends, this is [damage under a serving primary](zeroed-block-spreads.md#damage-under-a-serving-primary).
- **Failed attempt:** The new primary proposed no voter set while a reachable peer was about to compare. After a restart of all three, no voter then existed, so the intact member needed all three as its quorum, and lost it when both others were found damaged. Commits stopped for over a minute, and after the retry of the damaged data, a damaged member served after all. A fix must also let a member that fails a comparison keep its vote.
- **Open.** `test_two_members_with_the_same_damage_await_the_comparison_of_the_third` is expected to fail.
