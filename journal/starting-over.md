# Starting over, and what else filled the narrow cable

## The problem

[Trains](catch-up-trains.md) left `flood.yaml` failing. A replica 30 s behind, under a cap of 1.3 times the traffic and with no detour, was level after about 180 s. The target is 90.
A run at the start of this work, on cores shared with a build, was worse: not level after 190 s, p99 up by 813 ms, and `worst_prefixes` up to 11 s late.

## The arithmetic

The cable carries 99 kB/s of its 129, and the laggard's input is 40 kB a window.

| Way back | Extra bytes | Time |
| --- | --- | --- |
| Fetch 35 windows | 1.4 MB | 48 s on a cable that never idles, and 137 s at the 85% that trains reach |
| Fetch a snapshot, which weighs about 24 windows | 1 MB | Two thirds of that |
| **Drop the state, and read live input until the history has filled** | **None** | **59 s, on any cable that had room before** |

Three rounds of work had gone into the rate of the first row. But a stage with a bounded history forgets by itself, so the backlog is only a way to be right *sooner*.
Where it isn't sooner, nobody needs it. Compressing the backlog was not tried, since it can't beat no bytes at all.

## The rule

A replica measures its gain over two spans of 5 s. If both say that the backlog would outlast the history, it starts over. We measure, and don't ask whether the link is narrow, because
detours with room bring it level in 9 to 19 s. The details each came from a case:

- A span begins when a window is finished. Otherwise a cut would look like a slow link, and a heal that needs 2 s would take a minute.
- A backlog of up to six windows comes as live traffic instead. On a real cluster that was starting up on busy cores, a replica had started over before any fault.
- While it fills, the replica owes consumers only windows that its own run passed three windows ago. So it stays put while its twin serves or the input is late, and goes back if the twin dies.
- A joiner that fills reports the windows that it still lacks. Otherwise the placer would take it for level, and keep it in place of a twin that has more.
- It starts in the first third of a second, at the window under way. One window later, the wait passed for a stuck stream, and a third sender was asked. Late in the second, the lagged input's frame ran into the next burst.

`Pace.BOOSTED_CATCH_UP` is gone. All that it still did was to hurry tables, which now have the same 3 s deadline as snapshots.

**The price.** If the twin dies while the replica fills, it must replay all 59 windows, where it lacked about 35. Stages with tables or a history of over two minutes still use trains.

## What else the traces showed

Starting over alone made the real replica level in about 75 s, and the scenario still failed: `worst_prefixes` took 4.6 s at the *freeze*, and p99 rose by 67 ms.
[`NarrowTrial`](../experiments/overlay/NarrowTrial.java) reproduced that in half a minute, with a log of every packet on the cable.

| Seen | Cause | Cure | Its gain |
| --- | --- | --- | --- |
| Senders offered the frozen node up to 170 kB/s, where its usual share is 40 | An overflowing link excuses a silence for 5 s. So every timeout resent the whole backlog, which kept the link overflowing. | A silent path has at most four packets of bulk under way, excused or not. | At the freeze, `worst_prefixes` went from 4.7 and 5.5 s to under 1.2 s, and `anomalies` from 1.9 and 2.4 s to its usual 0.2 |
| A trio's third member sent a frame all at once. The twin gave a snapshot, which went live after 3 s. | A node that sends no bulk doesn't know that the link is narrow. | A node that finds a link full sends its route report to its own site. A first burst then takes the whole second. | With the start at the window under way, 4 misses in 16 seeds of `NarrowCableTest` became 1 |
| One window 30 to 80 ms slower when the replica's input came back | The first larger burst was still queued at the end of the second. | Bulk that would be, waits at the sender. The head start is 50 to 150 ms on such a link. | The hold alone: 2 misses in 32 became 1. With every link narrow, small frames' p99 on the worst of 12 seeds went from about 900 to 475 ms, but the worst large frame from about 3.0 to 3.3 s. |
| After the waking, catch-up tripled each second on detours through Europe | Each detour is a bottleneck of its own, though these cross the same cable. | Catch-up keeps to a narrow direct path, unless a detour avoids its link. | On the seed that showed it, 754 ms and 2.3 s became no rise |
| 5% of random loss took a direct path down, on 2 of 24 seeds | A train of eight probes got one acknowledgement. | Each bare probe is answered. | 0 of 48 |
| One queue made a link narrow for five minutes | Nothing ended the state. | A burst that is sent all at once and meets no queue does. | A link that has widened is wide again within 40 s |

The last cure had a bug that taught something. A node that had sent no burst for minutes still had a calm one on record, and so forgot each warning at once. The spike on that seed (342 ms, two seconds after the waking)
came from trains that grew as on a wide link. The 133 ms once seen on seed 10 may have been the same, but we did not trace it.

`NarrowCableTest` now runs 16 seeds with no detour, against 4, and allows 90 s, against 240. They are level after 75 to 77 s. We tuned on those seeds. Of the further seeds that we tried, 17 to 24 with detours, one showed that bug.

## Every link narrow at once: not mended

`narrow.json` still misses. On real processes `anomalies` took 1,119 ms at worst (1,294 before; the target is 1,000). `worst_prefixes` took 2.4 to 2.5 s in the cap's first three seconds, and under 1.82 s after them.

The misses are at the onset. Both senders of a region put 14 kB into a queue of 11 kB at once, and the second loses everything. It has no delay to learn from, so it takes the silence for a cut, floods
its detours, and sends two windows at once when the path answers again.

| Tried | Late frames per thousand in `Race`, every link narrow | Why not shipped |
| --- | --- | --- |
| As shipped, and nearby variants | 18 to 20 | |
| Any timeout of four packets is overflow | 14.3 | Under random loss, one lost answer slowed large frames from under 250 to 445 ms. Brief stalls made 1.4 s of under 0.8. |
| Eight packets, on a node that sees no loss or stalls | 14.6 | A peer's first stall still cost 1.2 s. |
| The same, [taken back if they turn out to have arrived](../experiments/overlay/lost-burst.patch) | 17.0 | Within the noise |
| Four losses in a row, once an answer shows them | 18.3 and 18.7 | The same |
| No spares as live bulk on a paced link | No change | |

In `NarrowTrial`, `rank_first = 'always'` keeps `worst_prefixes` under 1.7 s, and costs 100 ms on wide links. `anomalies` misses with either plan.
No limit on groups serves both cases: `loss-or-jam.yaml` needs one pass from a region of about the same size, to have frames to repair. And a region can't choose by the state of its links, since twins must give the same bytes.

What should work is to let the *consumer* choose. A region would offer both streams, all groups as a spare and the winners as needed frames. The merging stage would take whichever is whole first, since its own output is the same either way.
That needs a new kind of edge in the plan, and was not built.

## Size

The overlay was to end smaller, and grew by about 60 lines. It has no unused member. We tried to remove the shorter head start beside catch-up, and `CatchUpTest`'s laggard then was not level after 180 s.
The 450 lines to the size of release 0.2 are about those of the trains, which snapshots and long histories still need.

## On real processes

Each is one run on five cores, and every answer was exact.

| `flood.yaml` | Level after | p99 under the cap, then while catching up | Verdict |
| --- | --- | --- | --- |
| Starting over alone | About 74 s | 277, 344 ms | Failed, also with `worst_prefixes` at 4.6 s |
| With the first two cures, beside builds throughout | About 74 s | 283, 265 ms | Held |
| As shipped. A second cluster started on its cores at second 121. | About 72 s | 231, 333 ms | **Failed** on p99. No window was slow before second 125, and receipts slowed as much. |
| As shipped, alone on its cores | About 72 s | 239, 247 ms | Held |

The times are from the log: the moment of starting over, and 59 s more.

`dead-detour`, `large-packets` and `bursts` held just before the last cure, and `equal-relays`, `flapping` and `quick` as shipped.

`loss-or-jam` held once, and **failed once** while a build and a second cluster shared its cores. All windows were on time, but the direct link carried only 0.85 times its usual bytes under random loss, where the scenario expects 1.1.
Its routes show bulk leaving a link that was said to be full. Our reading is that waits for a core passed for a short queue beside the loss. We did not check whether older builds do the same.

On six cores, the shipped build then held `one-way`, `two-relays`, `heal`, `slow-path`, `two-machines`, `full-relays` and `flapping`. `herd` held one overlay commit earlier, with 691 streams on nine relays and a worst window of 284 ms.
**`loss-or-jam` held in three runs of four.** In the other, seed 1907445519, the capped cable was offered 1.16 times its usual bytes, where 1.1 is allowed. Every window was on time. We did not find the cause, or whether the
changes above brought it. `narrow.json` on 12 cores had 1,119 ms for `anomalies`, and 2,540, 2,491 and 2,401 for `worst_prefixes` in the cap's first three seconds.
