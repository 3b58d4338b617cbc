# Where the time goes after a site's loss

## The problem

[Epochs](routine-outages.md) gave right answers, but in their [first run at 60 sites](figures-0.7.md#sites-that-come-and-go) results were live 13.9 s after a cut, 7.5 s after a power loss and 20.3 s after three losses.
The targets are 5, 5 and 8. Most of that came after the decision, so we suspected the size of the replay, and meant to carry state from one variant to the next.

**That guess was wrong.** Of the 50 queries only `anomalies` has a history, and its replay takes one round trip if nothing holds it back. No state is carried over.
The same run's emulator also passed all TCP through one thread, which was mended separately, so how much of its delay was Braid's is not known.

## How we looked

`benchmarks/growth/Outage.java` loses sites of a simulated cluster of 180 nodes, and prints how each version of the catalog spread. Code is charged six times what it takes there, since a real node took about that much more when calm.
Real clusters of 21 nodes ran on four cores of a busy machine, under a sampling profiler. One of 30 nodes was starved, and said nothing.

In the five seconds around a cut, the 21 nodes took 12 CPU-seconds in place of 4. A third was the JIT compilers, and a tenth was following the catalog. The operators' share was under a twentieth.

## What we changed

Each figure is from one run.

| Cause | Change | Gain |
| --- | --- | --- |
| **The replay ran as background work.** A new variant's first review came before any consumer had asked. It then replayed both inputs through every operator, as catch-up traffic, until its twin answered. A twin at the lost site never does, so that took 1.3 s. | It stays urgent until it is on time, for 15 windows at most. Its worker starts with the old variant's cost, so not in the background class. | Alone, at 10 simulated sites: 2.1 s to 0.5 s from the decision. |
| **The hold went down a tree of idle links,** with a handshake at each level. After a second without it, other changes went first. | The hold and the decision go to each group's head, whose link carries the reports. | Alone, with free work: all had the hold after 0.13 s, not 0.57 to 0.99. Live after 2.75 s, not 3.75. |
| An ended epoch kept its subscriptions, and so got up to 64 more windows. Late streams asked for 64 windows of the future, and senders walked through those at each demand. | A run that is over lets go. Nobody asks for more than five windows past the present. | Together with the next two rows, at 60 sites: |
| Each late stream worked out its producers, variants and distances several times a second. Each version had every node compare all sites, and sort them by distance. The placer judged every trio for every query, and followed the epochs once for each. | These are kept for a version, or done once. | 80 to 64 CPU-seconds for one loss, and 195 to 133 for three. The placer's passes went from 266 to 139 ms. |
| Repairs began in the same second, with several versions and further replays. | Those that no result needs wait 2 s, or 5 s while most queries are late. | Live after 4.5 s, not 5.0. For three, 10.5 s after the first loss, not 11.75. |
| None of this code was in the training run. | That now loses a site. | Not measured alone, and nor was what it adds to a node's start. With all but the first row, the 21 nodes' five seconds took 9.8 CPU-seconds, not 12. |

The first row was found last. In the simulator, work is quick and twins mostly answer, so a first trial there lost only 0.25 s to it. Only on real nodes was `anomalies` 1.7 s behind every other query.

## At full size

`scenarios/come-and-go.yaml` ran once in each setting. Seconds are the worst window's delay, and the 0.7 s from the loss to that window's end. Each run's 8,250 or more answers equalled DuckDB's.

| Setting | Cut | Power | Three: `anomalies` | Three: `worst_prefixes` |
| --- | --- | --- | --- | --- |
| Target | 5 | 5 | 8 | 8 |
| 32 cores, before, with invalid timing | 13.9 | 7.5 | 20.3 | |
| 32 cores, without the table's first row; `anomalies` alone for one loss | **6.3** | 4.0 | **8.1** | **9.9** |
| 49 machines, with all | 4.2 | 3.1 | 5.6 | **9.8** |

In both later runs, every window outside those seconds was on time, through the further fault and the returns. On the 49 machines the logs show nine replicas replaced from the first loss to the last return, all on lost nodes.
The lab now checks that itself. The scenario's limits had looked only at `anomalies`, and now hold for the slowest query, so **it fails**.

### Why `worst_prefixes` misses

It ranks first, so each region has a second stage that reads both the world's ranking and its own sites. Any loss gives all of those a new variant, which fetches the held windows from the trios again.
In this scenario the second and third sites go within half a second of the decision on the one before. So the first held window lacked the next site's frames each time, and was decided three times. It came 4 s after the last loss.

The old variant had those frames already. Handing them to the new one would mend this, and save the fetch. It was [built later](kept-inputs.md).

## The floor

For a power loss it is the 2 s less what had passed since the site's last word, two rounds of the catalog, one of reports, the replay's round trip and the way to the consoles: 2.7 to 3.3 s with these distances. The 49 machines were within a second of that.

Starting variants at the hold would save a round of about 0.5 s, but they would need frames that the hold keeps back.
If the lost site has the placer, the election and the new placer's wait for reports come first. That took 9.2 s on the 21 nodes, before these changes, and 13.6 s in the simulator with `leave_out_after = '4 s'`. It is not mended.

## Two faults on the way

**A query could wait for the site's return.** With one site to a region, that region's last window could be left on a replica at the other console site, whose final replica may not read it. A stand-in should pass it on, but was chosen at the lost site.
Stand-ins now avoid left-out sites. An independent tester (a model) found it.

**The proof had a hole.** It took a left-out console site for fenced off until the placer heard it. With the quicker changes, `RoutineOutageTest` had such a site back for 457 ms, in which it got the token and frames, but sent no report.
It was then cut off along with a second site, and that one was left out. The consoles agreed in that run, but nothing made sure of it.

| Option | Verdict |
| --- | --- |
| Drop the rule | After a console site's loss, any second loss would wait for an operator. |
| A silent site shows no token until the catalog says that it has been heard | The firmest. But its consoles would then need the placer in order to get frames again. |
| **Every node reports when it last heard such a site** | Chosen. Whoever gave it a frame had heard it, and must confirm the hold. |

That leaves a site that was heard only by nodes which then fell silent too. The proof still has no exhaustive model.

## A thousand outages

`benchmarks/growth/ManyOutages.java` has 250 sites, two queries and no probes. A simulated second takes about four, so a day can't be run. Instead ten sites go together, every six seconds, while the last ten return.

At first the placer's time doubled within 350 outages, from 103 to 200 ms a second. One epoch was folded in each round that had no change under way, so the timeline grew, and every node expanded it for each version. All finished epochs now fold at once.

| Outages | Seconds | Epochs of both queries | Catalog, kB | The placer's node, ms of CPU a second |
| --- | --- | --- | --- | --- |
| 50 | 29 | 11 | 303 | 147 |
| 250 | 147 | 4 | 344 | 174 |
| 500 | 272 | 6 | 385 | 146 |
| 750 | 399 | 4 | 425 | 140 |
| 1,000 | 540 | 4 | 450 | 141 |

`suspensions-fill-the-catalog.py` holds on real nodes. The simulation was one run on a busy machine, where the time ranged from 126 to 197 ms with no trend. It kept its 40 replicas, and consoles went on within 6.3 s of every cut. Answers were not compared with a reference.
**The placer's time is flat, but the catalog is not:** it gains about 155 bytes for each outage until the retention time has passed, since exports and questions must name the absences. Past 10,000 entries the oldest are merged.
