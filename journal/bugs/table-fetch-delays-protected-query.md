# A new query's table made a protected query late

**Found by** an independent tester (a model), with `isolation/table-fetch-delays-protected-query`. Two queries were created on a table of 800,000 keys, beyond a link with eight times the room that live traffic needs.
In our run, 58 of a protected query's next 60 windows were late, and one took 24 s.

**Cause.** A table's parts went as live bulk, and so did a snapshot after 3 s. The rate of bulk is what waits divided by a time, so megabytes that waited raised it far above the link's.
Live frames went first at their own sender, and were then dropped in the link's queue. A snapshot's pieces even ranked before protected frames.

**Fix.** Tables, hurried snapshots, baselines and forwarded requests have a lane of their own, whose rate follows the link's queue: [fetches](../fetches.md).

**Test.** `FetchTest`. With the fetch paced as bulk, four of its cases have live frames of 3 to 70 s. The script now holds.

**Cost.** A fetch starts slowly. 16 MB over a wide link with a round trip of 110 ms take 1.7 s, for 0.6. No format or message changed.
