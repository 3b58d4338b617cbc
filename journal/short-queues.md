# Short queues, and links that are too narrow

The mechanisms that set rates here have since been replaced: see [one controller](one-controller.md).

More redundancy cures random loss and worsens congestion. The overlay tells them apart by the queue that comes before an overflow.
[`loss-or-jam`](../scenarios/network/loss-or-jam.yaml) takes that sign away: the ocean is capped at 1.5 times its traffic, behind a
queue of two packets. [On real processes](real-networks.md#congestion-and-random-loss) no window was late, but the senders offered up to 1.9
times their usual bytes at the onset. The scenario allows 1.5 then, and 1.1 over the whole cap.

## What the queue shows

A log of every packet showed the head of each burst getting through, one answer coming late, and then silence. The sender wanted two
late answers in a row before it believed in a queue, so it resent at its old pace for 2 s.

`ShortQueueTest` is the same cable in the virtual world. These are means of eight seeds, with bytes as a multiple of the usual.

| Rule | First 8 s | Rest of the cap | All cables | Worst frame, ms |
| --- | --- | --- | --- | --- |
| Two late answers | 1.37 | 1.14 | 2.14 | 1,436 |
| A timeout of three bulk packets after one late answer is an overflow, with 150 ms of unseen queue | 1.25 | 1.05 | 1.95 | 1,320 |
| **The same, with 450 ms** | 1.21 | 1.02 | 1.73 | about 1,070 |

A dropped tail alone [had been tried](narrow-cables.md#what-did-not-work), and doubled large frames' delay under loss in bursts. It
takes both signs. Two more rules gained nothing: counting every loss just after an overflow as part of it, and believing one late
answer about a single lost packet.

## A bug that this uncovered

The rule's first form restarted the clock that decides when bulk spills onto detours, and so made a link at 0.4 times its traffic worse.
Running that case for longer than its test did showed an older fault. The spill lapsed about every 37 s, and the flow then took seconds
to learn again what it had known. Now bulk that comes back is on trial, and its first overflow sends it away again.

| Large frames, worst, ms, six seeds | Before | With the trial |
| --- | --- | --- |
| First 20 s of the cap | 3,429 to 5,070 | 2,751 to 4,141 |
| The next 150 s | 2,319 to 3,282 | 1,197 to 1,508 |

## What did not work

On real processes the log showed a second source of bytes. When digests are lost in the overflow, each of two far senders takes the
other for late, and both send the whole frame. Doubles of small frames and repair symbols also go on until the queue is believed.

| Idea | `loss-or-jam`, on real processes | The price, in the virtual world |
| --- | --- | --- |
| Wait 600 ms, not 250, for a far sender while the other's half crawls | Calmer | With one full cable, p95 rose from 710-1,282 ms to 1,416-3,115. The onset with every cable narrow was worse too. |
| One late answer stops doubles and repair symbols | Passed two runs of three | With the longest paths, loss and a cut, large frames' p99 rose from about 960 ms to 1,550. A path that has grown longer looks like a queue. |
| The same, only just after a dropped tail | Failed three of three | None seen |

We first blamed the second row's price on the first idea, as both were in the same build. Their patches were not kept.

## The choice

The second idea is the only one that passed the scenario, and it buys a few seconds of bytes on a rare kind of cable with delay on
every long, lossy path. Windows on time are the promise, so it stays out, and **the scenario still fails** with its limits as they were.
In its runs on the shipped code, every answer was exact and no window was late, with `anomalies` at 231 ms at worst. But the onset drew up to
1.7 times the usual bytes, and the whole cap up to 1.36. In other runs bulk was still on its detours when the random loss began, so
the cable was offered 0.3 to 0.97 times its usual bytes where the scenario looks for 1.1.
