# `braid run` counted rows twice when two exports overlapped, and once when different one-offs were cut to look alike

**Found by** two independent testers of the clients (models). The first saw 15 rows for 10 at the edges of an overlap, and guessed at the reverse; the second showed it, as `export-merges-one-offs`, with `--only`.

**Cause.** `braid export` cuts batches down to its span and filters, and `braid run` knew a batch by its contents.

**Fix.** Each line names the whole batch that it was cut from. `braid run` counts each of a batch's rows once, over all the parts that it is given. Counting a batch once for each window, as the report proposed, would have lost rows
when two files have different filters. The name is the one that `braid run` gives a whole batch, so a node's own export can be mixed in.

**Test.** `ExportTest.aBacklogIsExportedOnceAndCountsOnlyIfLateRowsAreAskedFor` joins three overlapping files, and exports alike one-offs. We didn't run it on the old code; the two scripts show the failure there.

**Cost.** `braid export` parses and sorts each batch, and a line is 45 bytes longer. Files written by 0.3 are read as before.

**Rerun.** The script that showed it passes on real processes.
