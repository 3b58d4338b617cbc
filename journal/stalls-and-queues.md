# Stalls, queues and one cable under two names

## The problems

1. [On 390 machines](where-the-time-goes.md), the frames that the slowest console waited for spent 68 to 187 ms beyond the distance, and up to 540.
2. `flood.yaml` failed at its second freeze, with 2.6 s where 1.5 is allowed.
3. When CPU ran short on one machine with 180 nodes, traffic between regions rose from 6 to over 50 Mbit/s, and stayed there.
4. The brief's three failures had not been run together with stalling machines.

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

### Real machines were worse than the model

The stalls' lengths were our guess, so we added `braid_overlay_paced_seconds` and `braid_overlay_narrow_ways`, and read them in a run on 390 machines that had neither rule yet. No link was capped.
After a minute, **388 nodes took some way for narrow,** six each, and 2,767 backlogs had taken over 500 ms to leave. That run then fell behind, and a minute later 4,395 had taken over a second.

A busy receiver queues every burst, so the rule above can't tell it from a cable. Worse, a node that hears of a full cable spreads its next new burst, takes any delay in that for proof, and tells its neighbours. And that word turned the new rule off.
The machines know what their packets can't show. So an acknowledgement says whether its machine has been over half busy, and while either end has, only lost packets count.

| One receiver behind a tunnel of 8 Mbit/s | Ways taken for narrow | Other frames: 90%, 99%, ms |
| --- | --- | --- |
| Machines say that they are idle | 33 | 30, 146 |
| **They say that they are busy** | **0** | 28, 146 |

A cable that is capped at 1.3 times its traffic drops packets at once, so between busy machines it is paced as before: small frames took at most 148 ms. The price is a wider cable with a deep queue, which busy machines never pace.
A socket that overflows still passes for a narrow cable. That happened on 6 of the 390 nodes, which each took 7,000 to 11,000 datagrams a second.

The next run on 390 machines had both rules, among other changes. After its first minute 260 ways were taken for narrow, where there had been 2,471, and 508 backlogs had taken over 500 ms.
After two minutes it was 891 ways and 2,829 backlogs. **So the pacer's part has shrunk, and has not ended.** We did not trace the rest, and suspect overflowing sockets.

Small frames can never show that a link has room again, so one word from a neighbour stopped their guesses for five minutes. Small guesses now go unless the link is jammed at present. We did not time that.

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

| `flood.yaml` on four cores of a busy machine, once each | p99 under the cap, and while catching up | The second freeze | Verdict |
| --- | --- | --- | --- |
| Before, with the first compiler only | 702, 637 ms | 1,456 ms | Held, narrowly |
| These cures (d4eb6a16) | 373, 381 | 1,274 | Held |
| And the rules for busy machines (14359799) | 454, 440 | Not reached | **Failed** |

In the last, `worst_prefixes` took 3 s as the cap began, and the twin fell behind and started over before it was frozen. So the placer kept its replacement, and the scenario's next step failed.
The rule for busy machines has a part in that. In the simulator, the cap's worst window takes 1,810 ms in the median of eight seeds between idle machines, and 2,250 between busy ones.
Believing the earlier delay once a packet is lost, or a timeout beside a queue, gained nothing. We kept the rule, since it is for the peak and this is for a link that narrows at once. We had no quiet machine for the scenario.

## Starved machines

We starved 30 real nodes, with a label on each datagram. While windows were over a minute late, 1.1 to 2.6 MB/s crossed between regions.
Relayed packets were 220 to 490 kB/s of that, bare acknowledgements 120, probes 60, repeated cursors 80, and questions about replicas 60. Those are all small packets, so they cost far more CPU than the frames. Stand-ins and replays did not stand out.

The virtual world shows the same with the overlay alone: 60 nodes that run for 20 ms in every 300, over a network that is as slow.

| Packets a second, where 1,455 are usual | First 10 s | Second | Third | First 10 s after |
| --- | --- | --- | --- | --- |
| Before | 4,154 | 4,180 | 4,141 | 4,111 |
| Timeouts 3 s longer on a starved node, alone | 2,306 | 3,145 | 3,290 | 3,965 |
| Cursors repeated as in a jam, alone | 4,178 | 4,113 | 4,129 | 4,088 |
| That, and no detours for a round trip that a busy end has made long | 3,281 | 2,845 | 2,454 | 1,744 |
| All three | 1,291 | 1,317 | 1,258 | 1,531 |
| **All three, with timeouts longer by four stalls, up to 3 s** | **1,397** | **1,306** | **1,243** | **1,536** |

We had blamed the timeouts. The larger part was a rule that looks for detours when a path's round trip has doubled, which under starvation is every path. A flow between busy machines now finds a slow path only through its standbys.
A fixed 3 s would have made one stall at peak cost a lost packet 3 s. A node counts as *starved* while its machine is 90% busy and its timers have run 200 ms late. It then also asks replicas less often, and waits longer before it calls a stand-in.

The same 30 real nodes then sent 5.8 Mbit/s between regions, where they had sent 10.3, and caught up once they had their cores back, which they had not done before. Probes were at most 18 kB/s while they were behind.
That is one run of each, beside other work that differed, and with other changes between them. The 180 nodes were not run again.

## The three failures

`FailuresAtScaleTest` has them on 120 machines that stall, with frames of 60 kB. CI runs the first seed.

| Four seeds | Result |
| --- | --- |
| An ocean is cut, all cables have three times their usual traffic, and 2 to 5 relays die 1.5 s later | No relay refused a byte. The worst small frame took 217 to 285 ms, and the worst large one 893, 910, 1,305 and **1,966**. |
| The same, where that ocean carries three times what the others do | Large frames took **1.7 to 3.2 s**. The test is marked as expected to fail. |
| One of each pair of senders is 30 s behind | Receivers kept 512 digests before, and within 5% of that throughout. |
| A replica catches up while every cable has 1.5 times its traffic | Small frames' p99 rose by 1 to 6 ms. That of large ones changed by -136, +32, **+159 and +221**. One flow of one seed changed its route five times in 105 s. |

**So a relay's death can still cost a heavy query's window, and large frames can feel a catch-up.** Their p99 on such cables is about a second either way, and we did not separate the laggard's part from chance.
The slow window is the one under way when the relay dies. Its packets time out after 0.7 s, and go again at a paced rate. Two cures did nothing for it, over eight seeds of the harder case:

| The worst large frame, ms | Median | Worst |
| --- | --- | --- |
| As shipped | 1,944 | 3,231 |
| [Another relay in the same region at the first silence](../experiments/overlay/replace-silent-relays.patch) | 1,935 | 3,048 |
| Farther detours too, once the near ones are paced | 2,038 | 2,789 |

What should work is repair symbols across the detours, so that a frame survives the loss of one. That costs a third more bytes just when there is least room, and was not built.
