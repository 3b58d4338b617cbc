# A dropped query's end moved back, before windows that consoles had just been given

**Found by** the simulator, as `invented-window` in seed 233 of CI's range on 1baaf748, and by an independent reviewer of the tests (a model) on a later commit. It has not been shown on real processes.
Consoles got windows 615 to 631, and under a second later the catalog said that the query ended before 615. The rows were right, but a console that came later would never get them.

**Cause.** [Our fix](dropped-query-never-ends.md) for a dropped query that waits for a suspended site moved the end by the console nodes' last reports. The site returned between those reports and the change.

**Fix.** The version is first held at that window, as for any other change of an end. Once every console node that reports has the hold, it ends at the furthest of them.
A console node that is itself cut off can still pass the end, with right rows.

**Test.** `TableCustodyTest.itsEndIsNotMovedBeforeWindowsThatTheSiteGivesJustThen`. Its first form healed the cut at over a hundred moments and never failed, since a change took only milliseconds there.
With syncs of 400 ms, three of its five moments failed before the fix. Seed 233 passes on 1baaf748 with the fix alone.

**Cost.** One more version of the catalog for such a drop.
