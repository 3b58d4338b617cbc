# Seeing the world while a site is lost

## The problem

A cut site is when analysts look, and every query that read it froze until an operator suspended the site. The way around was a script with one
query for each region, kept by hand. That script then broke `site suspend`: its query for Oceania read only the lost site, nothing could be proved
about it, and one doubt refused the suspension for all.

## A feed for each region

| Option | Outcome |
| --- | --- |
| Publish the top 20 that each region stage of `anomalies` already computes | Free, and useless. That stage also reads routing changes from every region, so it stalls with the rest when the lost site ingests them. It also works only for plans of that shape. |
| Rewrite the SQL with `WHERE region = …` | The filter doesn't reach the other side of a join that isn't on `region`, so the feed would wait for the routing changes too. |
| **The same plan over the region's sites alone** | Chosen. A version already has a fixed set of sites, so a feed is an ordinary query whose stages have a narrower reach. No operator, stream or console code changed, and the reference run checks it as it is. |

The price is in the meaning: a feed sees no routing change that another region ingests.

Running the feeds all the time repeats the query's site and region stages, and adds a final replica at every console site for every region. That is an
argument from the plan, not a measurement. The example is what every cost figure runs, so its feeds are on standby: the placer starts them when a site
has been silent for 5 s, and they replay their history from the logs. On twelve real nodes on two cores, with one site frozen, the first window
of `anomalies.europe` came 5.7 s after the freeze. Standby needs the catalog's majority, so it does nothing for the analysts inside the lost region.
`'always'` is for them.

What the feeds' replay costs a recovering cluster is not known. One comparison with the outside checker, with nine cold nodes on two saturated cores and a site dead for 12 s,
gave a median delay of 47 s both with the feeds and without, and neither run caught up in time. Release 0.2.0 had 34 s there, and did catch up. No window was wrong.

## Leaving a site out without an operator

This is a suspension that one query orders for itself, with the same proof and no way to force it. It needs no new state. The newest version's list of
left-out sites says what the query has given up on, and the placer compares that each second with which sites seal on time.

## Deciding for each query

A change of a query waited for every console site, even one that the query never reads. Such a site can't finish a window from its own rows, so it only
has to be starved at the version's end. That holds once all running members of one trio of the query have confirmed the hold, which the placer now checks.

**A wrong guess.** We expected `WHERE site <> 's0'` to run straight through a cut of s0 once the planner knew of exceptions. In the simulator it stalled for 10 s. Two regions
had a twin at s0, and a final replica may not read the twin at its own site, so each final lacked one input. A query's stages now keep off the sites
that it avoids.

## A stream gains a column

Batches are identified by a digest of their columns, and a batch may be sent again for a day. So added columns at the end are left out of the encoding while
they are empty, and an old batch keeps its digest. Two things were not foreseen:

- A row with an unknown field and a missing column is refused as a likely misspelling. Every old sender with an extra field would have begun to lose its rows. Added columns are exempt.
- A `LATEST` table is named by a hash of the program that feeds it, which includes the stream's columns. In 1 of 40 simulator seeds a replacement after an `ALTER` emptied a table. A plan now
  leaves out the added columns that it doesn't read.

## A site gains a stream

A running version's inputs must never change, and no receipt may call a row on time that some result leaves out. So the site records the id of the first version
that reads the stream there, every reader gets a new version, and the site takes batches only once it has sealed the last window of the old ones.
With the example's 60 s of history that took about a minute on real nodes.

## The network view

A node without the placer's reports showed an empty list of links, which read as "all clear". It now says that it can't see, and calls the rest unknown.

A site measures a link by visiting one node at the far end, so a dead node looked like a cut cable until the next visit. Waiting for a second failure would double the time to see a real
cut, which is a whole round of visits. But both ends measure, each towards a different node, and one dead node can't explain two failures. So a link is down when both ends fail, or one fails
more often than there are dead nodes, and is unknown in between. Killing a node on real processes made 2 of 12 links unknown for about 4 s, and none down.
