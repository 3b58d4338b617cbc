# An agent that restarted with an earlier clock overwrote its own spool

**Found by** an independent tester (a model). With the site cut off and the clock 20 s behind, 45 of 200 spooled rows were gone.

**Cause.** The writer took the last run's clock for wrong, and covered the same time again. Files were named by their times alone.

**Fix.** A run [goes on from the spool's end](../spool-files.md#new-names-alone-would-have-lost-the-rows-too) unless the site says that it is ahead. Each name has its run.

**Tests.** `SpoolTest.aRunWhoseClockIsFarBehindCoversNoTimeAgain` and `noRunReplacesAFileOfAnother`.
