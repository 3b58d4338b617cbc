# A second reading of the changed tests

By reading 583111f9 against bbbe6903. None of these tests was run.

No assertion about lost or wrong rows was eased. **Seven changes check less than before**, and are in bold. The lists disclose all seven, with true reasons as far as reading shows. Three give more room than their reasons need: the first of `ProbeHabitsTest`, the timing from the last receipt, and `ArrivalWatch`.

## Closing

| Test | The old one | The new one |
| --- | --- | --- |
| `Probe`, `TestSite`, `StalledProbeTest` | Right, for the guessed span | **Narrower.** The bounds are the same, but the probes now declare a span, so the old tests no longer show what 0.7's senders get. They missed the brief-outage bug for that reason. `ClosingContractTest` and `DrawnContractsTest` make up part of it. |
| `besideADeadNodeAnOddProbe…` | Right, for a replaced rule | **Eased,** from 20 to 60 s, for a real cost. The journal says about 40 s, so 20 s more could go unnoticed. It should start near 45 s. |
| `sourcesThatAreLateByHabit…` | The same | **Eased a little.** The assertions are the same, but the unsteady probe, and another's silence of 20 s, now come after the first minute. The list mentions only the first. |
| `WaitCheck`, the lease's start | A replaced rule | It matches the new rule. Two of its three manners get up to 750 ms more, which is the rule's cost. |
| `WaitCheck` and `AftermathCheck`, the last receipt | Wrong: they left out that progress renews a lease | **Eased beyond the reason.** They go by when the product answered, so a node that sits on a dead probe's request lengthens its own allowance, with no cap. `advancedMillis` also counts receipts that say late, though such a backlog must hold no window. Cap it, and skip late receipts. |
| `ArrivalWatch` | Wrong: it stopped looking too soon | **Looser than needed.** A batch with rows must still arrive, once. But the limit now comes from the product's own clock, with no bound, even in runs with no wrong clock. Cap it by the skew that was injected. |
| `Promises` | A replaced rule | As strict for rows. **Nothing is checked here of an empty late batch's arrival:** an export may give any window for it. It could at least demand one after its late windows. |
| `ClientTest.aSenderDeclares…` | Wrong: it took a handshake for a batch | As strict for every POST |

`ResultCheck` also changed, and the list lacks it. It leaves empty batches out of its arrivals, which is harmless.

## Readers

| Test | The old one | The new one |
| --- | --- | --- |
| `RetiredSiteTest` | Asserted a bug: silence was taken for retirement | Stricter. It checks the refusal and its advice too. |
| The two scripts under `sites/` | Relied on that bug | The same verdicts, after the manual's last step. The changelog tells operators of it. |
| `logsThatFillRefuseBatches…` | Right, for replaced behaviour | The checks of rows are the same. **The look for `input-held` moved for all four cases,** so nothing asserts it after a return begins. It matters most in the two where the returning site is itself full; keep the later look there if it still holds. |
| `aForcedSuspensionMakesRoomAnd…` | Replaced behaviour | The same assertions. The test that took over the resume checks only that room is made, and not what is lost or marked `partial`. |
| `SiteRemovalTest` | Allowed an unsafe removal | Stricter |
| `Layer` | Not wrong | Wider. Recorded `--stacked` seeds now draw other stacks, so they no longer reproduce their finds. |

## Exports

| Test | The old one | The new one |
| --- | --- | --- |
| `RunCommandTest` | Asserted the bug | Stricter, and it keeps its cases that must not be partial |
| `theFileSaysWhichQueriesTables…` | A replaced format | As strict. Which tables a file can fill is now tested in `RunOverExportsTest`, both ways. |
| The two that wanted a file that is not empty | Would have asserted nothing | Stricter |

## The two pairs of histories

**N18: the site can't tell them apart.** Dropped packets and a loss of power both give silence on open connections, and asking the probe would get no answer in either. A cut of 3 s outlasts the deadline, so no rule serves both.
That proves it only for cuts longer than the deadline allows. The shipped probe is given up on after 0.5 s, so rows lost to a cut of 0.5 to about 1.5 s are a choice, made for a faster window after a death.

**N26: nor can it here,** if the cut link carries only the probe. But the second history is N18's first: one probe's own path is cut. With four probes Braid gives those rows up after 0.5 s, and with one it holds every global result for five minutes.
So "must lose no row" is the rule of half, which the interface states, and no necessity. The entry should call it a choice. Also, the script's probe stops sending and loses no power, as the journal half says. Closed connections remain untried evidence for a process's death.

Both scripts are rightly still listed as open.

## Saving and the senders

Two independent testers (models) read those lists. They found each change as strict or stricter, but for these:

- `FencingTest` has the same assertions in a narrower scenario. No test now has the fenced member return within one boot.
- `alsoIfASavedBatchIsBackInTheSpool` passes on one success in five tries.
- `whoeverCompletesAParcelEachRowCountsOnce` no longer has keyed rows, and the test of order no longer holds rows to the order of `ts`.
