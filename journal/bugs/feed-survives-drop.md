# A regional feed kept its table through a drop, if the query was created again at once

**Found by** an independent tester of replicas (a model), on real processes of 0.3.

**How it showed.** After `DELETE` and the same `CREATE QUERY`, the query's table had 0 entries and its feed's all 100 of the dropped one, for good.

**Cause.** A drop didn't touch the feeds. The placer dropped one only if its tick found no open query of that name, and otherwise compared only plans.

**Fix.** A drop holds the feeds in the same catalog change. Each then ends by itself, so that a lost region's feed holds up no other. The placer also compares a feed's input start and
tables with its query's, and replaces it if they differ. That mends a feed that was in another change at the drop, and stale feeds in stored catalogs.

**Test.** `HandoverTest.aFeedGoesWithItsQueryThoughTheNameIsUsedAgainAtOnce`, at ten phases of the placer's tick. It failed before the fix.

**Cost.** None known.

**The tester's script** was run once after the fix, on real processes, and passed.
