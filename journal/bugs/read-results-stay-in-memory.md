# A console that looked at large results of many queries ended its node

**Found by** an independent tester of the fix for [large results](large-results-end-consoles.md) (a model), on real processes. With results of 13 MB and a heap of 384 MiB, the node ran out of memory at about the 11th query.

**Cause.** A query's `EventEncoder` remembered the last window that it had sent, to reuse its header. That kept the rows too, outside every budget, for as long as the query lived.

**Fix.** It remembers the window's number.

**Test.** `EventEncoderTest.keepsNoRowsOfTheLastWindow`, which failed before.

**Cost.** None.

## All queries through one stream

With that fix, the tester's script passed, but with `--together` the node still ran out of memory.

**Cause.** `LargeWindows` let every newest window be read at once, and any window of a query that it had not yet seen to be large. One request for 45 queries loaded 45 results from disk together.

**Fix.** A feed says how much a read would load from disk. Reads of over 256 KiB go one at a time, and each only when its connection can send it.
Letting each connection have one read of any kind was rejected: a fetch from another node would then hold up its live windows.

**Tests.** `LargeWindowsTest.aClientOfManyQueriesLoadsALargeWindowOnlyOnceItHasSentTheLast` and `aLoadHoldsUpOnlyOtherLargeLoadsAndNotForLong`, which failed before. The script passed with `--together`, in one run.

**Cost.** Such reads no longer overlap on a node, so many consoles that replay large results may take longer. That was not measured. Windows in memory and smaller reads don't wait for them.

**Not tried.** Large windows that must be fetched from another node take no turns. History that has had to wait for room is still let in by an estimate of 4 MiB a read.
