# Conditions on fixed times

`WHERE ts BETWEEN` two past literals was accepted and gave 0 every second, although the manual says that a condition which reaches past its rows is refused.
The check knew only differences of two rows' times, and a literal was "unknown".

| Option | Outcome |
| --- | --- |
| Refuse every comparison of `ts` with a literal | It needs no clock, but over a file such a condition is right, and so is a bound in the future. |
| Refuse only what can never be true | `ts >= '… 00:00'`, meant as "since midnight", would still count one second. |
| **Tell the planner when the query starts** | Chosen. The API passes its clock, or `from`. A time before the first window's oldest row is refused. `braid run`, restores and stored texts pass no start. |

The cluster file's scripts first passed none, for fear that a node with an empty disk would fail on them later. But a mistake there only keeps a cluster from forming, and such a node joins regardless. They now pass the clock too.
`THIS_SECOND()` asks for no rows, so it may be compared with any time. A literal beside another row's time, as in `COALESCE(last.ts, '1970-01-01')`, means "never" and is let through.

The advice in a refusal had the same kind of fault twice. It named windows of over an hour, which are refused. And from 61 s on, the advised window was refused
while the condition stayed, since a condition on `THIS_SECOND()` makes it keep every row. `TimeBoundsTest` now plans every window that a refusal advises.
