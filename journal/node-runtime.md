# The node's runtime: threads, the JVM and what a node costs

The targets at Lanternet's size are 12 cores for 180 nodes on one machine, which is 66 ms of CPU per second each, 400 MiB
resident, and receipts within 15 ms at p99. Figures here are from one virtual machine with 32 AMD EPYC cores and no
hardware counters, always shared with other runs. `experiments/jvm-options` has the method and the losing options.

## One loop for everything

UDP, HTTP and the state machines share one thread, so a small batch goes from request to datagram with no hand-off. It is
Netty's `ManualIoEventLoop` inside a loop of our own, because we needed three things that Netty's own loop doesn't give:

- An escaping exception must stop the node. Netty logs it and carries on.
- A task that keeps deferring itself must not shut out the sockets. Ours get 200 µs before the next poll.
- A pass's datagrams must leave together, after everything else.

The halting rule has one deliberate hole. A request that trips a bug in HTTP handling or in the batch parser gets an error
and stops nothing, since its sender would otherwise try the other two nodes and stop the whole trio. So handlers enter the
state machines only through `Loop.defer`, where the rule holds.

What reading the libraries changed:

| Assumption | What is true | So |
| --- | --- | --- |
| One receive buffer can be reused | With epoll, yes. NIO collects several datagrams before it delivers any. | Only epoll reuses it. |
| Segmentation offload works if the kernel has it | A device or a smaller MTU can refuse each run | Three error numbers switch it off. |
| A writable socket means that the console is reading | The kernel will take megabytes, which makes `late: false` meaningless | `TCP_NOTSENT_LOWAT` of 32 KiB |
| A proxy speaks HTTP/1.1 | A default nginx asks in 1.0, so no chunks, and it buffers | Close-delimited streams and `X-Accel-Buffering` |
| A certificate and a key that load belong together | Nothing checks that, and a renewal replaces two files | A handshake in memory before a pair is used |
| An early 413 reaches the client | Closing with unread input resets the connection | The rest of the body is read and dropped first. |
| Any node may resolve an alert | Alertmanager lets the latest post end it, so a lagging node would make it flap | Nodes only extend leases. |

## The compiler was the largest cost

The first two 45-process runs, side by side, saturated the machine, with 58% of all CPU inside the JVM itself. To compare
options on a noisy machine we gave each site of one 21-node cluster its own, at about Lanternet's load per node (1,900
rows/s in batches of 25), and read each thread's CPU time. In ms per second and node:

| Options | 0–15 s | 15–80 s | 80–140 s | Of the last, the loop | C2's total |
| --- | --- | --- | --- | --- | --- |
| Defaults | 394 | 258 | 81 | 43 | 12 s |
| Defaults, with the cache and its profiles | 408 | 207 | 93 | 54 | 10 s |
| C1 only, with the cache | 217 | 117 | 88 | 70 | none |
| C2 after 20 times the calls, with the cache | 285 | 152 | 101 | 75 | 3 s |
| *Second run:* C2 after 40 times the calls, ciphers early, no cache | 390 | 164 | 132 | 103 | 2 s |
| C2 only for ciphers, digests and parsing, by directive | 293 | 112 | 101 | 72 | 2 s |
| *Later runs, 15–70 s and 70–130 s:* defaults | 514 | 255 | 103 | 51 | 13 s |
| Smaller inlining limits (50, 400, 5) | 412 | 143 | 92 | 63 | 4 s |
| The same, with profiles and a delay factor of 10 | 376 | 134 | 86 | 59 | 4.5 s |
| The same, without profiles, on huge pages | 404 | 129 | 79 | 54 | 4 s |
| Still smaller limits, and no loop optimisations | 384 | 144 | 96 | 64 | 4.5 s |

Each figure is the mean of three nodes in one run. Sites host different stages, so differences under about 10 are noise.

**The wrong guess** was that a few kernels (AES-GCM, SHA-256, JSON) made the difference between C1 and C2, so that C2 could
be kept to them. That was shipped for half an hour. The profile is flat: the hottest Java method had 0.6% of the samples.
A node wakes some 200 times a second with cold caches and runs a little of everything, and what C2 gives is fewer calls
everywhere. Raising the thresholds was the worst of both, because code then stays in C1's slow profiling form.

What worked was making C2 cheap instead of rare. Most of its time goes on compiling the same inlined callees into many
callers. With small inlining limits it does a third of the work and keeps most of the gain. The price is at saturation: at
800,000 rows/s in JSON batches of 1,000, a node used 634 ms/s beside the compilers against 556 with the default limits
(one run each), though the defaults were still spending 45 ms/s more on compiling after 45 s.

C1 alone is still the cheapest for a cluster that lives under two minutes, which is why the demo uses it.

**The cache.** `braid build` runs six nodes under the lab for a few seconds and records one, which isn't the one that
plans SQL: a cache links all its classes at start, and Calcite's would burden every node. It saves about 1.3 CPU-seconds
of a node's first 15 s. Its profiles at first made things worse later on: a method that the short training didn't find hot
waits 250 times as long for C2 (loop 74 against 59 with a factor of 10). [Longer training and a warm-up](cold-start.md) replaced that factor. The cache is named after a checksum of the jars,
and the JVM ignores one from another JDK. The first version failed on this 125 GiB machine, where the default heap was too
large for compressed pointers, so the default heap is now capped.

Netty's pooled allocator with no recycler looked 10% better in one run and no better in the next, so it was left alone.

## The collector

At this load collection takes under 1 ms/s, so Serial seemed the obvious choice. But at 800,000 rows/s nodes reached
1.6 GiB resident, and a full collection of one left 85 MiB. In JDK 25 Serial grows the old generation on promotion, and
collects it only near `-Xmx`. Every node would in time pass 400 MiB, and each step of growth touches fresh pages, which on
this machine the host must first supply. G1 cost the same CPU (87 against 92 ms/s) and the same resident memory (236 MiB),
keeps the heap near what is live, and suits large heaps too. Compact headers and pre-touching were on in every run, and
were not measured apart.

## Syncs, and resting the loop

A write and `fdatasync` cost 150 to 200 µs of CPU here, as much as the rest of a small batch should. From a small C program:

| | CPU each | 3 writers, p50 | 180 writers: syncs/s, p50 |
| --- | --- | --- | --- |
| Append | 200 µs | 0.41 ms | 17,000, 6.8 ms |
| Into zeros written ahead | 170–210 µs | 0.32 ms | 17,400, 6.8 ms |
| `O_DIRECT` with `O_DSYNC` | 145 µs | 0.31 ms | 22,400, 4.4 ms |

Direct I/O would need whole aligned blocks rewritten in every log, for a quarter less, and was not built. The checker's
4,000 probes all send on the same quarter-second marks, so one sync at each of 180 nodes takes this disk 10 ms.

So the lever is fewer syncs. A loop that reacts at once syncs for every batch or two. A fixed rest after each pass, under C1:

| Rest | Syncs/s | CPU, ms/s | Receipts within 5 ms | Within 15 ms |
| --- | --- | --- | --- | --- |
| None | 35 | 111 | 24% | 80% |
| 1 ms | 30 | 106 | 6% | 92% |
| 2 ms | 29 | 98 | 1% | 81% |
| 4 ms | 22 | 93 | 0% | 62% |

A fixed rest punishes an idle node for nothing, so `Rests` is a rate limit instead: a loop that stays busy settles at one
pass in 3 ms, short bursts are left nearly alone, and a saturated loop, whose passes are long anyway, never rests.

The 3 ms is a judgement from that table. The one attempt to compare 0, 3 and 5 ms at saturation ran while the machine was
overloaded, and all three collapsed.

## Overload

The lab's first cost runs found that an overloaded trio didn't shed load: heaps filled, and windows stalled for minutes.
One cause was a quadratic scan in ingest, and the heaps were at least partly Serial's creep. Reading the gateway showed a
third. A pass parsed every request that was ready, so with thousands waiting, peers' datagrams and the timers waited too,
and a member that is silent for 600 ms counts as failed. `BatchQueue` now gives parsing 4 ms of a pass, and answers 429 to
what has waited a second. That hides the delay from ingest, which had noticed long passes and excused the sources, so the
queue tells it whenever a batch has waited 100 ms. A fixed 4 ms proved too little on a cold node with one core: its passes took 25 ms, and
it refused 6,521 requests while it saved 881. Parsing now gets as long as the rest of the pass took, up to 40 ms.

This is tested against a scripted clock, and not proven on a real trio. In the one real overload since (1.6 million binary
rows/s, on a machine with a load average of 200) the lab found no promise broken, and after 53 s the largest node held
822 MiB, but windows ran 40 s late. Nothing slows ingest down when it is the queries that fall behind.

## Where the cost stands

One trio, running `anomalies`, at a fixed load after 38 s of warm-up, with results checked against DuckDB. One run each, on
a busy machine, and neither at saturation:

| Batches | Load, rows/s | Rows per CPU-second | Target | When |
| --- | --- | --- | --- | --- |
| JSON, 25 rows | 200,000 | 138,000 | 270,000 | With everything above |
| JSON, 1,000 rows | 800,000 | 400,000 | 1 million | Serial, and a fixed rest of 1 ms |

No one thing is missing. With batches of 25, the loop's system calls take 19% of the samples, the sync threads 12%, G1 14%,
Netty 10%, JSON parsing 7% and the compilers, still at work, 8%. With batches of 1,000, a tenth went on the kernel's first
touch of fresh pages. What we would try next: a larger young generation on busy nodes (G1 marks almost without pause
there), a parser that reads rows straight from the bytes, and fewer datagrams for each batch.
