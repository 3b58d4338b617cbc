# Planning SQL

## How much of Calcite

Planning runs inside a node that has a 384 MB heap and serves traffic, and its answer must follow the engine's rules: no row may stop a
query, so overflow and a zero divisor give null.

The first intention was to let Calcite parse, validate and convert to relational algebra. Its converter simplifies by its own rules, under
which a quotient of two non-null columns is never null. A trial confirmed it: `COUNT(a / b)` came out as `COUNT()`, which is wrong here
whenever `b` is 0. Its algebra also has no positions for later refusals. So Calcite only parses and validates, and `bind` types the validated tree.

| Fresh JVM, 2 processors, three runs on a busy machine | Time | CPU | Resident memory | Classes |
| --- | --- | --- | --- | --- |
| `lanternet.sql`, first time | 0.87 to 0.97 s | 1.2 to 1.3 s | +20 MiB | +1,920 |
| The same again | 83 to 107 ms | 0.14 to 0.19 s | +0.6 MiB | +6 |
| Adding Calcite's stock converter, for one small query | 1.0 to 1.1 s | 1.2 to 1.3 s | +28 MiB | +3,090 |

The last row goes through `Frameworks`; a hand-wired converter would cost less, and wasn't tried. The price of the choice is a binder of our own,
which must refuse whatever it doesn't know.

Two surprises in the validator:

- It throws on a percentile that has a `FILTER`. The query generator found this. Percentiles are now turned into a two-argument form first.
- It prefers an alias to a column of the same name in `GROUP BY` and `QUALIFY`. An example in the manual, `MAX(rtt_us) AS rtt_us … QUALIFY … ORDER BY MAX(rtt_us)`,
  became a maximum of a maximum. That one was refused, but `SELECT n * n AS n … GROUP BY n` would have grouped differently from DuckDB in silence.
  The generator could not have found it, as it qualifies every name. Columns are now qualified before Calcite sees those clauses.

## What a window means

Every relation is a bag of rows in each second. `TUMBLE`, `HOP` and `LAGGED` are all one operator, the union of some earlier seconds, plus a filter on
the window's number. An aggregate over that union is rewritten to slide each second's partial sums. Aggregates that group the same rows by the
same keys are given the same calls, so the present and the baseline of `anomalies` share one site stage.

Under this meaning Flink's `now.window_start = before.window_end` would never hold, and would give empty results with no warning. The binder instead delays
the right side by the difference, and refuses the forms that it can't align.

## Pulling filters into a join: built, then removed

The first planner moved the right side's filters and projections into the join, so that the engine could probe a sliding aggregate in place. The engine turned
out to probe through them anyway. Region stage of `anomalies`, nanoseconds a measurement, three runs each with every window checked:

| With the rewrite | Without |
| --- | --- |
| 81, 103, 95 | 99, 105, 101 |

The ranges overlap on a shared machine, although the rewrite was ahead in each pair. It needed special care for the padded rows of a left join, so it went.
`experiments/sql-planning` has the patch.

## Bytes between regions

Frame bytes a window, for one copy of each frame, at 400,000 measurements a second over 120,000 skewed prefixes and 60 sites (one run each, 10 windows):

| Query | Sites to regions | Between regions |
| --- | --- | --- |
| `region_health` | 65,292 | 190 |
| `anomalies` | 893,313 | 1,659, and 2,932 of routing changes to each region |
| `worst_prefixes` | 909,348 | 439,806 |
| `worst_prefixes`, finished in each region and summed again | 886,952 | 404,601 |

`COUNT(DISTINCT region)` was expected to be costly, and is 8% of those bytes. Summing finished values did halve the global stage's time (112 to 54 ns a
measurement, cold), but the planner doesn't make that rewrite: a region's `SUM` that overflows becomes null and would then be skipped, and doubles would be
rounded twice. It would be exact for counts, minima and maxima.

Nearly all traffic between regions is `worst_prefixes` sending every prefix so that 20 can be chosen. Not tried: rank on the lost packets alone, send the
20 winners to every region, and gather the other columns for those only. At 1% loss that should be about a tenth of the bytes, but the path may be longer.
It needs the planner to broadcast a join side that has few rows.

## Evidence

DuckDB evaluates each generated query once for each window, with a span written as the union of its seconds, so it shares none of the rewrites. 1,200 seeds
ran at six trios in three regions: whole, in three slices, and started late to check each stage's stated history. 713 gave rows; the rest were empty or refused
for their cost. None differed. Before that, nine of 200 seeds failed; the four that were read were the test's own fault, as it re-sorted results that had an
`ORDER BY`, and correcting that cleared all nine.

DuckDB starts a thread for each core as a connection opens. A search that leaked connections used up the machine's process ids, so tests now open it with one thread.

## Time bounds that can't take effect

A stream's name stands for one second, so `ts > THIS_SECOND() - INTERVAL '5' MINUTE` and an interval join were accepted, and counted 1 where SQL counts 4.
Widening the input unasked would give the standard answer only for a bound that stands alone in an `AND`. Under `OR`, in a `FILTER` or in `HAVING` it would change what the rest
of the query counts, and it would hide a window's cost. So the planner refuses, and names the window to write.

Matching the two reported forms would have missed views, `EPOCH_MS` arithmetic, `ABS`, `FLOOR(… TO MINUTE)` and windows that are just too short. Instead each column is followed
through the query as a multiple of some rows' time plus a constant, with the range that time can have. A comparison of two such times is refused if its boundary lies before
the earlier side's rows. A bound of 200 ms across a join is refused too, since it loses the pairs that straddle two seconds. A time that passes through `CASE` or `COALESCE` is not followed.
Plans that were already stored ran on at first, and are [now stopped](bugs/stored-time-bound-counts-one-second.md).

Mixed numbers failed in one place: a join took an equality as its key only if both sides had one type, so `BIGINT = DECIMAL` was refused as having no key, in `IN` and `USING` too.
The key is now cast, and the equality is still checked on each pair, because a cast that overflows gives null, which `IS NOT DISTINCT FROM` would match.

## Results that are too large

A result of 10,001 rows stopped its query. The cut is now made in the engine and not in the plan, so stored plans have it too. Where the final stage only sorts, each producer cuts
first and sends its count, or a large result would pass the limit on frames. The cut by bytes keeps the row that passes the limit. Otherwise a producer could drop a long row, and the
final stage take a later short one from another producer, which is no prefix. Frames that are not cut keep their bytes.

## Times behind other functions

The check of time bounds followed sums and products, and accepted whatever else it met. So `CASE`, `COALESCE`, `LEAST`, `IN`, `<>`, a division into minutes, or an offset from a column all gave a
one-second answer: 17 such forms were written down, and all 17 were accepted. Adding a rule for each function would have left the next one open.

The default is now the other way round. An expression has a case for each way that its choices can go, and every case is checked. Any other function keeps only *which* times it read. If a comparison relates the times of different rows in a way that
can't be worked out, and all those rows are of this second, it is refused. With a window on them it is accepted, since the writer has then chosen the reach. The price is a few refusals of
harmless conditions, such as one between `ts - rtt` and `THIS_SECOND()`; `FLOOR(ts TO SECOND)` says the same and passes.
