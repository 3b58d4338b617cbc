# Dashboards in an outage

## The problem

While a query was stale, every question that could read its newest windows waited 15 s and was refused. An independent tester (a model) lost every panel just when it was needed. The refusal had a reason:
[a report that silently lacked windows](../checks/regressions/history/report-lacks-waiting-windows.md) was a wrong answer in 0.5.

## Which questions may be short

These were weighed on paper, and the last was built.

| Option | Verdict |
| --- | --- |
| All, with a remark | A job that sums the last hour through psql never sees a warning. |
| Those whose upper bound is within 5 s of now, by the bounds that choose the files | That was 0.5's bug. The bounds err towards more time, and a job at the full hour is within 5 s. |
| Those that admit the present second | Safe, since no such answer can be whole. But Grafana sends the browser's time, so each request that crosses a second's end on its way would wait 15 s and fail. |
| Those that admit the present second or the one before | My first build. A job that starts at 12:00:00.1 and asks for `< 12:00:00` got a short answer. |
| **Those that admit the present second, or end within the one before** | The job admits all of that second, and the dashboard only a part. The conditions are tried on three instants, as they are on the seconds of a gap. |

A job that writes `<= 11:59:59` and asks within 12:00:00 still counts as a dashboard. A browser whose clock is over a second slow counts as a report.

Such a question still waits until a console would call the query stale, which is 2 s at most. So with no fault it has every window that had ended, and no remark.
Windows that wait for late rows are still refused: that shows on a dashboard's first day, and not in an outage.

## Catalogs and cursors

I logged what SQLAlchemy 1.4, psqlODBC, pgJDBC and both psycopgs send to PostgreSQL 15, and added what they name. [One script](../checks/regressions/history/tools-list-the-catalog.py) makes 17 calls at both servers.
Three spellings needed more than a view: `indkey` counts from 0, `_pg_expandarray` has a schema, and `json_build_object` is DuckDB's `json_object`. A key's columns are listed in the table's order, since Braid keeps no other.
SQLAlchemy 2.1 sends other questions, and four of the script's calls failed under it. It writes `REGCLASS` in capitals, names two more catalogs, and names a setting by a parameter.
It also reads a key's columns as an array, which as text would have been taken letter by letter, so a question about the catalog can now give `text[]`. All 17 calls agree under both versions.

A cursor is a portal with a name, and holds one whole answer. A `FETCH` shares its position, and moves it only when it is executed, so one that is described and dropped skips no rows.

## 500 panels are out of reach

The target is 100 questions a second at one node. [panels.py](../benchmarks/history/panels.py) polls the shipped dashboard's six statements. With 50 panels, a minute of results and eight cores of a busy machine, one run had a p50 of 0.09 s and a p99 of 0.27 s,
with no late window. But each answer took 115 ms of the engines' CPU and 21 ms of the node's. So 500 panels would need 14 cores, and two engines give about 20 answers a second. I did not run 500.

| Of the engine's CPU, in ms | |
| --- | --- |
| Opening, setting up and closing a database | 31 |
| Parsing, and turning trees back into text, through DuckDB's JSON | 20 |
| Two looks for cut and partial windows | 11 |
| The view and the macros | 14 |
| Preparing and running the question | 20 |

I had guessed that reading the files would lead. The profile is flat, and the question itself is a sixth of it. Keeping a database between questions would save a third, and give up the isolation that a new one brings.
What is left is more engines on large nodes, or sharing one answer among the panels that ask the same within a second. Neither is built.
