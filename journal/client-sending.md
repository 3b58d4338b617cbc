# When a client sends a batch, and where

## The problem

The client offered a batch to a second node after a fixed 50 ms, ignored `Retry-After`, and let a source's batches retry
independently. So a site that slowed down got more requests. The lab's probes did the same with three nodes, in code of their own.

## The design

`SendSchedule` is one state machine for a source, with no clock and no I/O. The Java client and the lab both drive it, so the lab
measures the shipped policy. `blind_pct` keeps the old probes for comparison.

A budget for hedges conflicts with the declared failover time: a source that has promised a second node within 500 ms can't plead
an empty budget. So the budget covers only early hedges, and the one at four fifths of the declared time is free. When receipts take
longer than that, every batch goes to two nodes, and it is the nodes' lookup of repeats that keeps this cheap.

Considered on paper, and not built:

- Fewer batches in flight whenever receipts are slow, as in delay-based congestion control. A source on a long path, or a site
  with a slow disk, would fall behind for good. Only a 429 narrows it.
- A longer declared time under load. The source can't know when all three members have heard of it. Two turned out to be enough, and [it is now built](busy-site.md#a-longer-failover-time).
- Going back to the first node after a pause. With a thousand sources and one frozen node, some source would always be waiting
  out a hedge. A spare copy finds the same out at no cost in time.

## Overload

`benchmarks/client-overload` offers batches of 2,000 rows through `BatchSender`. Three nodes shared one core of a busy machine,
with only the first compiler tier, and ran Lanternet's queries. The client had another core.

Saved rows a second, in three runs each, on the same nodes' code:

| Offered | Client | Saved, in thousands | Failed requests |
| --- | --- | --- | --- |
| 400,000, near capacity; 50 sources | New | 400, 318, 396 | None |
| 1.6 million; 50 sources | New | 350, 260, 290 | 73, 58, 276 |
| 6.4 million; 100 sources, colder nodes | New | 272, 273, 286 | 1,915, 2,116, 1,760 |
| The same | c73b1ab's | 276, 253, 245 | 3,740, 2,276, 2,396 |

So goodput does not collapse, but at four times capacity it is 73% to 88% of what the same run held, short of the 90% aimed for.
With these nodes the old client doesn't collapse either, so most of that gain is the nodes'. Receipts then take about a second, and every
batch goes to two nodes. That is the likely cause of the shortfall, and it was not tested.

The first attempt used both compiler tiers and measured mostly their work: at 800,000 rows a second one run of the new client
saved 357,000 and one of the old all of it, and at 6.4 million they saved 544,000 and 853,000. That pair was not repeated, so it
does not rule out that the new client leaves some capacity unused while it rests.

## A new writer's first rows

A cold JVM needs some hundreds of milliseconds for its first request. Rows stamped meanwhile fell into windows that closed before the
site knew the source. The constructor now returns only when a receipt's `open_from` is within what the writer has covered.

## A killed agent

A restarted agent left a gap in its coverage, and the site waited at the gap. It could cover the gap with empty batches, but that
claims that there were no rows. It now sends an empty last batch at the end of the killed run instead.

That passed its test and then failed on the first run by hand, with no window for the 24 s that were left: the site excused the time
after a last batch only if that batch arrived first, and the new run's first batch had overtaken it. The site now accepts either order.

| The site's only source is killed, and started 1 s later | Worst window |
| --- | --- |
| c73b1ab | 11.5 s, 11.9 s |
| Now | 2.3 s, 2.1 s, 2.2 s |

What is left is the second itself and the start of the agent's JVM, on two cores that it shared with three nodes.
