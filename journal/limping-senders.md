# A member that limps: senders, catching up and seals

## The problem

Two members can save and seal, so a third that limps should cost nothing. In 0.7 it held windows for up to 3.5 s.
The target: at 70% of a trio's capacity, a member with a third of its CPU, 4 Mbit/s or syncs of 1.5 s makes no window late, and adds at most 150 ms to the p99.

**The target is not shown.** In virtual time most windows now meet it, but not those in which the limp begins. The runs on real processes were too noisy to settle it.

## The small case

[benchmarks/limping](../benchmarks/limping/README.md) has it on real processes. `LimpingMemberTest` has whole nodes in virtual time, with probes that run the shipped `SendSchedule`, all in the same millisecond.
Requests and bytes are charged at four times their measured cost, and 580 probes are too many. It is harsher than a real trio, since all of its load is ingest, and a node serves its events strictly in turn. It has no narrow link.
Its figures are ms from a window's end to the first seal. They move in steps of about 180, as a seal that slips past a burst of requests waits for all of it.

With the earlier senders and 400 probes, a slow, stuttering or paused member gave windows of 1.7 to 3.6 s, as at full size.

## What was wrong

| Cause | Seen | Rule now |
| --- | --- | --- |
| One slow receipt made the whole site busy. The hedge then waited up to 2 s, and the slow node was preferred again. | Windows of 2 to 3.6 s | Each node has a time of its own, and a site is busy once two are slow. |
| All sources of a node went to the next in the list. | 980 and 510 batches a second at the two sound members, on real processes | Each source has a random order, and takes the first node that is not much slower. |
| At a busy site, batches went to whichever node owed the fewest answers. | A paused node still got a tenth of them. | A node that is much slower than the site gets only spare copies. A batch that a later one has overtaken elsewhere is hedged for free. |
| A source went home on one quick receipt. | It came back to a stuttering node in a good moment. | It takes three in a row, unless the node had failed outright. |
| A member that came back pulled at full speed, and from both peers. | 54,000 records for the 19,500 that it had missed, and up to 36 MB/s from one peer | It rests between pulls by its peer's load, while the trio doesn't need it. Each pull leaves out what has come meanwhile. |
| A member with a slow disk acknowledges messages and judges windows as soon as any. So the others waited for its ballot, and for its third close. | 40 ms for a seal at a light load | A peer that has owed an answer to a copy for 250 ms is passed over in sealing. |
| A probe that awaits each receipt stays with a node until that fails, and syncs of 1.5 s only just do. | Windows of 2.7 to 26 s | A member answers 503 if the source's next batch is overdue, both peers had the batch long ago, and only its own disk is missing. A resend to the same node is served. |

A hedge's time says little about its node, which has had a copy meanwhile. Our first design compared such times, and on paper would have moved sources at every slow moment. Only a *spare copy*, which leaves with the first offer, compares two nodes fairly.

## Each change's own gain

All in virtual time. Each cell has one figure for each seed. But for the 503's, they are from builds whose spare copies were at most 8 s apart, where 16 is shipped.

| The first three rules, with 400 probes; calm is 224 | The worst of the first three windows: before | After | The worst of the next nine: before | After |
| --- | --- | --- | --- | --- |
| A third of the CPU | 1,543; 746; 718 | 877; 959; **2,736** | 1,457; 2,956; 240 | 246; 450; 736 |
| Slow syncs | 497; 885; 1,176 | 739; 733; 920 | 237; 241; 1,601 | 483; 249; 457 |
| Pauses of 50 to 400 ms, half of the time | 847; 459; 237 | 428; 671; 241 | 1,347; 853; 1,459 | 430; 470; 428 |

| Change, with 330 probes; calm is 92 | Figure | Before | After |
| --- | --- | --- | --- |
| The first three rules, beside a third of the CPU | The worst of the first three windows | 399; 658 | 305; 397 |
| | The busier sound member's share of their batches, % | 63; 62 | 55; 55 |
| Three quick receipts, beside pauses | The mean window | 254; 242 | 220; 224 |
| Resting between pulls, after a pause of 12 s | The worst window of the catch-up | 975; 659; 949; 775 | 648; 659; 622; 469 |
| Passing a slow disk over | The mean window | 192; 272; 203; 313 | 192; 218; 196; 209 |
| The early 503, with six patient probes of 15 | The worst window, over 12 seeds | 2,702 to 26,170 | 252 to 1,144 |

**The first three rules alone made a slow disk worse at 330 probes:** a mean of 214 and 325, where it had been 217 and 222. We take it that their spare copies made the slow member send blocks, and so look prompt. That is how we found the sixth cause.

## What it costs

- A source that has left a node sends it a spare copy after about 2 s, and then at doubling gaps up to 16 s. Where receipts take over 100 ms, each source also tries its other nodes twice a minute, which is under 2% more requests.
- Sources come back more slowly after a long limp: it can take 25 s until the shares are even.
- A member catches up as much as five times more slowly beside a peer that is full. If a second member fails, the rests end. A pull's reply has one byte more.
- A source with one address and one batch in flight gets a 503 from a disk that it was already falling behind on, and then waits a second more.

## What lost

| Design | Result |
| --- | --- |
| [Comparing nodes by their heads-ups' times](../experiments/limping/read-times.patch), which wait for no peer | Beside two members with half of their CPU, the sound one took 66% of the batches where it had taken 55, and windows fell only from about 430 to 410 ms. Beside one limping member they rose from 97 to 190, through herding and further heads-ups. |
| [A budget of one hedge; none after a hedge has lost; calling a site busy before any receipt](../experiments/limping/fewer-hedges.patch) | None moved the first windows of a limp by more than the seeds do. |
| Spare copies at gaps of up to 8 s | No quicker windows, and more requests at the slow node |
| A receipt from the two peers' disks, without the taker's | Not built. It would serve a source with one address too, but needs the model of overlaps extended. |

## Two limping members

Every receipt and seal needs one of them, and it must store all of the trio's batches. In the model, copies and heads-ups take 29% of a core at 310 probes. So two members with a third of their CPU are at 87% before they have taken a batch. With 330 probes they didn't keep up, and windows took 4 to 8 s.
With half of their CPU each, the first four windows took up to 1.9 s, and later ones 0.45 to 0.8. Senders give the sound member about half of the batches. Heads-ups then take about a sixth of a limping member's core, since each source sends two for each window.

## What stands in the way

- **The windows in which a limp begins.** The batches that lie at that member wait for their hedges, and the sound members' receipts slow down at the same moment, so their sources hedge too. In that second the trio got 2,700 requests for 1,600 batches.
- **Two members do the work of three, and each receipt takes an endorsement.** With 330 probes a paused member alone takes a seal from 92 to about 180 ms. A limping one now costs 10 to 40 more than that.
- **Heads-ups begin at 100 ms,** so a trio whose receipts pass that gets half as many requests again. One that covered several windows would make each death of a probe cost a second.
- **Nothing made a row or a batch cheaper.** On real one-core machines the profile is flat, and the bytes between members cost most. Deflate at its quickest level saves only 30% of a log. We did not try it on the copies.

## On real processes

On a quiet machine, six trios ran side by side at 1.6 million rows a second each, with and without the first three rules and the rests. Their common disk seems to have filled after about 35 s: all were then late together, whatever their limps, with cores half idle.
In the eight seconds of each limp before that, the two builds did not differ. With a third of the CPU the worst window took 336 ms before and 360 after, and with slow syncs 229 and 196. The calm ones took about 200. That load was probably well under 70% of the cores' capacity.

On a machine whose host withheld a quarter to a half of its time, one trio took 700,000 rows a second. These are the p99 delays of `anomalies` at consoles, in ms, with limps of 10 s and the 6 s after each:

| Build, in the order of the runs | Calm | CPU | Link | Disk | Cores when calm |
| --- | --- | --- | --- | --- | --- |
| With all the rules, and no cache for the JVM | 614 | 728 | 944 | 1,464 | 1.09 |
| 0.7, with its cache | 337 | 459 | 1,214 | 647 | 0.72 |
| The same | 372 | 625 | 699 | 395 | 0.84 |
| With all the rules, and no cache | 501 | 938 | **3,231** | **4,839** | 1.45 |
| With all the rules, and its cache | 333 | 476 | 1,441 | 828 | |

No answer was wrong. **0.7 did better, and had no late window.** Only the last row compares fairly, since nodes with no cache took half as much CPU again before any limp, and that row is slightly worse than 0.7's. So this shows no gain, and doesn't rule out a loss.
In the last run, the narrow member's stages were still replaying when another's disk became slow. Three fair pairs on a quiet machine, with the logs in memory, are still to be run.
