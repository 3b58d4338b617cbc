# Paths, and aggregates with OVER

## The problem

A trial user could not ask for loss by transit network. An AS path is one text, and SQL had no way to make rows of it. Nor could a row see its group's total.

## Arrays

These were weighed by reading, and only the last was built.

| Option | Verdict |
| --- | --- |
| An array type in columns | Every coding, sort, hash, rendering, sink and stored format would need it. The only arrays that users asked for come from one text and go straight into rows. |
| A join with the numbers from 1 to N, and `SPLIT_PART` | No new operator. But a text with more parts than N would lose them silently, and each row would cost N pairs. |
| **One operator that cuts a text into rows** | Chosen. `STRING_TO_ARRAY` exists only in the binder, which turns `CARDINALITY` and `[i]` into functions on the text. |

The operator needed a case in about 25 places of the planner and the engine. Most are exhaustive switches, which the compiler listed. The others were found by searching for the filter's and the projection's cases.
A query with it shares no stage, since one text can make 65,536 rows. Over a `LATEST` it goes through the whole table in each window, so `paths.sql` cuts only the paths that were measured.

## Aggregates with OVER

They need no operator. Over a whole group, each row joins its group's aggregate. With an order, each row aggregates those of its group whose ranks lie in its frame.
That is quadratic in a group, where a sorted pass would be linear. We kept it, since the groups in use are a path's hops or a region's sites, and the planner's rule against joining everything with everything refuses the worst case.

An order by time is refused: it reads as a moving sum, and would start again each second. Calcite's validator refuses `FILTER` before `OVER`, so the message names `CASE`.

`PathsTest` compares 32 queries with DuckDB, whole, sliced and started late.
