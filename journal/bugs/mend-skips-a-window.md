# A mend skipped a window, and a gap hid all earlier ones

**Found by** an independent tester of replicas (a model), as a lead from reading. Both parts were shown in the simulator.

**The skipped window.** A replica reports a window as given while it is still making it, since it can't be called back. If one final replica had failed and its slower twin had yet to, the stop ended the version after the failing window.
Nobody ever gave that window, and the mend began after it.

**Its fix.** If every console node is up and has run since before that window, their own reports settle whether it was given. They are held by then, so none takes it later.

**The hidden windows.** A stop while nodes are in doubt ends at the present, and so leaves a gap too. Once the query was mended, every window before the gap got 410, though all nodes had them.

**Their fix.** Only a reader that has come to the gap is told of it, with the first window after it as `oldest_window`.

**Tests.** `MendTest.aTwinThatIsSlowToFailCostsNoWindow` and `windowsThatAStopLeftOutTakeNoEarlierOnesAlong`, which failed before the fixes.

**Cost.** A window that was finished just as the stop began, and had reached no console node, now comes from the mend.

**What remains.** While a console node is down, a slow twin can still cost that one window.
