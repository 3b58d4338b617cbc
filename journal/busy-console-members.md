# Replicas keep off busy console members, and global slices off far oceans

## The problem

On [390 one-core machines](where-the-time-goes.md#what-stands-in-the-way), the trios that also serve consoles filled first, and ran 600 of the 950 final replicas. Some of the heaviest job's global slices ran in Oceania.
[`Layout`](../benchmarks/growth/README.md#a-placement) shows both in the first placement of that cluster file, in seconds and with no cluster.

- **No cost could have moved a final replica.** Its slot was one site, and it weighed a fiftieth of a node.
- **A pair of twins was judged by its better one,** for four fifths. So the best pair had one twin in San Francisco and one in Brisbane. That suits one partition. But a window waits for all nine slices, and one of the nine better twins is often late.

## Options

| Option | Verdict |
| --- | --- |
| No final replica at any console site that has a neighbour | Not built. It adds a hop at Lanternet's size, where those nodes are idle. |
| Two final replicas in each region, as with over 16 console sites | Not built. It halves the last hop's streams, but a region is 4,000 km wide. |
| Store the declared peak in the catalog | Not built. Nothing could change it later, and the orders for slices already say as much. |
| **A console site's slot takes in its nearest spare site, and a busy member costs 90 ms** | Chosen |

A member is busy if the declared slices foretell 50,000 rows a second for each of its cores, or by its measured load. A final replica's packets count as that load, so one limit would have the replicas come and go. They join below 40%, and leave at 60%.
All three figures are guesses from the large run, where those members were 35% busy with no load and 52 to 71% just before they tipped over.

## What it gained

The first placement of `half-and-beyond.yaml`. Paths are the network's ms to the farthest console, by the better twins and by the worse.

| | Beside consoles | `anomalies`, the large run's delays | `q1`, the same | `anomalies`, delays by distance | `q1`, the same |
| --- | --- | --- | --- | --- | --- |
| Before | 600 | 152, 152 | 182, 302 | 173, 193 | 216, 311 |
| Now | 0 | 154, 154 | 184, 184 | 184, 203 | 248, 249 |

**Where delays follow the distance, that is a trade.** The hop to a neighbour costs 11 ms, and `q1`'s path through its better twins 21 more. Nothing here measures a window's delay.

Three rules for global slices lost:

- A weight of 0.825 to the power of the slices, for the better twin. For regions' stages it crowded the central sites: 223 nodes had replicas, in place of 286. For the global stage alone, one far twin still won by a node's crowding.
- The worse twin alone, counted once. Each twin pays for its own node's crowding, so two slices went to Brisbane and Mumbai. Now the path counts twice.
- A second pass over all queries, so that slices see the final replicas that come after them. It changed every small cluster's placement for no gain, so only slices get it.

We first wrote that half of a global slice's frame comes from each twin. That holds for large frames, and these have 2 kB.

## Room in a heap

A move for a gain could still go to a node with a tiny heap. Only a state's size was checked, and a regional stage with no history has none. In 21 seeds of `OverloadTest`'s paused slice, 18 had such a move, mostly of a final replica.
No optional move now goes to a node that has paused anything for memory. States are weighed against each node's own heap, and the rehousing of paused replicas uses that rule in place of its own.

Six of the 21 seeds still have a move to a tiny heap, and no window lagged for it. Of 36 seeds, one fails, as it does before these changes: two slices were rehoused on one node, and one of them stayed paused. Passing over nodes with unmeasured replicas didn't cure that.

## Work that was given up

In a later run on 390 machines, a backlog had slices of 70 ms report 376 to 908, and the placer split them to 64ths. The heavy job never came back.
Both twins of a slice were slow together, beside slices with the same input that were not, so it was not the machines. The log had 2,400 lines of replicas that jumped ahead. Each had taken in most of a window that its twin then finished, and that work was charged to its next window. So were wrong guesses.
`RecoveryTest` makes 169 ms of 52 that way. A window now costs only its own work.

That run went on making moves for a gain, and made 104 off nodes that were taken to limp. Both kinds now wait while most queries are late at every console site. The price is that a badly placed job which serves most queries waits for a split.

## Past capacity

[`Crowded`](crowded-regions.md#past-capacity) again, with the heavy queries unprotected, a surge of a minute from 0.9 million rows a second, and a crash in its second half. One run each:

| Surge to | Late deliveries of `anomalies`, of 150: before the crash, and in it | `q1` | `status` said to add |
| --- | --- | --- | --- |
| 2.4 million | 0; 15, at most 3 windows behind | 20 windows behind, and on time from 30 s after the fall | Three cores in Amsterdam |
| 3.5 million | 0; 40, at most 4 behind | **Still 74 behind at worst, from 30 to 90 s after the fall** | Those, and three in New York |

In the second, `q1` was split while it worked through the surge's windows. We tried holding such splits back while a slice is behind, but those runs ran out of heap, so nothing was changed.

## The merge that didn't come

`merge.yaml` failed one run and passed the next, on the same busy cores. A trace of the second showed the two slices' state as a sawtooth, from 0.36 to 0.64 of the size at which a stage is split, where 0.67 begins the five cool minutes again.
So did any one slow sample. We take one of those for the cause, since the failed run had no trace. A merge now goes by the least of ten seconds, as a split does. The one run since passed, with a worst window of 677 ms, at a machine's load of over 100.

## What could be deleted

Little. Sizing already had one rule, and splitting must stay for loads that nobody declared. Of the placer's passes, three place replicas. The others keep seats, buckets, versions, tables and logs, and a declared peak replaces none.
