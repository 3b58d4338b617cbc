# With one of two sites lost and suspended, a checkpointed table kept every log from expiring

**Found by** an independent tester of this round's fixes (a model), on real processes.

**Cause.** Twins could not share a site, so the dead replica got no successor. No input is let go while a replica of such a table doesn't report.

**Fix.** That of [one-site-left-keeps-one-replica](one-site-left-keeps-one-replica.md), which replaces the dead replica. Nothing more was changed. By reading, input is still held if no node at all can take the replica.

**Test.** `SiteRemovalTest.twinsShareTheOnlySiteThatIsLeftUntilTheOtherIsBack`, for the replacement. The tester's script was run once after that fix, on real processes, and passed.
