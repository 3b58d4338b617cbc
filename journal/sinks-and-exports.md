# Sinks and exports

## Where a sink keeps its place

A sink must deliver each window once through crashes of either end. Braid's side is easy, since a reader can resume at any kept window. The question is who remembers the place.

| Option | Why not, or why |
| --- | --- |
| A file beside the sink | It can't change atomically with the destination, so a crash between the two repeats or skips a window. It is also wrong after the destination is restored from a backup. |
| A Kafka consumer offset, committed in the transaction | Atomic, but offsets expire, and a window's number would show as an absurd lag in every dashboard. |
| **The destination's own last window** | Atomic by construction, and right after a restore. Chosen. |

PostgreSQL needs no more than a primary key. Kafka needs transactions although each holds one record: `initTransactions` is what settles a killed sink's last write and
fences a frozen one. Without it, a new sink could read the topic's end while the old one's record was still on its way. For the same reason the end is taken from an
uncommitted reader, and read up to by a committed one.

A typed PostgreSQL table with the query's columns was the first idea. It breaks when a query is replaced, and an empty window leaves no trace of the place. So a row is a window, and a
view gives the types. The column is `json` because `jsonb` refuses `\u0000`, and no row of user data may stop a sink.

`SinkTest` kills the sink twice and the server once during 120 windows, against a real PostgreSQL and a real Kafka. Its first run had every window once, and still failed: `0.10` arrived as
`0.1`, because the Java reader went through a double.

## Exports in pieces

A site's export is fetched 30 windows at a time into a temporary file, and appended when whole, so a node that dies costs one piece and repeats no line. Batches are cut at the piece's
edges. Without that, a batch that spans two pieces would be in the file twice, and the span's first and last windows would have rows from outside it.

The filter is `COLUMN=VALUE` and not SQL. `braid run` has SQL, and the filter only has to make the file smaller. It runs in the command, so it saves disk and no traffic, except for sites and regions.
