# A query couldn't start in refilled raw history

**Found by** an independent tester (a model), on real processes.

**How it showed.** After two disk swaps, SQL found every row, but a replay said that its first windows were no longer kept.

**Cause.** A peer's file that straddled the start of the new keeper's log was cut by DuckDB. That dropped the notes, and used encodings that replays don't read.

**Fix.** `PieceCutter` cuts it with Braid's own reader and writer. A file that 0.5 has cut stays as it is, since its record of missing sources is gone: SQL reads it, and replays still can't.

**Test.** `ReplayTest.aFileThatWasCutOnItsWayFromAPeerIsReplayedLikeTheWhole`.

**Cost.** The cutting runs in the node, one row group at a time.
