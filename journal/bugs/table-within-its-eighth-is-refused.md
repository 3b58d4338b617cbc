# A table that fitted in an eighth of the heap could not be read

**Found by** an independent tester (a model). It was our regression, from [loans](../heap-shares.md#loans).

**How it showed.** On heaps of 256 MiB, a read got 422 with room for 13 to 27 MiB. The manual says 32.

**Cause.** A read counts three times its rows. As a loan it stopped at 75% of the heap, left a quarter to queries and 24 MiB to what nothing counts, and paid for its own frames on top. That left it at most 8 MiB to spare on an idle node.

**Fix.** The frames count as the first of the three copies. A read gets its whole eighth if that still leaves the queries their quarter below the highest line. On 256 MiB, other buffers may then hold 44 MiB. Beyond that it gets less, as [sizing](../../docs/sizing.md#memory) says.

| Option | Why not |
| --- | --- |
| Go by what is held alone, as at d4c1b238 | Queries could be paused within their assured share, for a read. |
| Raise the line for every read | Beside slow readers that hold all they can, queries would lose their fifth in `HeapTest`. |

**Tests.** `isolation/table-within-its-eighth-is-refused` and `TableRoomTest` failed before.

**Left.** Beside queries of 73 MiB, and just after replies of 30 MB, one run's reads had 7 to 21 MiB. A node with no query had 32.

**Cost.** For the second that a whole read takes, the counted heap can reach 80%, where it stopped at 75%.
