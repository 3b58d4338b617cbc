# Two replicas that started at one node stopped a sound query

**Found by** an independent tester (a model), on real processes.

**How it showed.** Of 60 queries with a `LATEST` over a subquery on a stream, 5 and then 16 were stopped as they started, by a `ConcurrentModificationException`.

**Cause.** A node's workers share a compiled query, and with it one `LatePaths`. That decoded a stage's program on demand, into a plain `HashMap`.

**Fix.** The map is concurrent. The rest of what a compiled query shares is made under its lock, and never changes.

**Test.** `ConcurrentStartTest` has four threads start a fresh query's stages at once, 100 times. It failed before with the same exception.

**Cost.** None.
