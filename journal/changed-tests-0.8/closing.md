# Tests changed with the declared span

| Test | Change | Why |
| --- | --- | --- |
| `Probe` and `TestSite`, in ingest | A probe declares its steady span. A batch that a test sends by hand declares 250 ms, and `StalledProbeTest`'s 1,000. | The site used to guess those spans. With them declared, every bound stays as it was. `ClosingContractTest` has sources that declare none. |
| `ProbeHabitsTest.besideADeadNodeAnOddProbeHoldsWindowsOnlyUntilItsHabitShows` | It looks from 60 s on, and not 20. The bound of 520 ms is the same. | It asserted the guess that two long batches make a habit, which made probes late beside a slow disk. A source that sends every 6 s now uses up its 30 s first. That is a cost. |
| `ProbeHabitsTest.sourcesThatAreLateByHabitAreNamedWithTheirCure` | The unsteady probe starts after 60 s. | For the same reason, the seldom probe holds windows at first, so the unsteady one was never given up on. |
| The simulator's `WaitCheck` | A lease starts no sooner than half a grace before the declared span ends. Sources with heads-ups declare a span, and the others none. | That is the new rule. Nothing changes for those that declare 250 ms. |
| `ClientTest.aSenderDeclaresItsFailoverTimeAndMovesToTheTrioThatAReceiptNames` | It looks only at POSTs. | On a busy machine the sender got enough receipts to try a WebSocket, whose handshake has no failover time. It failed once for that. |
| `Promises`, in ingest | A delayed window may hold an empty late batch, and an export may say when one arrived. | Such a batch now arrives if a seal names its source. Batches with rows are checked as before. |
| The simulator's `ArrivalWatch` | A receipt's window goes by the site's clock. It also notes when empty batches arrive, for `MissingSourcesCheck`. | Seed 91400281 failed although its batch arrived. [The journal](../closing-by-contract.md#three-seeds-of-the-simulator) has all three traces. |
| The simulator's `WaitCheck` and `AftermathCheck` | A wait is timed from the silent probe's last receipt, if that came after the window's end. | Seeds 91400640 and 91401064. A batch that gets a source further starts its lease again, which both checks left out. |
