# What a batch costs, and what an idle node costs

## The problem

After [TCP inside a site](site-path.md), `lab cost` gave 0.27, 1.0 and 1.6 million rows per CPU-second against targets of 0.6, 2.5 and 5.
Lanternet's 180 nodes took 8.9 cores against 4. A batch was still copied a dozen times, so we expected copies and wake-ups to be the cause.

Unless it says otherwise, a figure here is from six cores of a virtual machine whose other 26 were busy. Two runs there differ by a quarter,
so we compared shares of a profile, ran two builds at the same moment, or changed a setting every 2 s within one run.

## Where the time goes

async-profiler with the kernel's stacks, on release 0.3 before these changes. Shares of all the nodes' CPU, in %, grouped by hand:

| | JSON of 25, 150,000 rows/s | JSON of 1,000, 1 million | Binary, 3 million |
| --- | --- | --- | --- |
| HTTP, with its system calls | 26 | 13 | 14 |
| Parsing, checking and the digest | 6 | 15 | 4 |
| The index, the roster and the seal | 22 | 7 | 9 |
| Connections to the peers, with encryption | 8 | 11 | 13 |
| Writing and syncing the log | 9 | 11 | 14 |
| The engine, both replicas | 6 | 15 | 28 |
| Compilers and the collector | 9 | 8 | 3 |
| The rest, mostly waking and hand-offs | 14 | 20 | 15 |

No method has more than 9%, and most have under 1%. Everything is slower than its instructions explain: decoding one
request's headers took 17 µs. The machine has no hardware counters, so we can only infer the cause, which is that code and data have left the
caches by the time that a node next wakes.

**The copies are not it.** All copying in user space is about 7% of the binary path. Three of the copies could go, if messages were lists
of pieces from the session down to the cipher. That is worth 3%, and was not built. Encryption is 2.6% and SHA-256 1.5%.

## The roofline

| | Target, for a batch on all three nodes | What can't be avoided here |
| --- | --- | --- |
| JSON of 25 | 42 µs | One read and one write of the client's socket took 21 µs in the kernel. Parsing and two replicas add 15 to 23. |
| JSON of 1,000 | 400 µs | Parsing takes 150 to 190 µs, and two replicas 150 to 200. |
| Binary | 200 µs | Two replicas take 150 to 200 µs, mostly waiting for their table of 120,000 prefixes. |

So each target is about used up before anything is copied to a peer or synced. Meeting them needs an engine twice as fast in a real node, and
for small batches, clients that pipeline.

## Longer rests under a steady stream

`experiments/cost/pacing.patch` changes the loop's cycle and the spacing of syncs every 2 s. CPU of the loop and of the sync threads, in ms/s
a node, as medians of four to six turns:

| Cycle, sync spacing | Binary, 3.5 million rows/s | JSON of 25, 350,000 | The checker's probes, 89 requests/s a node |
| --- | --- | --- | --- |
| 3 ms, 4 ms (as it was) | 357 + 121 | 403 + 89 | 64 + 7 |
| 3 ms, 10 ms | 313 + 72 | 436 + 53 | 65 + 7 |
| 6 ms, 4 to 6 ms | 295 + 102 | 419 + 73 | 72 + 7 |
| 10 ms, 10 ms | 240 + 72 | 358 + 51 | 63 + 7 |
| 0.5 ms, 4 ms | | | 61 + 7 |

Long rests save up to a third where batches come evenly. They save nothing where probes send together on the quarter second, presumably
because the caches stay warm for the length of a burst. There they would only slow the receipts, and so cause hedges.

So the log says when batches have come for 300 ms with no pause, and faster than one sender could send them. Then the cycle and the spacing are 8 ms.
We took 8 and not 10 because a receipt takes about three cycles, and probes may hedge after 50 ms. A long rest is ruled out while a seal is being agreed,
while bodies are queued, and after a pass that sent a datagram.

Two builds at the same moment, one run each, in ms/s a node. The second also has the small changes below, but for the heartbeats:

| | Before | After |
| --- | --- | --- |
| Binary, 2 million rows/s | 495 | 449 |
| JSON of 25, 200,000 rows/s | 463 | 357 |

The price is slower receipts. With 100,000 rows/s from probes that hedge blindly after 50 ms, the median receipt went from 14 to 32 ms, and the trio from 1.08
to 0.84 cores. Windows took the same time.

The gain is least near saturation, where passes are long anyway, and that is where `lab cost` measures.

## A light node pays for being awake

We cut the checker's probes from 22 a node to one. A node still took 68 ms/s, against 88 to 105, and its loop woke 177 times a second,
against 190 to 230. So about 70% of Lanternet's cost doesn't depend on its rows. A wake-up took 260 µs on average.

| A node with one probe | % |
| --- | --- |
| Datagrams and the overlay | 24 |
| Heartbeats, seals and acknowledgements inside the trio | 21 |
| Compilers, still at work after 30 s | 16 |
| Sleeping, waking and timers | 12 |
| Workers and syncs | 10 |

Four cores would need fewer than half the wake-ups, and each of them serves a promise: a heartbeat every 100 ms tells a cut link from silent probes, and
every window crosses the overlay. We found no way to that target.

## Small changes

Each is too small to show in a run here. The figure is the share that the code had in a profile before, so it is the most that the change can gain.

| Change | Share before |
| --- | --- |
| Heartbeats are acknowledged only along with other messages, and start no timer | About 3% of a light node |
| Site connections reuse one buffer each way. With a heap of 512 MiB or less, Netty had allocated and zeroed every buffer over 16 KiB. | 2% of a light node |
| A pass no longer looks for a seal that can't have come, nor compares fences through a chain of lambdas | 1.5% of a light node |
| The load meter finds its affinity and quota every 30 s, and a thread's clock is looked up once | 2% of a light node |
| A page's entries are in an open table, and no longer a linked map | 3% of JSON of 25 |
| A window too large for the cache of batches is read back by a worker | 1.5% of binary, which is moved off the loop and not saved |

Not built: `fallocate` in place of the log's zeros. They are 3.5% of the binary path, and 7 to 10% of a JVM on fresh cloud machines. There nearly all
of it is the first touch of each page, which would only move to the real write.

## Further cores

With a second thread for clients' sockets, on a quiet machine with eight cores for a trio and its lab, JSON of 25 held 964,000 rows/s, against 803,000
without, in both of two runs whose steps were 20% apart. At equal load it cost 7 to 13% more CPU. These runs' answers were not checked.

Binary batches gained nothing that we could see. They stopped at 5 to 6 million rows/s with each node under one core, probably because a trio's site stage
takes one window at a time on one thread.

## What it gave

`experiments/cost/final` on an otherwise idle machine with 32 cores, three runs, with the second socket thread. The formats and the peers ran at once on
cores of their own, and shared a disk. The machine's host withheld up to 500 CPU-seconds of a run. Thousands of rows per CPU-second at the last step that held,
whose 8 windows equalled DuckDB's every time:

| | Braid | At, million rows/s | Target | Kafka alone, no sync | Kafka alone, with sync |
| --- | --- | --- | --- | --- | --- |
| JSON of 25 | 260, 248, 247 | 0.83 | 600 | 164 to 175 | 33 to 60, reaching 0.1 million rows/s at most |
| JSON of 1,000 | 1,323, 1,255, 1,222 | 4.2 to 5.0 | 2,500 | 510 to 793 | 336 to 492 |
| Binary | 2,036, 2,152, 2,290 | 6.3 | 5,000 | | |

All three targets are missed. [The earlier figures](site-path.md#what-it-gave) came from other machines, so the gains of about a quarter and a third on large batches
are not a like-for-like comparison. Small batches gained nothing here, and the socket thread probably takes what the rests save.

Kafka ran at 400,000 rows/s with batched followers, and runs no query. Jet's Core API did 10 to 45 million binary rows per CPU-second in the same runs. Our script cut its
JSON figure from the output. With its earlier 3.7 million, Kafka without sync and Jet together come to about 160,000 and 450,000 to 650,000.

## Overload

One trio on two cores of the busy machine, at 400,000 rows/s of JSON with a surge of 12 s. One run a row, in millions of rows a second. The lab itself fell
behind in at least three of them, so they are rough. Nothing was wrong or lost in the four whose verdicts we kept.

| Probes | Offered | Saved during the surge | Best later phase | Last late window, after the surge |
| --- | --- | --- | --- | --- |
| Ours | 3.2 | 1.95 | 1.29 | 19 s |
| Blind | 3.2 | 0.82 | 1.35 | 37 s |
| Blind, with a profiler attached | 3.2 | 0.35 | 1.39 | Over 43 s |
| Ours, once a backlog was taken in bulk | 6.3 | 2.90 | 2.61 | 28 s |
| Blind, the same | 3.2 | 1.28 | 2.12 | 24 s |

Our probes keep the trio at its best rate. Blind ones leave it about 60%, and the target is 90. They upload each body to all three members and again after 3 s, and
the profile had reading, holding and collecting those bodies, and new connections, at about 30%. We would next leave bodies unread in the kernel while the queue is full.
No run reached four times the capacity, which grows with the size of the batches.

## The slice

51 one-core cloud machines with `scenarios/slice.yaml`, in steps of 24 s. Their processors differ by up to a factor of two, and the network's tunnel takes
a quarter to a third of a hot core. One run each, and the worst window of any of the three queries, in ms:

| Million rows/s | 3.1 to 3.2 | 3.9 to 4.1 | 4.8 to 5.1 | 6.0 to 6.3 |
| --- | --- | --- | --- | --- |
| While a split still replayed 59 windows | 2,194 | 1,914 | 2,522 | 1,613 |
| Once splits copied state, and with the changes above | 1,295 | 1,255 | **1,596** | 8,106 |

The late windows of the first run came with its splits. The second had a trio of slow machines, which was full at 6.3 million. On a hot node the engine is half
of the JVM's time, and the loop a third. The hot site's five trios each had within 7% of the mean rows. Inside a trio, the slowest machine took as little as
a third of what the fastest did, since probes leave a member that answers late. Four of the eight replicas of one split went to the hot site.

At 3.5 million rows/s, with the machines' power really cut, so that unsynced writes were lost:

| | |
| --- | --- |
| One hot node is off for 5 s | Windows took 0.68 to 0.79 s as it went, and up to 1.7 s while it restarted. With no fault they took up to 1.6 s, since probes come and go. |
| The hot site is off for 2 s | It saved nothing for 13 s, and then 1.35 times its usual rate. Two queries peaked at 21 and 25 s. `anomalies`, which was being split, stood still for 54 s. None was on time again when the input ended, 50 s later. |

No acknowledged batch was missing from the 45,648 that were exported. One window of the second ramp, at 5.1 million rows/s, went to DuckDB, and all three answers were right.
These runs came before the changes to restarts and to the copying of state that they prompted.
