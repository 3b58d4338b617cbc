# A name whose query was to start in the future could not be used until then

**Found by** an independent tester of replicas (a model), on real processes of 0.3.

**How it showed.** A query was created with `from` 50 minutes ahead, dropped, and created again with no `from`. It started 50 minutes ahead.

**Cause.** A new query starts after the end of the dropped one, so that consoles don't read the two as one. That end lay in the future. Regional feeds waited in the same way.

**Fix.** The new query steps only past versions that had begun by its own first window, and a feed waits only for one that has begun.

**Test.** `HandoverTest.aNameWhoseQueryWasToStartLaterCanBeUsedNow`, which failed before the fix.

**Cost.** None known.

**The tester's script** was run once after the fix, on real processes, and passed.
