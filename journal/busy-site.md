# A busy site: a restart on one core, and probes that won't wait

## The problem

Two targets were missed by most. After 2 s without power, the hot site of `scenarios/slice-faults.yaml` was on time again in 78 s, where 20 is asked. And a trio whose probes hedge
blindly saved about 60% of what it could, where 90 is asked.

All runs here were on virtual machines whose processors differ by a factor of two, and whose traffic goes through tunnels that use the same core. The first touch of a page costs them 5 ms a
megabyte, and memory that is freed goes back to the host. Each figure is one run.

## Where a restarted core goes

Two hot trios on one-core machines, at the slice's load for each, beside two other sites. Shares of one machine in %, from each thread's time:

| Seconds after the power loss | JVM's start | Quick compiler | Optimiser | Loop | Workers | Tunnel, kernel and host | Saved by the trio, of its usual rate |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before it | | 0 | 0 | 8 | 7 | 13 | 1 |
| 2 to 5 | 25 | 28 | 12 | 14 | 4 | 17 | 0 |
| 5 to 10 | | 22 | 21 | 20 | 14 | 20 | 0 |
| 10 to 20 | | 7 | 16 | 21 | 10 | 38 | 1.4 |
| 20 to 34 | | 3 | 10 | 18 | 18 | 43 | 1.35 |

A machine that is 35% busy should save at nearly three times its usual rate. It saved at 1.4 times, and gave two receipts for each batch.

**The hedges came from Little's law.** With 200 probes that each keep four batches in flight, receipts take over 400 ms unless the trio saves 2,000 a second. Then the declared failover time has every batch uploaded
twice, and often copied to both peers twice. The members that had answered 503 while they started were also left alone for good, so one of three was half idle.

## What arithmetic allows

The core is full from the restart until the backlog is gone. So the order of the work hardly matters, and

    time = (time off + work that the restart adds) / (1 - usual load)

The restart adds 10 to 13 CPU-seconds. The compilers take 5 to 7 of those, and the JVM's start, cold code and first touches the rest. That gives 19 s on a quick machine that is usually 35% busy, and 28 s on a slow one at 45%.
A window waits for the slowest of five trios. So 20 s needs machine code in the JVM's cache, or a site whose slowest machines are about a third busy.

## A longer failover time

| Option | Why not |
| --- | --- |
| One batch in flight while receipts are slow | A starved loop's passes make a receipt take about 200 ms by themselves, which would cap 200 probes at 1.25 times their rate. |
| Hedge only the oldest batch | Each is already over 400 ms old when it becomes the oldest. |
| A hedge that names the batch and has no body | It needs a new request, and new evidence for closing. |
| **Declare 2.5 s while the site is slow** | Chosen |

We had [ruled the last one out](client-sending.md#the-design), since a source can't know when all three members have heard of it. But two are enough. A member passes a declaration on ahead of the batch's copy, so a receipt shows
that two have it, and no window closes until two have judged it. Declarations that different members pass on can overtake each other, so a member goes on allowing the longer time for 5 s.

The price is that a probe which dies together with a node, while the site is slow or in the 4 s after, holds a window for 3 s and not 1.

The same change spreads a backlog over the members by their unanswered requests, and has a starting trio hold requests until two members can save. Together they took the two trios from **34 s to 23 s**, and the whole slice to 30 s. We didn't separate them.

## The JVM's options

Six power losses of the hot site, 50 s apart, on the same 51 machines. CPU-seconds of a mean hot node in the 30 s after each. The fourth had not quite ended when the fifth came.

| Options | Quick compiler | Optimiser | Loop | Workers | Collector | Slowest trio current after, s |
| --- | --- | --- | --- | --- | --- | --- |
| As shipped | 2.4 | 3.3 | 4.3 | 4.1 | 0.6 | 26 |
| A young generation of 96 MB, to touch less memory | 2.3 | 3.4 | 4.0 | 3.9 | 1.4 | 24 |
| That, and the quick compiler after 16 times as many calls | 1.6 | 3.5 | 5.3 | 3.9 | 1.5 | 26 |
| That young generation, and no optimiser | 2.1 | 0 | 10.2 | 4.7 | 1.4 | 36 |
| That young generation, and both compilers later | 1.8 | 2.4 | 5.1 | 5.0 | 1.7 | 24 |
| That young generation, and no huge pages | 2.5 | 3.5 | 4.3 | 4.4 | 1.4 | 26 |

What a compiler saves, slower code spends. Nothing was changed.

## A replay that starved its own twin

In those runs `anomalies` was up to 14 s later than the other queries. A slice of Europe's stage was on a hot node. Its twin was waiting for the hot site's input, and a replica gives a snapshot only between two windows. So the restarted one replayed 59 windows,
urgently, since consoles were waiting. The cold trios serve the oldest window first, and so computed that history ahead of the twin's next window.

A replay can't get past a gap in the input any sooner than the twin. So a restarted replica now waits up to 30 s for a twin that has the state. Freezing a stalled twin in the middle of a window would have needed a way to undo that window's input.

In the next run, on slower machines, three power losses cost 43, 35 and 40 s. The restarted slices waited, though one lost its snapshot and began a replay when the 30 s were up. And the placer began to split that stage 10 s into the first, which cost about 10 s and ran on through the second.

## Blind probes

`scenarios/overload.yaml` with a larger surge: three nodes on two cores, and the lab on six others.

**The lab had been hiding the storm.** It sized its threads for the usual load, fell up to 3 s behind in a surge, and so retried less than real probes would. With enough threads, blind probes made 12 to 18 requests for each batch of the surge.
The memory for bodies was full, each further body got 429 at once, and the probe uploaded it again.

| Option | Outcome |
| --- | --- |
| Leave bodies unread in the kernel | Not built. At four times the capacity a batch waits longer than its probe's 3 s, so it is uploaded again anyway, and on a new connection. |
| Drop a body that a peer has queued already | Not built. One copy of each still doesn't fit. |
| **Drop the body, and hold the 429** until the queue is empty or 2 s have passed | Requests for each batch of the surge fell from 12 to 3.4 at ten times the load, and from 18 to 7 at twenty. A source that declares a failover time is still refused at once. |
| **Keep bodies in blocks that are used again** | The collector had 10 to 12% of a profile before, and 5 to 11% after. What is left is mostly first touches as the surge begins. |
| **Keep the log's buffers while commits are large** | Growing them afresh had 4 to 7% of a profile. The gain was not measured by itself. |

RESULTS
