# A suspended site whose last node was removed stayed suspended for good

**Found by** a second independent tester of the operator's tools (a model). `status` exited with 1 from then on, and advised a command that failed.

**Cause.** The site left the topology, and stayed in the list of suspended ones.

**Fix.** Removing a node drops the suspension of any site that no longer exists.

**Test.** `MembersTest.aSiteThatIsRemovedIsNoLongerSuspended`.

**Cost.** None.

**Rerun.** The script that showed it passes on real processes.
