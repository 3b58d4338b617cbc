# A cluster refused an `ASOF JOIN` with a fixed table's `valid_from`

**Found by** an independent tester (a model), on real processes.

**How it showed.** The documented query got 400.

**Cause.** The table's times counted as fixed times that ask for past rows.

**Fix.** They count as data in an `ASOF JOIN`, and in any table of several rows.

**Test.** `TimeBoundsTest.aClusterAcceptsAFixedTimeThatItsRowsCanHave`.

**Cost.** None.
