# The tests that 0.7 changed, judged by someone who didn't change them

A second reader (a model), which wrote none of the code, read the changes from 7e0386d6 to ae56d5b9. It asked what each old test would have caught that the new one lets pass. It built and ran nothing,
so every judgement here is from reading. The authors changed some things after its first notes, and the tables say where. [Earlier releases](changed-tests.md) had the same review.

## Closing windows

[The lease](closing-by-lease.md) changed the promise about waits. The question was whether a sound probe is still held to no late row. It is, except in the first two rows.

| What changed | As strict about late rows? |
| --- | --- |
| `ChasedProbeTest.cutsThatEachTakeEightSendersLengthenItsWait` was deleted. | **No.** A probe that cuts keep from every node for 12 to 27 s was on time if each cut took eight senders. Now it is late. That follows from the lease, and takes more than one failure. The changelog now says so. |
| `AvailabilityTest.soIsOneThatIsCutOff…` has 1 to 3 cuts, where it had 4 to 7. | **No,** for the same reason. |
| `StalledProbeTest.andAfterHalfASecond` and `SaturatedSiteTest.norIfItAloneQueues…` are no longer expected to fail. | Stricter, but only because their sources declare nothing, and so have 10 s. One that declares 0 and stalls is late as before. `StalledProbeTest` now states all three leases. |
| `StalledProbeTest.itIsOnTimeWithinHalfAGrace`, and the sweeps of brief cuts in `AvailabilityTest`, were at first not changed. | Now yes. Their sources had come to have 10 s to spare, and each has since got one that declares 0. |
| In about 25 tests of waits, the probe now declares a time or sends heads-ups. | Yes. The assertions are the same, and the lease is shorter. No test has an undeclared slow clock in a rolling restart any more. |
| In `Faults`, `ProbeHabitsTest`, `OrdinaryDayTest` and `SaturatedSiteTest`, about half of the probes that declared now send heads-ups. | Yes. The seeds, the draws and `Promises` are unchanged. |
| Five bounds on waits grew, in `ClosingTest`, `FallingBehindTest` and `AvailabilityTest`. The largest went from 10 s to 25 s. | Yes. They are waits for probes that are dead or behind, and the manual has the new ones. |
| `ProbeHabitsTest` was not given longer faults. | Yes. Its faults last under 25 s, and the budget is 30 s. So it can't show that a probe which keeps going back to a failed node is now late after that. The changelog says so. |
| The simulator's `late-through-no-fault` | Yes, it is unchanged. Hedging probes now declare 0, which leaves the nodes less time. Only the new `SLOW_CLOCK` is excused. New draws change what each seed does. |
| `WaitCheck` | It judges only waits. It lost an allowance of 650 ms, and holds a probe that sent no heads-up to `grace`. It now allows the declared time with no fault, and lets that begin at a struck member's slow answer. |
| `ExportCheck` counts batches that were sent while it ran. | Yes. One that was never sent still fails it. |
| The lab's checks, and its scenarios' limits | Yes, they are unchanged. |
| The lab's churn spares probes that declare nothing. | **The workload is easier.** For deaths and drop-outs the new promise justifies that, and such probes still meet every fault with no late row allowed. At first they no longer joined either, which costs no wait, and that has been put back. `trios.yaml` is off the list of known failures through this, and not through a fix. `probes.yaml` still silences them by groups, and will probably miss its deadline. |
| `EverydayMovesTest` lost its allowance for seed 2, and a test of a probe that starts beside a frozen node is no longer expected to fail. | Stricter |
| `known-k7-silent-probe` was deleted, and `few-deaths-hold-a-shard` declares 100 ms. | Yes. The first one's wait is now the rule. |

## Other tests

| What changed | As strict? |
| --- | --- |
| `CrashNoteTest`, and `ChangeTest.aQueryThatEndedANodesProcess…`, went with the note of a dying node. | **No.** They also covered a query with no function that fills a node's heap. That regression has since been [ended](full-heap-suspects.md), and `FullHeapTest` covers it. |
| The views `paired`, `repeated` and `best` in the simulator, and three scripts, now have forms that late rows can pass. | **No.** New tables of the old forms are refused, but stored ones go on, and those tests no longer put them through faults. |
| `access/tenants.py` moved its quotas to a table that tenants may write. | Now yes. At first nearly all of its hostile changes still went to the other table, which refuses them whatever they hold. |
| The simulator's and the scripts' steps of a running node's clock were not changed. | They now test that the node ignores the step. The tests of single modules still reach the code behind it. |
| `ClientTest.noPositionPastRefusedRows…` and a step of `KafkaInputTest` went with the bookmark. | Yes, through `kafka-refused-batch-skips-records`, which CI doesn't run. |
| `AgentProcessTest.soDoesAFileOnStandardInput` wants a row, and not two. | Nearly. It still fails on a withdrawal, which is its subject. |
| The tests of fping's reports, and ten scripts, were deleted. | Yes. Reports are refused, and that is tested. |
| The other tests of functions inside a node were deleted. `FrailFunction` fails twice. | Yes. The mechanisms are gone, and the scripts now allow no node to die. |
| Tests of moves between tables, and of stand-in tables, expect 409 or 410. | Yes, by promises that the changelog lists. `TextCheck` and `DrawnReadersTest` are stricter. |
| `RetiredSiteTest` compares with the version that was made again. | Yes. The assertion is the same. |
| Tests of tenants that race for one key were deleted. | Yes. Such a change is refused, and the quotas' bounds are now exact. |
| `TenantNeighboursTest.aLargePartCrosses…` deletes until its kill has come, and `HeavySecondTest` sends one load. | Yes. The kill falls within a change again, and one window still gets 4 MB. |
| The sink's tests and two scripts expect it to wait at an emptied table. | Yes, by a promise that the changelog lists. |
| Tests of former plans and formats moved to `UpgradeTest`, `UpgradedTablesTest` and `ReleasedDataTest`. | Yes, but for `upgrade-takes-expiry-for-a-gap`, which now accepts the refusal that it was written against. The changelog lists that. |
| One-off questions were spelled for the new dialect. | Yes. `saving/shards.py` was missed at first, and used `//`. |
| The new `OneWriterTest` went from seed 0 to seed 1. | Yes, by its author's account: seed 0 missed a planted bug that 1 to 3 caught. |
| `outputs/topic-to-tables` wants every row saved once, and just those that were on time in PostgreSQL. | Yes, by a promise that the changelog lists. One row on time would satisfy it, though. |
| `SavingTest` expects a held-up hedge to be saved. | Yes. The rule moved to the senders, and is tested there. |

A search of the new and changed tests found none without an assertion.

## What cannot be promised

A case belongs in [that list](../docs/guarantees.md#what-cannot-be-promised) only with two histories that can't be told apart.

| Case | Are they given? | Do they hold? |
| --- | --- | --- |
| Snapshots with no witness | [Yes](high-water-marks.md#what-is-left) | Yes, if the senders have ended. One that restarts could keep its marks in its spool. The journal also names machines that go back with their memory, which the guarantees and the README now do too. |
| A site that boots with wrong clocks | [Yes](node-time.md) | Yes. A leap just after the boot looks like a time server that corrects a stopped clock. |
| A change with no version | [Yes](one-writer.md#a-client-that-sends-none) | Yes |
| A function that exits at only some nodes | [Yes](function-processes.md#mends) | Yes. But a gap is right enough for both, and 0.6 chose it. 0.7 chooses rows that can differ, if the function isn't deterministic. |
| A bit that is misread once | No | **No.** The engine gets other bytes. [Its own note](bugs/bit-misread-once.md) calls it open. |
| A stored `LATEST` over a `HAVING` | Only in the row itself | **No.** They hold once the input has expired, but the table drops late rows while that is kept too. |

The last two are open wrong answers. They have since left that list for the README's known issues.
The README had also lost three cases of late rows and four of waits, whose tests were still expected to fail. One of those tests now passes, and two lines cover the rest.

## What was read

- The changes to existing tests of `ingest`, with `HeadsUpTest`, `Probe` and `Promises`. The changes to the simulator's checks and probes, and to the lab.
- The changes to existing tests of `admin`, `cli`, `control`, `gateway`, `history`, `node`, `replica`, `results` and `sink`, and most of those of `simulator`, `sql`, `client` and `agent`.
- The changes to existing regression and audit scripts, to two campaigns, and to `.ci/run`, the README and the guarantees. The changelog, and the commit messages.
- All added lines were searched for anything that isn't about the project, and none was found.

Deleted test files were judged by their tests' names, and so were `FpingTest`, `FeedsTest`, `SiteNameTest`, `UpgradeTest` and `FunctionProcessesTest`. Not read were the other new tests and models, the planted bugs,
the other campaigns, most deleted leads, and the product's code. The manual was only searched for the names of deleted things. Scripts that nobody changed were only sampled for whether the new rules break them.
