# A time in the year 294,267 stopped a typed sink

**Found by** an independent tester (a model). It exited.

**Cause.** The interval from 1970 overflowed.

**Fix.** It counts from 2000, as PostgreSQL does.

**Test.** `SinkTest.assertTypedColumnsKeepEveryValueAndFollowTheQuery` has the last millisecond.

**Cost.** None.
