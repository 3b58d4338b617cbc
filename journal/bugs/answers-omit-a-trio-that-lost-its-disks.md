# After `accept-loss`, answers omitted that site in silence

**Found by** an independent tester (a model). Its export got 410, and SQL 200.

**Cause.** Without a retention, what should be there was taken from what the log had.

**Fix.** `PartMaker.owedBy` takes it from the catalog and the site's clock. A log that begins later is a gap, unless the catalog records an earlier, shorter retention.

**Test.** `CoverageTest.aLogThatWasLost…`, and the script of this name.

**Cost.** After such a loss, a question with no bound on `ts` is refused until that time has expired. **Left:** the catalog records a cut by `retention_size` as a shorter retention, so sites can still be summed over unequal spans then.
