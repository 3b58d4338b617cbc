# After a cluster went from five sites to four, no catalog member was replaced again

**Found by** a second independent tester of the operator's tools (a model), on 0.3.

**Cause.** The cluster wanted three members and had five. Taking one out left four, and the placer refused both a smaller set and an even one.

**Fix.** It had been mended an hour earlier, unknowingly, with [the seats of dead members](majority-up-but-no-placer.md): a silent member now always loses its seat, and a set may be even.

**Test.** `MembersTest.everyOtherMemberCanRestartAfterALoss` shrinks sets to even sizes. No test removes a site first.

**Cost.** None of its own.

**Rerun.** The script that showed it passes on real processes.
