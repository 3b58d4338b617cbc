# A node that uses all its cores: a design

Nothing here is built yet.

## The problem

A trio held 0.92, 1.33 and 1.11 million rows/s of small JSON on one, two and four cores a node. The one loop is full, and the other cores idle. Four cores should hold
three times what one does.

This is a trio near saturation on [shared connections](requests.md), in % of all its CPU:

| On the loop | 74 | Elsewhere | 26 |
| --- | --- | --- | --- |
| Filing its own batches: roster, overlaps, index, log | 11 | Operators | 9 |
| Filing its peers' batches, likewise | 15 | The collector | 7 |
| Sockets, the queue and parsing | 20 | Compilers | 7 |
| Receipts and endorsements | 8 | Syncs | 3 |
| Closing, which visits every source | 6 | | |
| Gathering a sealed window's batches | 7 | | |
| The rest: control, overlay, timers | 7 | | |

Plain HTTP adds about 13 µs of system calls for each batch, which is another quarter.

## Options

| | Gives | Costs |
| --- | --- | --- |
| More threads for sockets and parsing, and one loop for the rest | At most 1.4 times on shared connections, and 1.8 on plain HTTP | Little. Today's second thread is half of it, and gave 1.2. |
| A whole member for each core, each with a name, a port and a directory | All cores | Overlay sessions, flows, reports and idle cost grow with cores, and pairs of them with the square. Operators see shards. |
| **Shard only what is done for each batch** | 67 of the 74 divide. The serial rest doesn't grow with the load. | Two places where shards meet: closing and the seal. |

We would build the third. Nearly all that is done for a batch touches only the state of its source, so sources are the unit.

## The design

**A shard** is a `NettyLoop` with a `TrioMember`'s state for some sources: roster, overlaps, index, log files, ticker, and a connection to the same shard of each peer. The first loop also keeps
control, the overlay, replicas and results. So the cluster sees one node, and flows don't multiply. With one shard, a node is exactly what it is today.

**Sources hash to 256 buckets, and a trio's map gives each bucket a shard.** The map belongs to the trio, and not to a machine's cores: a member with fewer cores runs several shards on one loop. It
changes through a seal, by the same hand-over that moves a bucket to another trio, so that is built once. A trio starts with as many shards as its smallest member has pairs of cores. Empty shards send and sync nothing.

**Any loop reads any client.** The acceptor deals out connections, as it does now to the second thread. That loop parses the batch, and passes it to its shard through a queue that is drained once a tick; receipts
go back likewise. That is two wakings a tick for each pair of loops, and none for a batch. A connection whose batches all belong to one other shard moves there (Netty can deregister a channel), so a probe soon needs no
hand-off at all. A shared connection stays where it is, and its parsing is limited to one core; a relay that needs more opens several.

Each loop gets its own `HttpServer` state (known heads, buffers and a share of each budget), `Doorkeeper` and `BatchQueue`. They read the catalog from an immutable snapshot. All other requests move to the first loop.

**One sync for each shard and tick** would multiply the syncs, at 250 µs each. So a node under about 10,000 batches a second should keep to one shard, and the count should follow the load and not only the cores.

**Closing** has two facts that are the node's, and not a shard's. The read-through time is the least of all loops', so a marker passes every loop, and then the queue to the shard. An outage is judged from the sum of
the shards' counts of missing sources. Both are needed only while a window waits.

**The seal** stays one for each trio and window. Each shard says "closed, with this set", and the first loop proposes when all have. The set is a list of the shards' parts, so a part is never merged or copied on the way.
The alternative, a seal for each shard, needs no meeting at all, but multiplies the votes' syncs and the frames that each region waits for.

**A site's stage** scans each shard's batches on a worker, into a partial aggregate, and merges those. That also lifts the limit of one thread for a trio's stage, which is what stops binary batches at 12 million rows/s.

## Order of work

1. Several loops in the shell and the gateway, with parsing on them and one shard. It needs no change of format, and replaces the second thread and `ReadAheadLimit`.
2. Split `TrioMember` into what is for each source and what is for each trio, still with one shard, and with only messages between the two. The simulator can then run each shard as a process of the same machine.
3. A directory for each shard. Data of earlier releases is shard 0.
4. The map of buckets, and its hand-over. Extend the seal's model first.

## Risks

- A paused shard is a paused node: its peers must not take the node for sound because another shard answers.
- Exports, recovery and expiry run over all shards, and must agree on one oldest window.
- One heap is shared. The collector's 7% is nearly all the index's entries being promoted, and a pause stops every shard. Entries in arrays should come first.
