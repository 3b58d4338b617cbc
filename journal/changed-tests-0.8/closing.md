# Tests changed with the declared span

| Test | Change | Why |
| --- | --- | --- |
| `Probe` and `TestSite`, in ingest | A probe declares its steady span. A batch that a test sends by hand declares 250 ms, and `StalledProbeTest`'s 1,000. | The site used to guess those spans. With them declared, every bound stays as it was. `ClosingContractTest` has sources that declare none. |
| `ProbeHabitsTest.besideADeadNodeAnOddProbeHoldsWindowsOnlyUntilItsHabitShows` | It looks from 60 s on, and not 20. The bound of 520 ms is the same. | It asserted the guess that two long batches make a habit, which made probes late beside a slow disk. A source that sends every 6 s now uses up its 30 s first. That is a cost. |
| `ProbeHabitsTest.sourcesThatAreLateByHabitAreNamedWithTheirCure` | The unsteady probe starts after 60 s. | For the same reason, the seldom probe holds windows at first, so the unsteady one was never given up on. |
| The simulator's `WaitCheck` | A lease starts no sooner than half a grace before the declared span ends. Sources with heads-ups declare a span, and the others none. | That is the new rule. Nothing changes for those that declare 250 ms. |
| `ClientTest.aSenderDeclaresItsFailoverTimeAndMovesToTheTrioThatAReceiptNames` | It looks only at POSTs. | On a busy machine the sender got enough receipts to try a WebSocket, whose handshake has no failover time. It failed once for that. |
