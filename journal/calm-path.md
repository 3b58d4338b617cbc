# What a calm node can still save

## The problem

After [the work on rounds](round-cost.md), `crowded` took 46% of 0.4's CPU and `everyday` 43 to 46%, against 40. We profiled whole nodes again, under the lab, on three cores of a busy virtual machine.

| ms/s at a19d894f, one run each | 89 batches a second, 15 nodes | 900 a second, one trio |
| --- | --- | --- |
| All | 32.3 | 106.0 |
| The loop: in the kernel; elsewhere | 5.3; 17.5 | 23.3; 51.2 |
| Queries | 3.8 | 8.1 |
| Sync threads | 2.0 | 8.2 |
| Compilers, 25 to 50 s into the load | 3.4 | 6.2 |
| The collector, and the heap's first touch | 0.2 | 8.0 |

Only `send` has over a tenth. A trace of a light trio's system calls showed two rounds for each burst, which is the floor, and few wakings that could go.

## Two steps that are not shipped

They are in [calm-path.patch](../experiments/cost/calm-path.patch). Two builds can't show so small a gain. Ours seemed to take 23% *more* CPU than the one before, with two to five times the compiling. It had been trained on crowded cores. Nearly the same code, trained on cores of its own, showed none of that.
**So build on a machine that is otherwise idle.**

We therefore put both versions into one build, and let a hash of the clock's second choose between them. Training, the machine's load and the heap's age are then the same for all rows.
The figures are the loop's and the sync threads' ms/s, which are about four fifths of a node. Each is the median of some 15 seconds of six nodes, and good to about 2.5%.

| Probes of a trio | 67, every 250 ms | And 240 more, every 100 ms |
| --- | --- | --- |
| Before | 20.5 | 68.4 |
| Direct sends alone | 20.0 | 65.5 |
| Ticks that begin unread alone | 19.7 | 66.4 |
| **Both** | 19.3 | 64.4 |

So the two together save **4 to 5% of a node**, where the targets need 13. Each alone is hardly outside the noise, and by the means direct sends gain a light node nothing.

**Direct sends.** Netty queued each reply and record, made a promise for a record, and then took them off the queue again. With the patch they are offered to the kernel first, and only what it leaves is queued. Replies under TLS go as before.

**Ticks that begin unread.** A burst's first request was read, parsed and stored by itself, in cold code, only to start the tick. And the burst's last tick was followed by an empty one, in case more came.
With the patch a socket that becomes ready starts the tick, and is read with the others. A read-through marker cancels this, since it counts on the next pass to read. The price is that any request to a busy member, such as a status, may wait for a tick.

| Elsewhere, by the same method on one trio | ms/s before; with both | Mean receipt, ms |
| --- | --- | --- |
| Batches of 2,000 rows | 40.5; 39.9 | **26.7; 30.3**, through the ticks |
| 240 probes, and 15 ms added to each sync | 75.6; 74.6 | 32.6; 32.8 |

Neither gains anything that shows. `scenarios/crash.yaml` and `shared-connections.yaml` held, with every window on time. We did not run wide keys, narrow links or anything at full size.

**It has not passed faults under heavy load.** Our first run of the checker's `busy-site-faults` (seed 860498026) shared eight cores with two other clusters, and was invalid: its generator fell 2.9 s behind.
Nothing was wrong, missing or lost. But windows were up to 72 s late, and statuses had gaps of 1.4 s. A second run with that seed, on eleven cores of a machine with a load of 40 to 75, was valid and **failed**: 63% of windows were on time, and the worst took 22 s. Again none was wrong or lost.
We suspect starvation, but did not run the unpatched code beside either. The gain meets no target, so we left it out.

## What gained nothing

Light trios side by side, from one build and one training. The loop's ms/s:

| | 20 to 40 s into the load | | 65 to 85 s into it |
| --- | --- | --- | --- |
| As shipped | 21.8 | As shipped | 20.7 |
| The JVM's cache on huge pages, by a preloaded library | 21.2 | Deeper inlining, also of compiled methods | 20.6 |
| The C heap on huge pages | 21.6 | Denser code, trusted final fields, and Netty without checks or recycling | 20.8 |
| The cache at a fixed address | 21.8 | | |

We had guessed that nested page walks were why cold code is so slow, since one return from the C library took 2 µs. A first run seemed to give huge pages a tenth, but its clusters were of different ages.

## What is left

| Step | Share of the profile: light; busy | Why not |
| --- | --- | --- |
| Skip the steps of a pass that concern faults | About 1% | Each would need to say what wakes it. |
| The JDK's cipher, mostly its set-up for each message | 3 to 4%; 2% | Only a construction of our own would avoid that. |
| Sync on the loop | About 5% | A stuck disk would stop the node. |
| Find a source by a number | 5% on shared connections | Not built. Their target needs 35%, and parsing, their largest step, has 10. |
| Fewer pairs of nodes that exchange frames | Up to a tenth of `everyday` | Not built. It is placement's, as is [`healthy`'s delay](wakings.md#delay). |
