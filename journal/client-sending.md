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

## The rules in 0.5

A client must get past a failed node quickly, and must not add to the load of a busy one. The agent and the Java client do this:

- **One node first.** Each source picks one of the three at random, and stays with whichever answers. It sends its first
  node a spare copy now and then, and returns when that is answered.
- **Hedge when a receipt is unusually slow.** A hedge offers the same batch to a second node. It waits for longer than this
  source's recent receipts took, and only about one batch in ten may be hedged early.
- **Declare a failover time, and keep it.** `Braid-Failover-Ms: 500` promises that a second node gets any batch that has no
  receipt by then. In return, a source that dies together with a node holds up its site only briefly.
- **Give a busy site longer.** After a receipt that took over 400 ms, or once every node has failed, the source declares 2.5 s, so that its backlog isn't sent twice.
  It keeps to the shorter time until a batch that declared only the longer one has its receipt. Meanwhile each batch goes to the node that owes it the fewest answers.
  Sixteen quick receipts end this.
- **Take a timeout for congestion.** A request has 3 s, its upload included. Once one has run out of that, a large batch gets twice as long at each try, and the source keeps only
  what its link carries in 2 s in flight. A batch larger than that goes alone, with no hedge, and no newer one passes it. A long request leaves a node that has fallen silent while another answers.
  This ends when the source has caught up.
- **Obey `Retry-After`, and send the oldest batch first.** After a 429 a source has one batch in flight, and works back up to four. While receipts take over 750 ms and nothing is refused, it has up to 16 small ones.
- **Let a backlog that is late anyway yield.** A receipt whose `open_from` is past its batch shows that the site has stopped waiting. Batches from then on go first. The earlier ones go two at a time, while
  the live ones don't queue or after every eighth of those, and a 429 for one of them slows only the backlog.
- **Send `last` only after the batches around it.** A site that gets `last` stops waiting, unless it has a later batch of that source. So it goes once the earlier
  batches that can be on time have their receipts, and the first of the next run too, if there is one.
- **Share a connection.** Once a node has saved 16 small batches of one `BatchSender` within a second, its batches of up to 32 KiB go there on one WebSocket. So give all of a
  program's writers the same sender. With a single address, or a proxy that passes on no WebSocket, each batch stays a request.
- **Use your own trio.** A receipt's `ingest` names it. The client moves there if it can reach those nodes, and moves back if they all fail.

## The agent on a shared connection

An agent sends four batches a second, so only a backlog moves it onto a WebSocket, where it then stays. [A campaign](../checks/campaigns/shared-agent.py) gave it six, and after each froze or killed a node.
All 13,600 rows counted once and on time, directly and with each node behind nginx. The manual's nginx settings lacked the headers that pass a WebSocket on, and now have them.
