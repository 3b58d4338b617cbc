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

## What a panel cost at first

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

## 500 panels

A trace of each statement showed what the flat profile hid. DuckDB takes 0.7 ms for the least statement, and 7 ms to bind a view of JSON files. A question made about 20 statements, bound the view three times, and read its spools three times.
A piece never changes, so whatever is learnt from one can be kept under its name.

These are the engine's ms of CPU for the six statements over 15 minutes of spools, in three alternating runs on a busy machine. Each row lacks one change, and shares no answers.

| | ms |
| --- | --- |
| Before | 153, 162, 181 |
| **All changes** | **33, 33, 36** |
| A new database for each question, and so no tables either | 106, 108, 118 |
| The notes on cut and partial windows are not remembered | 69, 74, 74 |
| Small spools are read from their files, and not held as tables | 61, 65, 73 |
| DuckDB evaluates the bounds that are written out | 37, 38, 42 |
| The view is described, and not its row of nulls | 34, 37, 38 |
| An answer that is shared | 8, 9, 9 |

- **The kept database** serves only askers who may see every row, so its wider reach, over all questions' scratch files, shows them nothing new. Tenants, raw rows and the catalog get a new one each, and cost nearly what they did. It is dropped after any error of DuckDB's or damaged file, and when the process has grown by 128 MiB.
- **Shared answers.** A window's time is a whole second, so bounds are rounded in the key of the translated text. The key also names the pieces. While windows are overdue nothing is shared, since [the rule above](#which-questions-may-be-short) reads the milliseconds. Each engine has its own answers. Sharing them at the node would save more, but only engines translate.
- **The loop.** With all that, 500 panels took 2.3 cores and still queued for 1.3 s. I suspected the client. Stack samples showed engines idle for half of the time, held by questions that waited for the node's loop, which rests up to 3 ms between passes when it is busy. A question now looks four times while it holds an engine, and not nine.
- **Engines.** A node has one for each 2 cores and 7 GiB, from 2 to 8.
- **No gain:** one thread for an engine in the place of four (25 to 27 ms, against 26 to 29).

`CORES=8 panels.py 500 30` gives four engines. All three nodes, the engines and the client shared four cores, with 18 to 25 minutes of results, and other work came and went on those cores. No run had a failure or a late window.

| Other work | Answers of 3,000 | p50, s | p99, s | Node's and engines' ms |
| --- | --- | --- | --- | --- |
| Next to none | 3,000 | 0.07 | **0.44** | 2.9, 12.7 |
| Some, at the end | 3,000 | 0.21 | 2.06 | 4.9, 19.5 |
| A test suite began | 3,000 | 0.98 | 1.33 | 4.3, 22.5 |
| A test suite, and a build | 2,512 | 2.18 | 7.01 | 5.3, 27.3 |
| Little, but no two panels ask alike (`DISTINCT=1`) | 2,495 | 3.71 | 9.07 | 4.3, 45.8 |

So the target held in one run, for panels that share six statements. 500 different panels need about five cores, and were not run on that many. Engines have the lowest priority, so any other work shows at once.
The floor for a different question is DuckDB's own preparing and running, about 10 ms. Above it are two parses through JSON, the translation, and a new view whenever the span has a Parquet file, whose path is the question's own.

## Sites that the catalog didn't yet know to be left out

An answer took its `left_out_sites` from the node's catalog. An independent tester (a model) cut a site off twice, and its console node had the windows before it had the catalog that told of them. So rows lacked with no mark.
The windows' own lists are now read with the other notes, and joined with the catalog's. A window with no rows has no line in a Parquet file, so after packing only the catalog knows of it. The figures above are from before this, which adds a statement for each new piece.
