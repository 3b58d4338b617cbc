# Stalls, queues and one cable under two names

## The problems

1. [On 390 machines](where-the-time-goes.md), the frames that the slowest console waited for spent 68 to 187 ms beyond the distance, and up to 540.
2. `flood.yaml` failed at its second freeze, with 2.6 s where 1.5 is allowed.
3. The brief's three failures had not been run together with stalling machines.

## Frames beyond the distance

That run recorded nothing of the pacer, so we built its last hop in the virtual world: `BusyMachines` has 32 streams of large frames over the oceans, 40 µs for a packet, and a tenth of each machine's time withheld.
**Our first guess was those pauses, and it was wrong.** With pauses of up to 200 ms, the median frame of 500 kB took 11 ms beyond the distance, and nine in ten took 33. A node measures how late its timers run, and its peers allow for that.

It can't measure a stall of the tunnel or the host's network, since its timers stay on time. So the model gave each machine a tunnel of 150 Mbit/s that stalls in the same way. Each such stall passed for a narrow cable.
The sender spread its next bursts to the whole region, held them back for small frames, and sent no guesses for a while.

| ms beyond the distance: median, 90%, 99% | 120 kB | 500 kB |
| --- | --- | --- |
| Before | 8, 45, 234 | 37, 137, 328 |
| No pacing at all, which is the limit | 8, 28, 146 | 32, 69, 188 |
| Ignore the first queue after a calm second | 8, 33, 170 | 34, 98, 263 |
| Always count only what the burst before met too | 8, 31, 157 | 32, 77, 204 |
| **The same, but only on a link that has had room** | **8, 31, 157** | **32, 78, 198** |

The fourth row upset links that really are narrow, and failed five tests. As shipped, a loss makes the queue before it count at once. The price is that a link which narrows without dropping anything is believed one burst later.
The medians are the bytes' own time in the tunnel, so only smaller frames can cut them.

This is a model, and the stalls' lengths are our guess. `braid_overlay_paced_seconds` and `braid_overlay_narrow_ways` now show the pacer's part on real nodes.

### What the new timing uncovered

Three tests then failed on their one seed. Other seeds showed that each had been passing narrowly, so we mended the causes.

| Test | Cause | Cure | Before | After |
| --- | --- | --- | --- | --- |
| A fetch over 1.5 Mbit/s | Live bursts aim at a queue that makes a fetch back off, once a second. | Beside a fetch on a narrow link they stay spread, and take its turns. | 4 seeds of 10 took 198 to 235 s | All take 137 to 141 s |
| A fetch over 0.8 Mbit/s | Packets that meet there look like jitter, which lets a fetch grow by 70% a round trip. | Not once it has overflowed a queue | 5 seeds of 10 had a frame over 1.5 s, the worst 2.3 | 1, of 1.55 s |
| A new sender on 12 Mbit/s | Its slow start came within 3 ms of overflowing the queue. | A gain of 5, not 6 | Another flow's worst frame: 750 ms, or 1,188 if it did | 749, and no jump from 11 to 13 Mbit/s. On a wide link the first frame takes 1,370 ms, not 1,336. |

For the second we first blamed the 10 s after which a fetch forgets its limit. Making that 20 changed nothing.

## Flood

[`SecondFreeze`](../experiments/overlay/SecondFreeze.java) plays that freeze on whole simulated nodes. We had suspected the repair's snapshot. A log of the cable's packets showed three other things.

- **With only two regions, every detour crosses the same cable,** and each had a rate of its own. One that had met no queue yet sent 290 kB/s into a cable of 93. They now share the direct path's bottleneck, and bulk never spills onto them.
- **A woken node answered and relayed six seconds of probes,** 35 kB at once. For 100 ms it now drops what came by a detour, and answers direct probes together.
- **The sender that took over a silent twin's half kept its own rate,** while the twin's part of the cable stood idle. The rest of that burst now goes half as fast again.

| The worst window of the freeze, over 12 seeds | Median, ms | Worst | Seeds over 1,500 |
| --- | --- | --- | --- |
| With no spills onto the same cable, and the woken node's rule | 1,573 | 6,480 | 6 |
| And one bottleneck for one cable | 1,371 | 1,568 | 2 |
| And the rate raised by the bytes taken over | 1,174 | 2,540 | 4 |
| **In its place, by half** | **1,188** | **1,538** | **1** |

Raising it by the bytes overran the cable when two senders each took over two windows. The woken node's rule was not measured alone on these seeds. On seven others, the window under way at the waking went from 1,501 to 2,816 ms to 806 to 2,569.

