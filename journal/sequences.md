# Sessions, LAG and ASOF JOIN

**The problem.** Incidents, jitter and "which route held then" each relate a row to earlier rows of its key. In standard SQL that past has no bound. Here a replica starts by replaying a fixed number of windows,
and slices, replacements and `partial` all rest on that. So the work was to find meanings with a bounded past. All three are one operator, `Sequence`, and nothing outside the engine changed.

## LAG

| Option | Why not |
| --- | --- |
| Look only at this second's rows | A probe pings once a second, so nearly every value would silently be null. |
| Sort a `HOP` of rows | A range of 10 s sorts each row ten times. |
| Fall back on a `LATEST` | Exact, but it keeps every path for good, at every trio, and serves only an offset of 1. |
| A default range | A probe that pings more rarely would silently get nulls. |
| **A ring of values for each key, and a `RANGE` that must be written** | Chosen |

## Sessions

Cutting a long run every `longest` from its start makes each cut depend on when the run began, which may be days ago. Cutting at multiples on the clock needs no past, but splits short incidents that happen to lie across one.
So the first cut is counted from the start, and the later ones are on the clock. A session within the limit is whole, and the past needed is twice the limit and a gap.

A session keeps its rows, so any aggregate or join works on it. Merging partial aggregates instead would save memory and bytes between sites. It is not built; a view of each second's totals does the same.

## ASOF JOIN

My first version gave each right row the time of its successor, and used an ordinary join on the interval. It agreed with DuckDB, and stopped in its first window of skewed input:
a busy prefix's pings times its changes passed the limit of 100 million pairs. For streams, both sides now go through one operator, which sorts the right side and searches it.
Tables keep the interval form, since it is an index that follows their changes. There a row still pays for each version of its key.

The syntax is DuckDB's, as in one-off SQL. Calcite's parser wants `MATCH_CONDITION`, so the word `ASOF` is blanked before parsing and the join marked afterwards.

## Functions

- **The approximate percentile** is the exact one, over values rounded to seven leading bits. A t-digest or KLL sketch depends on the order of merges, so replicas would differ, and neither can subtract a second that leaves a sliding window.
- **RE2/J has no limit on a program's size,** and `((a{1000}){1000}){1000}` may come from a customer's row. So a pattern's length times its counts is bounded. The estimate is too high for several counted groups side by side.
- A stored Java function with the name of a new built-in keeps its meaning.

## Figures

CPU time of a window through all stages, with 400,000 pings and 40,000 route changes over 200,000 skewed prefixes. The range of three rounds on a busy machine, by `checks/sequences/Speed.java`. 0.4 has none of these to compare with.

| Query | ms |
| --- | --- |
| `anomalies`, for scale | 35 to 41 |
| `LAG` by source and target | 200 to 249 |
| Sessions of the 100,000 losses | 33 to 36 |
| `ASOF JOIN` of every ping | 277 to 307 |
| A pattern on each route change | 101 to 127 |
| A percentile by source, exact; approximate | 59 to 73; 19 to 28 |
| `DATE_TRUNC` to the month, and a difference | 9 to 11 |

`LAG` and `ASOF JOIN` need about three cache misses a row, or some 100 ms, so both have headroom. They also send every row between stages, sorted for equal bytes. Neither has been profiled. A pattern takes about 3 µs a text.

`files.py` checks that input against DuckDB through `braid run`, and `cluster.py` a light load on real nodes under faults. `outside.py` has the tasks of Nexmark's 24 queries and of Arroyo's 14 tests of windows, on rows of our own. 36 agree with DuckDB through `braid run`, and the 29 short ones also on six nodes with a kill.
Query 21 needed `REGEXP_MATCHES`, since Flink's `REGEXP_EXTRACT` gives null where DuckDB's and ours give `''`. Eight of Nexmark's keep a result up to date for ever, and are checked over a sliding minute; five of those keep every row, for which a longer window is refused. Query 12 goes by event time.
Two of Arroyo's are refused: a session's gap of 500 ms, and an hour's window over another hour's.

## The late route

One run of `checks/sequences/cluster.py` had a late routing change, and we first put that down to its restarts. But the script then refused any late batch after its first twelve receipts, before it compared windows, and that run got as far as the comparison.
So the row was in one of a source's first batches, which no window waits for: the rig's first batch has rows, and the second can end while it is on its way. The script now holds every receipt against its source's `open_from`.
Three more runs on a crowded machine had no late batch. Nor had 1,000 seeds of `RestartedSiteTest`, which plays the same senders and restarts with stalling nodes.
