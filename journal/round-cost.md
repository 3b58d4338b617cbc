# What a round costs, and what the JVM threw away

## The problem

After [the first profiles of whole nodes](whole-nodes.md), `crowded` took 45% of 0.4's CPU and `everyday` about 44%, against 40. `crowded`'s receipts had a p99 of 63 ms, against 40.

Figures are ms/s for a node, one run each. Unless a table says otherwise, its rows are single trios that ran side by side on three cores of a very busy virtual machine, under probes like the checker's.
*Light* is 67 probes every 250 ms, and *busy* 150 every 100 ms. Like trios differ by about 3%, and **two trainings of much the same code by up to 10%**, if one of them was short of CPU.

## A tick's length

| Busy, with a fixed tick | CPU | Receipts: median; p99 |
| --- | --- | --- |
| 27 ms | 78 | 22; 51 |
| 18 ms | 86 | 16; 42 |
| 13 ms | 98 | 12; 36 |

So a round costs each member about 0.9 ms, or some 16 requests. It is eleven wakings, four messages each way and a sync, all in cold code.

Most batches go to a few busy sites, and most nodes are at light ones. So the receipts' tail and the CPU are decided in different places, and one length can't serve both.
We had meant to follow the share of repeats. But that acts only once senders hedge, and counts resends and a peer's pause too.

A member now times each block, from its tick's start to its last receipt. Every round lengthens the tick by 50 µs. One whose oldest batch took over 32 ms shortens it by that for each 16 batches. That settles where
a millisecond more would cost as many requests as it saves rounds. A round that is slow by itself counts for nothing, so a starved trio gets no more of them. The length stays between 16 and 27 ms.

The checker's `crowded`, cut to 45 s, on a quiet machine of 32 cores:

| | Cores | Receipts: median; p99 | Syncs a second: busiest site; median | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- |
| The old rule | 4.76 | 27; 70 | 33; 22 | 50 |
| **The new one** | 4.17 | 21; 40 | 39; 21 | 6 |
| With 24 ms and 4 batches | 4.92 | 18; 41 | 42; 31 | 12 |

The first run's host was busier, so compare with the earlier 4.29 and 63 as well. Shorter ticks than these buy nothing more of the tail.

Our first version let a tick and *one* sync fill 40 ms, and `FallingBehindTest` failed with slow disks. A block may also wait for the sync that is running, so it is two in 44, as before.
With 8 ms added to each sync of real busy nodes, the median receipt took 26 ms against 27, for a fifth more syncs. With 25 ms added it took 54 against 53, and **60% of batches were hedged under both rules**, since most wait for two syncs.
The new build also took 13 to 17% more CPU in those two runs, and had longer tails. It had a starved training, and nothing touched its heap ahead.

## Methods that went back to the slowest tier

The log of compilations showed hundreds of methods optimised in the warm-up, and replaced a moment later by code that profiles, where they stayed for a minute or two.

- **The JVM takes an optimised method for one that has been thrown away,** if the warm-up comes to it a second time. It profiles it anew unless its recorded counts reach the present thresholds, and the training's were 0.4 of those.
  That is our reading of its sources, and with the node's thresholds below the training's nearly all of those steps back were gone. It is also the likelier reason why [optimising more ahead had made the loop slower](whole-nodes.md#the-compilers-options-gain-nothing).
- **Profiles began after some hundred calls,** so they lacked the branches of a first call and of a node with no sources. Every new node takes just those.
- **A method that missed the warm-up was looked at only after 2,048 calls.**

| Light, 40 to 65 s into the load | Until ready, CPU-s | Loop | Optimiser | All |
| --- | --- | --- | --- | --- |
| Before | 7.9 | 21.1 | 5.8 | 33.5 |
| With those three mended | 9.0 | 20.0 | 1.6 | 28.4 |
| And optimising what the training calls 600 times | 11.3 | 19.6 | 2.7 | 28.6 |
| The second row, with twice the inlining | 12.2 | 19.0 | 2.8 | 28.4 |

We kept the second row. A busy node gains only 0 to 6%, since its code soon grows hot anyway.

The training now also lasts until rows leave a sliding window, and has the quick compiler take what runs once a second. A build without the latter had two to three times the late compilations, and so had one without
[named lambdas](whole-nodes.md#lambdas), though both were trained on a starved machine. Maven now names them before the tests, which therefore run what is shipped.

**The price is the warm-up: 10 to 15 CPU-seconds on a busy machine, where it was 6.5 to 10, against a target of 5.** We put the running cost first. A tenth of it is the compilers searching their own queues.

## The heap

| Change | What it gained by itself |
| --- | --- |
| The JVM no longer touches a small heap as it grows | It did that in the pause that ends a marking, which took 60 to 450 ms. Such a pause now takes 13 to 20. |
| A thread of low priority does it | With nobody touching, a node's first collections took up to 138 ms, against 6. |
| Survivors are promoted at their second collection | The collector took 2.0 against 4.0, with 400 probes. It copied 4 MB in a pause against 12. |
| The JVM's cache is at a random address again | No cost that we could measure: 58.9 against 59.3. A machine's nodes no longer share its 55 MB. |

## Smaller steps

- **Clients were read about nine times in the 25 ms after each window's end.** The first reading now comes at three quarters of the time that the last batch usually takes. That is three readings in a test. We did not measure its CPU alone.
- **The clients' gate was opened and shut again within most ticks' last pass,** for about 1% of a busy node. The kernel now hears only what holds at the next wait.
- **A batch and its two copies read the clocks some 35 times,** which was 5% of a node on shared connections. The clocks now stand still while a batch is saved, as they always have in the simulator. At light loads the gain was lost in the noise.

With all of this but the gate, a trio with 260 probes took 80.7 against 91.1, and its receipts' p99 was 40 ms against 58. Its warm-up took 9.6 CPU-seconds against 6.5.
With batches of 2,000 rows and 300,000 keys it took 95 against 99, and one node's longest pause was 80 ms against 726.

## What gained nothing

| Busy | Loop | Optimiser | All | Until ready, CPU-s |
| --- | --- | --- | --- | --- |
| As shipped | 45.0 | 4.3 | 62.1 | 12.4 |
| Three times the inlining | 41.2 | 9.6 | 62.6 | 18.4 |
| The JVM's own inlining | 40.1 | 13.6 | 65.8 | 34.8 |
| The serial collector | 46.0 | 4.7 | 62.6 | 12.1 |

More inlining is worth 7 to 10% of the loop after some minutes, and 2% of a node in `crowded`'s time. A restart can't afford it, so it would serve only nodes that have never restarted, and benchmarks.

Within the noise were also: writing a pass's replies together at its end, prefetching further ahead of allocation, compiling the loop's outermost method, shorter vectors, and loops that are not unrolled.

## At full size

Single runs of the checker on the quiet machine, with the JVM's new thresholds, and before the smaller steps and the longer training. Both passed.

| | Seed | Cores | p99, ms | Receipts' p99, ms |
| --- | --- | --- | --- | --- |
| `everyday` for 70 s, with one cut and one kill | 627859255 | **6.57**, where about 6.1 is the target | 1,217 under faults | 80 |
| `healthy` for 45 s, with the old rule for ticks | 276499071 | 1.33 | 204, which is **58** above the floor | 41 |

`healthy`'s tenth slowest window was 46 ms above the floor, of which the way through a region's replica has 23. `dead-detour` and the flood of large batches held on a busy machine.

## What is left

At full size, a node of `crowded` takes about 42 µs for each further batch, of which the kernel has 17. So its loop's 71 ms/s are roughly 37 for batches, 16 for rounds, and 18 for datagrams, seals and upkeep.
No method has over 2% of that. The roofline's 1.5 to 1.8 cores leave out the last part, the queries, and all bookkeeping of sources.

| Next step | Our estimate |
| --- | --- |
| Number a session's sources, so that a copy needs no names, hashing or lookup | 5% on shared connections, and 2% of `crowded` |
| Begin a tick when a client's socket is ready, without reading its one request | 1% |
| Skip the steps of a member's pass that concern faults, while there is none | 2% |
| Fewer pairs of nodes that exchange frames | Up to a tenth of `everyday` |
| Two syncs in flight, for disks that take over 15 ms | Most of their hedges |

An idle node takes 12.3 ms/s in its second minute, of which the compilers have 1.9. `lab cost` gave 445,000 rows per CPU-second for JSON, and 641,000 on shared connections, before the change to the clocks.
A later run met a full machine, on which the lab fell behind early. It gave 361,000 and 505,000.

## Three pairs of `crowded`

| | Cores | p99, ms | Receipts' p99, ms |
| --- | --- | --- | --- |
| 4347daea, all passed | 4.37, 4.45, 4.33 | 719, 739, 769 | 41, 42, 43 |
| 38dce010, all late | 12.41, 12.40, 10.85 | 9,292 to 34,061 | 275 to 622 |

That is 35%, but the host withheld CPU from 38dce010, which collapsed. Against its sound 9.57 cores it is 46%, so the new rule bought quicker receipts and no CPU. About 3 to 5% of batches come twice.
In one run each, `lossy` was 86 ms above the floor, and `crash` 132. A whole `everyday` at bb3f2b32 has no verdict, since our timeout ended it while it was being judged.
