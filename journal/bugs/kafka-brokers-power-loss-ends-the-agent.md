# A broker's power loss made the only agent say that another had taken over

**Found by** an independent tester (a model). The broker lost the end of its log of groups, soon after the agent had restarted.

**Cause.** The group went back to the last run's member, whose id this run took for a successor's.

**Fix.** Only [a greater epoch in the group's note](../covering-read-time.md#one-owner) shows a successor. A spool with a greater epoch than the group's makes up for the lost commits.

**Test.** `StartingPointTest.onlyALaterRunReplacesAnAgent` and `aSpoolMakesUpForALostTakeOver`, and the script.
