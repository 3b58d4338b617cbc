# `braid run` gave a waiting query none of the first late rows

**Found by** an independent tester (a model), by reading the code.

**How it showed.** With an allowed lateness L, a `LATEST` lacked the rows from before the span that arrived in its first L seconds.

**Cause.** Window W reads what arrived in W + L, so no window read those.

**Fix.** The first window does.

**Test.** `RunCommandTest.soDoesThatOfAQueryThatWaitsIfTheRowArrivedAsTheSpanBegan`.

**Cost.** None.
