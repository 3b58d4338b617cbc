# A node in two trios dropped its own site's batches at half of `retention_size`

**Found by** an independent tester of ingest (a model), on real processes of 0.3. A small site borrowed two nodes and sent nothing. With logs of 13.3 MB and a limit of 20 MB,
those nodes answered 410 for batches that were 69 s old.

**Cause.** Each of a node's trios got an equal share of the limit, whatever it used.

**Fix.** The limit and its warnings go by the sum of the node's logs, and the oldest segments of any of them go first.

**Test.** `RoomTest.aNodesLogsShareItsSizeLimitByWhatTheyUse`, which failed before the fix.

**Cost.** None.

**The script** passes now: the batches were kept.
