# An `ASOF JOIN` paired a late row with one from its future

**Found by** an independent tester (a model), on real processes.

**How it showed.** A `LATEST` said that a ping was sent under a route that came 2 s after it.

**Cause.** The right stream's table was looked up by the keys alone, since it has only older rows than any that is on time.

**Fix.** Below a `LATEST`, the table's row must pass the comparison of times too. A right row that came late as well counts only if the table has no newer one, since that may have replaced a nearer. Otherwise the late row has no partner.

**Test.** `LateRowsTest.anAsOfJoinGivesALateRowItsNearestPartnerOrNone`.

**Cost.** Two comparisons a row, only below a `LATEST`. [A table that 0.5 began](../amended-plans.md) is filled as before, until its readers are dropped.
