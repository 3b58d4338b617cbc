# A crowded region keeps its stages

## The problem

In `scenarios/crowded-regions.yaml`, release 0.6 sent Europe's stages to Santiago, Singapore and San Francisco, and split them to 8 and 16 slices. Each part reported about as much time as the whole had.
The heavy queries were 63% on time on a machine that was 40% idle. New slices of `anomalies` replayed 59 windows, and a crash amid the splits cost 11 s.

[`Crowded`](../benchmarks/growth/README.md#a-crowded-region) puts that map on simulated one-core machines, ten times slower than the real one and with a tenth of the load. It showed the scattering in three minutes, on one core.
Its links have no limit, and its code is never cold, so it flatters scattering. Work is timed as it runs, so only runs that were made side by side can be compared.

## The causes

| Seen | Cause | How we know |
| --- | --- | --- |
| Slices abroad | Nodes were filtered by room first, and a region with under three sites left then lost its claim. Leaving cost 120 ms, a second slice on a node 100, and a crowded node up to 2,000. | At 1.6 million rows a second, twins went to San Francisco and Santiago while no node in Europe averaged over 64% busy. |
| Parts as slow as the whole | Splitting the *global* stage made each region's stage decode its own frame, and encode it again for each range. That made the regions hot, and each of their parts still had to divide its output. | While four global slices joined, the small regions' stages took about 200 ms, against 60 to 70 with two at three quarters of the load. Stages now encode each range once. |
| Splits to 16 | The cap of half the cluster's nodes was rounded up. And any five cheaper samples, ever, counted as a gain. | Read from the code |
| Replays of 59 windows | Any failed fetch barred snapshots for 15 s, and the new slice replayed meanwhile. A donor that died, or was retired, was enough. | `SlowSnapshotTest` failed that way. |
| A crash that cost 11 s | A split ended once each slice had one ready twin. The other then lost its donors and replayed, and a crash of the first left no replica. | Read from the code. The failed run's logs were not kept, so this is a guess that fits. |
| On 390 machines, a query that was still behind 75 s after the load ended | Splits and moves retired both twins while the global stage was a minute behind. Their spools went with them, and the new slices computed those windows again in the background. | 116 lines of "computes again" in that run's logs, many within seconds of a move's end |

## The rule

- **One split, and it is urgent or not.** Five motives and four ways to choose nodes became one flag. A split is urgent for memory, for half a second of work, or by order. Any other waits for calm, for room, for both twins of each slice, and for later stages to take the old frames.
- **Heat belongs to a range of keys,** whichever slices have it, and is kept by the clock. So a parent's cost and a merge's five cool minutes need no handing on. Work is judged as it is now, for the input's size. A state is judged at its birth, where it has no noise.
- **A zone gets no more slices for time than it has cores.** More heaps can be found anywhere, so splits for memory keep the cluster's cap.
- **Costs come in tiers:** a weak point, then a full heap or node, then leaving the region, then any slowness.
- **A move must gain** 0.25 ms more for each MB of state, and 20 for each MB/s of input. These prices are guesses.
- **The peak is declared.** The early split on large nodes is gone.

## Home, or wherever there is room?

Two million rows a second, side by side, one run each. Amsterdam's three nodes are about 75% busy, and one of them dies. Late deliveries of `anomalies` and of the heavy `q1` are out of 150 in each phase.

| Design | Mbit/s between regions, calm | Late: calm | In the crash | After it |
| --- | --- | --- | --- | --- |
| As in 0.6 | 335 | 0, 0 | 24, 15 | 10, 20 |
| Never leave for time (`ON_A_FULL_NODE` of 0) | 206 | 0, 0 | 30, 35 | 0, 25 |
| **One twin of a heavy stage may leave nodes over 90% busy** | 196 | 0, 4 | 23, 60 | 20, 62 |

**So home saves two fifths of the traffic, and in this model it saves no time.** With free links and idle machines abroad, scattering is as quick or quicker. The two survivors in Amsterdam are full under every design.
We had expected the first design to collapse, and it did only at 3.2 million, where ingest alone fills Amsterdam. Its traffic was then 590 Mbit/s.

The third design did no better than the second here. We kept it because at 2.4 million, before any fault, the second left `anomalies` with 54 late deliveries where 0.6 had none: a twin sat on nodes that ingest had filled. Those two runs were not side by side, and the third was not run at that load.

We also let a split use any node that stayed below the *busier* of its old nodes. That would have split a stage of 211 ms which stayed whole. But it also split stages that a plain move relieves, and `PacingTest` refused it.

## Declaring the peak

| Option | Verdict |
| --- | --- |
| Scale each stage's measured work by the peak over the present load | Not built. At a light load it multiplies fixed costs and cold code, and at none it starts with nothing. |
| Slice every stage for the cluster's peak | Not built. The planner can't tell which stages have many keys, and each slice costs a stream from every trio. |
| An option in a query's SQL | Not built. It changes stored plans, and `braid query slice` does the job on a running cluster. |
| **The cluster file gives the rows, and names the heavy queries** | Chosen. It becomes ordinary orders for slices, so nothing new is stored. |

Half a million rows a slice comes from 135 to 170 ns a row, measured at 280,000 rows a second over 2 million prefixes, before this release's faster merges.
For 390 nodes and 20 million rows it gives 8 or 9 slices a zone, and 1,176 replicas in place of 1,016. The first placement took 1.5 s, and put no stage on a console node.

## One frozen node at every site

A final replica that may not read its living twin called no stand-in, since another final could serve. With a node frozen at each site, none could. Now a consumer calls whenever its own senders are silent, and names the replicas that it found so.
The stand-in passes on the frames of one that it didn't name, so a single fault costs no replay. Console nodes call for final replicas in the same way. All 27 choices of `DeadlinesTest` are then on time, except for the query with a table.

**That first let consoles read past a dispute.** Final replicas stop when twins disagree, a stopped replica was silent, and so a stand-in took over. `ChangeTest` caught it. A stopped final replica now answers.

Tables still get no stand-in. A pipe with no state would do for them, but a suspension's proof needs a node outside the site to hold and report what passed through it.

## Past capacity

`Crowded` with the heavy queries unprotected, and the load going from 0.9 to 2.4 million rows a second for a minute, with the crash in its second half:

- `anomalies` was on time until the crash. Then 17 of its 150 deliveries were late, and it was at most 3 windows behind. `q1` fell 40 behind.
- `status` said that Amsterdam's ingest nodes used 88% of their cores, and to add three.
- `q1` was on time again about 50 s after the load fell. The two twins that had left Europe came back.

At 3.5 million, ingest alone fills two sites. The protected queries fell 50 windows behind too, and the benchmark ran out of heap before it showed a recovery.

## On real processes

One run each, at 5af658a4, on a machine that ran nothing else. The engine is cheaper there than in the failed run, so the gain is not the placer's alone.

| Scenario | Seed | Outcome |
| --- | --- | --- |
| `doubling` | 901 | Passed |
| `crowded-regions` | 902 | Passed |
| | 901 | **Failed:** `q1` had a p99 of 4,931 ms in the calm phase. `anomalies` was 100% on time, with a p99 of 1,069. It took 8.2 cores, and 123 Mbit/s between regions. |
| | 903 | **Failed** while the host withheld much of the CPU, and the lab lagged by 521 ms. No window was on time, the worst took 75 s, and none came in the last two phases, though only 8.7 cores were then in use. The report counted 3 as lost, which may be exports that timed out. The logs are gone. |

An earlier run, in which other work left the 21 nodes 3.4 cores, also stopped delivering and counted 3 as lost. There the three were one trio's answers of 503, for a window that it had not sealed.

## Does a starved cluster come back?

It did in every small run, if the lab's probes went on sending. **The lab drops its probes `drain` seconds after the input's end, and only then asks for exports.** If they still have batches, a trio's sources all fall silent with no `last`.
That is an outage, so the trio waits for `outage_grace`, and each of its three members answers 503. The report called those three answers lost. [It had misled us before](checker-runs.md), so failed exports are now counted apart. They still fail the run.
The earlier run fits: 8,616 batches had no receipt when it ended, and its CPU never came back.

Six nodes at two sites ran 15 queries, with seed 903. `taskset` moved them to one core and back, with the lab unless it says otherwise. Other work filled the machine. The new build is e32904ed, and each row is one run.

| Probes; rows a second | Starved for | Build | Worst delay, s | The last late window came, s after the spell | Exported batches, all right |
| --- | --- | --- | --- | --- | --- |
| 300; 90,000 | 30 s | a8312d63 | 45 | 39 | 42,687 |
| | | New | 44 | 41 | 42,687 |
| | 75 s, with a crash | New | 71 | 23 | 36,408 |
| | | New | 68 | 20 | 36,408 |
| 1,800; 300,000 | 60 s, with a crash | New | 70 | 48 | 171,063 |
| 3,500; 350,000 | 70 s, nodes only, with a crash | a8312d63 | 104 | 72 | 332,922 |
| | | New | 97 | 64 | 332,922 |

No window was missing, and none of those compared was wrong. In all but the first two runs the input ended during the recovery, which shortened it. So nothing points to the changes in closing since a8312d63.

Then we starved 400 probes until the lab had dropped them, with 1,608 batches in flight, and paused the lab so that the cluster lived on. No window came though the spell was over, and `why-stale` named `outage_grace`.
The trio gave up on its sources 301.0 s after the waiting window's end, and the queries were live once the last such window had passed. The exports then had 2,524 batches and lacked none. One timed out, probably across the pause. That run had no window that DuckDB could check.

**Seed 903 of the full scenario is not wholly explained.** Phases go by a window's own time, so "none in the last two phases" doesn't say when deliveries stopped. But a worst delay of 75 s puts the last one at least 30 s before the probes were dropped.
The small runs had gaps of up to 54 s, but only while they were starved. Whether that run still was, we can't tell, and it was not repeated at full size.

## What was not shown

- No real run had a load that fills the nodes as much as 0.6's did.
- `merge.yaml` split on time and gave 495 right answers. Then other work on the machine stalled it for 20 s, and its merge was not seen.
- `network/flood.yaml` still fails as before: `worst_prefixes` took 2.6 s at the second freeze, and p99 rose by 59 ms. It takes 1.6 to 1.7 s in that freeze before the placer acts, and the 2.6 came in the second when repairs began.
- The placer still has 24 passes, and 130 more lines. `Sizing` and `SliceHeat` went from 511 to 433.
