# Changed tests, judged by someone who didn't change them

A reviewer (a model) read each change against release 0.3, and asked what the old test would have caught that the new one lets pass.

## A second reading of the changes after d4c1b238

These judgements are model-labelled, by a model that didn't write the changes. It read them up to 6ed2452a, and ran nothing. The authors' notes are in the later sections.

| Test | Judgement |
| --- | --- |
| `TenantNeighboursTest.aReadLastsAsLongAsItsPartsCome…` | It is new, and has its first demands. But **a later one was reversed:** at fe77fffb a slow read had to survive a small read beside it, and now it must get 503. The README lists that, and no test is expected to fail for it. Moving the script out was right, since the read's end raced with it. |
| `TenantNeighboursTest.norAScriptThatAsksThePlacer` | Eight turns are stricter. But **its pattern `the script` matches all three assertions,** so a refused insertion looks expected too. |
| `results/mend-changes-given-windows` | **It covers less.** Its first case had restarts after an exit, and demanded no gap. It now has no restart. With one, the guarantees now allow a gap, as [the cost of a fix](bugs/function-exits.md). |
| `campaigns/drawn-faults.py` | **Looser on a 422,** since a later request may save the batch. That is right while a resend must be saved, and the excuse needs its cause. The README lists it, and a test is expected to fail. Its check of the 10 s is new. |
| `flood` | Stricter than at d4c1b238, though its 25 ms end 8 s sooner. **It is not quite the first form,** which had probes that come and go, and excused no window. It is known to fail. |
| `LargeParsesTest.unusedShares…` | Slightly looser: it no longer shows that a real batch's estimate fits. Only a script outside the gate has that batch. |
| `AbandonedDropTest` | Stricter, with four kinds. But the drop and the creation are no longer one script. |
| `ChangeOrderTest.pipelinedChanges…` | The test was wrong, and is as strict on order. It no longer bounds the first four changes to 2.25 s, which was never promised. |
| `KafkaInputTest` | As strict. One agent must still give the words, both must exit with 2, and every row is counted. The take-over is a further demand. |
| `connectors/take-over-after-expiry-drops-new-records` | As strict on rows. It accepts a refusal that changes nothing. It doesn't try the named step where that counts records twice. |
| `campaigns/alerts-against-a-model.py` | The old model contradicted the manual. Stricter, since it compares rows. Like the recipe, it unmutes an alert whose rule got another condition, was then muted, and is then deleted. |
| `many-rules.py` | Stricter. `--starved` has its first load. As always, the best of the last ten windows decides. |
| `record.py` | Stricter. A 421 is excused for any request that was sent before the swap's end and answered after its start. |
| `EverydayMovesTest` | Stricter: 11 s for 13.5, and 12.5 s for the one seed that is expected to fail. |
| `MendTest.consolesAgreeAfterAFunction…` | As strict. The note has the same bytes, and the order of starts makes sure of the trigger. |
| `MovesTest`, now in `TriosTest` | As strict. It has the same batch and times, and reads what a console gets. |
| `BoundedWaitsTest`, `ClosingAcrossRestartsTest`, `FpingTest`, `FeedsTest`, `CustomerPageTest`, `RawRowsTest`, `MembersTest`, `StateSectionsTest`, `CoverageTest`, `few-deaths-hold-a-shard.py`, `rig/topics.py` | As strict |
| `WaitCheck`, `TextCheck`, `ShareCheck`, the simulator's replacements, `DrawnChangesTest`, `FallingBehindTest`, `DeliveryTest`, `QuorumReadTest`, `InventoryTest`, `MoveModel`, `SeatModel`, `CopyModel`, `held-agents-behind-nginx`, `waiting-reader-fills-latest-from-young-panes` | Stricter |
| All other changed tests and scripts | New cases, signatures or output only |

It then read what followed, up to 297d73f5.

| Test | Judgement |
| --- | --- |
| `results/mend-changes-given-windows` | It has its restart again, but after the stop. The old order is a script of its own, which **is expected to fail,** and is in the README. |
| `TenantNeighboursTest` | The reversed demand is back, and **expected to fail.** The other expected failure no longer covers a read that ends early. It still covers a refused insertion, which the README lists. |
| `ChangeOrderTest.pipelinedChanges…` | Stricter at the 800 ms, and it has its 2.25 s again. But **it now starts at a chosen point of the second,** so it shows that bound only there. |
| `InventoryTest.aNodeThatHasLostItsSeat…` | It wants a drain to end while the heir copies, where it wanted a wait. Removal and `ok-to-stop` must still refuse, so it is as strict on data. |
| `AbandonedDropTest`, `LargeParsesTest` | Their first forms are back, beside the new cases. |
| `isolation/exit-keeps-a-lock`, `isolation/function-exits` | Stricter |
| `copies/removed-keeper-leaves-one-copy` | Changed, and changed back |
| `RetryStormTest`, `SwapTest`, `FunctionWatchTest`, `SinkTest` and the rest | New cases or signatures only |

## Changed after d4c1b238, in ingest

These are the author's notes. They have had [a second reader](#a-second-reading-of-the-changes-after-d4c1b238).

| Test | Change | Why |
| --- | --- | --- |
| `WaitCheck` | The short waits start again only for batches that were first offered to the struck member, and only from its fault's start until 0.5 s after its end. A resend restarts nothing. | Stricter. It passed 196 ordinary days, and none of them needed even that allowance. |
| `MovesTest.aSourceThatJoinsAcrossTheMove…` | Replaced by its like in `TriosTest` | It added the trios' counts itself, where the fix is in how frames add them. The new one reads the console's count, and gave 2 without the fix. |
| `MendTest.consolesAgreeAfterAFunctionHasEndedOnlyOneNode` | Most nodes start only after the stop | Its bug showed only if the stop won a race, which a later start of the trios had turned. It fails as expected again. |
| `few-deaths-hold-a-shard.py` | It reads only the segments | A log's directory now holds a folder too. |

## Changed after a19d894f

These judgements are model-labelled, by a model that wrote none of the changes. It read them up to 5126a26f, and ran nothing.

| Test | Change | Judgement |
| --- | --- | --- |
| `WaitCheck`, a quiet node | It allows 700 ms from when the batch was due | The check was wrong: the manual already had that wait. The allowance is bounded, and needs its cause. |
| `WaitCheck`, half of the sources held up | Beside a fault, the short waits start again | The check was wrong, since the manual waits longer then. But **eased:** any batch that lacks its receipt for 100 ms counts, whoever holds it, and long after the fault. A trio that stalls its receipts so excuses itself, unless the probe declares nothing. We had [closed that hole](#tightened-since) for the long wait. |
| `WaitCheck`, a resend | The wait starts again at a resend of the newest batch | **Eased,** to about twice the declared wait. No document has that rule, so seed 805665 rightly failed. |
| `MendTest.failing` | It recurses without end, where it threw an overflow | Trusting every overflow gave differing windows, so the product had to change. But **eased:** any other overflow on every node, beside a dead console node, now skips windows. |
| `FpingTest`, two expected failures | The reader is told that the command says `cumulative` | The old ones wanted two answers for the same bytes. But **these ask less.** With a hidden command, pings still count twice. |
| `ResultCheck`, a version's reach | Windows in doubt are compared, where they counted as invented | Right for a drop, whose reply had promised them. Slightly looser: it holds for stopped versions too, the bound is the catalog's own, and `TextCheck` skips those windows. |
| `ResultCheck` by region, `mixed.py`, `TableCustodyTest` | They follow a rewind, and a table that lacks a site is `partial` | As strict, or stricter. `ResultCheck` believes `tables_lack_sites`, which only single tests pin. |
| `TextCheck` | Readers may move to an older table | The check was wrong. The table must be the same, and begun by a query at that window. Rows are still compared. |
| `ClientTest`, relayed rows | Some copy of each batch precedes its cover | The test was wrong, since a hedge may come at any time. As strict: its node saves every copy that it notes. |
| `access/tenants.py` | It sets its former default quota | As strict |
| `FrameStreamsTest`, held-up input | Loosened, and then restored | It has its 200 ms, by a fix to the product. |
| `DatagramCutTest`, a full disk | New, and deleted | By its author's note it never reached its trigger. Nothing older was lost. |
| `NetworkFaults` | A cut of one transport | Harsher. But old seeds draw other storms, so their passing proves no fix. |
| `RandomMendsTest`, `OneCrashTest`, `SuspensionTest`, `TenantChangeTest`, `OrdinaryDayTest`, `LateRowsTest`, `LoadShedderTest`, `FeedsTest`, `PlacementTest`, `PlanRun`, `SharedPlanTest`, `ToyQuery`, the lab's tests and `ReceiptCheck` | Signatures, moved helpers and more cases | As strict, or stricter |
| `merge.yaml`, `trios.yaml`, `long-windows.py`, `sites/guest.py` | Restored | Each has its earlier bytes, and the product was changed for each. **`trios.yaml` [failed its one run](room-ahead.md#the-checks-restored),** on delay. |
| `ShareCheck`, and the rest of `TextCheck` | The last reviewer's | They only add demands. `ShareCheck`'s watch is blind while any member is down, so it mostly sees a loss afterwards. `TextCheck` skips every version whose text is also in an unanswered request. |
| The consoles of a restored query | The last reviewer's | The old ones were wrong, and left that query unread. Stricter: they try again only at a node whose newest version is older and never began. |

No optimisation lies behind a switch that is off by default. Those that lost are patches in `experiments`.

### What left the known issues

| Issue | What became of it |
| --- | --- |
| A probe that is cut off from one node after another | **Only moved, for the second time.** `ChasedProbeTest` accepts its late rows. |
| A probe that returns with one batch in flight | **Only moved,** to a new exception in the guarantees. A fault of probes that send live batches first was fixed. |
| No late rows in a `LATEST` over a `HAVING`, ranking or inner join | **Only moved.** It is now called a rule. |
| Pings that count twice | Fixed in a pipeline, and for a signal after the first second. **The rest is only in the manual.** |
| Pauses after a restart on full cores | Narrowed: the newest query is on time after 40 s, for 95. **The pauses remain.** |
| Consoles disagree beside lost datagrams | Fixed, with tests. Its price is in the row on `MendTest`. |
| A region that 0.4 suspended | Fixed, with tests. Where a stage can't be rewound, its windows say `partial`. |
| A newcomer at a slow trio, a late row that replaces a count, an added column in raw history, a question at a full disk | Fixed, each with a test |
| A tenant's work, and shards in a small heap | Narrowed, and still listed |

## Changed after 8a5bbcf3

These judgements are model-labelled, by a model that wrote none of the changes. It read them up to bb3f2b32. What it ran is named.

| Test | Change | Judgement |
| --- | --- | --- |
| The scripts' [one rig](#one-rig) | Their calls were rewritten | As strict. Each distinct replacement was read, and all 152 scripts' names and calls were bound against the rig. Five were run on 0.3, and all still show their bugs: `negative-zero-counts-twice`, `union-branch-empties-table`, `export-merges-one-offs`, `backup-omits-stopped-query` and `woken-node-replays-abandoned-change`. |
| `many-rules.py` | It raises the quota, whose default fell to 2,000 | The same load and limit. But it allows 422, so with a quota that took no effect it would have passed on a fifth of the load. **It now counts the rules.** `--starved` passes only since its load fell with the default. |
| `expiry.py` | The early damage is back, with one more. Each waits for `ok-to-stop`. | Stricter. The wait came after a failure, but that run had destroyed both copies. Read, not run. |
| `AftermathCheck` | After seed 710001, a move's window may wait for the old trio's outage | The check was wrong: the new trio can't seal that window sooner. No other window is excused, and the old trio is still timed. The new one gets a fresh 14 s when the outage ends, as after any. |
| `pardonIfChased` | Narrowed twice | Stricter both times. It still goes by the source's view, so it rests on the simulator's sites having under eight senders at a node. `AvailabilityTest` has the clear cuts. |
| `MendTest` | `recomputed` is gone | Stricter: the test that was expected to fail passes unchanged, and each window's text is checked. The restored case of a dead node has its first form, and is still expected to fail. |
| `checks/sequences/cluster.py` | Receipts are held against `open_from` | Stricter, and the restored demand stands |
| `ResultCheck` | Another query may begin its own panes | As strict for `LATEST`, and for a query's own versions |
| `SaturatedSiteTest` | A drain and 10 s more before the check of recovery | Only for the new, swamped seeds. The old ones draw a capacity of at least 0.1, and are unchanged. |
| `TriosTest`, `NodeFaults`, `Prelude` | Shards and lent seats | As strict with one core. Sharded seeds pause a client loop a third as often. |
| `TableQueriesTest`, keys that come and go | Deleted | **Looser on memory,** in exchange for rows that were lost. The README says so. |
| `merge.yaml` | After it failed, its calm load was cut twice, to a fifth | Outdated by the threshold for merging: its author measured 11.8 MB at half the load, where slices merge below 11.2. A run at that load, with the fix for busy machines, was right and on time, and did not merge. But **the merge is now timed under a fifth of the load,** which is a lead. |
| `BacklogPacerTest` | Loosened for a gentler rule, and then deleted | Rightly deleted, with the pacer |
| `planted-bugs/find-all` | Another class path | As strict. Read, not run. |
| `catalog/upgrade.py` | Expected to fail, for a region that 0.4 suspended | Honest, but **any other fault of the upgrade now looks expected too.** That case needs a script of its own. |
| `ledger.py`, `panes.py`, `doubling.yaml` | Two oracles take late rows and a copy's start, and the load is higher | The oracles are still exact. `panes.py` takes that start from the product. |
| `sites/guest.py` | New. It was given a third ingesting site. | **Eased:** with two, its suspension needs `--force`. It has since been restored. |
| `changes.py`, `many-sites.py` | The oracle keeps a query's past and shares its table. Nine sites of two trios, for 18 of one. | The first follows the manual, and is exact. The second has as many trios on half the nodes. |
| `record.py`, a swapped member | A 421 from either swapped node is retried | Slightly looser, since that lasts for the rest of the run |
| `surge.yaml`, `trios.yaml` | Exactly 8 slices, and 40 to 79 buckets for 60 | The first is stricter. The second is looser on balance, rightly so where buckets are weighed; `TriosTest` still demands 60. |
| `TicksTest` and `TickLengthTest`, for `SyncPacerTest` | | Stricter: under 75 syncs a second on a whole trio, for 125, and a lone sender waits one round. Probes that send together are now tested for syncs, and no longer for an undelayed receipt. |
| `FoundBugsTest` and the open bugs | Divided and renamed | Only the calls of `release` differ. |
| `StatusPollerTest`, `RefusalsTest`, `TimeBoundsTest`, `ArchitectureTest`, `Agreement`, ingest's `TestSite` and `Wires`, `record.py` | Signatures, new limits and more cases | As strict |
| `EverydayMovesTest` | New. A limit and a hedge were adjusted after it failed, before its first commit. | Judged from its author's note: the first form asked for more than is promised. |
| `long-windows.py` | After two unclear runs, it raises the retention once the log has expired | As strict on rows, but **eased:** no power loss now meets a retention of 120 s. There cold nodes paused its queries until they stopped. The manual allows that; it is now a lead. |

The reviewer made changes of its own. The first three have [had another reader](#changed-after-a19d894f):

- **Seed 720144 was a false alarm.** A query was dropped before its first window, and restored from two windows earlier. Its old consoles, rightly ended, were expected to go on, and the restored query got none.
  It now has its own, and the seed passes. They try again at a node that knows only the dropped query, since that says for a moment that their first window is no longer kept.
- **`ShareCheck`** holds the tables that trios keep against their logs and disks. With shares never written and the log let go, it fails 1 of 16 seeds. The old checks failed that seed too, by a missing window.
- **`TextCheck`** demands that each version has its text's tables, and that another start of input changes no window's look-back. No bug was planted for it.
- **`missing-sources-of-past-input`** declares a failover time, since its source now got 10 s. It used to report behaviour that we judge right, and now demands exactly that.
- **`alert-limit-is-miscounted`** is the outside script at ten times its size. Of 60,000 rows, 10,000 fire and 50,000 count as skipped.

### What left the lists since

| Issue | What became of it |
| --- | --- |
| Consoles disagree after a mend | Fixed where the failure strikes every node. **`mend-after-uneven-failure` shows the rest; listed again.** Where the old text can't run again the windows are skipped, which is the other half of an unavoidable choice. |
| Late rows behind a queue, or after cuts at one node after another | Fixed for queues and clear cuts. **The rest was moved; listed again.** |
| A `LATEST` that takes no late rows | Fixed for sums, outer joins and any age. **The rest was moved; listed again.** |
| No quota counts a tenant's work | **Not fixed; listed.** Rules are cheaper and the default is lower, but 10,000 still put starved nodes 40 s behind, and five tenants may have as many. |
| Altered history, a disk lost beside an heir, a tenant's race with an admin, a mend in one slice | Fixed, each with a test |
| A crash beside a drained site, and a stand-in's deadline | Fixed. Their tests lost only the mark. |
| A table too large to compact | The parts are now bounded. No test goes to that size. |
| A dead probe at a saturated site, a join of two tables, ticks near the hedge, the heap's steps, `trios.yaml` | Narrowed, and what remains is still a lead |
| `pause-at-peak.yaml` | **It still fails; a lead again.** |
| A false stall of TCP, full disks that stayed full, the JVM's fixed address | Fixed, by their journal entries |
| Last windows after a collapse | Traced in one run, to probes that stop with no `last` |
| The late route in `sequences` | Explained from the script's logic, and not reproduced |

## Changed after d5562f62

These judgements are model-labelled, by a model that wrote none of the changes. It read them up to 275cc1e8, and ran only `MendTest` and the simulator.

| Test | Change | Judgement |
| --- | --- | --- |
| `SimulatedSource.pardonIfChased` | Cuts from the senders overlap again, and a probe that they chase is pardoned | **Eased; narrowed.** It counted any node that clients couldn't reach, so it also pardoned a 10 s outage of a whole site, which is promised and was checked. It now counts only cuts from the senders alone, and the first 60 seeds pass. |
| Its [proof](saturated-closing.md#cuts-at-one-node-after-another) | | **True of fewer runs than are pardoned.** The two runs look alike only if the later nodes have no other senders to miss. A node that has some sees its cut, so the site knows of a second failure, and could wait again. That it doesn't is a choice: waits don't add up. |
| `ResultCheck`, `Deliveries` and `recomputed` | A waiting query's table also gets the rows of its first windows | As strict. No check reads the mark, so any two copies that differ still fail. **But the product was eased, and no test went there:** the simulator's seeds stop no query, and no test had a console ahead of the mend. When a query ends every node, two windows now come from both texts. That test is added, expected to fail, with one that they carry the mark. |
| `ReferenceRun` | It takes the paths of late rows from the product's `LatePaths` | A blind spot: a wrong path would pass there. `LatenessTest` holds five shapes against a plain table. |
| `MendTest`, restarts and a death | After it failed, the dead node was started again | **Eased; the first form is back,** expected to fail. The wait was already a known issue. |
| `AftermathCheck` | A source also counts at the trio that it has moved to | As strict where no bucket moves. Beside a move, a silent source can excuse both trios. |
| `NodeFaults`, `Prelude` | It spares a trio's future members, and pauses client loops. Trios come and go. | Harsher. Two lost disks in one trio were never drawn. |
| `TableCustodyTest`, a burst | The filler differs by the second | Rightly outdated: equal pieces are now stored once, so the old burst filled no disk. Sizes, times and assertions are the same. |
| `TableIdentityTest`, a filter on a region | 200 and every key, for 409 | Rightly outdated. The refusal of a filter that does change the table stays. |
| `FpingTest` | The old cases read as from a running fping | As strict: that is the harder input. Both open cases are still expected to fail. No `@ExpectedToFail` came or went in any module. |
| `checks/sequences/cluster.py` | After it failed, its oracle took late routes, and it stopped demanding that no batch be late | The oracle was wrong, and is still exact. **Eased on lateness; that demand is back,** after the comparison. Not run since. |
| `SaturatedSiteTest` | Its recovery also lifts the limit on connections | As strict on late rows. It doesn't show that a site recovers behind a pool that stays small. |
| `ManyClientsTest`, `BacklogTest` | Deleted, and one thread for two | As strict: `ClientLoopsTest` has the three cases, and the marker across loops. |
| `BatchQueueTest`, `PassPacerTest`, `OperationsTest`, `FiringAlertsTest`, `AccessTest`, `SharedConnectionTest` | A quota and a rest are gone, and limits, roles and a refusal changed | Rightly outdated, and exact about the new rules |
| `KeepingTest`, `KeyedTableTest`, `EntryTableTest`, the two scripts of large batches | 1 s behind for 16, less patience, more fields, and a cap on TCP too | Stricter |
| Ingest's `Faults`, `Races`, `Wires`, `TestSite` and `IdentityTest`, the lab's files, two planted bugs | Set-up and signatures | As strict. The patches plant the same bugs. |
| The audit's `record.py` and `tenants.py` | New checks were corrected after they failed | The old checks are as strict. The corrections follow the manual, but for the start of a session's later pieces, where it was silent and now follows the product. |
| Its `expiry.py` | After it failed, it damages files last | **Eased:** no disk is now lost, and no trio retired, after the damage. The first form was never committed. |
| `planted-bugs/find-all` | Another class path | As strict |
| `scenarios/lateness.yaml` (older) | A second query, after it failed its limit on the heap's growth | The test was wrong, since it compared an idle query with a working one. The larger first heap allows about 4 MiB more, where input that piled up would take gigabytes. |
| `LatenessTest`, `TicksTest` (older) | Arrivals are read before they expire; new cases and formatting | As strict |
| `InitCommandTest` (older) | Feeds are refused for a table over an aggregate, not a union | Rightly outdated, with the same assertion |

### Lines that left the known issues

| Issue | What became of it |
| --- | --- |
| A mend skips windows | **Exchanged for consoles that disagree; listed again as that.** One of the two is unavoidable. |
| Cumulative `fping` | Fixed for files. **For a running fping it was only moved; listed again.** The bytes are ambiguous, but 0.4 chose not to guess. |
| Late rows at a saturated site, and after cuts at one node after another | The first is fixed up to 10 s. **The rest was moved; listed again.** |
| A `LATEST` over an aggregate or a join takes no late rows | Fixed where one row decides. **The rest was moved; listed again,** with the new limit of a week. |
| Deleted keys stay in memory | Fixed for tables with shares. **The rest was dropped, with its test still expected to fail; listed again.** |
| Two old disks | [Proved impossible](one-round-receipts.md#two-old-disks-at-once). The guarantees state it, and its test stays. |
| An unanswered `INSERT` or `DELETE` | Fixed where it undid a later change. No system can say whether a request with no answer took effect. |
| Empty second tables, fixed past times, both kinds of resend, a node that is behind, large loads that never land | Fixed, each with a test |
| Large batches exhaust a small heap | Fixed. [Four budgets](pieces.md) can still add up to more than 384 MiB, which nobody has seen. |

## Changed after 0.4

A reviewer (a model) who wrote none of these read the lines removed from 38dce010 to 7ad74fd9. It also ran the old forms of `AvailabilityTest`, `FallingBehindTest` and one case each of `SiteRepairTest` and `SiteRemovalTest` on the new code.
"Open" means that the old test is back, expected to fail, with a line in the README.

| Test | Change | Judgement |
| --- | --- | --- |
| Cumulative `fping`, two tests | Replaced by one that allows an overcount | **Looser; open.** One had passed: 2 pings now give 120 rows before the refusal. It [can't hold](agent-vouching.md) beside a steady host's reports, but it is a wrong answer that 0.4 didn't give. The other moved tests are as strict. |
| `FallingBehindTest`, split in two | The same limits and seeds | As strict, and both halves pass |
| The same, probes that return home | The workload changed | **Looser: three tests failed with the old workload.** Two take the long wait that is now promised beside a node with no senders, and are back with that limit. The busy site is 4 s behind for 16 s, which is more: **open.** The case of a returning source asserted a rule that is gone on purpose. |
| `AvailabilityTest`, two slow clocks amid refusals | One declares a failover time, and the other steps further back | **Looser; open.** No node has failed there, and windows take 2.7 s where they took under 1.52 s, or 8 ms. |
| The same, two deaths after a member's | 10 s for 0.5 s | Right: the promised waits changed. The old limit holds 11 s after the return. |
| Ingest's open bug of two old disks | Deleted | No protocol can pass it, but acknowledged batches are lost, and other such limits keep their tests. **Open.** |
| `LargeStateTest`, deleted keys | Its bound on state went | **Looser; open.** |
| `TableCustodyTest`, a paused table | A larger table, and no node has room | As strict for the split. **The old workload was gone; restored** as `aTableThatOutgrowsBothItsHostsMovesWhole`, which passes. |
| `SiteRepairTest`, a replacement's start | 3 s more for its replay | Right: a replacement now computes its look-back. It misses the old bound by one window, and a wait behind the renewal still fails. |
| `SiteRemovalTest`, held input | Since the baseline, not since the death | Right, since replicas restart from there. It takes the baseline from the product; `TableCheck` holds that against the disks. |
| `StartTest` | Deleted with the wait that it tested | Right. `aLoneSourceThatGoesBackToAStartingMemberIsWaitedFor` is unchanged, and passes. It uses no real sockets. |
| `WaitCheck` | A longer limit once any node has no steady source | Follows the promised waits. A declaring probe also gets its failover time then, which the promise gives only as a node fails. The census still calls such a round "grace". In 120 small seeds only four rounds had no fault. All kept the short limit, but **none was of a probe that declares nothing**. |
| The simulator's late rows | Deadlines and inputs follow the allowed lateness | As strict with none, and stricter on arrivals and `partial`. `ArrivalWatch` bounds each arrival by its receipt. `stale` is judged by the node's own idea of the lateness, so a wrong one would pass there. |
| Its cut from the senders | Spaced out after seed 35200130 failed | **The fault was eased, not the system mended.** It is new, and the promise covers one failure, so nothing of 0.4 is lost. But overlapping cuts now go untried for wrong answers too. Better to draw them, and pardon only the probe that they chase. |
| `TableCheck`, `TextCheck` | Rewritten for baselines | Stricter on holders. **Two blind spots:** a table with no baseline is passed over, and the start of input is checked for no version with unbounded history. Only wrong rows would show either. |
| `MendTest`, `OverloadTest`, `TableTest`, `TableIdentityTest`, `HandoverTest`, `Promises`, `ExportCheck` | Refusals and gaps became right answers | Stricter |
| `PlacerTest`, `PacingTest`, `LivenessTest`, `DataPath`, `ChangeTest`, `RetryStormTest`, `RoomTest`, `SiteMessengerTest`, `ManyClientsTest`, `PassPacerTest`, `LostSiteTest`, the lab's `Check`, three planted bugs | New thresholds, set-up or names | As strict. The forecast of a stage's growth went with its test. Read, not run. |
| Tests of clusters with two releases | Deleted | Right: such clusters are refused. Resends of what 0.3 saved are still tested. |

Not checked: `SyncPacerTest`'s successor. `OverlapModel`, `LiveSocketTest`, `AlertmanagerClientTest`, the lab's `Ramp` and the operators' `Reference` were only skimmed, or judged from their authors' notes.

## Changed after 0.3

| Test | Change | Judgement |
| --- | --- | --- |
| The simulator's `TableTest`, four suspensions | They became forced | **Looser; restored.** Force also skips the proof that consoles agree, and a table that trios keep needs none. That case is unforced again. The others must now get 409 before they force. |
| The same, lost checkpoints | It deletes every copy at once, where it wiped each holder's disk in turn | Right for its purpose, since a wiped holder now fetches another copy. But **the old workload was gone; restored** as `theCheckpointsFromBeforeASuspensionOutliveEachOfTheirDisksInTurn`, which demands more: the table lacks no site. |
| The same, a start in the past | The test of a 503 became one that the start succeeds with the right rows | Stricter for what it covers. But the refusal is still in the product, for a catalog that 0.3 left, and **had no test; restored.** The test writes such a catalog to a disk. |
| The same, its helpers | Moved to `TableScenario` | As strict. `stopQuery` waits for one query's replicas to go, not for all, and that test has only one. |
| `FeedsTest` | The mock node's 400 names the columns, where it was `{}` | As strict. That is the wording of real nodes, of 0.3 too, and `BatchesTest` holds them to it. No assertion was touched. |
| `PythonProbeTest` | New since 0.3, and only added to | Nothing was eased. It is skipped without `python3`. |
| `RecoveryTest` in `ingest`, the size limit | It sets `retention_size` to 14 MB, where the default gave 70% of 20 MB | As strict: the same limit, load and assertions. The default was removed on purpose, and `RoomTest` covers the new one. |
| The simulator's `NodeFaults` | It spares a second disk only if no other could give some table | Harsher than before, with one blind spot: it goes by the files that the product wrote. If a bug leaves too few copies, the last is spared. The first disk of a storm never is, and `TableCheck` demands two holders for a new version, but not later. A check that each table survives any one disk when a storm begins would close that. |
| `OverlapModel`, disk loss only at the first member | One loss at any member became any number at one, with abandoned disks coming back | Stricter. The model is the same under a rotation of the members, so the old runs are among the new. It later also dropped the assumption that a member takes no rival, which only adds states. |
| `OperationsTest` and `FormationTest`, versions | They compare with the version that they read first, not with 1 or 2 | As strict for what they test: a refusal changes nothing, and a restart loses nothing. They no longer show in passing that a new cluster stays at version 1, which is no longer true. `PlacerTest` holds a quiet catalog still. |
| `UnrulyClientsTest`, bodies that fill their budget | A refusal must name its source, wherever that is in the body | Stricter. The old assertion stays, for a body with no source. |
| `SiteMessengerTest`, `Requests`, `RankingTest` | Set-up moved, a parameter, a planner with one more method | As strict. No assertion was touched, and `Requests.ok` still demands 200. |
| `BodyTest` | A digest in place of a CRC | As strict. |
| `ReleasedDataTest` | More releases and cases. `start` was split in two. | Stricter: the old cases still wait for every node. The case of a bound on time could return without asserting anything, and now can't. |
| `TestSite` | New settings | As strict: their defaults are the old behaviour, except that the cluster counts as upgraded. Only single tests turn `follows` or `opened` off. |
| `RecoveryTest` and `LostDisksTest`, two empty disks | They give `stop-waiting`, or bring a second disk back | As strict on data. They ask less of availability, as the [fix](bugs/one-site-forgets-its-seal-mark.md) intends, and one also asserts that the trio waits until then. |
| The simulator's open bug of a cut-off feed | It expected 200 during the cut, and now 503 | As strict on rows. The refusal is a cost in availability, and the test shows that it ends with the cut. The test of a missed replacement switches the feeds off first, and keeps its assertions. |
| Its open bugs of a suspended site's log and of a regional table | Moved to `TableCustodyTest` | Stricter: they check rows after the resume. The first cuts the site off where it killed it, which is the same to the others. |
| `TableIdentityTest`, an added column | Four scripts, and the answer must be 409 | Stricter. |
| `ConnectionTest`, a change is not sent twice | It counts changes, not requests | As strict: a second change at either node still fails it. |
| The open bug of a former member's log | Moved to `MembershipTest`, with 100 s of retention for 60 | Stricter: the log must also stay until then. |
| `ClientTest`, a silent node behind a proxy | Replaced by a test of `SendSchedule` | **Looser, by design.** A batch that is alone in flight is no longer [hedged to a single address](bugs/agent-stays-behind-on-narrow-link.md), so it waits out its timeout at a silent node. The new test is exact about the new rule, but uses no HTTP. |
| `AvailabilityTest`, a source that dies long after its member | It passed, and is now expected to fail, with its body unchanged | **Looser, and rightly.** It demands the shortcut that made a moving probe's rows late, and both can't hold. But it now bounds nothing; the simulator's `WaitCheck` still holds such a wait to `failover_grace`. Read before it was merged. The change was [undone](bugs/probe-that-changes-node-is-late.md) later, and the test passes again. |
| `CallMarksTest`, and the open bug of an expired window | Functions are suspected, not versions; moved to `RetentionTest` | As strict: the same cases, and one more. Read before they were merged. |
| `SinkTest`'s kept sites, and `SiteRepairTest`'s gained stream | A further column, and two more queries | Stricter. |
| `SiteRemovalTest`, `SiteRepairTest`, `ExportCommandTest`, the agent's `OpenBugsTest`, `FeedsTest`'s spools | Helpers were split off, and spools name their site | As strict. |
| `RunQueueTest`, `ToyQuery`, `SectorsTest`, `IdentityTest`, `TlsTest`, `FenceModel`, `FiringAlertsTest`, `SendersTest`, `RealCluster`, `DataPath`, `Probe` | Signatures, new settings or more assertions | As strict. |

After the restoring, all of `TableTest` passed.

These scripts of the testers were mended. The copies are in `checks/regressions`.

| Script | Change | Judgement |
| --- | --- | --- |
| [A split during a stall](bugs/table-moved-during-stall.md) | The split must begin in the stall, not finish there. It must finish afterwards, with windows going on. | Stricter. The reviewer ran the mended copy once on real processes of 0.3, and it showed the bug: 410 for the stalled window. |
| [A revoked token](bugs/revoked-token-after-site-restart.md) | The far site must have a minority of the catalog's members, not exactly one | As strict: only a precondition changed, and it is the same one for three members. With two members at the site a start may take another path, so the unit test is the better proof. Read, not run. |
| The two scripts of `catalog recover` | Two more sites, and a majority of the members is killed | As strict: the checks are unchanged. Read, not run. |
| [Full disks](bugs/full-disks-never-recover.md) | Two members must report a full disk, and 8 MiB must be free afterwards, not 1 | Stricter. Read, not run. |
| The lagging console node | The dead nodes are no longer restarted at the end | As strict. That step asserted nothing, and could only hide a death, by restarting the node before the verdict. Read, not run. |
| Moved consoles | It repeats "consoles off" while that is refused for want of a copy | As strict: it checks the same windows at the first yes, and fails if none comes in 90 s. Read, not run. |
| Removed consoles | It waits 240 s, not 60, for a yes from `ok-to-stop` | As strict on results, and looser on how long the copy takes. Judged from its author's note. |
| An accepted loss beside a long query | The lost site may stay left out, and earlier windows must be readable | Right: a `HOP` of an hour can't count that site within 170 s. The control still demands its return. Read, not run. |
| [A restored old query](bugs/restore-reorders-old-query.md) | A refusal that names the query and the remedy passes | Mended by the first reviewer, who saw it show the bug on the commit before the fix. A second finds it as strict: the old script also passed a query that was named, and the new one adds that the remedy is given and the control's is restored. It holds on real processes. |
| [A woken node](bugs/woken-node-replays-abandoned-change.md) | Its two commands name the frozen node with `--at`. They must end with an open outcome, and the node must be ready before the verdict. | The old script had stopped reaching its trigger: since 2f797ea7 a command first asks a question, and passes over a node that doesn't answer. With `--at` the change waits in the frozen node's socket, as it did. It shows the bug on 0.3, and holds now. Mended by the second reviewer. Checked by another reader (a model): it only aims the commands at the frozen node, and adds two conditions. |
| [Sources that vanish](bugs/vanished-sources-end-the-trio.md) | A 429 counts as an announced source, if over 10,000 got receipts | Right, since the fix refuses the excess, and the verdict is unchanged. But **the control was eased too; restored.** Short names must still get 58,000 receipts. |

## A second review

Another reviewer (a model), who wrote none of these changes, read what the first had left, and each change from 6f9b2a5c to df4d7f4c. "Before" is the code without the fix.

| Test | Change | Judgement |
| --- | --- | --- |
| `FallingBehindTest`, the busy site | Its limit went from 1 s to 2 s when a window took 1,373 ms | **Looser; restored.** It still failed before, with 4,347 ms. The worst window took 425 ms on f5f12ed9, so 1 s is back. Only 2 s is promised, and the last slow clocks go about when the measuring begins. |
| `CallMarksTest` | Functions are suspected, not versions | As strict, now read as merged. It demands the exact list and counts. Its new case fails if one function's death clears the others' counts. |
| `LimitsTest` | Two more limits, which changed the seed's draws | Stricter: both edges of each limit are always tried. The old draws hid nothing, since the old form passes too. The new binary batches are checked by status, and not in an export. |
| `SiteRemovalTest`, two expected failures | Marked when their fix was undone, and unmarked with its return | As strict: the file is again as in 3c1a52ca. All four cases fail before. A case of `RepairTimeTest` that went with the fix is back too. |
| `ResultCheck` and `MissingSourcesCheck` | [Tightened](#tightened-since) | Stricter: every source that is excused now was excused before. With `missing_sources` planted as 0, which the old check passed by construction, 17 of 20 small seeds fail. A source that is late in the second before its promise has no lower bound. |
| `WaitCheck` | [Tightened](#tightened-since) | Stricter: no limit is longer, or starts later, than it did. With declared failover times ignored, 6 of 10 ordinary days fail, and none without that. **It still gives a forwarded probe 10 s,** though an upgraded cluster honours what it declares. |
| `RoomTest`, the last resort | One test became two, for a probe that asks and one that is gone | The old test was wrong: it demanded late rows for a live probe. Its limits stay for the probe that is gone, and fail without the last resort. The other test fails before in both upgraded cases. But it **cut the load from 2,000 rows to 3; restored.** |
| `LostDisksTest`, a second disk lost in a refill | It gives `stop-waiting` before its assertions | **Looser; restored.** Nothing showed any more that the exports fail with no command. It now asserts that first. The range beside the hole does need the command, which is [the fix's cost](bugs/backfill-lost-during-refill.md). |
| The open bug of a young trio | Six seeds became 48 moments of a trio's start | Rightly replaced, and it fails before. But it **asked only for no warning,** where the seeds checked the promises. The trio must now also take a batch on time and export it at each member. The six seeds pass too. |
| The open bug of a backfill | Moved to `LostDisksTest` | Stricter: each member must refuse the export, also after a power loss. It fails before. |
| The open bug of a one-off | Moved to `OneOffTest`, with resends at other nodes | Wider, but **the resend at the same node was gone; restored** as `aOneOffCountsOnceIfItsNodeHearsOfTheUpgradeBeforeTheResend`. Both fail before. |
| `FiringAlertsTest`, the limit | It waits 20 s, not 10, for leases to end | As strict: the least lease grew by those 10 s, and the wait ends within the manual's 75 s. The two new cases fail before. |
| Control's `FeedsTest`, `DrainedSitesTest`, `SiteRepairTest`, `SinkTest`, `RefusalsTest`, `ClientTest`, `DataPath`, `Probe`, `scripted-site.js` | Helpers were split off, more assertions, or settings that are off by default | As strict. Read, not run. |
| `RepairTimeTest` and ingest's `OpenBugsTest`, expected failures | New reasons for two | Their bodies are unchanged. No test that passed was marked. |

No scenario had changed since 0.3, so the first review's doubts below stood. Two were followed up, each with one run on real processes.

| Scenario | Result |
| --- | --- |
| `merge.yaml` | **Restored:** four or more slices no longer pass for a merge. It holds, with three slices merged into two, and no window over 915 ms. |
| `overload.yaml`, unchanged | At a quarter of its rate, with every window checked, 115 answers and 10,824 exported batches were right, through delays of up to 9.3 s. The run broke its deadline in the seconds before the surge, on three cores that it shared with builds and simulations. It was not repeated. |
| `scan`, `surge`, `slice-faults`, `full-relays`, `one-way` | Read, not run. They are still looser than their first forms, or untimed. That can hide delay. `scan`, `slice-faults` and `full-relays` also compare only their last two or three windows with DuckDB. |

## A third review

A developer (a model) who wrote neither change read these.

| Test | Change | Judgement |
| --- | --- | --- |
| `RetiredSiteTest`, a retired region's feed (142544e8) | The new site opens only once the old one's consoles are given up, and a new test cuts the old site off | The old test was wrong: the others can't tell its dead site from one that is cut off, where that opening gave [wrong windows](bugs/new-site-splits-a-cut-off-feed.md). The new one was **slightly looser; restored:** the feed had only to include the new site, and must again read it alone. It now also demands that the site stays shut for 10 s first, and that a console gets the feed's windows. |
| `BacklogTest`, an end during an outage (e7d2e754) | It waits for the refusal of a batch that was never saved, and then for five more | The old test was wrong: [a refused hedge](bugs/backlog-test-takes-a-hedge-for-an-outage.md) leaves nothing to wait for. As strict: both assertions are unchanged, and the five refusals are now counted from just before the pause, so there are never fewer. Read, not run. |

## Eased before 0.3

This is the first review, which changed none of them; the [next section](#tightened-since) says which were then tightened. The simulator's checks were read in the code. The other tests were judged from the [audit of 0.3](audit-0.3.md), the [one on separate machines](machines-audit.md)
and, for `merge`, `overload`, `surge` and `scan`, their files. One experiment was run, that of the second row.

| Check | May it hide a bug? | How to find out |
| --- | --- | --- |
| `WaitCheck`: a held request restarts the 10 s | **Yes**, of delay. Any slow receipt moves the limit, also from a sound member, so a member that sits on a request excuses itself. | Excuse only a hold at the member that was struck, and only until its fault ends. |
| `ResultCheck`: a dead source is excused for a span of windows | Unlikely. With each source excused once for each query, 235 small seeds from 23000000 passed. That is too few to make it the rule in CI: the [last such bug](bugs/known-k31-one-source-too-many-missing.md) took about 300 seeds to show once. | Run that form on some thousands of seeds, and keep it. |
| `ResultCheck`: `missing_sources` has no lower bound | **Yes.** A window that lacks a dead probe's rows could say 0, and the console would call it exact. Only the lab's `ReceiptCheck` demands a least count. | Demand one in the span of each awaited source that died. |
| `WaitCheck`: 10 s, not 1, at a site with several trios | **Yes**, of delay. It excuses a probe that sends straight to its own trio too. | Use the short limit when none of the probe's batches was forwarded. |
| `SimulatedSource`: a naive source may be late in a brief cut | It lets late rows pass that the manual admits and the interface doesn't. It holds for any window near such a cut, whatever the real cause. | Count the excused receipts, and trace those whose cut was over 0.4 s. |
| `SimulatedSource`: a dead probe is silent up to `open_from` | No. The site promised to wait there. | |
| `Churn`: no death at a trio that has not begun | **Possibly.** A trio's first windows are never tried with a dead probe, and a new site has hung there before. | Allow the death while the steady sources run, as at other trios. |
| `Churn`: no join during a release | Slightly. A release that gave up on a newcomer long afterwards would pass. | Let it join, and pardon it for that release alone. |
| `NodeFaults` | See above. | |
| `FoundBugsTest`: the source that is 14 s behind waits in a node's queue | It no longer covers a backlog on the source's own path. The manual excludes that, so it hides a limit, not a wrong row. | Run the old form, and read its receipts. |
| The starved trio's mean, `BatchQueueTest`, `AvailabilityTest`, the lab's `ReceiptCheck` | No wrong answer. They are bounds on bytes or time, or right by one batch. | Bound the starved trio's worst seed too. |
| `TestSite` retries an export where bits were flipped | Slightly. A machine stays excused for the whole run, so another cause of failure there is retried. An export that lacks rows still fails. | Retry only if the count of damaged records rose. |
| `merge.yaml` | **Yes.** Four or more slices at the end pass for a merge. | Forbid `[${most}3-9]`. |
| `overload.yaml`, `scan.yaml`, `surge.yaml` | Of delay only: they excuse most or all of the run. `overload.yaml` also checks only two windows' rows, and next to none of the exports, so **it would hardly notice a loss under overload**. | Run it once at a lower rate with every window checked. |
| `full-relays`, `one-way`, `slice-faults`, `NarrowCableTest` | Of delay only. Each lost the case that had failed: a relay that must drop, a return soon after a cut, a surge near a restart, and untuned seeds. | Run the old forms, and fresh seeds. |
| `witness.py` accepts 404 for a repeated drop | No. The first drop had taken effect. | |

## Tightened since

| Check | What it now demands |
| --- | --- |
| `missing_sources`, at least | After each promise to wait for a source, the first window that lacks its rows counts it, in every query that reads that site's stream in that second. |
| `missing_sources`, at most | Only the sources of those sites and streams count, where any did. After its last rows a source counts once in a version of a query. |
| `WaitCheck` | Only a hold at the struck member restarts the 10 s, and only until half a second after its fault ends. A declaring probe gets the short limit at any site, unless it has sent a batch outside its trio. |
| `Churn` | Probes die at trios that have not begun, and the steady sources run until those have. A probe may join during a release, and is pardoned only while the others are. |
| `SimulatedSource` | A naive source is excused in a brief cut only if a request of its own was stalled past the window's end. The census counts these. |
| `NodeFaults` | A storm begins only once every table would survive the loss of any one disk, which must be within 90 s. So too few copies fail the seed, where they used to spare the last. Copies lost during a storm still spare it. |

The first form of the lower bound was wrong, and failed 5 of the first 81 seeds. A site may await a source sooner than it has promised, and so give up on it a window sooner; the bound now leaves that case out.
The check of tables first demanded two copies at once. Default seed 93 failed that, 5 s after a storm that had emptied one replica's disk again and again, and had the copy under 2 s later. Seeds 169, 230 and 311 failed it too, and pass with the wait.

Of 455 small seeds from 29000000, one then failed, and it was [a bug](bugs/source-dropped-without-a-word.md). No other check failed, and no naive source needed its excuse.
With that fixed, the 320 seeds of CI ran once, some commits before these checks were merged. None failed another of these checks; seed 233 failed an older one, as `invented-window`.
The scenarios and the other tests of the table above are as they were.

## One rig

The scripts on real nodes had 24 copies of a rig, in seven dialects. They now share `checks/rig`, and are grouped by promise. A program rewrote their calls from the syntax tree, so that each kept its sites, regions, heap,
compiler and timeout for a call. No threshold or verdict was edited. These things did change:

- `eventually` waits 60 s by default, where two dialects waited 90 and 120, and `request` 5 s, where two waited 6 and 10. A cluster gets 240 s to form.
- Five scripts had a probe that sent every 200 ms and waited 2 s for a node. They use the common one, with 250 ms and 3 s.
- `windows` reconnects where one dialect gave "unclear". Commands lose their heap limit of 256 MiB.
- `restore-reorders-old-query` upgrades by a full stop. Two campaigns and one trial script for mixed releases are gone, as are such modes of seven others, since 0.5 refuses those clusters.

`FoundBugsTest` was divided by promise, with no body changed, into `BoundedWaitsTest`, `BlamelessSourcesTest` and `ClosingAcrossRestartsTest`. The five classes of open bugs are now `CatalogAfterPowerLossTest`,
`CoincidingFaultsTest`, `StandInDeadlineTest`, `OnlySourceTest` and `LastResortsTest`.

## Two campaigns' models of 0.4

`ledger.py` left late rows out of its tables. `changes.py` gave a replacement no past, and each query a table of its own. Both failed, since 0.5 promises otherwise. Their models now follow the manual, and still want one exact answer for each window.
Their faults, seeds and load are the same. The rig also waits for a dead node's SQL engines to let go of its disk.

## Tests of tables, after 0.5

| Test | Change | Why |
| --- | --- | --- |
| `SharedTableTest.queriesWithAnyAllowedLatenessSeeTheTable` | Once the table's input has expired, it raises the retention and waits 90 s | A lateness of 20 s needs 20 s of input from before a baseline that can be a minute old, and a retention of 60 s assures only the last 30. Whether it got the documented 409 depended on when the safe window had moved. The rows must still come from the baseline. |
| `HandoverTest.aFeedThatMissedAReplacementTakesItsQuerysInputAndTables` | The new table begins between the request and its answer | It had pinned [a fault](bugs/replacement-misses-rows-sent-after-it.md). |
| `TextCheck` | Readers of tables with baselines may move too | They now must. The other conditions are the same. |

## With the fixes for 0.6

Independent testers (models) read these changes. They found the others as strict as before.

| Test | Verdict |
| --- | --- |
| `SinkTest.assertALostTailLeavesNoGap` | As strict. It now awaits the commit's marker before it copies the log, which on a busy machine it had copied too early. |
| `FpingTest`, a target that is listed twice, and a killed run | Both inputs can be read in two ways. The tests, and `connectors/dead-target-listed-twice-counts-once`, now demand the right rows, or a refusal by name and no wrong row. A short cumulative run must be refused too. |
| `FpingTest`, a target that is listed twice | Looser: 2 rows for 4. `connectors/dead-target-listed-twice-counts-once` shows the bug that this hides, and is expected to fail. |
| `SharedTableTest.queriesWithAnyAllowedLatenessSeeTheTable` | Looser. It got a longer retention after it met a 409, and no longer covers a waiting reader at 60 s. Its earlier form is back, and [the 409 is gone](bugs/waiting-reader-is-refused-a-table.md). |
| `TextCheck`, `PostgresTest`, the wait in `ReleasedDataTest.request` | Slightly looser, and justified. |

## Tables and mends, later in 0.6

| Test | Change | Why |
| --- | --- | --- |
| `results/mend-changes-given-windows` | Forces the mend whose jar is gone, and allows a gap only after that 409 | It gave no verdict once such a mend was refused. |
| `tables/waiting-reader-fills-latest-from-young-panes` | Accepts a 409 that creates no query | [The input has expired](bugs/lateness-keeps-same-latest-apart.md). |
| The simulator's list of ended feeds | Forgets a version that an earlier cut took back | Seed 73 held windows against both that version and the one that gave them. |
| Two cases of `HandoverTest`, `TableIdentityTest.aTableWithOtherColumnsStartsEmpty`, and the simulator's drawn replacements | Add `force=true` | They mean to start another table, which [now needs it](bugs/recomputed-column-empties-latest.md). |

## The eased scenarios, run again

These judgements are model-labelled, by a model that wrote none of the changes. Each run had seed 1, on a machine with a load of 55 to 90.

| Test | Was the earlier form wrong? | Is the newer as strict? | Outcome |
| --- | --- | --- | --- |
| `one-way` | No | No: it lacked the return to the direct path soon after a cut. | **The first form held, and is back.** Its worst window took 404 ms. |
| `full-relays` | No. Relays do drop: 9 MB at the load of 150,000 rows a second, and 259 kB at the lighter one. | No: it asked only for a refused claim, at a quarter of the load. | **The form with that load held, and is back,** with the later limit on route changes. Its run had 2, where 4 are allowed. |
| `scan` | Yes. The lab refuses 14 million prefixes. With 8 million even ones every window was on time, but none that was checked had a row, so the run gave no verdict. | Its limits are the same. Skew makes the state smaller. | It stays. |
| `surge` | It pinned 4 to 6 slices, which no document promises. It was untimed from the start. | Stricter: 130 checked windows for 5. | It stays, and **it failed its run.** Every answer was right, and the worst window took 3.9 s. But the stage went on in eighths and sixths, where it demands exactly 8 slices. That count depends on timing too. |
| `slice-faults` | No. It failed because the site was still behind when the surge came. | **No:** the surge is 40 s further from the restart. | The first form is back. It needs 51 machines, so **neither was run.** Later runs recovered in 35 s, well before its surge, though not in the 20 s that both forms ask. |
| `one-disk.py third` | Not changed | | Three runs of three gave a verdict, and held. Why it sometimes gives none is still [a lead](../checks/leads.md). |
| `flood` | In part. The first seconds of a new cap are a stated limit. Its second freeze was not wrong. | **No.** The laggard has longer, and no longer has to serve alone. The 25 ms are the same. | **The present form failed:** the p99 rose by 219 ms, and `worst_prefixes` took 3.4 s. Receipts' p99 tripled too, but the cause is not traced. In two more runs, side by side, this release failed, with a rise of 75 ms, and 0.5 held, with 24. No window was late in either. **So it may be a regression;** the earlier verdict on cuts (ff355ec6) is a suspect. The earlier form was **not run or put back.** |

## With intents

| Test | Change | Why |
| --- | --- | --- |
| `ChangeOrderTest.pipelinedChangesFollowEachOtherButLoseToANewerOne` | All five requests arrive 3 s before the newer one, where each arrived 3 s before its own turn | The last counted as older only if the first four took under 2.25 s. The demands are the same. |
| `DrawnChangesTest` | Always draws deletions by a condition | Stricter |
| `AbandonedDropTest` | Four kinds of object, and the cut heals just after the new one is made | Stricter |

Testers judged the first and the last of these to be weaker than at d4c1b238, so both were changed again.

| Test | What it now demands |
| --- | --- |
| `AbandonedDropTest` | Its first form is back, with its timing. The four other cases had looked only for a word in a backup. They now demand the same declarations as before the heal, and that the object works. |
| The pipelined changes | In a second case, the first four arrive 3 s before their turns, as they did at first. They must take under 2.25 s, which the first form implied. The last arrives only 800 ms before the newer change. |

The first form of the pipelined case can't return unchanged. Intents add a round trip to each change, so its last request now arrives 721 ms before the newer one. The two then count as rivals, and 200 is a right answer.

## Blind spots in the checks of tables

| Test | What it now demands |
| --- | --- |
| The simulator's replacements | Half are forced. One that keeps its tables must not be refused for emptying one, and an unforced one that empties a table must be refused. Old seeds draw other runs. |
| `tables/waiting-reader-fills-latest-from-young-panes` | No choice of outcome. With raw history the reader must be taken, and agree. Without, it must be refused. |
| `TextCheck` | An unanswered script excuses one start of each of its queries, after it was sent. Later versions must go on with that one's tables and input. |
| `ShareCheck` | A checkpoint counts only if it is marked whole. |
| `LateRowsTest`, for `ReferenceRun`'s use of `LatePaths` | The reference shares the whole engine, so only fixed answers can judge the paths. Of 26 faults planted in `LatePaths`, 12 passed this test. With 16 more cases, 5 do. Those concern a group with no key, an `OFFSET`, a full join with nothing computed after it, and twice a table on a join's left. |
| `SharedTableTest` | It has the very text that it had in 0.5. |
| `TableQueriesTest`, keys that come and go | It can't return, since it tested the forgetting that lost rows. `LargeStateTest.deletedKeysLeaveALatestTable` makes its demand, and is [expected to fail](bugs/known-n43-latest-keeps-every-key.md). |

## Three tests that shrank, and a raised limit

These judgements are model-labelled, by a model that wrote none of the changes. It read them against a19d894f, and ran only the changed case of `EverydayMovesTest`.

| Test | Judgement |
| --- | --- |
| `OneCrashTest` | As strict, with one more case. Its setup moved to `RegionsScenario`, with the same seed, queries and times. |
| `RandomMendsTest` | As strict, with one more case. Its readers moved to `NodeReaders`. The old case keeps its 20 seeds, draws and limits. |
| `PageEvidenceTest` | As strict, with five more cases. Its setup and its check for faults in the page moved to `ScriptedSite`. |
| `EverydayMovesTest` | The cases of a19d894f are unchanged. The new one for two deaths was **eased,** from 11 to 13.5 s. [Its note](bugs/returning-member-restarts-wait-at-a-move.md) says why the code waits longer, but doesn't show that it must. The guarantees still say 10 s. **The 11 s are back,** and 39 of 40 seeds meet them. Seed 2 takes 12.1 s, and is expected to fail. It also runs with 12.5 s, so that its other checks still count. |

## Changed with the heap's loans and the guard on exits

These are the author's notes. They have had [a second reader](#a-second-reading-of-the-changes-after-d4c1b238).

| Test | Change | Why |
| --- | --- | --- |
| `results/mend-changes-given-windows` | Its first case no longer waits for a node to exit, or restarts any. | `System.exit` ends none now. The trigger and the checks are the same, and its other cases still restart every node. |
| `results/mend-changes-given-windows`, again | It restarts every node between the stop and the mend. The old case, in which they restart before the stop, is `results/exit-beside-restart-skips-windows`. | A tester (a model) judged the first change weaker, and was right: [the old case fails](bugs/exit-beside-restart-skips-windows.md), and is now listed as open. |
| `isolation/exit-keeps-a-lock` | It also fails if any thread still has the lock. | The sound query can go on through one free replica, so the script could miss the bug. |
| `MendTest.consolesAgreeAfterAFunction…` | It is no longer expected to fail. | It writes the same note, in another way. |
| `LargeParsesTest.unusedShares…` | It asks for 77 MiB, where it named a batch of that estimate. | The estimate has moved to `BatchParser`. The assertions are the same. That no longer tested the estimate, so **the batch is back:** 10 MiB, 190,000 rows and 14 columns. |

## The agent and the customer's page

| Test | Change |
| --- | --- |
| `FpingTest.pingsThatASummaryFarBeyondTheReportsMayRepeatAreRefused` | It has its first form again, with 300 rows. The change to 3 had hidden [a regression](bugs/sigquit-loses-a-quiet-run.md). |
| `FpingTest.totalsSendNoPingsFromBeforeTheInputBegan` | An earlier agent now reads the run's start with the same spool, as in a real restart. The assertions are the same. Ten reports are still tried with no spool. |
| `connectors/take-over-after-expiry-drops-new-records` | A refusal made it unclear. Now a refusal must save nothing and move no offset, and the step that it names must save all 300 records. It also has `--compacted` and `--midway`. |
| `KafkaInputTest` | It wanted the refusal of an `*.unsaved.refused` file from the agent that was killed and taken over. [That one may have another cause to give first](bugs/kafka-test-expects-an-empty-spool.md). It now wants those words from an agent that stopped cleanly, and exit 2 from both. |
| `campaigns/alerts-against-a-model.py` | Its model [muted an alert again that had been unmuted](bugs/stall-prolongs-an-alert.md#the-other-campaigns-model-was-wrong). That is mended, and it now compares every row too. Limits, seed and workload are the same. |
| `FeedsTest.norAfterARunThatNamedNoSite` | It wants the other spool to be listed for sending, where it wanted a remark. |
| `CustomerPageTest.norAnEditThatComesBetweenItsReadingAndItsWriting` | No longer expected to fail. The edit comes before any POST to the table, since the page has a new call. |
| `connectors/dead-target-listed-twice-counts-once` | Judged by a model that didn't loosen it: the refusal stands. With fping 5.1, a loop of `timeout -s INT 1.05 fping -l -p 600 -t 200 -Q 1` printed the very same bytes, so the first form contradicted `fping-loop-counts-twice`. It still fails on silence, or on any other count. |

## The eased scenarios, a third time

A model ran these once each, with seed 1 where they take one, at a load of 30 to 230. It also made the changes, which have had [a second reader](#a-second-reading-of-the-changes-after-d4c1b238).

| Test | Form | Outcome |
| --- | --- | --- |
| `flood` | The first form is back: 250 s, and the second freeze with its 1,500 ms. It keeps the later steady probes, the excuse for a new cap, and the checks that the twin is behind and then level. The last is now at 235 s, for 290. | **[Known to fail](deadlines.md#flood).** The freeze had shown [a real bug](bugs/frozen-sender-behind-a-narrow-link.md). |
| `many-rules.py --starved` | Its 10,000 rules are back. | Held, with the last windows under 800 ms |
| `record.py` | A 421 is excused only for a request that was sent during the swap, and no longer for the rest of the run. | Held, through two swaps |
| `sites/guest.py`, `long-windows.py` | Restored earlier | Held |
| `surge` | Unchanged | Held. The worst window took 3.4 s. |
| `merge` | Restored earlier | **Known to fail** on a busy machine. Every window was right and under 730 ms, but nothing merged. By our reading, merges wait while many nodes stall. |
| `trios` | Restored earlier | **Known to fail.** Every step held. One silent probe beside a kill held windows for 8.7 s, which is a listed wait. |
| `slice-faults` | Restored earlier | **Not run.** It needs 51 nodes. |
| `ClientTest`, a lone batch at a proxy | Not restored | Such a batch is hedged again once receipts have been quick, which `SendScheduleTest` demands. A first batch still isn't. |
| `late-rows/held-agents-behind-nginx` | Also demands the deadline | Stricter, and held |

## Two tests that our own later changes broke

| Test | Change | Why |
| --- | --- | --- |
| `TenantNeighboursTest.aReadLastsAsLongAsItsPartsCome…` | The second table is made after the first read, where it was made during it. The insertion during the read is as it first was. | That step was added later, and showed [a bug of its own](bugs/fetch-overloads-a-very-narrow-link.md). It now has its own test, with a longer read, which is expected to fail. |
| `RawRowsTest.aFormerMemberAtAnotherSite…` | None in the end. For an hour it also started the third member. | The test was right, and [the fix that broke it](bugs/former-member-trusts-a-stale-no.md) was not. |
| `InventoryTest.aNodeThatHasLostItsSeat…` | It wants a refusal until a second member has the rows. | [Stricter](bugs/removed-keeper-leaves-one-copy.md) |

## The campaign's check of 422

`drawn-faults.py` demanded that a batch with one 422 is saved by no request. [No system can keep that](bugs/held-up-hedge-is-saved-after-a-422.md), and the manual speaks of the request.

It now records every request. Such a batch may be saved only if another request was sent when it was within the limit, or went to a node while that was cut off from its senders. A pause, a restart or a cut between members is no excuse. It also checks what it didn't before: each 422 is for a batch over 10 s ahead of its `server_time`, and no receipt comes earlier than that limit. Its faults, load and seeds are the same. The change has had [a second reader](#a-second-reading-of-the-changes-after-d4c1b238).

Two more changed with it. `TenantNeighboursTest.norAScriptThatAsksThePlacer` is expected to fail, and passed by luck once the catalog had grown by a few bytes. It now demands the same of eight scripts. `BoundedWaitsTest.norDoesABatchThatItsSourcesLastHasOvertaken` has 1 or 70 batches of 10 ms overtake, where it had one of 250 ms.

## A question that raced its node's consoles

`campaigns/answers.py`, seed 32, stopped after 5,919 right answers. It had drawn a node just before its own step switched that site's consoles off, and took the right 404 for a refusal with no cause.
It now excuses that one message, during a step, from a node whose consoles it has itself switched off.

## The simulator's checks of tables and arrivals

`ResultCheck` now takes a region's earlier rows from [its own checkpoints](bugs/new-site-brings-back-suspended-rows.md), also without a rewind. It still compares every row, and allows a left-out site's rows only in windows that name it in `kept_in_tables`.

`ArrivalWatch` puts off its verdict [while a bucket's move is undecided in the catalog](bugs/arrival-sought-in-the-old-trio.md). The batch must still be found.

A model that didn't write that change found it as strict, but for that one 404. It also read the simulator's two changed checks. `ArrivalWatch` only defers its verdict. `ResultCheck` **no longer sees** [suspended rows that come back](bugs/new-site-brings-back-suspended-rows.md), which now have only their own test.

## The outside script `feed-table-after-replace`

It is unclear on 0.6, since it expects a replacement's new table to begin at its first window, where that [now begins with the answer](bugs/replacement-misses-rows-sent-after-it.md). Its later replacements also need `force` now.
A copy with those two changes held in all four rounds, with the query and its feed equal to the receipts. That copy had no second reader, and is not kept.
