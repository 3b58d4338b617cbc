# Unreleased work could not read 0.5's raw history

**Found by** a developer, by reading. No released build had the bug.

**Cause.** Files had gained a column for other fields while 0.5 still counted as unreleased. Questions and replays both expected it.

**Fix.** New files have `v1` in their names, and readers go by that. The column is now `braid_other_fields`, so that a stream's own `other_fields` keeps its name.

**Test.** `CoverageTest.rawRowsThatRelease05Wrote…`, with a file that 0.5 wrote.

**Cost.** None.
