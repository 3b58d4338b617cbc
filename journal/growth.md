# What grows with the cluster

## The problem

390 machines once fell behind while mostly idle, and the simulator charged no CPU, so it could not say why. The aim: with the same load for each node, the busiest node's CPU, packets and flows grow by at most half from 51 nodes to 1,000.

## How to charge

| Option | Why, or why not |
| --- | --- |
| Only a price for each packet and request | A seed replays, but a loop over all sites is free, and that is what we were looking for. |
| A price for each kind of work | It finds only what we thought of. |
| **The thread's real CPU time for each event, and the packets' prices** | Chosen. Runs no longer repeat, so the drawn seeds don't use it. |

## Results

By [benchmarks/growth](../benchmarks/growth/README.md), with 50 queries and 200 rows a second for each node, on a crowded machine. Each figure is of the node that has the most of it.

| | Nodes | CPU, ms/s | Packets/s | Flows | kbit/s |
| --- | --- | --- | --- | --- | --- |
| Before | 51 | 18.8 | 299 | 358 | 1,227 |
| | 1,000 | **48.3** | **573** | **1,025** | 3,829 |
| After | 51 | 17.5 | 294 | 296 | 1,219 |
| | 160 | 15.5 | 246 | 321 | 1,102 |
| | 390 | 17.7 | 283 | 359 | 1,368 |
| | 1,000 | 24.6 | 376 | 410 | 2,430 |
| After, another seed | 51 | 21.5 | 323 | 302 | 1,266 |
| | 1,000 | 25.9 | 340 | 410 | 1,578 |

A third seed gave 15.7 ms at 51 nodes, and ran out of time at 1,000. With a placer like the others' it would have missed the aim, at 1.6 times. The median node takes 5.5 ms and 80 to 100 packets from 160 nodes on.

The packets were a region's replica's, and went with the bounded fan-in. The flows were those of final stages that shared a node, and placement now counts them. The CPU was the placer's. These figures are from sampled stacks, in ms/s:

| Work | Before | After | Change |
| --- | --- | --- | --- |
| The periodic passes | 17.6 | 4.0 | Reports already come more rarely in a large cluster, so the passes now do too. The hottest loop is also cheaper. |
| The search for better places | 6.8 | 3.8 | It waits 50 ms for each node. |
| Reading reports | 3.8 | 0.9 | Each had all of its node's 62 links, of which few were new. Older findings now go in one report of eight. |

## With 1% always down

Ten of 1,000 nodes were down, for two minutes each, at 100 rows a second for each node. In 100 s none of 125,000 deliveries was late. That was one run, before the fan-in was bounded. The placer took 45 ms/s, and the catalog changed 27 times.

It showed two more things that grow with the square. Every lent seat sent the whole topology to every node, so each site is now a section of its own. And every review copied all pairs of sites out of a tree, which is now a matrix.
The run has not been repeated since, so what these two gain is not measured.

## Limits

- The load is a hundredth of the target's, so no stage is sliced. This measures what a cluster's size costs, and not what its rows do.
- The placer still grows, and talks to one node of every site. At 1,000 nodes it is the busiest.
