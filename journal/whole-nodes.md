# Where a whole node's CPU goes

## The problem

After the work on syncs, requests and the overlay, the outside checker's `crowded` still took 73% of 0.4's CPU, against a target of 40. Each part had been profiled alone, under the lab, and none under the checker.

`benchmarks/node-cost/profile` samples cores with perf, and names each compiled method's tier. Figures here are in ms/s for a node, from a virtual machine that other work kept about full, one run each.
Rows of one table ran at the same moment on the same cores. Two like clusters then differ by about 3%, and the same one by 20% between tables.

| At d5562f62, under the checker | A sixth of `everyday` | A fifth of `crowded` |
| --- | --- | --- |
| All | 52.7 | 154.8 |
| The loop, in optimised code | 16.5 | 49.5 |
| In other Java code, the JVM and its stubs | 11.8 | 22.4 |
| In the kernel | 8.2 | 16.3 |
| The second thread for sockets | 0.9 | 26.0 |
| Sync threads | 5.0 | 11.0 |
| Queries | 3.9 | 8.5 |
| Compilers | 4.8 | 7.6 |
| The collector | 0.5 | 9.3 |
| Wakings a second | 366 | 961 |

No Java method has over 1.5% by itself. Ciphers have about 3% of the light node, and history, consoles and control each less. A batch that takes 3 µs to parse in a loop takes 20 here. So the cost is the number of
cache lines that a waking touches, times the wakings. [Longer ticks, with clients held](ticks.md#ticks-that-a-peer-ends-and-clients-that-wait), attack the second factor.

## The compilers' options gain nothing

We guessed that code which is not yet optimised, and the low limits on inlining, were the first factor. Six light nodes for each row, from 60 to 95 s into their load:

| | Until ready, CPU-s | Loop | Compilers | All |
| --- | --- | --- | --- | --- |
| As shipped | 7.5 | 49.6 | 7.7 | 69.7 |
| Training at a tenth of its thresholds | 11.8 | 58.6 | 7.7 | 79.0 |
| That, with three times the inlining | 13.6 | 51.3 | 12.0 | 75.4 |
| The second row with the serial collector | 10.9 | 61.1 | 6.9 | 81.0 |
| *A second run:* as shipped | 8.3 | 44.1 | 6.7 | 63.0 |
| The JVM's own inlining | 14.8 | 39.6 | 23.5 | 75.2 |
| Inlining methods that are already compiled | 8.7 | 43.9 | 10.7 | 65.6 |
| Without `SkipTier2IfPossible` | 6.1 | 47.8 | 9.3 | 69.6 |

Optimising more methods ahead made the loop *slower*. We believe that their profiles are then too thin for any call to count as hot. Full inlining gains a tenth of the loop, and would repay its compiling
after some hours. But it doubles the cost of a restart, which is when CPU is shortest.

## Lambdas

The log of compilations and the profile both pointed at lambdas. The JVM makes a hidden class for each. The cache keeps no profile of those, so they were compiled late and seldom inlined. And code that is not
fully optimised allocates one through a native call.

| With the new ticks | Until ready, CPU-s | Loop | Compilers | All |
| --- | --- | --- | --- | --- |
| As they were | 5.9 | 36.8 | 8.9 | 54.6 |
| Training with staggered probes, for more ticks (**kept**) | 6.3 | 36.9 | 8.4 | 54.4 |
| **And an ordinary class for each lambda** | 6.6 | 34.8 | 6.7 | 50.4 |
| And compiling branches that were never taken, so that no code is thrown away | 7.1 | 35.4 | 9.9 | 54.9 |

So `bin/braid` rewrites Braid's own jars after Maven, as Android's tools do. Writing the classes by hand would have spoilt hundreds of places. The modules' own tests run the code as javac left it, and
everything that starts through the launcher runs the rewritten code. Each new class is verified at the build.

## Smaller steps

| Change | What it gained by itself |
| --- | --- |
| Two thirds of the heap stay free. A busy node had 90 MB alive in 158, of 768 allowed, and marked it all every 8 s. | The collector took 4.5 ms/s, against 11.3. The largest node of `crowded` has 678 MiB, against 549 before. |
| A member's timer is cancelled when its cause has gone, and deferred tasks get 1 ms. [The census](../benchmarks/census/README.md) had shown 5 wakings and 12 passes a second that those might save. | Nothing that we could measure: 53.0 against 50.0, on a machine with three times too much work. The ticker needs no timer of its own now. |
| Training with more rows and keys | 49.1 in that run, together with the first row and a lower age of tenure, and with more batches than we kept. That is within the noise too. |

## At full size

The checker on a 32-core machine that ran nothing else. These are **single runs with the full warm-up, cut to 40 to 50 s**. `everyday` had one cut and one kill, and no backlogs. All passed, with every window on time.

| | Code | Seed | Cores | p99 under faults, ms | Receipts: median; p99 | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 38dce010 | 604644918 | 15.30 | 1,336 | 71; 182 | 104 |
| | f6369cc1 | 623377701 | 6.71 | 1,252 | 33; 96 | 6 |
| `crowded` | 38dce010 | 464059806 | 10.43 | 789 | 41; 78 | 1 |
| | f6369cc1 | 847709013 | 5.74 | 740 | 30; 73 | 4 |
| `healthy`, on 16 cores | f6369cc1 | 107479641 | 1.87 | 230 | p99 66 | 2 |
| `lossy`, beside it | f6369cc1 | 870314386 | 2.00 | 231 | p99 66 | |

That is **44% and 55%, so the target of 40 is missed**. `crowded`'s receipts had a p99 of 50 to 55 with the shorter ticks, and are now further from their 40. `healthy` is 84 ms above its floor, where it was 75 and should be 50.

An earlier comparison met a starved host, which withheld 370 to 4,200 CPU-seconds from each run. There e628553e passed both, on 9.21 and 5.81 cores. 0.4 ran into our time limit in `everyday`, and fell 40 s behind in `crowded`.

## What the longer ticks cost elsewhere

One trio under the lab, just before and after the ticks and the lambdas, once each:

| | Before | After |
| --- | --- | --- |
| Binary batches of 8,000 rows: ms/s; median receipt | 245; 15 | 218; 31 |
| JSON batches of 1,700 rows | 129; 11 | 107; 29 |
| A busy site is off for 2 s: worst window, s; late windows of 40 | 6.7; 11 | 7.6; 14 |

The last row may be noise. But a receipt that usually takes 30 ms is nearer to the hedge, so a storm may well take longer to end.

A third of `wide-keys` passed, with a worst window of 965 ms. `two-relays`, `bursts`, `equal-relays`, `flapping`, `full-relays`, `loss-or-jam`, `slow-path` and `herd` of `scenarios/network` held.
**`flood` did not:** its p99 rose by 32 ms during catch-up, where 25 are allowed, on a full machine. Slow disks were tried only in the virtual world.

Five runs of the small `crowded` fell far behind: three while other work filled the machine, and two when nodes and checker shared three cores. The checker runs nodes at a low priority. No answer was wrong, but two
never caught up, and so could not export what they had saved. In the four that we profiled, nearly half of the loop's time was the kernel's.

Three whole pairs of `crowded`, in turn on a quiet machine, all passed. The medians' ratio is 45%.

| | Cores | p99, ms | Receipts' p99, ms | Mbit/s between regions, median |
| --- | --- | --- | --- | --- |
| 38dce010 | 10.05, 9.44, 9.57 | 856, 803, 827 | 91, 70, 67 | 3.57 |
| 1d56d985 | 4.29, 4.23, 4.34 | 808, 731, 784 | 63, 60, 64 | 4.03 |

One whole run of `everyday`, with no run of 0.4 beside it, passed on 6.71 cores (seed 983608055). Its p99 under faults was 1,301 ms, and that of receipts 88.

## Next

[What came of these](round-cost.md).

1. **Hedges.** `crowded` had 4.5 million replies for 3.4 million batches, and `everyday` 2.8 for 2.2, warm-up included. A tick's length allows for this member's lateness and sync, but not for its peers', nor for
   the probe's own delay. It should follow the share of requests that are repeats, which is the real price. We estimate a tenth of the CPU.
2. **Datagrams.** A light node now syncs 8.8 times a second, which is the floor for its bursts. But datagrams begin 53 of its 143 passes, which take a third of the loop. Only [fewer pairs](room-ahead.md) help.
3. **Replies.** `send` and `recv` take 19 of a crowded node's 128 ms/s, and no server can save much of that. Its Java takes about 35 for the batches, and no step of it more than 4.
4. **Code for each message** is still not hot in training, and stays unoptimised for minutes: 4 to 5 ms/s of a light node.

An idle node still takes 14 to 17 ms/s on a busy machine, and a warm-up 6 to 8 CPU-seconds.
