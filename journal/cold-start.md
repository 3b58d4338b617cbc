# A cold start under full load

## The problem

Lanternet's 180 nodes never kept time on one 32-core machine: p99 was 43 to 80 s, in four runs of the outside checker. We had put that
down to a plain lack of CPU, and meant to make each request cheaper. That was the wrong guess. At a quarter of the size, with each
thread's time read every 10 s, a node cost 254 ms/s in its first 10 s of load and 62 after 80 s, of which 19 were still the compilers'. Warm nodes would need 8 cores.

So the cluster fell into a state that it couldn't leave. A profile of the collapse put 35% of the whole machine in the kernel's search
for a free port, in the *checker*. There were three causes, and each hid the next.

## 1. The compilers ran when the load came

4,000 probes send 16,000 requests a second from the first second, and 180 JVMs then each spend about 6 CPU-seconds compiling.
CPU in ms/s for a node, in the first, second and third spell of load (10 s each for the first three rows, 8 s for the rest). Each row is the mean of 15 nodes in one run:

| Option | First | Second | Third | Warm |
| --- | --- | --- | --- | --- |
| As it was | 254 | 172 | 107 | 62 |
| The quick compiler alone | 146 | 94 | 74 | 60, and half the speed at saturation |
| `AOTCompileEagerly`, with the old training | 218 | 177 | 116 | 63 |
| The same, with longer training at a tenth of the thresholds, and its classes initialised at start | 188 | 178 | 110 | |
| And `SkipTier2IfPossible` (**chosen**) | 98 | 77 | 70 | 62 |

Eager compilation does nothing by itself, since the JVM waits until a method's classes are initialised, and the first request does that.
So the training also lists the classes, and `WarmUp` initialises them before `/ready` says yes. We considered a rehearsal with made-up
traffic instead. It would have needed a private cluster inside each node, and was not built.

Two details came from measuring and reading:

- Initialising all 3,200 classes at once made the quick compiler take 3.3 s, and it got faster as its queue shrank: it reads the
  whole queue to pick each method. At 150 classes a time it takes about 1.6 s.
- It runs on the loop, because two threads that initialise a cycle of classes from different ends deadlock.

The training includes loss, a crash, a pause and a cut. Compiled code that meets a new branch is thrown away, and a fault is the worst time for that.

The price is about 8 CPU-seconds before a node is ready, or 45 to 55 s for 180 at once. It serves all the while, and only `/ready` waits.

### Restarts are the other way round

At first every start warmed up. When 60 nodes restarted together, the machine was saturated for 55 s and windows ran up to 20 s late. We gave the
optimising compiler the lowest priority, and shipped that without measuring it (8b53b0d). On one-core machines a site that lost power then
never caught up. A method that waits in that compiler's queue gets no quick code meanwhile, so it stays interpreted, and the interpreter takes the core.

So we restarted a whole trio after 5 s, with 200 probes holding a backlog, and all of it on two cores:

| On restart | Worst windows (p99) | Ready again after |
| --- | --- | --- |
| Warm-up, with the optimiser at low priority | 43 s | 67 s |
| Warm-up | 32 s | 42 s |
| Warm-up through the quick compiler first, optimiser at low priority | 23 s | 45 s |
| The same at normal priority, three runs | 19 to 23 s | 33 to 43 s |
| **No warm-up (chosen)**, two runs | 13 and 14 s | 7 s |
| No warm-up, and the quick compiler alone | 10 s | 5 s |

Compiling ahead pays only while nobody is waiting. So a node warms up only on an empty data directory. A replaced disk still takes the slow way, with
its two peers there to carry the load, and so does a new cluster whose probes don't wait for `/ready`.

## 2. Abandoned requests used up the probes' ports

A probe that gets no receipt in 50 ms asks a second node, and closes the loser's connection when it needs the place. Our orderly close left each
such port in `TIME_WAIT` for a minute. Once a busy site's 28,000 were gone, every `connect` searched the whole range and failed, so the site's probes
stayed late although the nodes had recovered. Probes behind one NAT would fare the same. A client that hangs up after a POST now gets a reset.

## 3. One connection a pass

With both mended the cluster kept time, but the largest site still gave up on prompt probes, and one of its nodes never answered `/ready`. We
first took that for more port trouble, and then for a leak in the new close, since thousands of sockets sat in `CLOSE_WAIT`. But they had no owner:
they were in a full accept queue, at a node with 109 open files.

An earlier fix had raised Netty's limit from 16 accepts a pass to 1,024, with no test, and had changed nothing. Netty's epoll server records the accepted
*descriptor* as the bytes read, compares it with 1, and concludes that there is no more. So it accepts one connection a pass, and a busy loop makes
about 300 passes a second. `BacklogTest` took 101 passes for 100 connections, and now takes under 8. This was also the cause of the late rows that we had blamed on starved machines.

| State, one run each | Result at 180 nodes |
| --- | --- |
| Before | 0% on time; 988,000 requests with no reply |
| Warm-up, beside other work | 0% on time; 636,000 |
| Warm-up, on an idle machine | 100% on time, p50 400 ms, but late rows; 127,000 |
| And resets | p50 292 ms, still late rows; 81,000 |
| And the accept fix | Every promise held, p50 249 ms, 8.3 cores; 22,000 |

## What did not help

What is left above the floor is mostly the burst. All probes send on the same quarter-second marks, so 4,000 requests share 32 cores, and the
largest site, with 361 probes, gets no more of them than any other and seals last. The profile is flat, and 40% of the loop's time is UDP. So we tried
to batch more, by [changing the settings every 8 s](../experiments/trio-batching/README.md) within a run. These are the second round of each, as the first still held compiling:

| Setting | Cores | Slowest console, median over windows |
| --- | --- | --- |
| Shipped | 8.4 | 303 ms |
| Rests that begin at once, and no burst of syncs | 8.8 | 315 ms |
| Syncs 10 ms apart | 8.3 | 305 ms |
| That, with rests of 6 ms | 8.9 | 320 ms |
| *Another run:* shipped | 10.3 | 325 ms |
| One message to each peer as a sync starts | 10.4 | 324 ms |
| One as a sync ends | 10.1 | 322 ms |

We had expected a quarter less CPU from the last two. No difference is above the noise, and the two runs of the shipped settings differ by more
than any setting does. Probably a node that waits for a core gathers its work anyway.

## A restart at peak load

A trio restarted under 400,000 rows/s, on about a core a node, profiled from the JVM's start. CPU in ms a node over the first 12 s, one run each:

| | Quick compiler | Optimiser | Ciphers and digests | Loop | Workers |
| --- | --- | --- | --- | --- | --- |
| Before | 2,380 | 4,440 | 650 | 3,150 | 1,260 |
| Ciphers optimised first, and the rest only after 16 times as many calls (chosen) | 2,250 | 2,930 | 210 | 3,390 | 1,590 |

AES-GCM uses the processor's instructions only from optimised code, and one call now seals a whole record, so it stayed slow for seconds.
The cache is now recorded with some binary batches. We also recorded it from a node that had crashed once, and took that back, since
[it left the hot code out](idle-cost.md).

At first every node had the ciphers' options. A new node's warm-up then took the quick compiler 14 s, not 2 to 5, and 45 nodes on eight cores never kept time.
They now apply only to restarts.

The gain in delay could not be shown. On 17 trios of one-core machines, the worst window after a first restart was 13 to 24 s as before, 13 to 21 s
with such options, 14 to 66 s without the cache's profiles, and 10 to 29 s with the quick compiler alone, which then fell behind again in three
trios of four. In the two profiled runs it was 17 and 22 s. A node listens after 2 s and has merged after 6. The rest is the backlog, and the replay
of 59 windows for `anomalies`, whose two replicas were both on the trio. Compiling still takes nearly half of those 12 s, and only machine code in
the cache would end that.

## Where a restart's first seconds go

The checker's `rush` still had a worst window of 5.4 s, against a target of 5, and we hoped for one slow step. Three nodes of a busy site were restarted on their real
data with no clients, and the first node's threads were sampled every 4 ms:

| From the launcher's start | s |
| --- | --- |
| The JVM has touched its first 128 MiB of heap | 0.35 to 1 |
| The catalog is read | 0.6 to 0.95 |
| The log is scanned, the peers are greeted, and HTTP listens | 1.1 to 1.35 |
| Merged | 1.4 to 1.55 |

With 1,000 probes knocking, the merge ended after 3.5 to 4 s. We expected to find the loop refusing requests, but it already holds them unparsed, and its profile was flat. It
simply waited for a core for half of the time, behind the two compilers.

The one large single item was the kernel clearing pages. A small heap is touched when it is taken, and this virtual machine needs 2 to 5 ms for a MiB. That delayed the start,
and then stopped the node again at each growth under the backlog: 2 CPU-seconds in 4 s over the three nodes. A restart no longer touches its heap ahead. Idle, the catalog was then read after
0.52 and 0.60 s, against 0.95 and 0.64. The pages still cost the same when they are first used, and under load the gain was lost in the noise of a busy machine.
Touching them from a spare thread would help only on such machines, needs the heap's address, and was not built.

These runs had 12 cores for the checker and 15 nodes, and that was too few to judge anything else. While its probes are refused or hedge, the checker takes 3 to 7 cores at a higher priority
than the nodes. `rush` there had windows of 11 s, and `busy-site-faults` was invalid.

That `rush` also failed S5, with 80 batches "lost". They were not: a node ran four exports at most, the checker keeps up to 16 going, and it gives up on a range that is refused for too long.
An export holds under 1 MiB and uses only spare CPU, so four was needlessly few. The limit is now 16.
