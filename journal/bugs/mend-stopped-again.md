# A query that was mended within seconds of its stop was stopped again

**Found by** an independent tester of replicas (a model), on real processes of 0.3.

**How it showed.** A mended query with no join was stopped because "a join pairs over 100000000 rows in one window".

**Cause.** A stopped version keeps its replicas for 5 s, and they go on reporting its failure. It still counted as part of the name's chain, so the whole chain was stopped again.

**Fix.** `ClusterState.chain` ends at a stopped version, and a failure stops only its own version ([replacement-erased](replacement-erased.md)).

**Test.** `HandoverTest.aQueryThatIsMendedAtOnceIsNotStoppedAgain`, which failed before the fix.

**Cost.** None known.

**The tester's script** was run once after the fix, on real processes, and passed.
