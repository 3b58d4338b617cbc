# The monthly report left out a suspended site

**Found by** an independent tester (a model). It said 0% loss where the truth was 50%.

**Cause.** The report added late rows to a query's sums. A suspended site's rows are in neither, and no question could learn of the suspension.

**Fix.** The catalog keeps the spans in which a query left sites out (`LeftOutSpan`), for as long as its results. An answer names those sites, and `left_out(query, site, ts)` picks their raw rows, which the report now adds. [Answers](../answers.md) has the options that lost.

**Test.** `CoverageTest.aSiteThatWindowsLeftOut…`, and the script of this name.

**Cost.** A new list in the stored catalog, of 500 spans at most for a version. Suspensions whose versions 0.5 had already forgotten are unknown.
