# A member that is short of CPU

## The problem

On [390 uneven machines](where-the-time-goes.md#what-stands-in-the-way), the slowest windows began at trios with two weak members, or whose members also ran later stages. Reading the code gave three causes.

- **The sound member was not asked.** Each site stage races on two members, and the stages take turns. So with two weak members, a third of the stages have only those. A consumer asks the third when a racer is three windows behind *the other*, or when nothing has come for 1.5 s. Two members that are both a second late in every window are neither.
- **Later stages left a full machine after a minute, or never.** The load is smoothed over four reports, the search runs every 20 s at that size, a gain must last 20 s, and nothing moves until 30 s after most queries were late. One full trio makes every query late.
- **A dead member's stages went to its mates,** whose last reports showed them half idle. On 30 real machines, that filled a survivor for 20 s.

A later run on 390 machines, still without these changes, was late once for want of CPU. A member was paused, and the host took two thirds of a second one. The site stage then stayed 3 to 4 s behind for 5 s after the seals had recovered, and the weak member kept its region stages.

## What was built

A node judges its own *strain*, from how long its live tasks and its requests wait. That includes whatever its host withholds. It tells its subscribers, who ask its mates first, and the placer, which moves its region and global stages at once.

| Change | Rule |
| --- | --- |
| Sparing | Consumers take a trio's frames, and a group's, from its two least strained members. A swamped one isn't asked once a better one has beaten it. |
| Relief | A strained node's region and global stages move at once, if their twin or one of its mates is strained too, or down |
| Survivors | The mates of such a member count as half as busy again, so busy ones are the last choice for a replica |

No frame depends on who gives it, so none of this can change an answer. It adds one kind of note to the overlay, and a byte to a node's report.

## What it gained

**Less than we expected, and on real processes we could not show sparing's own gain.** All answers that were checked were right.

### In the simulator, with fixed costs

[`Uneven`](../benchmarks/growth/README.md#uneven-machines) with `taskMillis=10`: 18 one-core nodes, whose busiest trio is about half busy. A seed replays exactly, so the differences are the changes' own, but a task costs the same whatever it does.
Each cell is the median and the 90th percentile of the windows while the members are weak, in ms.

| Withheld | Query | Calm | Before | Sparing alone | All three changes |
| --- | --- | --- | --- | --- | --- |
| 58% of two | `anomalies` | 285; 310 | 380; 495 | | 370; 510 |
| | `q1` | 400; 415 | 625; 1,120 | | **510; 860** |
| The same, another seed | `anomalies` | 285; 295 | 610; 775 | **350; 385** | 355; 420 |
| | `q1` | 445; 475 | 520; 855 | 520; 790 | 485; 735 |
| 64% of two | `anomalies` | 290; 295 | 400; 530 | 385; 575 | 370; 575 |
| | `q1` | 365; 375 | 565; 675 | 550; 690 | 475; 690 |
| 70% of two | `anomalies` | 305; 350 | 550; 730 | 515; 700 | 500; 625 |
| | `q1` | 375; 390 | 620; 795 | 580; 695 | 555; 640 |
| 67% of one | `anomalies` | 290; 300 | 350; 370 | 335; 375 | 335; 370 |
| | `q1` | 395; 405 | 415; 450 | 425; 465 | 420; 465 |

The first two or three windows are as slow as ever, since a node needs two slow seconds to know.

### On real processes

[The limping benchmark](../benchmarks/limping/README.md) with two more sites and 17 queries, on a quiet machine. The changes were switched off and on by turns, three times each. A limp leaves a third of a core for 16 s.
No window was late either way: these cores do in a third of their time what the large runs' do in most of theirs. So this never reached the state that the changes are for. Each figure is the worst window of any query in one run, in ms.

| Rows/s | Who limps | Calm | Before | Sparing alone | Sparing, and relief of any strained node |
| --- | --- | --- | --- | --- | --- |
| 500,000 | Two | 161 to 204 | 346, 253, 283, 378, 277, 378 | 287, 358, 382 | 340, 352, 321 |
| | The same, the next 19 s | | 346, 296, 298, 790, 337, 244 | 313, 325, 333 | 227, 296, 247 |
| 700,000 | Two | 186 to 214 | 629, 344, 396 | | 396, 377, 414 |
| | The same, the next 19 s | | 475, 567, 345 | | **358, 301, 230** |
| 1,000,000 | One | 226 to 266 | 485, 272, 301 | | **457, 400, 356** |
| | Another has 4 Mbit/s | | 573, 409, 432 | | 424, 445, 310 |

At 700,000 the median window of `anomalies` fell from 220 to 344 ms to 153 to 208.

**Relief of a lone weak member lost.** Its twin and its mates hide it anyway, and in two runs of three the worst window was worse. We take that for the move's catch-up, which those mates serve. So relief now waits until a second node is weak, and a lone one is left to the search for gains. That rule was measured only in the simulator.

The rule for survivors has only its test, `ReliefTest`. The benchmark kills no member.

### Runs that say nothing

- The simulator with real CPU times, on a host that withheld up to 45%: over four seeds the median of `anomalies` went from 435 to 615 ms to 450 to 550 with sparing. But 0, 3 and 10 windows of `q1` were late with neither change, with sparing and with both. All ten were in one run, in which machines that we had left alone were busier too.
- Real processes on that host, with sparing switched every 20 s: the worst windows were 1,677, 1,514, 1,358 and 1,246 ms without it, and 2,007, 2,376, 677 and 766 with it. The lightest query was slow in the same windows, so the seals were late.

We can't rule out that those are a real cost. The sound member does every site stage, and takes more probes too.

## Options

| Option | Verdict |
| --- | --- |
| Each consumer times its racers, and replaces the loser | Not built. Two equally weak members show no loser. And one consumer in a hundred that disagrees keeps the member computing. |
| A member that keeps losing waits before it computes | Not built. It learns that it lost only from its slowest consumer's cursor, and two weak members would both wait, with the third still unasked. |
| One degree of strain | Built first. When the two that took over were slow for a moment, all three were alike, and the hopeless one got its stages back. |
| Two slow seconds in a row | Built first. A swamped node ends no task in some seconds, which broke the row. |
| A node is swamped for as long as it stays full | Built first. One that was full but quick was then never asked again. It now falls back to slow. |
| A swamped member leaves once a better one is within two windows | Built first, and in all the runs above. A member that returns after a pause is idle, and so not strained, but seconds behind. It would have set the pace alone. With the final rule, the second seed gave the same figures. |
| Treat a strained node as one that limps | Not built. That also drops its final replicas as surplus, and rests it for ten minutes. |
| Find a shared scan's stragglers by CPU time | Not built. A spared member scans nothing, so it matters only when all three are full. We did not count how often that splits a scan. |
| Make consoles cheaper | Not needed. On 30 real machines, writing to consoles was 4% of a console node's JVM. |

## What stands in the way

The target for one weak member is no late window, and a p99 within 150 ms of the calm one. The first was met in all runs above, with or without these changes. Without them, the p99 of `anomalies` rose by 194, 38 and 52 ms with a third of a core, and by 165, 147 and 195 at 4 Mbit/s.
With them it rose by 159, 154 and 100, and by 110, 197 and 65. Those runs lack the later changes to senders, and still relieved a lone member.

- **Saving, and not queries, fills a weak member.** On 30 real machines the site stage took 4 to 8 points of a core, and packets and the loop 10 to 24. With two members saturated by those, the seal is late whoever computes. Only fewer bytes, or a change of seats, can help then.
- **The first placement fills whole trios.** In `half-at-peak.yaml` it puts a heavy slice on all three members of many trios, and none on others a little further out. A region's stage doubles a member's load, from 24% to 46%. There are 164 such replicas for about 108 trios with no consoles, so an even spread would leave each one member free, at best. That was not tried.
- **A slice's packets are not in its demand.** The placer counts its 8 points of work, and not the 14 that come with them.
