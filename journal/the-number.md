# Why the lab's 180 nodes collapsed

## The problem

`the-number.yaml` fell minutes behind in five runs of six, on 0.6 and 0.7 alike. The outside checker has the same nodes and rows, and was on time with half the CPU.
We suspected the lab's polling of metrics, detours among starved nodes, heads-ups and the compilers. With the first two mended, a seventh run was still 22 s behind.

## The measurement

We read every thread's time each 10 s, on a quiet machine with 32 cores. These are cores for all 180 nodes together, in one sample each, and thousands a second.

| | All | Loops | Syncs | Optimiser | Collector | Emulator | Idle | Wakings | Datagrams |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The checker's `everyday` | 7.2 | 5.3 | 0.5 | 0.6 | 0.1 or less | 0.5 | 20.4 | 41 | 9 |
| The lab, behind | 22.9 | 15.8 | 2.1 | 3.2 | 0.1 | **1.2** | 4.4 | 117 | 92 |
| The same run, caught up | 12.4 | 9.7 | 1.5 | 0.4 | 0.1 or less | **1.1** | 16.7 | 101 | 34 |
| The lab, mended | 12.4 | 9.5 | 1.6 | 0.5 | 0.1 | 1.7 | 16.2 | 105 | 36 |

The lab's datagrams count twice, since its emulator sends each again.

## The collapse was the lab's

The machine still had idle cores while it was behind, and the emulator took 1.0 to 1.2 cores whatever the load. It had two faults:

- **All the TCP between site mates went through one thread.** Each connection had virtual threads, in a JVM that was told of one processor. The lab's lag counts only datagrams, so it didn't show. A mate that is slow over TCP is asked again by datagram, which gives the emulator more to do.
- **Starting nodes starved it.** They ran at `nice` 5, with hundreds of busy threads. The first catalog came after 125 s, where the checker's comes after 54, so the input began on a cluster that had only just formed.

Each direction of a connection now has a thread of the kernel's, and the nodes of a timed run have `nice` 15. The first catalog then came after 48 s, and no run has collapsed: [the figures](figures-0.7.md#the-lab-at-180-nodes) have them all.
The two changes were measured only together. The scenario is unchanged, but nodes were allowed 300 s to get ready, as in the earlier runs.

While its mates were slow to reach, the cluster sent nearly three times the datagrams, and took nearly twice the CPU. Real sites with slow networks may do the same, and we did not change that.

## Why it takes twice the checker's CPU

The lab's probes are spread over their 250 ms, and the checker's send together. So in the lab nearly every [tick](ticks.md) has a batch, and pays for a round of messages and three syncs. Syncs take three times the CPU, and threads wake two and a half times as often.
A copy with 12 nodes took 0.64 and 1.01 cores without the spread, and 1.08 to 1.90 with it, on a crowded machine.

It is not hedges or heads-ups. A run has 2.75 million receipts, which is about one for each batch, and 3,000 to 4,000 answers to heads-ups. The run that fell behind had 85,000 of those.
A longer tick would save rounds, but it is already at the 27 ms that senders' hedges allow.

## An everyday node's CPU

The target was 80% of 0.6's, and it is **missed**: nothing has moved. We profiled four of 15 nodes with that load for each, on a busy machine.

| | Share |
| --- | --- |
| The loop | 68% |
| Of which: waiting for sockets, and being woken | 8% |
| Of which: sending over TCP | 7% |
| Of which: the trio's passes | 10% |
| Of which: reading and decoding batches | 8% |
| Compilers, about a minute into the load | 15% |
| Queries | 10% |
| Syncs | 4% |
| Collector | 2% |

No method of Braid's has even 1% to itself. If queries cost nothing, 90% would be left, so a faster engine can't reach the target. What is left is the price of each waking, which finds its code cold: see [wakings](wakings.md). We found no safe change there.

## An everyday node's memory

The checker counts the largest resident size of any node. The target was 400 MiB, and it is **missed**. The median node has 275.

| | MiB |
| --- | --- |
| The heap, which starts at 128 and is never given back | 132 to about 380 |
| The JVM's cache, all resident since it is [moved to a random address](round-cost.md#the-heap) | 61 |
| Compiled code | 22 to 24 |
| The JVM's own library | 17 |
| `malloc`, stacks, classes and the collector's tables | About 50 |

So all but 150 MiB is heap. A marking sizes it at three times what is then in use, so that the next doesn't come within seconds. To stay under 400, the busiest node would have to have at most 83 MiB in use at every marking.

| Tried | Result |
| --- | --- |
| Trimming `malloc`'s arenas | 2.5 to 5.5 MiB |
| `-XX:MinHeapFreeRatio=50 -XX:InitiatingHeapOccupancyPercent=60`, with that trimming | 470 MiB in one run of `everyday`, against 499 to 541, with the same CPU and p99 |
| The same two options, for a trio with 100,000 rows/s on a busy machine | 470 and 475 MiB, against 628 and 731. It marked up to 11 times, against 7, and paused up to 68 times against 44. The collector took under 1% of a core either way. |

We kept the default. The options still miss the target, and they cost markings, whose price grows with a query's state. We had no run with large state to show that it is small.
