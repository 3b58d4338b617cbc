# Catch-up in trains, and the scenarios on real processes

`flood` has since been mended, and not by a better rate: see [starting over](starting-over.md).

## The problem

[One controller](one-controller.md) had been judged almost only in the virtual world. Its first valid runs on real processes failed three ways.

- In `flood`, the woken replica was still behind after 190 s. The cable carried 74 to 117 kB/s of its 129, and standing still takes 99.
- In `loss-or-jam`, bulk that had moved onto detours never came back.
- `large-packets` and `full-relays` no longer brought about what they are for.

## Why the replica never arrived

A log of each burst showed two senders with half of each frame, whose allowances drifted to 19 and 38 kB a second. A replica moves at the pace of its slowest
input. The quick one ran 30 windows ahead and then idled, while the slow one grew by 8% a second. No rate control mends that, and we found it out late.
Now a run in the background looks only five windows ahead, unless they are small.

## The designs

`NarrowCableTest` has five unequal senders under a cap of 1.3 times the traffic. A seed *misses* if its worst window rises by over 25 ms. Each row is 16 seeds, and we tuned on them.

| Design | Misses | Seconds with no detour |
| --- | --- | --- |
| Before: trains, and an allowance inside the live burst once the replica insists | 0 | 175 to 211 |
| [Only the allowance](../experiments/overlay/catch-up-inside-the-burst.patch), 420 lines less | 6 to 8 | up to 307 |
| Only trains that try a higher rate by ending early, doubling | 16 | up to 202 |
| Growing by a tenth, and not hurrying after a late start | 11 | 114 to 160 |
| Starting 45 ms into the second, behind the small frames | 5 | 153 to 239 |
| Ending 60 ms early too | 0 | 208 to over 310 |
| Ending 35 ms early, and looking five windows ahead | 5 | 118 to 171 |
| Ending 60 ms early, and growing by 4% and a packet | 0 | 162 to 201 |
| **The same, ending 25 ms early** (8 seeds, worst rise 24 ms) | 0 | 135 to 166 |

Catch-up inside the burst lengthens every sender's spread, so live large frames paid 40 to 280 ms. That is inherent in it. One wrong guess of ours was to shrink the allowance of
a sender that idles: it then became the slowest, and the senders took turns at starving. Another was to allow 60 ms more for timeouts, which cured nothing and slowed the detection of cuts.

The largest gain needed no controller. Catch-up now leaves a narrow link for detours that have room, and all 16 seeds are level after 12 to 20 s. That showed one more fault:
the last two windows came at once as live traffic, and one window took 949 ms. A replica that has been behind for 6 s now stays on catch-up until it is level.

The price is a slower start. 2 MB cross an ocean in 5.3 s, where they took 2.6.

## What arithmetic allows

A replica that is W windows behind, and whose input is the share s of the usual traffic, needs W s / (1.3 u - 1) seconds if the link is busy for the share u of the time.
In `flood`, s is 0.41 and W is about 35. That is 48 s at u = 1, 90 s at 0.89 and 137 s at 0.85. In the test s is about 0.63, so 90 s needs u = 0.96. The pause
for the small frames and the draining of the queue take a tenth of each second or more. So 90 s is within reach of a better controller in `flood`, and hardly in the test.

## Short queues

Five rules had guessed at a queue too short to show as delay. One replaces them: a bottleneck's paths pool their losses, and beside heavy loss a single late answer is believed.
A link that goes on dropping for 2 s counts as overloaded, so bulk takes detours. That bulk never came back because the quick detours took every packet, the direct path got no feedback,
and its old spread kept it overloaded. The state now needs a queue that was seen lately. Two more rules went with no loss in the tests: doubting the first silence of a new jam, and judging a detour by its first hop.
The smaller target for short queues had to stay: without it, large frames took 1.4 s where 1.3 is allowed.

`Race`, with 8 seeds, is about as before. Late frames per thousand went from 13.5 to 18 with every link narrow, stayed at 2.4 in the tight cut, and went from 1.7 to 1.8 on random networks.
With every link narrow, the worst small frame went from 2.5 to 2.0 s, and the worst large one from 2.9 to 3.7 s.

## On real processes

Most runs had seven cores of a machine with a load average of 50 to 170, and a longer warm-up than their files give. Each is one run, and every answer was exact.

| Scenario | Result |
| --- | --- |
| `loss-or-jam`, as in release 0.2 | Held. Regions with few groups again send them in one pass, so large frames cross its ocean. While they did not, no frame could be repaired, and it held only with a generated query. |
| `bursts`, `dead-detour`, `flapping`, `full-relays`, `heal`, `quick`, `slow-path`, `two-machines` | Held |
| `equal-relays` | Failed, with a window of 1,141 ms. Jitter passed for a jam, which stopped the small frames' copies just before the cut. With that mended it held, at 345 ms. |
| `large-packets`, `one-way`, `two-relays` | Held |
| `herd` | Held before these changes, with 635 streams on detours and a worst window of 582 ms. It was not run after them. |
| `flood` | **Held once in three runs.** With growth by a tenth it was level after about 170 s, and p99 did not rise. With 4% and ending 60 ms early it was not level after 190 s, and p99 rose by 29 ms. As shipped it was level after about 180 s, but p99 rose by 61 ms while other work shared its cores, and `worst_prefixes` took 4.1 s at the freeze. The old code took 2.5 s there. |

These had a quiet machine:

| Scenario | Result |
| --- | --- |
| `fuller-relays`, with relays of 4 MB/s | On time, with 2 route changes. No relay refused, since shared stages leave only two fifths of their capacity in use. |
| The same with relays of 14 Mbit/s, which it now has | Held, with 40 of their 42 Mbit/s in use at the peaks. Relays refused 862 kB, the slowest query's p99 was 937 ms, and no flow changed its route more than twice. |
| The checker's `ocean-cut`, with its tight phase | Every window on time, and `anomalies` within 969 ms |
| `narrow.json` | `anomalies` took 1,294 ms at worst, and the slowest query was 95% on time. At 0f7268e that was 1,428 ms and 100%, with 2.4 Mbit/s between regions and not 4.3: `worst_prefixes` always ranked first then. We did not tell that change's part from the overlay's. |
| A third of the slice's load, on 51 nodes | The median node sent 215 packets a second with 50 queries, and 126 with three |

## What is left

- `flood` does not pass reliably. A frozen node's peers and stand-ins overflow the cable for some seconds, and trains use only about 85% of it.
- The overlay has 7,057 lines, where it had 7,420, and 6,675 in release 0.2.
- Small frames are never paced, so a link that narrows under them costs two timeouts.

## The rules, as built

A link counts as *narrow* for five minutes after it was last full, or until a burst that is sent all at once meets no queue.
Nobody waits for catch-up, so it leaves a narrow direct link to the live traffic, and takes detours through other regions that have room.

Where it must share a link, backing off on delay is not enough, because small frames have met the queue before a sender hears of it. So catch-up goes in one *train* a
second, which starts after the sender's live bulk and stops in time for its queue to drain. Each train tries a higher rate than its allowance needs, and so ends early.
If its last packets met no queue, the next allowance is larger by that much: up to three times on a link that has shown no limit, and by a few percent on one that has.

Trains fill a link to about 85%. Under a cap of 1.3 times the traffic and with no detour, a replica whose input is half of that traffic would need about four seconds for each window that it is behind.
So one with a short history starts over from live input instead.

For a second after a node has stood still for 3 s, all that it asks for travels as catch-up.
