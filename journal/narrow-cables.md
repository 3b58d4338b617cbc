# Narrow cables

The mechanisms that set rates here have since been replaced: see [one controller](one-controller.md).

A healed replica must catch up under a cap of 1.3 times the live traffic, without moving the healthy path's p99 by 25 ms.
[Pacing and the catch-up lane](catch-up.md) did that in the virtual world. On real processes the same cap collapsed with no replica behind at all.

## What filled the cables

We logged every datagram between regions with its kind, in the outside checker's 15 sites with all ten cables at 1.3 times their traffic
([the scenario](../experiments/overlay/narrow.json)). The cables held 770 kB/s in all.

| kB/s offered, at 79992af | Before the caps | 20 to 40 s into them |
| --- | --- | --- |
| Frames, first copies | 300 | 350 |
| Frames sent again | 0 | 350 |
| Probes | 5 | 120 |
| Console nodes fetching late results from far peers | 0 | 280 |
| Consumers asking replicas how they are doing | 0 | 130 |
| Acknowledgements, copies and the rest | 170 | 330 |
| In all | 475 | 1,560 |
| Of which on detours, loading two cables | 115 | 820 |

Sending again is harmless by itself. A cable collapses on packets that get through and are of no use. The virtual world had none of the
layers above the overlay, and no bursts of routing changes, which is why it had recovered.

| Change | Why |
| --- | --- |
| A jam belongs to a cable, not to the node | A flow of two packets a second could not tell a jam from a cut, and left for detours that were just as full. Now any flow's answer shows that the cable delivers. It also lets small frames keep their copies on clean detours when only one cable is full: their worst fell from 851-4,016 ms to 147. |
| The least rate falls from 20 to 4 kB/s, and flows start out of step | Six flows at the least rate, or one packet of each at once, overran a cable of 25 kB/s. |
| A backlog hastens while the queue is short | The head start for small frames had left it 5% of each second to drain in. |
| Fewer questions and no fetching through a jam | See the table. |

`anomalies` then took about 420 ms under those caps, where it had been 25 s late (one run each).

## One cable, and a replica that is behind

[The flood scenario](../scenarios/network/flood.yaml) has no detour, and the laggard's input is nearly half of the cable's traffic. Each run showed one more way for lateness to make traffic.

| Run | What happened | Cure |
| --- | --- | --- |
| 1 | With nobody frozen, `worst_prefixes` fell 11 s behind. Its near sender was late only because its own input was paced over the cable, so consumers asked the far one for everything, over the same cable. | A near sender is late only a second after its last frame. |
| 2 | That was not enough: 19 s. The cap's first overflow set off the same loop. Two needless stand-ins also began replays, because an old answer counted as silence. | Such a request is marked as a hedge, and the sender, who alone knows of the jam, sends it as catch-up. Each question gets its own time for an answer. |
| 3 | Steady under the cap. But the placer had started a replacement, the frozen replica woke, and both caught up at once. `worst_prefixes` fell 64 s behind, and the placer took a starved node for a limping one. | Rations yield to the queue. A replica that consumers rely on is never demoted to catch-up. [The placer](placement.md) keeps one laggard, and excuses a lag that shrinks. |
| 4 | Live traffic held, but on waking the node answered 30 s of old probes, overflowed the way back, and the lost acknowledgements made others resend: one window of 993 ms. | One answer for each peer. A backlog never raises the rate on a narrow cable. |
| 5 | No rise in p99, but the laggard was still a few windows behind when the scenario leant on it after 143 s. | We had guessed that time, and the promise names none. The scenario now allows 190 s. |
| 6 | p99 rose by 16 ms, and the laggard arrived after 155 s. But our proof of that, freezing the other replica, was a second fault under the cap: a trio lost a member, both others sent everything, and windows took up to 4 s. | `braid query explain` now shows that a replica is behind, and the scenario asks it. That second fault is still late. |

| Commit | p99 under the cap, ms | While catching up | Worst of any query then | Notes |
| --- | --- | --- | --- | --- |
| 79992af, the naive choice | 1,327 | 4,959 | 142 s | `worst_prefixes` was 23 s late before the freeze. A busy machine. |
| 45dd6a6 (run 5) | 277 | 246 | 1.2 s | |
| 7f4de01 (run 6) | 232 | 248 | 1.5 s | One window took 451 ms at the waking. Its neighbours probed every way overseas that they had tried for it, and now forget those. |
| Just before abe5921 | 248 | **324** | 1.3 s | Failed. We had started a build and a second cluster on its eight cores, from when the delays rose. |
| 6c9b9df | 290 | 273 | 1.2 s | Held, on a machine that was busier in the first phase |
| 532d57a, two runs | 252, 417 | 222, 214 | p99 1.0 and 1.1 s | **Failed:** the laggard was still behind after 190 s. [See below](#a-test-that-passed-by-luck). |
| bb6e068, two runs | 239, 231 | 224, 224 | p99 1.0 and 1.4 s | Held, beside other work |

## Why a ration

The catch-up lane keeps out of the live traffic's part of the second. If the laggard's own input is most of the cable, what is left is less than
it needs to stand still. The earlier answer, live traffic after 3 s without a gain, was the flood itself. But it can't go, since jitter
also starves the lane, and the receiver can't tell the two apart. The sender can, so the receiver now only says that it insists.

| Virtual world, cap of 1.3, 33 windows behind, three to six seeds | Rise in small frames' p99, ms | In large frames' | Takes, s |
| --- | --- | --- | --- |
| A ration of 1 window a second | up to 15 | 63 to 163 | over 180 |
| 1.2 from the start | up to 18 | 82 to 163 | 110 to 143 |
| 1.25, starting at a third and yielding to the queue | up to 34 | up to 170 | 120 to 145 |
| **The same, and the lane grows slowly on a narrow cable** | up to 7 | up to 25 | 119 to 154 |

We first blamed the gain for the large frames' rise. It was the step: while the laggard is away, the others shorten their spread. The rare
lurch in the third row was the lane growing by 70% at a time into the next second's small frames, and could strike without any ration.

A snapshot can't be rationed, so over a narrow cable a twin offers none for a history of up to two minutes.

## A test that passed by luck

`NarrowCableTest` is the flood in the virtual world, with real replicas. It is stricter than the demand, as it holds the worst window to the
25 ms, not the p99. An [unrelated change](short-queues.md) made it fail, by 7 ms. Taking that change back would have passed it, but 30 seeds
showed that most failed either way. A log of the cable's packets had three causes.

| When | Cause | Cure |
| --- | --- | --- |
| In the first seconds | The lane judged a cable narrow by its own node's live traffic, and that had stopped along with the receiver. Several senders each grew by 70% a round, until the queue overflowed. | It also goes by what the node remembers of the cable. |
| In the last second | At two windows behind, the replica counted as on time, and both came at once as live traffic. | It keeps to its ration until it is level with its twin, for 15 s at most. |
| Throughout | Rations left just before the small frames, which then waited behind them. | They leave 30 ms later. |

| Variant | Seeds with a rise over 25 ms | Median rise, ms | Mean time, s |
| --- | --- | --- | --- |
| Before the unrelated change, and after | 18 and 19 of 30 | 30 and 40 | 164 |
| The first two cures | 8 of 30 | 11 | 180 |
| Those, and rations wait 150 ms | 4 of 30 | 0 | 215 |
| All three cures (532d57a) | 8 of 60 | -8 | 170 |
| Those, gaining 0.35 windows a second | 19 of 40 | 20 | 137 |
| Those, gaining 0.45 | 40 of 40 | 164 | 172 |
| Those, with a first ration of 0.8 windows, not 0.3 | 34 of 40 | 68 | 180 |
| **Those, gaining 0.27, with a first ration of 0.55** (bb6e068) | 10 of 60, and 10 of 60 seeds that no choice had seen | -4, -13 | 161, 160 |

We took the three cures for enough, and on real processes they were too slow. The first seconds' flood had also been feeding the laggard. Without
it, the lag grew from 32 windows to 45 while the ration crept up. The last row's larger first ration wins that back.

One seed in six still has a few slower windows, by up to 345 ms. The traces that we read showed two causes:

- A trial by the lane or the ration makes 100 ms of queue. The cable then counts as jammed, and live bulk waits for its head start.
- A flow moves to a detour through its own region. That crosses the same cable, but counts as another, wide one, so its ration has no limit.

A third probably explains the rises at 4 s after the waking: a sender that has never met the queue itself gives all that is insisted on.
The test keeps its seed and limit. A second one now allows 4 of 15 further seeds to miss, by up to 150 ms. Those limits were chosen knowing the results: the old code misses 9, and today's 2.

## What did not work

| Idea | Result |
| --- | --- |
| Subtract a packet's own time on the cable from the queue that sets the spread | Large frames' p99 in a capped cut rose from 1,160-1,580 ms to 1,130-1,770. It is subtracted only for catch-up. |
| Let any jam excuse silence | Busy machines look jammed, and starved nodes stayed on a cut path for 3 s. Now the jam must have lost a packet. Amid stalls, a cut's worst small frame took 504-562 ms, against 543-2,191 at 79992af. |
| Take the loss of a burst's tail for overflow, to see a queue of 50 ms | Large frames' median doubled under loss in bursts. |
| Believe one delay sample after a loss | No gain. What helped was to take any loss on a cable of under 1 Mbit/s for overflow: 0.82 to 1.24 times the usual bytes, against 1.07 to 1.43. |

## What it cost, and what is left

- With the Atlantic cut and its detours at 1.25 times their traffic, large frames' p99 is 1,190-1,330 ms, against 1,000-1,050 before (the same three seeds).
- The first two seconds of a jam still look like a cut, and offer up to three times the usual traffic.
- A replay reads every input for the stage's longest history. For `anomalies` that is 59 windows of measurements where 30 would do.
- `CatchUpTest`'s case of a replica that insists is at its limit. It passes on its own seed, and on one of five others large frames' p99 rises by 57 ms.
- `UrgencyTest` holds that a replica which consumers rely on is never demoted. On real processes that was seen only together with the other cures.
