# A storm of hedges on a busy machine

## The problem

The outside checker's `busy-site-faults` has 1,000 probes at one site that send 8,000 batches a second, and offer each to a second node after
50 ms. It passed on a quiet machine. With the cores 80% busy, the site fell behind in the cold start and stayed 20 to 38 s late.

## What a storm costs

Once receipts take over 50 ms, every batch is sent twice. A probe has room for 14 connections, so it closes the slower request's to make
its next hedge. We counted 1.2 new connections for each saved batch. One profile of a node in that state, as shares of its loop:

| Writing replies | Accepting | Closing | Parsing and storing its own batches | Peers' copies |
| --- | --- | --- | --- | --- |
| 14% | 12% | 10% | 12% | 7% |

The kernel had 39% of the loop's time, and the interpreter 1%. A saved batch cost the three nodes about 320 µs, and the checker 460.

**Our wrong guess** was cold code. A new node compiles about 230 more methods in its first 4 s of load, but the storm was as deep a minute later.
It ends only if the site saves faster than the probes send while everything is hedged, and the loops could not.

## Orders of the queue

We switched the order every 8 s within one run, with six nodes and the checker on six shared cores. Thousands of rows saved a second, for each 4 s:

| Order | Saved |
| --- | --- |
| Oldest window, then newest request, 16 to a pass (as it was) | 78, 69, 67, 66, 97 |
| The same, skipping abandoned requests | 57, 69 |
| Newest request, whatever its window | 73, 69 |
| Requests on connections that had been used before, first | 72, 83; by groups of four windows 84, 90 |
| Oldest window, then oldest request, 16 to a pass | 76, 92 |
| The same in bulk, waiting up to 2.9 s and skipping abandoned requests | 93, 81 |
| Oldest request whatever its window, likewise | 75, 83, 92, 88, 80 |

Taking requests in turn gains about an eighth, which is near the noise. We chose it, in bulk, for windows that ended over a second ago. Those are
hedged in any order. Live windows keep the newest first.

We also tried to end the churn of connections, by having a source's usual member go first and the hedge answered just after it, once by the
ordinary path and once by a notice from the first member. The prototype crashed one node early in its only run, and the other two still took about one
connection a batch. The second answer must come within 50 ms of the first, and a starved loop's pass is longer than that. It was not kept.

## A second thread for sockets

[It had lost once](closing-on-evidence.md#a-storm-of-hedges), on a machine with no CPU left. But a machine that is 80% busy has cores to spare, and then
the loop is the limit. Beyond 256 connections, new ones are now read, decoded, written and closed on a second thread. Requests are still handled on the loop.

One run each on 32 cores. *Busy* means 20 busy loops beside the scenario.

| | Without | With |
| --- | --- | --- |
| Busy, seed 767228499: on time | 0%, and behind from the cold start | 94%; late only as the long pause ended |
| The same: requests that got no reply | 896,000 | 81,000 |
| On 16 quiet cores, side by side, seed 582751167: requests that got no reply | 105,000 | 26,000 |
| The same: p99 of receipts, and the nodes' cores | 1,039 ms; 3.06 | 282 ms; 3.03 |

The busy pair overstates the gain: in the first run the machine's host withheld 5% of the CPU, and the young generation's least size changed
too. The quiet pair differs only in the thread. With well-behaved probes, `lab cost` holds a fifth more rows with it, at 7 to 12% more CPU for each.
With 400 probes on shared cores it gained nothing.

It needed three guards. The marker of the read-through time passes through both threads. The loop gives the other thread's tasks 10 ms a pass. And
the loop counts descriptors itself: it accepted faster than the other thread closed, and one node ran out.

The collector had shrunk the young generation to 15 MB in a storm, where pauses of 50 to 150 ms took 10 to 15% of the time. It now has at least 30% of
the heap. The training for the JVM's cache now pauses the recorded node, so that it sees a backlog. Neither change was measured by itself.

## The end of a long pause

One window, just before a 12 s pause ended, took 1.7 to 2.9 s where 1.3 was due. In all such runs it was waiting for a dead probe.

- **The woken member took time off that probe's count.** A member tells its peers how long it has held a source's request. The woken one did so for
  requests that had been answered elsewhere long before, and a trace showed 1,395 ms being taken off twice. It now says nothing about a batch that a
  declaring source made while it stood still.
- **Thousands of abandoned requests waited in its kernel.** For 2 s after a pause, those whose client has left are dropped unparsed. At other times
  they are still saved, since dropping one would have to stop the member's count of idle time.
- Each request about old windows started its own comparison with a peer, up to 64 at once for the same pages. They now share one. We found this by reading,
  and didn't see it in a run.

## Listening only after the merge

A restarted trio reads thousands of requests while it merges, and each round trip of the merge waits for them. So we tried keeping the port closed until it had merged
(`experiments/late-listening.patch`). A busy site was off for 2 s, twice in each run, on 16 cores:

| | Merged after the restart, s | Worst window, s |
| --- | --- | --- |
| Listening at once (**kept**) | 2.8, 2.3 | 6.5, 5.7 |
| Listening after the merge | 2.1, 2.2 | 7.5, 6.1 |

The requests have to be read anyway, and reading them early has that code compiled by the time it matters. Refused probes also retry, which took three cores
of the shared machine. On separate one-core machines it might win, and it was not tried there.

## What remains

- **A restart is bound by the compilers.** In its first 5 s, they took 54% of a node's CPU, the loop 19%, replays 15% and the JVM's start 11%. No timer holds it up.
- **The warm-up can still take a starved compiler for an idle one.** Asking the JVM for its queue is exact, but the first call costs 0.3 s on the loop.
- **The tail of `healthy` is not the collector's.** Of the four slowest windows in one run, none met a pause of over 6 ms or a lag of the checker over 14 ms, and
  they were late at every console. That points to a sync or the host stalling one site, which we didn't confirm.
- On cores that are full, the checker alone takes three of them in a storm, at a higher priority, and no order of ours ended it.

## After ticks: where a storm queues

`benchmarks/storm/freeze.json` stops the busy site for 2 s, with its three nodes on two cores. We logged, each second and at each node, how many requests were answered, how long they had been in ingest, and how many of their clients had left.

- **The queue was not where we had been ordering it.** Up to 8,000 requests were inside ingest, for 0.5 to 1.3 s each. One pass read every ready socket and the next answered them all, so passes took hundreds of milliseconds.
  Statuses came late, and members took each other for silent and answered 503.
- **One member did nothing of use.** Probes stay with the member that answers first, and hedge at the next. That one is slowed by the new connections, so it never wins. All of its requests had been abandoned, and it parsed and copied them.

| In a storm, % of the nodes' CPU | Accepting and closing | Compilers | Collector | `send` and `recv` | Parsing |
| --- | --- | --- | --- | --- | --- |
| | 17 | 14 | 13 | 8 | 4 |

So recognising small copies before their parse, which we had planned, could gain 2%. Two thirds of the cost of a connection is the kernel's.

We tried these with 600 probes and the three nodes on one core, two runs at a time. Other work slowed the checker throughout, so the figures are rough.

| | Thousands of rows saved a second, in two runs | Answers of 503 |
| --- | --- | --- |
| As it was | 75, 71 | 654, 1,976 |
| 256 sockets to a pass | 66, 59 | 0, 0 |
| Dropping abandoned requests | 82, 67 | 1,389, 1,736 |
| **Both, and parsing all that a pass has read** | 88, 69 | 341, 0 |
| The same with 64 sockets | 67, 39 | 0, 0 |

We kept the fourth, for its short passes; its gain in rows is within the noise. A slice is 20 ms and not a count, since a tick must take a whole burst. The read-through marker could no longer count passes, so
it joins the kernel's queue of ready sockets.

**A fast lane lost.** If most receipts beat the hedge, the storm would end. So we let only 128 requests into ingest at a time, newest first. They still took 30 to 60 ms on saturated cores, those that waited got 197,000 answers of 429,
and the site ended 25 s behind, where without it the site had recovered in 12 s. `experiments/overload/fast-lane.patch` has it.

On a quiet machine, side by side, one run each. The load is about half of what the new code holds on two cores. Both runs were invalid, since the checker lagged by up to 1.1 s in the storms.

| | 0.4 | Now |
| --- | --- | --- |
| Before the pause | 12 s behind since its start | On time, on one core |
| On time again after the pause | Never | 4 s |
| Off for 2 s: nothing saved for; 27 s later | 13 s; 28 s behind | 10 s; 9 s behind |
| Statuses | Late | On time |

So this is no regression, and **a restart at peak still misses its 20 s.** In its first 10 s the compilers take 40% of a node.

## Two more ways that lost

`benchmarks/storm/run` plays the checker's probes for a third of a core, so the nodes are what runs out. With a trio on two cores, a batch cost about 90 µs when calm, and 170 in a first storm. About 40 of those were for connections, and 30 for the compilers.
So a site at 70% of its calm capacity can't leave a storm at all.

**Receipts that leave together** (`experiments/overload/receipt-barrier.patch`). A probe drops a connection only if its two answers are over 50 ms apart. So members held their receipts until all three had read their sockets. Their releases mostly began within 30 ms of each other,
but 14,000 replies take much longer to write and to read. There were still 0.85 new connections for each batch, and no more was saved.

**New connections that yield to open ones** (`experiments/overload/accept-queue.patch`). They waited unregistered, and those that were abandoned meanwhile were closed without being set up. We tried a delay of twice the node's lag, a fixed rate of 100 to 700 a second, and 16
for each time that the node had read its sockets. Single seconds reached 290,000 rows where they had reached 190,000, and we took that for a gain. It was only the lucky probes catching up first: a window needs the last probe, which waited up to 2 s for each connection.
Runs that were minutes apart also differed by a third with the same code. Side by side, with each trio on one core:

| | Without | 16 at a time |
| --- | --- | --- |
| 600 probes, three pauses of 2 s: late windows | 10 | 20 |
| 750 probes, which neither recovers from: thousands of rows saved a second | About 75 | About 78 |

## Backlogs set storms off

Backlogs yielded to live bodies in the queue, but took all the CPU that those left. Live receipts then passed 50 ms, and the storm outlasted the backlogs, at a site that had been 40% busy.

A pacer let a loop take a sixteenth more of them every 50 ms while its slowest live receipt is as quick as usual, and half as many otherwise, but at least 200 a second. The machine's load would have been a simpler signal. But on a machine that others keep 85% busy,
it would hold backlogs at that floor for minutes. A third of 500 probes returned after 30 s, with each trio on one core, side by side:

| | Late windows | Worst | The backlogs took |
| --- | --- | --- | --- |
| Unpaced | 13 | 4.9 s | 19 s |
| Paced | 0 | 1.3 s | Over 21 s |

**It was not kept** (`experiments/overload/backlog-pacer.patch`). Returning probes go on making batches, and jitter could hold them at a floor below that rate. A gentler rule allowed 100 ms of jitter, grew by a quarter, and raised its floor with time.
It gave 1 and 11 late windows in two runs on a full machine. And the checker's `backlog-returns`, on cores that were 70 to 88% busy, was all on time but had 32 late batches that it doesn't excuse. The two that we saw were sent under a second late, so we take them
for returning probes that caught up too slowly. That scenario has not run on a busy machine without the pacer.

The opposite fault was there too. At twice capacity the queue is never empty, so a probe that had dropped out for seconds stayed late for a minute. Backlogs now get one turn in 17, and a batch for an open window is never a backlog.
With the same seed, that probe's unexcused late windows went from 60 to none.

## Where the targets stand

| Target | Result |
| --- | --- |
| On time within 5 s of a pause of 2 s, at 70% of capacity | **Missed.** At about 45% of a core when calm, the late windows end within 4 s, or 7 s in a node's first storm. At about 55%, recovery takes from 10 s to never. |
| Within 20 s after the site is off for 2 s | **Missed.** On two cores nothing is saved for 10 to 13 s, of which the compilers take 45%, and reading old pages of the index 4%. `pause-at-peak.yaml` was still 22 s behind 30 s later. |
| 90% of capacity saved at twice capacity | With the trio on one core, 2.38 million rows a second were offered for 20 s. Two runs saved 1.02 and 1.12 million, which is more than the calm load extrapolates to, and 73 to 80% of an earlier estimate of 1.4. We ran no ramp to settle that. |
| Recovery in 1.5 times the arithmetic | The first of those was on time after 49 s. At the rate that it had saved, the arithmetic gives 44. |

**Why the last windows don't come after a collapse.** We traced one, in which a starved site was two minutes behind. Its probes stop for good when the run's time is up, with batches unsent and no `last`. All are then silent, which is an outage, and the site waits 5 minutes for them, as it must.
`pause-at-peak.yaml` likewise ended with 8,804 batches that had no receipt. We did not trace the ramps themselves.

## In virtual time

`RetryStormTest` stalls a site for 2 s, and its probes hedge blindly. All of these loads were on time before the stall. One seed each:

| Probes | The slowest receipt, 26 s after the stall |
| --- | --- |
| 700, 850 | Under 150 ms |
| 1,000 | 8.1 s, and growing. `soDoesABusierOne` has this load, and is expected to fail. |
| 1,150; 1,300 | 10.8 s; 15.0 s |

We also tried to show a site that falls a minute behind with no fault. With 1,000 probes, its machines ran at a third of their speed for 3 s. Receipts took up to 4.8 s, but were back under 150 ms within 26 s. So that report still has no test.

## The reference probe

`examples/probe.py` now has the Java client's budget: an early hedge for every ten receipts, and otherwise only the one that keeps its failover time. `PythonProbeTest.earlyHedgesHaveABudget` fails without it.
So a second node that dies within about ten receipts of the budget's end costs a probe 400 ms, where it cost 50.

In one run of `checks/campaigns/overloaded-probes.py`, a trio on one core fell 21 s behind 30 such probes, said `stale`, and was on time 43 s after the load fell. No window was wrong, and no row late. We did not run that without the budget.
After the heap got its loans, a run on a busy machine fell 21 s behind too, and took 44 s, with the same outcome.
