# Two tenants' sinks with one `--table` took each other's windows for their own

**Found by** an independent tester (a model), by reading. The manual forbids the shared table, and says that one sink gives up.

**Cause.** A sink that found its window written took the writer for its twin, and never looked at the rows.

**Fix.** It compares them, in the query's own table too, and gives up if they differ. A sink that was first pays nothing. Two that never run at the same time still can't tell.

**Test.** `SinkTest.assertSinksThatShareATableGoOnOnlyWithEqualRows`.
