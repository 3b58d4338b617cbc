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
