# Twelve large machines

## The question

Does a cluster of a few large machines hold its share of the target, 8 million rows a second with 50 queries on 96 cores, with 99% of windows on time through a power loss and an ocean cut? Where is its ceiling, and what sets it?

One machine of 32 cores can't say. The nodes alone need three times its cores, and the load 32 more. Nor can it lose unsynced writes under one node while the others go on. Every earlier run on [separate machines](scale.md) had one core a node.

## The smallest cluster that answers it

Four sites of one trio, in four regions, so that a cut between two leaves two ways round. Each region has one more machine for its probes and consoles. `scenarios/large-machines.yaml` has the load and the faults' times.
`large-machines-ceiling.yaml` raises the load in a second run, so that a collapse can't spoil the first one's check.

The sites are less skewed than the target's: the busiest has 31% of the probes, where that skew would give it 39%. At the last step its one load machine already needs seven threads.

## Rehearsal

At 1% of the load, in 16 network namespaces of one machine, with a kill for the power loss and no delay between regions: every window was on time, the worst took 0.7 s, and 200 answers equalled DuckDB's.
The busiest log took at most 13 bytes a row, which comes to 5 GB at full size.

## The answer: not yet

One run of each scenario at 3ee7d8b1, with packets of 1,500 bytes and round trips of 80 to 300 ms. The machines' tunnels took up to 0.7 of a core on each node, and one host withheld 38% of its CPU for some seconds.

**The target is missed.** 200 answers equalled DuckDB's, and no window or exported batch was missing. But `anomalies` was 94.6% on time, and the ten heaviest queries 76%. The other 39 met the 99%.

| At 7.9 million rows/s | Cores | Mbit/s between regions | `anomalies`: on time, p99 in ms | The slowest query's p99 |
| --- | --- | --- | --- | --- |
| The 24 s after the last step, amid splits | 26.4 | 502 | 75%, 4,199 | 4,931 |
| A power loss and its restart | 25.1 | 486 | 95%, 2,449 | 2,449 |
| An ocean cut | 23.5 | 468 | 100%, 1,415 | 2,012 |

| The ramp, million rows/s | Saved | Cores | `anomalies`, p99 | The slowest query's |
| --- | --- | --- | --- | --- |
| 6.1 | All | 18.9 | 1,182 | 1,812 |
| 7.9 | All | 24.8 | 1,651 | 2,715 |
| 10.3 | All | 29.6 | 1,570 | 2,545 |
| 13.4 | All | 41.6 | 6,023 | 9,951 |
| 17.4 | 15.6 | 42.6 | 29,695 | 60,191 |
| 22.6 | 18.5 | 54.6 | 58,239 | 64,895 |

So all 50 queries are on time at 6.1 million, and the cluster keeps up to 10.3. It fell behind with half of its cores idle. Some of Europe's heavy slices had both replicas on other continents, which is our first suspect.

From 13 million on, the checker found 347 cases of late rows at probes that kept sending. The busiest load machine's tunnel was then near a full core, so their own path may have held them up. Nobody has shown that.
We ended the ramp before it had drained, so its missing windows, receipts and exports say nothing. The nodes' exits with status 143, in both reports, are our own stop.
