# Where a whole node's CPU goes

## The problem

After the work on syncs, requests and the overlay, the outside checker's `crowded` still took 73% of 0.4's CPU, against a target of 40. Each part had been profiled alone, under the lab, and none under the checker.

`experiments/node-cost/profile` samples cores with perf, and names each compiled method's tier. Figures here are in ms/s for a node, from a virtual machine that other work kept about full, one run each.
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
