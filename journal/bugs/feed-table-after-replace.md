# After a replacement, a regional feed switched later than its query, and its new table lacked rows

**Found by** an independent tester of replicas (a model), on real processes of 0.3.

**How it showed.** The feed began a window after its query, and its table had 34 entries for the query's 39, for good.

**Cause.** The feed was replaced by a later handover of its own, and its next version took its input and tables from that later end.

**Fix.** A replacement takes the feeds into its group, and a query and its feeds end at one window. A feed's next version has its query's input start and tables.
A feed whose change could not be confirmed stays out of the group, or one lost region would block every replacement. It follows when it can, with the same input and tables.

The first version of the fix left out a feed whose sites are all suspended, as 0.3 did. Such a feed runs on while its sites are sound, so it kept the old text until a resume. It now switches too.

**Tests.** `HandoverTest.aFeedSwitchesWithItsQueryAndStartsItsTableThere` and `aFeedThatMissedAReplacementTakesItsQuerysInputAndTables`. Both failed before the fix, and
`theFeedOfASuspendedRegionThatIsSoundSwitchesWithItsQuery` failed with its first version.

**Cost.** None known. A feed that can't be told of a replacement still gives the old text's windows until it follows.

**The tester's script** was run twice after the fix, on real processes, and passed.
