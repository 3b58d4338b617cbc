# In an unsorted file, a session's end missed routes that were announced before it

**Found by** an independent tester of the clients and connectors (a model), with a `STATE` line before an announcement of a second earlier. The route was never withdrawn.

**Cause.** A session's withdrawals were worked out in the order of reading, and sorted afterwards.

**Fix.** The same as for [a stopped replay](replay-forgets-routes-it-never-withdrew.md). `--print` had the same mistake, so it now sorts a file of routes too.

**Test.** `FeedsTest.aSessionsEndInAnUnsortedFileWithdrawsWhatCameBeforeItInTime`.

**Cost.** `--print` holds up to 200,000 changes of a file of routes, and doesn't print those if a later line is bad.

**Rerun.** In the tester's script no route outlived its session.
