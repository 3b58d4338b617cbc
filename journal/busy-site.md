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

## The whole scenario

`slice-faults.yaml` twice on the same 51 machines, with real power losses, after the placer had learnt to hold a split back while a trio is behind. In the first run two replicas on hot nodes still replayed. One was a replacement, and the other's twin offered no
snapshot at all, probably because it took its link for narrow. So for the second run, any replica on a full node waits while its twin is late.

| | First run | Second | Target |
| --- | --- | --- | --- |
| One hot node loses power: worst window of the next 12 s, of any query | 0.86 s | 0.85 s | 1 s |
| The same in the 25 s after those | 0.98 s | 1.09 s | |
| The hot site is off for 2 s: all its trios are current after | About 29 s | About 34 s | |
| `anomalies`: its worst window | 26 s | 20 s | |
| All queries are on time again after | **32 s** | **35 s** | 20 s |
| 9.8 million rows/s for 15 s: worst window, and on time again after | 5.9 s; 2 s | 7.5 s; 4 s | |

The last rule ended the early replays, and did not shorten the recovery. The slowest trio sets that, as the arithmetic says. The surge was saved at its full rate, so the scenario no longer overloads ingest.

All 45,648 exported batches of each run were right, and so were the six answers of the second that went to DuckDB, from the windows of the site's power loss. **`lab check` fails both runs,** for the late windows and for two more things in the surge:

- `stale` came 0.45 to 0.64 s late at a console node, where 0.4 is allowed.
- In the second run, a probe that had been silent for about 11 s came back during the surge, and was late in one window past the 3 s that the lab allows for its return. It had yet to catch up, so it was not awaited, and its receipt said so.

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

### What it gave

A surge of 20 s from 400,000 rows a second, on four machines. The runs of one machine are in their order, and rates are millions of rows a second. The allowance is
1.25 × backlog ÷ spare + 5 s, where the capacity is what our own probes got saved on that machine while they drained their backlog. One window of each run equalled DuckDB's, and no batch was lost or wrongly late.

| Machine | Offered | Probes | Saved in the surge | And while draining | On time again after, s | Allowed, s |
| --- | --- | --- | --- | --- | --- | --- |
| A | 4.8 | Ours | 2.14 | 2.40 | 31 | 39 |
| | | Blind | 2.87 | 2.66 | **39** | 31 |
| | | Blind, before these changes | 1.46 | 1.47 | **Over 60** | 47 |
| B | 4.8 | Blind | 2.24 | 2.39 | **47** | 38 |
| | | Ours | 2.25 | 2.42 | 31 | 37 |
| | | Blind, before these changes | 1.70 | 1.94 | **50** | 45 |
| C | 9.5 | Ours | 2.40 | 2.52 | **Over 120** | 91 |
| | | Blind | 3.04 | 3.30 | **100** | 84 |
| D | 9.5 | Blind | 2.95 | 1.73 | **109** | 62 |
| | | Ours | 3.80 | 3.41 | 50 | 55 |

At twice the capacity, blind probes now got 99% and 134% of what ours did, and before 75% and 68%. At 2.8 and 3.8 times they got 77% and 127%. A machine's speed changes by a third between runs, so these say only that the two are now near each other.
Two pairs at 8 million, before the last change, gave 61% and 97%, and blind probes drained a quarter to a half more slowly. Their uploads have a floor, since each batch in flight goes to three nodes every 2 s.
The first 4 s of a surge are left out, and save a third to two thirds as much. The collector then touches the heap for the first time, inside its pauses, which is the slow start that [we had put down to cold code](overload.md#one-trio-under-overload).

### A probe that dies in the overload

This is why most of those runs took longer than allowed, and **it is not mended**. The gateway refuses a body without learning its source, so that member's time counts against no source. A probe that dies meanwhile then holds its window
until the refusals end, and `failover_grace` more. On machine B, window 14 came at 65 s, and the nodes were 40% busy for the last seconds of that wait. The engine's share of the backlog is done only afterwards, which also flatters the rates above.

The body's head names its source, so a refusal could count for that source alone. But the unnamed refusals also shield live probes whose idle time adds up while they fall behind, and the simulator has no gateway to test that with.
The safe rule would give up only on a source that no member has heard from at all, saved or refused.
