# The audit of 0.3

The auditor wrote none of the code, and used Braid as its clients and operators do. Two tools made the record. The *checker* is an outside
program that knows only the HTTP interface, and is not in this repository. The *strikes* are the scripts in
[experiments/audit/strikes](../experiments/audit/README.md#strikes-at-the-mechanisms-of-03). Both keep all that probes send and consoles
get, work out the right answers from the receipts, and compare. Every run is listed below, the failed ones too.

## What is promised, and how it was checked

| Promise | From | Checked by |
| --- | --- | --- |
| Every window equals a fault-free run's, and comes once, in order, with no gap | Requirements | Checker; every strike |
| An acknowledged batch is on two machines, and survives the loss of one copy | Requirements | Checker; `fencing`, `replacement` and `pressure` compare each member's export with the receipts |
| 99% of windows arrive within 2 s through one cut or crash | Requirements | Checker |
| Delayed windows arrive, `late` and `stale` are truthful, and nothing is invented | Requirements | Checker |
| A repeated batch gets the same answer; bad input and wrong roles are refused | Interface | Checker; every strike |
| A source that keeps the rules is never late, and a dead one costs its grace and declared failover time | Interface | Checker, in the scenarios with churn; `fencing`, `pressure` |
| Of overlapping batches at most one counts; the same rows in another order are the same batch | Interface | `fencing` races about 300 sets a run through its faults; `faults` |
| A busy site never calls a batch one from the future | Interface | `pressure` |
| A one-off counts once and is never late; with a key it can be retried anywhere | Manual | `faults`; `fencing` sends each to all three members at once, and again later |
| A member restarts on any disk beside a dead one | Manual | `fencing`; the checker's `dead-mate` |
| A spare node gets a dead member's seat after ten minutes | Manual | `replacement` |
| Full disks refuse batches, still take commands, and recover unaided | Manual | `pressure` |
| Sharing and splitting never change a result; all consoles switch versions at one window | Manual | `changes` |
| A `LATEST` table outlives replacements, suspensions, lost disks and its input | Manual | `changes`, with a retention of 90 s; `faults` |
| A query may leave a silent site out, names it, and takes it back | Manual | `changes` |
| A stream can gain a column, and a request that is sent again then counts once | Manual | `faults` |
| The agent keeps order, peers and probes, and survives a bad line | Manual | `faults`, with real RIS and Atlas files |
| Time bounds that can't take effect are refused; a large result is cut short | Manual | `faults` |
| Revoking, logs, secrets and certificates leak nothing | Manual | `faults` |
| `braid sink` delivers each window once; `braid run` over an export gives the cluster's windows | Manual | `outlets` |

**Not checked here:** the console's page, the Kafka sink, regional feeds, the `ingest` list of a site with several trios, alert rules other than a
stopped query's metric, pausing for memory, the live RIS and Atlas feeds, upgrades from 0.2, a real power cut (a killed process keeps
what it wrote), and separate machines.

## The strikes

They ran on two cores of a machine that was overloaded throughout, so they judge answers and not timings.

| Script | Commit | Seed | Outcome |
| --- | --- | --- | --- |
| `faults` | 9d178a9 | 142955602 | Held |
| `faults` | c73b1ab, the last release | 4839120 | Broke, as it should; see below |
| `fencing` | 9d178a9 | 591364577 | Answers right. **Three late windows:** the script's probes sent every 500 ms, which used up their grace. They now send every 200 ms. |
| `fencing` | a482786 | 387379993, 866025231 | Answers right, in 992 and 1,142 races. **Six and four late windows** beside a frozen member: the script's probes stopped sending until the frozen node timed out, although they had their receipts. |
| `fencing`, probes mended | a482786 | 866025231 | Held; 1,162 races, each with one winner |
| `changes` | 9d178a9 | 507838440 | 6,051 windows right. **One query was stopped** after a power cut, and its consoles were told that a window had expired. |
| `changes`, with splits | a4f4f6f | 496378818 | 6,768 windows right. **Two queries were stopped** after a power cut. **A silent site was not left out** while another was still suspended, which the manual allows. |
| `pressure` | 7d832a2 | 94463063 | Answers and exports right; the flood got 282 of 429, 102 of 503 and no 422. **One check failed:** it wanted all three members to report a full disk, though none can save once two are full. It now wants two. |
| `outlets` | 7d832a2 | 303896933 | **Void:** the script sent decimals as text, so its rows were rejected. |
| `outlets` | a4f4f6f | 935756267 | Held |
| `replacement` | a4f4f6f | 467382059 | Held; the spare had the seat after 601 s |

Five earlier reproductions from outside the repository all passed on 7d832a2: a garbled line, Atlas's live feed, fping's reply from another
address, a shorter retention on full disks, and two proxies.

**The stopped queries were a real fault.** A paused query was stopped by how far it lagged, not by how long it had been paused. After a long outage
every query lags, and catching up loads the nodes enough to pause some for a moment. One was stopped 5 s after its pause.

**What `faults` shows on the last release.** It counted 40 rows as 68, and 100 one-offs as 64 and 79. It emptied a renamed table, merged 999 probes into one,
gave 9 rows for 6 pings, ended at a garbled line, accepted all ten time bounds, stopped at 10,001 rows, and showed no stopped query. It failed all five checks
of secrets, and every row through a slow clock was late. Three checks passed there too, and so prove nothing about their fixes: large one-offs, a new
writer's first rows, and a table beside one slow clock. The two checks of routes can't run there, since its agent knows no `peer`.

## Tests that were changed

Every change to an existing test, scenario or simulator check was read. These are looser, or have another workload:

| Test | Change | Judgement |
| --- | --- | --- |
| `BatchQueueTest` | An overloaded node answers within 2 s, not 1 | Looser, with the product and its manual |
| `AvailabilityTest` | One delay may be 1,520 ms, not 1,500 | Looser by 20 ms |
| `FoundBugsTest` | The source that is 14 s behind now waits in a node's queue, not on its own path | Narrower: the new rules count a source's own path as its silence |
| `RecoveryTest` in `ingest`, the starved trio | One seed under 3% more bytes became the mean of six under 2% | Not as strict: one seed may now pass 3% |
| `RandomFaultsTest`, the new racing seeds | They demand one winner only when no disk is harmed and faults last under 3 s | Two failures can leave both batches saved, which the manual says and the interface's promise doesn't |
| `HerdTest` | It no longer demands that relays refuse claims | The mechanism is gone; its limits on delay stay |
| `SuspensionTest` | A refusal became a success for the queries that can be proved | As strict for the others |
| `ReceiptCheck` in the lab | It also excuses the window whose last batch a silent probe withheld | Looser by one batch, and right |
| `full-relays` | 40,000 rows a second through relays of 3 Mbit/s, not 150,000 through 32; a longer warm-up; a new limit on route changes | Another workload, which does fill the relays |
| `neighbours/scan`, `slice-faults`, both new | 8 million skewed prefixes for 14 million even ones; the surge 40 s further from the restart | Eased after they were written |

`NarrowCableTest`, `RescueTest` and the sliding state's limit in `LargeStateTest` became stricter. The others follow a rename or an intended change.
