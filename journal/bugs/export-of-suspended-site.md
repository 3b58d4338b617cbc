# `braid run` counted the rows of a site that the cluster had left out

**Found by** an independent tester of the connectors (a model), from another tester's lead. After a suspension of ten seconds, ten windows of `braid run` over the export differed from the cluster's, and neither tool said why.

**Cause.** An export knew only each batch's late windows. A suspension belongs to a query's version, which the export never looked at.

**Fix.** A stream's page lists the versions that left sites out, `braid export` writes them into the file, and `braid run` follows them. Our first idea was to mark those windows as late in each batch.
That is wrong twice: each query follows a suspension from its own window, and a window without a site lacks that site's history too, while later windows have all of it again.
So `braid run` runs a query once for each set of sites, and prints each window from the run that fits. The marks stand on the first line of each piece, not on a line of their own, so that every line is still a batch.

**Test.** `RunCommandTest.aSiteCountsInNoWindowThatTheClusterGaveWithoutItButInLaterOnesHistory` and `ExportCommandTest.theFileSaysWhichQueriesLeftTheSiteOut` failed before. `OperationsTest` checks the page.

**Cost.** Over a span with a suspension, `braid run` does its work twice.

**Rerun.** The script holds.
