# Figures for 0.7

Unless a section says otherwise, these ran on a virtual machine with 32 cores and nothing else on it. Its host sometimes withheld CPU, and *waited* is how many seconds that came to.
Release 0.6 is 7e0386d6. Every run is here. None had a wrong answer or a lost batch.

## The outside checker's everyday

180 nodes and 400,000 rows a second, in turn, with fresh seeds. Its probes declare a failover time and send no heads-ups.

| Commit | Seed | Waited | On time, % | p50, ms | p99 | Worst | Cores | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6 | 133501734 | 142 | 100 | 587 | 1,213 | 1,261 | 7.18 | 538 |
| f505c2b6 | 382176122 | 9 | 100 | 1,108 | 1,228 | 1,296 | 6.87 | 541 |
| 0.6 | 445603583 | 177 | 100 | 629 | 1,239 | 1,338 | 7.55 | 538 |
| f505c2b6, invalid | 90993659 | 239 | 81 | 1,144 | 17,963 | 18,955 | 8.73 | 536 |
| 0.6 | 375370040 | 35 | 100 | 597 | 1,234 | 1,328 | 7.15 | 537 |
| f505c2b6 | 149893482 | 15 | 100 | 1,102 | 1,244 | 1,289 | 7.36 | 541 |

In the two valid runs the p99 is within 100 ms of 0.6's, as it should be. **The median is half a second slower** for such probes. The targets of 80% of the CPU and 400 MiB are **missed**: neither has moved.

In the invalid run the checker fell 409 ms behind. That run also broke R6, R7 and S3, so **some sound probes were late**. The checker's own lag may be the cause, but the logs were not kept, and it is not traced.

## The lab at 180 nodes

`the-number.yaml` has the same load, with five probes a second coming or going, and four single faults. The targets for its p99 through the faults are 850 and 750 ms.

| Commit | Seed | Waited | Ready after, s | Calm: p99, ms | Faults: p99 | Worst | Cores in faults | Mbit/s in faults |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6 | 509173172 | 118 | 180 | 276,479 | 259,839 | 279,807 | 21.8 | 31 |
| 504fb71c, invalid | 797246478 | 10 | 200 | 777 | 125,311 | 126,719 | 22.1 | 58 |
| 0.6 | 529663776 | 16 | 164 | 919 | 88,831 | 89,919 | 19.1 | 52 |
| 504fb71c | 60350797 | 9 | 158 | 52,127 | 111,359 | 113,983 | 22.7 | 57 |
| 0.6 | 397685688 | 8 | 159 | 182,783 | 171,647 | 184,959 | 22.1 | 33 |
| 504fb71c | 2092318028 | 8 | 150 | 1,087 | 988 | 1,144 | 14.1 | 7 |

**Five runs of six collapsed, so this is no comparison,** and the one that didn't misses both targets. Calm nodes took 15 cores, and the lab more beside them. Once behind, a cluster sent up to nine times its usual traffic, and stayed behind until the input ended.
In three runs the last windows had not come when the lab stopped waiting.

Why these nodes take twice the checker's CPU is not known. The lab then read every node's metrics and routes each second, which it now does only if a limit needs them.
A copy with 12 nodes on a crowded machine could not show what that costs: 1.08 and 1.24 cores without, and 1.26 and 1.90 with. Without staggered batches it took 1.01 and 0.64.
The scenario has not run since that change, or since 14359799, which is meant to keep starved machines from sending more.

## Sites that come and go

`scenarios/come-and-go.yaml` ran once, at 5aa96e02, with seed 1951367478. The lab fell 472 ms behind, so **its timing is invalid**. It and the next run waited 267 s.
That commit could also misread a peer's message after a slow answer for an unknown source. We did not look for that in any run.

| Loss | Left out after, s | Live after, s | Target |
| --- | --- | --- | --- |
| A cut | 4.4 | 13.9 | 5 |
| Power | 3.6 | 7.5 | 5 |
| Three sites | 7.5 for the first, and 11.7 for all | 20.3 | 8 |

All three are **missed**, and most of the time comes after the decision. In the 20 s after the first one, nodes took 14 cores and 60 Mbit/s, where calm takes 5.7 and 10. So we suspect the new variants' replay.
Windows were late only in an unbroken run after each loss, and none was at a return. Those runs outlasted the 5 s allowed, so the worst query was 91% on time, against 99.
All 8,250 answers equalled DuckDB's over the sites that they counted, and the receipts agreed with them. Nine replicas were started for those on lost nodes, and eight for shorter paths. Their regions were not recorded.

Two small copies ran on four crowded cores:

- With 7 sites, a killed site cost 6.3 s. The three losses took three of the catalog's five members, so nothing could be left out until they returned. That was the copy's mistake.
- With 10 sites the cluster was starved, and left most of them out. The lab counted 1,438 *wrong* windows, though all 990 that it compared were right. That finding now has a name of its own.
  One probe was late while it sent its backlog after a silence, for longer than the 3 s that the lab excuses.

## Other scenarios

| Scenario | Commit | Seed | Outcome | p99 by phase, ms | Slowest query's p99 |
| --- | --- | --- | --- | --- | --- |
| `second-level` | 5aa96e02 | 424090256 | Passed | `anomalies` 699 and 671; `open_incidents` 761 and 731 | 894 |
| `crowded-regions` | 504fb71c | 7411 | Passed | 1,000; 1,159; 799 | 1,592 |
| `crowded-regions` | 5aa96e02 | 7411 | **Failed**: 75% on time | 6,875; 828; 806 | 10,103 |
| `crowded-regions` | 5aa96e02 | 7412 | Passed | 1,055; 920; 819 | 1,850 |
| `crowded-regions` | 5aa96e02 | 7413 | Stopped before its verdict, for lack of time | | |
| `merge`, on four shared cores | 5aa96e02 | 1298680768 | Passed | 124 | 124 |

The failed run was late from 6 to 28 s, before its fault, with 13.8 cores in place of 8. It shared the 267 s of waiting above. Whether the host or the code caused it is not known, and the older commit passed that seed.

The checker's other scenarios ran only as **smaller copies**, once each, on four crowded cores. All passed, with no sound probe late.

| Scenario | Commit | Size | On time, % | p99, ms |
| --- | --- | --- | --- | --- |
| `chaos` | a3ab717a | 5 sites, 100 probes, starved | 0 | 78,362 |
| `probe-churn` | a3ab717a | 5 sites, 200 probes | 100 | 1,242 |
| `naive-probes` | a3ab717a | 4 sites, 120 probes | 60 | 7,204 |
| `busy-site-faults` | 5aa96e02 | A fifth of the probes and rows | 100 | 1,287 |
| `backlog-returns` | 5aa96e02 | The same | 100 | 815 |

The first three also had the warm-up's pacing below.

## Where a start's time goes

Ninety seconds into a start of 180 nodes, each had spent 7.4 CPU-seconds in the optimiser, 3 to 4 in the quick compiler, 2.4 on its loop and 1 in the JVM's own start. That is much the same in 0.6.
A node compiles about 10,300 methods quickly and optimises 2,450 before it is ready. In the run of `come-and-go.yaml`, nodes were warm after 74 to 85 s, but the first catalog came only after 106 to 121. That gap is not traced.

About half of the quick compiler's time is the JVM scanning its queue, which reaches 5,400 methods. `WarmUp` is meant to keep it short, but it goes by the time of finished compilations, so a compiler that waits for a core seems idle.
We [tried](../experiments/warm-up-by-run-state.patch) going by whether the kernel shows a compiler as runnable. The queue's peak halved, but a node's own start initialises most of the classes, and no pacing holds those back. Six nodes on a crowded machine then took 15.0 and 12.8 CPU-seconds each, against 10.5 and 14.1.
So it was not kept, and **a start is no cheaper**. What is left to try is a training that finds fewer methods hot.
