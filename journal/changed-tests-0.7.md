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

## The second half

Another second reader (a model) read the changes from a8312d63 to d0e2ae5e, with the same question. It too built and ran nothing. Two tests were weaker at first, and 9c6c194b mended both.

| What changed | As strict? |
| --- | --- |
| The rig's `ask` takes an answer with `ends_at` for a refusal. | Now yes. At first `report-lacks-waiting-windows` used it, and so would have passed a short answer with a remark, where the manual promises a whole one or none. It now asks by itself. |
| `DividedStageTest.sumsThatCancelOut…` has a projection. | Now yes. A plain aggregate takes the shared scan, and at first no test compared that one's strain divided and whole. `soDoTheyInASharedScan` does. |
| `campaigns/snapshots.py` begins an episode only once the agent has receipts. | **The workload is easier,** and was changed after three episodes lost batches in silence. The promise needs a witness, which justifies it. But only [one of the three](high-water-marks.md#stubs-the-last-moments-and-machines-that-keep-their-memory) was shown to have had none. Every snapshot is now taken at the same point of a second. The case `brief` is new. |
| `probes.yaml` has no probes that declare nothing. | It is off the list of known failures through this, and not through a fix. The lease justifies it, and `probes-undeclared.yaml` keeps the old workload, with 11 s for the windows that those hold. |
| `held-agents-behind-nginx` writes rows only once its agents are awaited. | Yes. The freeze and the limits are the same, and the agent's 5 s are in the manual. That this was why it once failed is not proved. |
| `KeepingTest` answers a question up to the present with `ends_at`, and its node is 5 s behind where it was 1 s. | Yes, by a promise that the changelog lists. It has four refused questions where it had one. |
| `TablesBehindVerdictsTest` and `upgrade-under-load.py` expect a table that late rows can't reach to be refused or stopped. | Yes, by a promise that the changelog lists, so the old forms need no faults any more. Neither replaces the stopped query, which is the upgrade's step. |
| `DeadlinesTest.norDoesOneFrozenNodeAtEverySite` is no longer expected to fail, and spares the query with a table. | Stricter, on all 27 choices. That query has a test of its own, which is expected to fail. It tries only 9, so it needs all 27 again once it passes. |
| `TenantNeighboursTest.norAScript…` has 32 turns, where it had 8. | Stricter. Every turn must pass, and it is still expected to fail. |
| `PacingTest.spreadsAStageOverALargeNodesCores…` was deleted. | Yes, by a promise that the changelog lists. `OverloadTest` holds a declared peak to no late window through a crash. |
| `PlacementTest` and `LargeNodesTest` give demands in place of weights. | Yes. The assertions are the same. The split that finds too little room now has lighter loads, and a rival in its own region. |
| `OperationsTest`, `PledgeTest`, and the rigs of `control` and `results` look at epochs, and not at versions. | Yes. The bounds are the same, and each window is held against its own epoch's sites. No test of suspensions was deleted. |
| The simulator's `ResultCheck` runs its reference once for each epoch. | Yes. It takes the sites from the catalog, as it did for versions, and the epochs leave no window out. |
| The lab's `ReceiptCheck` wants no missing source for a death at a site that the window leaves out. | Yes. `AnswerCheck` still fails a window that leaves out a site which the scenario doesn't allow. |
| `saving/shards.py` and the rig flood harder, and wait for buckets to move. | Yes. Shards now stand empty at first, so the old wait would have tested nothing. |
| `LaneCoderTest` lost its test of relative lanes. | Yes. That coding is gone, and the other property takes the new one. |
| `KafkaInputTest` checks old times only in the rows that came as JSON. | Yes. Those are all the rows that it had, and the Avro rows must be saved once too. |
| `TestLoop.schedule` does nothing, where it threw. | Yes, for the one timer that reaches it. But `WorkerTest` can't see that timer end a query's time at work. |
| `HeadsUpTest` and its campaign allow 5 s, and not 5.5. The closing model's `misleads` looks both ways. A test of `ClosingAcrossRestartsTest` is no longer expected to fail. | Stricter |
| `.ci/run` tests the simulator in a copy of the tree. | Yes. One pattern includes there and excludes here, so each class runs in one of the two, and the script waits for both. The lint still covers every module. |
| `RoutineOutageTest`'s storms went from 10 sites to 7, on the same seeds. | It is another workload, in a test that is new in 0.7. Some regions now have one site, and so go whole. [Its journal](routine-outages.md#what-stays-flat) has 160 storms that passed at 10. |
| `come-and-go.yaml` has 20,000 rows a second, and not 30,000. | It had no faults before, so nothing was eased. |
| Two planted bugs were moved to the new code. | Yes, they are the same bugs. |

No new test lacks an assertion. Most of `EpochTest`'s are in its rig.

| New case in the guarantees | Do its two histories hold? |
| --- | --- |
| No request reaches a node for a whole lease | Yes |
| One node is cut off from the source, and the other is paused or answers nobody | Now yes. It first said "overloaded". But a busy node has the request, and the promise above that table holds "however busy the nodes are". |
| Snapshots with no witness | Yes. Its wording is narrower than before, since a spool now keeps marks. |

Two silent losses have no such histories, and so are known issues. Machines can go back with their memory while no sender echoes marks, though the placer has heard of later seals. And a member can crash between hearing a stub and looking it up.
The README lacked both, and now has them.

**[A second loss](routine-outages.md#a-second-loss)** lets a query go on without a node that has been out of touch since before the window's epoch was decided. From reading `Cutovers.isFencedOff` and `Timeline.hidesFrom`, the argument holds.
Such a node has an older token, and the fence stops that at the epoch's first window. Its last touch is dated by the latest time that it may be, which errs towards doubt.
It assumes that a node which learns of the epoch and subscribes is also heard by the placer or its trios, however briefly it is back. The minute's rule assumes that too, but a site that flaps now relies on it within seconds.
That assumption was false, and [has been mended](after-a-loss.md). `left-out-sites.py pairs` now aims at it, but no model or planted bug does.

The added lines were searched for anything that isn't about the project. One benchmark's page compiled into a temporary directory by its path, and two entries cited "a trial user" without saying that it was a model. Those have been changed.
All changes to existing tests, rigs, scenarios and checks were read. New tests were mostly judged by their assertions. The planted bugs that are new, the benchmarks and nearly all of the product's code were not read.

## Two tests that the whole suite failed

Another reader (a model) judged these, also by reading.

| What changed | As strict? |
| --- | --- |
| `OverloadTest.aSliceThatIsPausedOnBoth…` waits for a move to end before it kills the slice's two replicas. | About the fault, yes. It now lets a third replica pass for 30 s before. The test also failed in 2 of 8 other seeds at 856d7dc1, where a move for a gain took the paused replica to a tiny heap. That is not mended. |
| `RestoreTest.queriesPastTheLimit…` follows the limit of 500. | Yes, and it now pins the limit. |

## The last changes

A second reader (a model) read the changes from 504fb71c to 730cc892. It too built and ran nothing. One check was eased at first, and 691ee30d mended it.

| What changed | As strict? |
| --- | --- |
| `rig/mixed.py` reads `left_out_sites` in place of two fields that are gone. | Now yes, though of several named sites only one must have kept its rows. At first a partial table that had lost all of a returned site's rows passed, and a region that was out had only an upper bound. |
| `changes.py`, `ledger.py`, `panes.py` and `left-out-sites.py` skip a table over sums while a site is named. | By [the changed promise](sums-in-outages.md). But all except `panes.py` skip the other sites' rows too, `ledger.py` its comparison of consoles, and `changes.py` a partial window's missing sources. The new `kept_sums` and the simulator judge such windows' rows. |
| `kept_sums` excuses a named site once a partial window has named it, in runs with an outage that outlasts the retention. | Stricter for the other sites, whose rows it skipped in partial windows. The excuse also covered that site's later outages, and has since been deleted. |
| `used-upgrade.py` accepts a left-out site's earlier rows. | By that promise. They must be exactly its rows up to some window. It now excuses any partial window that names a site. |
| `cuts.py` takes a partial window for recovered, and two regression scripts ask the query's page whether a site counts. | Yes. The event no longer tells a site that is out from one whose rows are lacking. |
| Tests of suspensions that were refused without force were deleted or rewritten, in `TableTest`, `TableCustodyTest`, `SiteRepairTest` and `NewSiteInSuspendedRegionTest`. | By that promise. They now want exact numbers of keys. `aResumeEndsTheForce…` moved to `SiteRemovalTest`, where it looks only at the catalog. |
| `LateResumeTest`, `LostShareTest`, `SinkTest` and `cut-off-region-loses-rows` read other fields. | Yes. `OwedRowsTest` has since come to fill another region's log during an unforced outage. |
| `TableCustodyTest.aTableThatIsPausedAndCanBeSplit…` wants both replicas to have failed, and then to have moved. | Yes. It no longer sees the query marked as paused, but it now checks the move that it is named for. |
| `OverloadTest`, the other tests of the simulator, and those that moved to `api` have new names of classes. | Yes. No limit or seed changed. |
| `DeadlinesTest` has two tests fewer that are expected to fail, and the table meets all 27 choices. So has `ClosingAcrossRestartsTest` one. | Stricter |
| `PlacementTest` keeps every replica off console members under a declared peak, and tries a full heap. | Stricter |
| `MisreadTest` replaces `ReadCheckTest`, and `KeepingTest.aReaderNoticesAMisreadValueByItself` was deleted. | Stricter. The flips and cuts are the same, but last only for the read, and spools and spills are new. The deleted test was of pages' checksums, which are gone. So other programs that read these files no longer notice a flipped bit. |
| The sealing model lost `misleads`, and drops a predecessor's last words. | Yes. The first checked the fingerprint, which is gone. The code drops no such words, but a close is synced before it is told, so a successor with a whole disk backs it and doesn't judge it again. `CloseModel` keeps those words, and checks that. |
| `MarkEchoesTest`, `LostSealsTest`, `MarkCollector`, `snapshots.py` and a planted bug follow the new stub. | Stricter. Every stub is now looked up. |
| `FencingTest.liftingAFenceAlone…` cuts the witness off. | Yes. It shows a loss, which that node would report. |
| `ResultCheck` takes lacking sites from the catalog, and has `unnamed-gap`. A restore may bring back a dropped reader. | Stricter, and the second mends a false alarm. |
| The lab fails a site that is left out under a promise of its own, and reads routes only for a limit on them. | Yes. The same runs fail, though nodes have a little less to do in some. |
| `RefusalsTest` refuses an `OVER` with `ORDER BY`, where it refused one without. | Yes. The other form is now allowed. |
| `TenantChangeTest` failed, with 11 slow changes where 10 are allowed. | It is unchanged. [The writer](one-writer.md#callers-behind-a-cut-took-turns-to-depose-the-writer) was mended, in a way that only affects when a term begins. |
| `come-and-go.yaml` may take 300 s to form, and not 180. | It is a longer limit, before the load and the faults. |
| `merge.yaml` is off the list of known failures. | After a fix, and [one run](busy-console-members.md#the-merge-that-didnt-come). |
| The rig's `Recorder` sends no rows from before its source is awaited. | Yes. Nothing promises that those are on time. |

| Case in the guarantees | Do its two histories hold? |
| --- | --- |
| Snapshots with no witness | [The journal's](high-water-marks.md#what-is-left) do. The row also counted other nodes that have only restarted, and **that doesn't hold**: a console node has the later windows on its disk, and nobody asks it. The table trio, and a cluster of three, have no witness among the nodes. |
| A site returns to a table over sums after the logs have let its absence go | **There are none.** It is a trade-off, and in one case a loss that 0.6 didn't have. If the table is older than its input, and the site is not a whole region of a table by `region`, 0.6 waited unless it was forced. Now the query goes on, and one trio that runs short of room ends the hold at all. |

The guarantees now claim less. The second loss has since been [mended](sums-in-outages.md#when-logs-run-short), and the README's known issues have what is left of the first.

Three parts of the product were read too.

- **`braid upgrade`.** A version has no slash, and is checked again where it becomes a path. So a request can start only the installed release or a staged one. Unpacked by root, a release kept its builder's user id, and the manual now prevents that.
  One suspicion takes two faults. A successor may do without a peer even if it finds its log damaged, and the models give it only a whole disk. It could then judge a window again that this peer has sealed without a vote. Since 730cc892 it merges from both.
- **Verified reads.** DuckDB's library for both processors imports no `readv`, `pread64` or `sendfile`. It imports `mmap` and `fread`, which nothing intercepts, but `MisreadTest` shows that pieces and spills don't come that way. Questions don't spill.
- **Backed closes, stubs and witnesses.** Nothing wrong was found.

## The outside check's own changes

A second reader (a model) read these, and ran nothing. Two were eased, and both are strict again. The first one's gap was [a real loss](sums-in-outages.md#when-logs-run-short).

| Change | Verdict |
| --- | --- |
| The rig's probes send no rows from before `open_from` | As strict. A site promises to wait only from then. |
| With `expired`, only one site has consoles | The old check was wrong, since expired windows rightly get 410. Such runs then compared no consoles. They do again, and excuse only a cut-off node's expired windows. |
| `written.py` excuses a site once a `partial` window has named it | Eased at first. It accepted any value for that site while it was out again, and checked neither the table's age nor the outage's length. Seed 24's gap was a fault. The excuse is gone. |
| `misread-answers.py` accepts 422 while engines are killed | Eased at first, narrowly. A killed engine was blamed on the question, which hid no wrong answer. Such a question now gets 503, and the check is strict again. |
| `half-at-peak.yaml` got another seed, 300 s for 330, and other times for its exports, after its first run | So that run differs from the three after it. No test was weakened. |

## With the last losses

Their author judged these. The next section has a second reader's verdicts.

| Change | Why |
| --- | --- |
| `RankingTest` holds its limit of 50 ms against the median of 60 windows, where it took 10. Its other limit applies to both. | With ten, the gap was 50 to 52 ms in eight draws of the world, before and after the change that made it fail. Two of the eight failed before it too. With 60 it is 51 to 53 in all sixteen. |
| `MembershipTest` expects a former member's disk to hold just the file `witnessed`, where it was empty | That node is now a witness. |
| `MembersTest`'s two tests of double recoveries | [The bug's entry](bugs/two-recoveries-split-the-catalog.md) says why. |

## The release's last reading

A second reader (a model) read the changes from 98e54fe6 to 8285053a, and ran nothing. No check was eased to hide a fault.

| What changed | As strict? |
| --- | --- |
| `RankingTest` | **Slightly less.** Its timing changed after it failed, and a gain that is missing only from the first ten windows now passes. It has no faults, and the limits are the same. Its margin is still 1 to 3 ms. |
| `MembersTest` | **It asks for less,** by a changed promise: each side keeps its own change, where one catalog had to have both. That test was expected to fail. `RecoveredTwiceTest` covers the choice of a side. |
| `LateResumeTest` forces the suspension before the disks fill. | Yes. Without force the input is now held, and `OwedRowsTest` wants every row back. |
| `TableCustodyTest` | Stricter. The forced case has the old assertion, and the unforced one allows no lacking site. |
| `BacklogTest` | Yes. The assertion is the same, and the order of events is now forced. |
| `MembershipTest` | Yes. It allows one named file, and now wants the log itself to be there earlier. |
| `OutageScenario` passes expired versions to `ResultCheck`. | Yes. Their windows are compared with the reference too. |
| `ProbeHabitsTest` excuses probes that are at fault. | Yes. Only the new test has any, and the old seeds draw the same. |
| `restore-reorders-old-query` expects the upgrade to be refused. | Yes, by a promise that the changelog lists. Only its control still restores this release's backup. |
| `rig/stacks.py` lets a new reader's `partial` windows lack their past. | Yes, as the manual says. Their rows must still be exact. |
| `live-upgrade.py`, `left-out-sites.py`, `written.py`, `misread-answers.py`, `come-and-go.yaml` and `DamagedSuccessorTest` | Stricter |
| The lab's emulator has kernel threads, and a timed run's nodes have `nice` 15, not 5. | Yes. No limit, load or fault changed. It removes delay that the lab added, so figures from before and after don't compare. |
| `CustomerTest` enters 12.5, and three planted bugs were moved. | Yes. The other changed tests only gained cases. |

These had been judged only by their names. Each is held against what it asserted at 7e0386d6.

| Test | Do its promises that still hold have a test? |
| --- | --- |
| `FpingTest`, `FpingLoops` | Yes. Most were about interval reports, which are refused. Quiet runs in turn and side by side keep the recorded cases, but are no longer drawn. No test tears a line of totals now. |
| `FormerTableChoiceTest` | Yes, in `UpgradedTablesTest`. A reader that was refused now gets `partial` windows, and the case that was expected to fail passes. |
| `FunctionWatchTest` | Exits do, in `FunctionProcessesTest`. **Two promises are outside CI:** that a query's hung call stops it after a minute (`function-halts-or-spins`), and that an initialiser's `Error` stops only its query (`failed-initialiser-ends-all-nodes`). No test was found that slow calls may take over a minute together. |
| `CrashingFunctionTest` | Yes. Its notes of a node's deaths are gone, and `drawn-bad-functions` allows no node to end. |
| `AmendedPlansTest` | For a stored `LAG`, and a table over an `ASOF JOIN`, in `ReleasedDataTest`. A table over a ranking is now stopped. **None was found** that a table of 0.5 over a `LAG` or a correlated subquery keeps its rows. |

Parts of the product were read too, and no wrong answer or loss was found.

- **Kept databases and answers.** Tenants get neither. `now()` is a constant in the key, and a piece's name has its version and checksum. A failed or damaged read drops the database, and the check for a dropped query follows a reused answer too.
- **Runs of equal values, and numbers.** The shortcuts compare whole values, and `isPlain` takes what its regular expression did.
- **Leaving a site out, sooner and at a switch.** A closed input subscribes again at its own next window. A successor's testimony has all that its predecessor would have reported.
  [One case is unproved](after-a-loss.md): a left-out console site that was heard only by nodes which then fell silent too. The mend beside it came with no test of its own.

After that reading, `RankingTest` got a limit of 48 ms on its first ten windows, beside the 50 on all sixty. The original, of 50 on the first ten, still fails.
