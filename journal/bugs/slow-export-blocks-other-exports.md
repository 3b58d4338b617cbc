# One slow download stopped every other sizeable export at its node

**Found by** an independent tester of this round's fixes (a model). While one client read a batch of 245,000 rows at 100 kB/s, an export of 20,000 got no byte in 70 s. 0.3 did the same.

**Cause.** A line that was larger than the whole budget held it alone.

**Fix.** Lines of over 4 MiB of rows have a budget of their own.

**What is left.** Exports of such huge batches still wait for each other, for as long as the first one's reader takes.

**Test.** `BatchesTest.aSlowReaderOfAHugeBatchHoldsUpNoOrdinaryExport`, written with the fix.
A reviewer (a model) later gave all lines one budget again, and the test failed for the right reason: the ordinary export timed out after a minute.

**Cost.** Exports may hold 16 MiB more.

**Rerun.** The script that showed it passes on real processes.
