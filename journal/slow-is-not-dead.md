# A slow node must cause no extra work

## The problem

On 390 one-core machines, a console site's trio [tipped over](where-the-time-goes.md#what-stands-in-the-way) for ten seconds at a time. We blamed heads-ups and hedges, and had counted neither.
[window-trace](../benchmarks/window-trace/README.md) now counts requests, messages and packets by kind.

## What a busy console node does

27 machines ran three sites with one trio, 370 probes of 1,040 rows a second, and 200 consoles each. Six small sites took the later stages. For one node and second, with no fault:

| With | Packets in and out | Writes | |
| --- | --- | --- | --- |
| Probes | 4,400 | 650 | 510 batches of three packets, of which 4% are hedges, and 150 heads-ups |
| The trio's peers | 4,200 | 60 | Two copies out and two in. Two batches in three needed an endorsement. |
| Consoles | 2,500 | 1,240 | 1,550 and 780 once a console's queries shared a connection |
| The overlay | 1,900 | 100 | The site stage's frames |

The tunnel that carries the packets took 15% of the core, the loop 15, the site stage 10 and syncs 4. The loop's profile is flat: writing to sockets is a sixth of it.
For each batch that it takes, a node needs 13 packets for the request, the receipt and four copies. It had 17, with acknowledgements and heads-ups. So we cut nothing there.

**A tip begins with the machine.** Its host withheld over 30% of the core for 10 to 90 s from 5 of the 27, and a machine that is full loses about 20% in any case.
In a second run of 33 quiet machines, we took 75% from one member for 25 s, and later 40% from each of two. The worst window took 818 ms. In the first run, two members lost half, and windows took up to 7 s at one and a half times the load.

## Wrong guesses

The second run changed its rules every 5 s, on the same machines. Each figure is the mean of nine nodes over about 27 s, and the busy share is uncertain by about 1.5 points.

| | Busy, % | Heads-ups | Requests for batches | Endorsed |
| --- | --- | --- | --- | --- |
| As it is, twice | 46.7 and 48.0 | 94 and 99 | 507 and 511 | 282 and 284 |
| No heads-ups at all | 44.5 | 0 | 506 | 269 |
| 50 ms for the third claim, in place of 10 | 45.1 | 117 | 508 | 90 |

- **Heads-ups cost 2 to 3 points, and can't run away.** They stop at two for each source and window, which was 246 a second. Telling one node would do by the quorum rule, but a dead node and a lost packet together would then make a sound probe late. A later heads-up leaves a slow clock less margin. We kept both as they are.
- **Hedges did not multiply.** In the worst spell, requests for batches rose by 6% at most.
- **Waiting for the third claim** saves rounds, and brought more heads-ups and hedges.
- **The connection between members** fell back to the overlay about eight times in two minutes, in all three trios together. Its backoff would have fitted the ten seconds, but only a path that keeps stalling waits that long.

## What did multiply

| What | Seen | Rule now | Its own gain |
| --- | --- | --- | --- |
| Standby feeds | At 390, one site's reports were late while every window was on time. Over 200 replicas started and replayed the query's history. Within 4 s the mean machine went from 47 to 94% busy, and the cluster stayed behind for five minutes. A script of ours added to the load at the third second. | A feed starts only if the consoles have also got no window for a period of reports and 1.5 s. | A test pauses a site's first node for 2.9 s at a time. It started feeds, and now doesn't. |
| Stand-ins | A replica had 100 ms and a round trip to answer, which a full node never does. Each stand-in subscribes to all inputs, and site stages compute old windows for it. That run had 11,000 starts of replicas in all. | All of a consumer's waits grow by twice the slowest answer of the last 5 s. | Not measured alone. With the other rules, the next run had 105 starts in 135 s, though it was up to 10 s late. |
| Syncs of results | A window over 800 ms made every console node sync once for each query. | Only after 1.5 s with no window | 55 to 63 syncs a second fell to 15, and the busy share by about 2 points, with windows at 1 s. |
| Spare copies | When one member was slow, the other two asked each other for batches whose copies were under way: up to 528 in a second, beside 1,000 copies. | A peer's unanswered copies aren't sent again, unless it asks about leases. | Not measured: the quiet run had none either way. |

The first rule for stand-ins counted the answer that ends a cut. A console node on a narrow link was then offered up to 3.05 Mbit/s, and `NarrowConsoleLinkTest` failed. Over ten seeds the mean was 2.29, where it had been 2.13.
An answer after over 2.5 s now counts for nothing, and the mean is 2.14. One seed in ten is over that test's limit with or without the rule.

The price: if both replicas die while answers are slow, the stand-in is called up to 1.1 s later.

## What remains

- **A true loss of a site still starts the feeds' replays,** at the query's own priority. At half of the cores, that fills the cluster.
- **A full member goes on computing site stages that its twin has already given.** Two that sent almost no frames still spent a fifth of their cores on them.
- While windows are late, a console node sends about 800 questions and answers a second. They share packets, and we did not measure their cost alone.
- A group's late report also shows as `clock-wrong`: 20 nodes were said to be 1 to 4 s off, and were within 30 ms.
