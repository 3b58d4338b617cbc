# What a start costs, and what the cache should learn

[The cold start](cold-start.md) explains the cache and the warm-up. This entry is about making them cheaper.

## The problem

A new node took 10 to 11 CPU-seconds to get ready, against a target of 5. In its first minute of light load the compilers still took a fifth of its CPU. A site that restarted under load was late for half a minute.

Figures are for one node, from `benchmarks/node-cost` on three cores of a busy virtual machine, one run each. Rows of one table ran at the same moment unless it says otherwise.

## What was being compiled

The JVM's log of compilations showed 2,200 optimised methods and 5,100 quick ones before a node was ready. Two things were wrong with them.

**About a fifth were hot only in the recording JVM,** which starts without a cache: the class file library, zip files, locales, YAML. `bin/training.options` keeps those cold.

**The recording depended on luck.** On a busy machine the optimiser's queue raised its thresholds, and the code of every batch reached it only in the last seconds. The probes also left the recorded node after its pause,
and didn't come back. Now the thresholds ignore the queue, the other nodes yield to the recorded one, the faults come first, and more probes stay put. Ten more queries bring more operators.

| Training, in two runs of two | Until ready, CPU-s | Of that, optimiser | Loop, ms/s | Optimiser, ms/s |
| --- | --- | --- | --- | --- |
| As it was: a tenth of the thresholds | 10.2 | 5.7 | 49 | 16 |
| Without the JVM's start | 8.8 | 4.6 | 48 | 18 |
| And 0.3 to 0.4 of the thresholds | 6.0 | 3.0 | 43 | 14 |
| A tenth, with three times the inlining | 9.4 | 5.6 | 50 | 26 |
| *Later, with the new scenario and ingest's ticks:* 0.4 of the thresholds (**chosen**) | 8.1 | 4.6 | 23 | 12 |
| The JVM's own thresholds | 6.5 | 3.4 | 26 | 10 |

The last two columns are from 22 to 42 s into a light load. Catching more of the real work cost most of what the first rows had saved. The last row is nearer the target, and we chose the one above it, since a node runs for longer than it starts. **So the target of 5 is missed.**
The quick compiler alone gets ready in 3.9, and its loop then takes 41 ms/s against 25.

Setting the feedback of the queues to 0, which newer sources take to mean "none", stopped all compilation but that of trivial methods. It is 1,000 instead.

## Other options

| | Result |
| --- | --- |
| `Tier0ProfileDelayFactor=1` (**kept**) | The interpreter's share fell from 2.1 to 1.0%. A method that the training saw only inlined had stayed interpreted for 20,000 calls. |
| No concurrent refinement, and no deflation on a timer (**kept**) | 24 fewer wakings a second, and 2.2 ms/s, on an idle node |
| The cache at a fixed address (**kept**) | Not measured alone. Its 55 MB are then shared between nodes and not rewritten. The JVM's class data is no longer at a random address; the heap and the code still are. |
| Serial in place of G1, for its cheaper barriers | 101.1 against 101.6 ms/s, and the same warm-up |

## What is still compiled late

The same large methods always miss the warm-up: those that take a batch or a datagram in. The JVM compiles ahead only when every class that the training's compilation used is initialised. These methods have a pattern `switch`, or
call one, and we believe that they wait for its hidden class, which is made at the first call. The log shows such code being thrown away as "uninitialized", too. No list of classes can reach that. A rehearsal with made-up batches would.
It is about 150 methods, or half a CPU-second, spread over a light node's first minute.

## A restart under load

One trio on three cores takes 100,000 rows/s from 1,000 blind probes, which needs half a core, and is off for 2 s. In the restart's first 6 s, the compilers took 54% of the CPU, the loop 27% and the JVM's start 6%. These ran one after another,
as the machine's load rose from 34 to 112:

| | Worst window, s | Median of the run's 22 windows, s |
| --- | --- | --- |
| As shipped (**kept**), first and last | 7.9; 9.2 | 3.5; 5.9 |
| The optimiser at a low priority | 7.3 | 3.8 |
| The quick compiler later, and inlining less | 7.6 | 4.8 |
| Both | 6.6 | 5.1 |
| Optimising as early as a new node does, with a profiler attached | 11.8 | 9.7 |
| The code before these changes, just after the last | 9.4 | 7.4 |

No option gained more than the noise. In the first run, windows were on time again 13 s after the restart. Until then the trio used 2.5 cores to save 1.7 times its usual rate: every batch came up to three times, into code that was
not yet optimised.

We also meant to train on a restart's own code. But a restart loads only some 60 lambdas and 30 classes that a first start doesn't, so there is little to gain. The cost is that 4,000 methods must be compiled, and only machine code in
the cache, which JDK 25 lacks, would end it.
