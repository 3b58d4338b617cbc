# Figures for 0.7

Unless a section says otherwise, these ran on a virtual machine with 32 cores and nothing else on it. Its host sometimes withheld CPU, and *waited* is how many seconds that came to.
Release 0.6 is 7e0386d6. Every run is here. None had a wrong answer or a lost batch.

Three builds were not commits. *A* is a8b6f25d with [the lab's emulator mended](the-number.md). *B* has that mending and the first form of c6110ae3. *C* is 8a577626 with the changes from 276c45d3 to 72e99e68, and is the nearest to the release.
Their runs, and those of 98e54fe6, did not alternate with 0.6's, for lack of time.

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
| 98e54fe6 | 420687370 | 9 | 100 | 1,095 | 1,233 | 1,289 | 7.21 | 509 |
| A, with [a tighter heap](the-number.md#an-everyday-nodes-memory) | 239910044 | 7 | 100 | 1,101 | 1,238 | 1,272 | 7.24 | 470 |
| C | 526380355 | 6 | 100 | 1,106 | 1,248 | 1,688 | 7.65 | 499 |

In the five valid runs the p99 is within 100 ms of 0.6's, as it should be. **The median is half a second slower** for such probes. The targets of 80% of the CPU and 400 MiB are **missed**, and [here is why](the-number.md#an-everyday-nodes-cpu).

In the invalid run the checker fell 409 ms behind. That run also broke R6, R7 and S3, so **some sound probes were late**. The checker's own lag may be the cause, but the logs were not kept, and it is not traced. No later run had a late sound probe.

## The checker's other scenarios

Each ran once at full size, and passed. None waited over 5 s.

| Scenario | Commit | Seed | On time, % | p50, ms | p99 | Worst | Cores | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `busy-site-faults` | 98e54fe6 | 718273010 | 100 | 252 | 1,192 | 1,232 | 1.64 | 915 |
| `naive-probes` | 98e54fe6 | 936834641 | 92 | 193 | 3,226 | 3,281 | 3.1 | 339 |
| `probe-churn` | 98e54fe6 | 202921472 | 100 | 1,139 | 1,644 | 1,667 | 2.54 | 304 |
| `backlog-returns` | 98e54fe6 | 711044864 | 100 | 187 | 1,151 | 1,261 | 1.19 | 777 |
| `chaos`, which checks only safety | B | 974191248 | 67 | 257 | 18,438 | 18,555 | 4.63 | 373 |

The p99 of `backlog-returns` was 669 to 691 ms on 0.5. Its probes send no heads-ups, so the added half second is probably their declared failover time.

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
| 98e54fe6 | 510853361 | 98 | About 135 | 22,319 | 11,263 | 12,231 | 14.5 | 11 |
| A | 1188928808 | 21 | About 95 | 790 | 855 | 1,017 | 13.2 | 7 |
| A | 1559561168 | 4 | About 85 | 710 | 884 | 998 | 13.0 | 7 |
| C | 875169564 | 7 | About 95 | 708 | 736 | 847 | 13.8 | 7 |

Six of the first seven runs collapsed, and in three the last windows had not come when the lab stopped waiting. [The lab's emulator was the cause](the-number.md), so they are no comparison, and 0.6 has not run with the mended lab.

The three runs since had every window on time. **One met both targets, and two missed both,** by 5 and 34 ms for the 850. The p99 of 125 windows is about the second worst. Most windows take 700 ms, since they wait for a probe that has just died.
In all three, the window at 23 s took 847 to 895 ms. That is three seconds into the ocean's cut, and is not traced. Most other slow windows came while `ams-1` was down, or as it returned.

## Sites that come and go

`scenarios/come-and-go.yaml` had two valid runs. Each compared 8,250 answers, and had no late window but those just after a loss. These are the worst delays of `anomalies`, and in brackets the slowest query's p99, in ms.

| Commit | Seed | Waited | A cut | Power | Three sites | The three were left out after, s |
| --- | --- | --- | --- | --- | --- | --- |
| The limits, for 5 and 8 s from the loss | | | 4,300 | 4,300 | 7,300 | |
| B | 66532799 | 8 | **5,563** | 3,321 | **7,439 (9,159)** | About 3, 6 and 9 |
| C | 1738100171 | 13 | 3,571 | 2,749 | 6,679 **(11,727)** | About 2, 6 and 11 |

C passed the scenario as it then was. It now limits the slowest query too, and **that run would fail**: the three sites are left out in turn, and each change starts about 530 replicas. [After a loss](after-a-loss.md) has more.

Before the emulator was mended, it ran once, at 5aa96e02, with seed 1951367478. The lab fell 472 ms behind, so **its timing is invalid**. It and the next run waited 267 s.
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
| `crowded-regions` | B | 17519 | Passed | 996; 982; 1,004 | 1,576 |
| `crowded-regions` | C | 3484 | Passed | 854; 921; 1,303 | 1,581 |
| `crowded-regions` | C | 13071 | Passed | 1,139; 996; 857 | 1,600 |
| `doubling` | C | 1, its own | Passed | 592; 1,795 | 1,796 |
| `merge`, on four shared cores | 5aa96e02 | 1298680768 | Passed | 124 | 124 |

The failed run was late from 6 to 28 s, before its fault, with 13.8 cores in place of 8. It shared the 267 s of waiting above. Whether the host or the code caused it is not known, and the older commit passed that seed.

`network/flood.yaml`, and a pause at 70% of a trio's capacity, did not run on the quiet machine.

The checker's other scenarios also ran as **smaller copies**, once each, on four crowded cores. All passed, with no sound probe late.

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
A node compiles about 10,300 methods quickly and optimises 2,450 before it is ready. In the run of `come-and-go.yaml`, nodes were warm after 74 to 85 s, but the first catalog came only after 106 to 121. The lab's emulator [was starved](the-number.md#the-collapse-was-the-labs).

About half of the quick compiler's time is the JVM scanning its queue, which reaches 5,400 methods. `WarmUp` is meant to keep it short, but it goes by the time of finished compilations, so a compiler that waits for a core seems idle.
We [tried](../experiments/warm-up-by-run-state.patch) going by whether the kernel shows a compiler as runnable. The queue's peak halved, but a node's own start initialises most of the classes, and no pacing holds those back. Six nodes on a crowded machine then took 15.0 and 12.8 CPU-seconds each, against 10.5 and 14.1.
So it was not kept, and **a start is no cheaper**. What is left to try is a training that finds fewer methods hot.
