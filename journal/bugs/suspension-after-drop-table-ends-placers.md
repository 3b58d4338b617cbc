# Leaving a site out after `DROP TABLE` ended the placers

**Found by** an independent tester (a model), on real processes.

**How it showed.** A query waited for a dead site, and was replaced. Its table was dropped and the site suspended. Each placer exited on a `NullPointerException`.

**Cause.** The old version was issued again for its held windows, and looked its table up by name.

**Fix.** A version that is issued again takes its tables with a primary key from the original.

**Test.** `ScriptsTest.heldWindowsReadTheTableThatWasDroppedAfterThem`.

**Cost.** None.
