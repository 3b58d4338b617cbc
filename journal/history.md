# History

**The problem.** Braid could not say what had happened. Results were kept only for consoles to read in order, and under one retention with the raw rows, so 30 days
of `anomalies` (52 million rows) would have kept 56 TB of measurements. [The manual](../docs/history.md) has the result. [Raw rows](raw-history.md) have their own entry.

## Decisions

**History is copied from the feed that consoles read.** It is then equal to what they got by construction, and `results/`, which is already synced and
backfilled, is its write-ahead log. So it needs no agreement and no place in the state machines. The price is that the simulator doesn't see it.

**Every console node keeps it.** Two chosen keepers would need placement, handover, and a way to forward questions, all to save 0.6 GB a node for each month of
`anomalies`. With hundreds of console sites or very large results that will be worth doing. A cluster with one console site has it at one site only.

**A file's name is the whole record:** span, version, columns and checksum. Files never change and appear by a rename, so there is no manifest to disagree with them.
After a crash a file that lies within another is deleted, and that is all the recovery. A question holds its files by hard links, so packing and expiry never wait for it.

**The catalog says what should exist.** Versions leave the catalog after a day, so a node with an empty disk could not tell a lost month from a new query, nor a node that
slept through a drop its old files from the new query's. Each version therefore carries its `Lineage`. Leaving the option out of a replacement would have deleted a
month by an oversight, so that is refused.

**The node writes JSON, and DuckDB writes Parquet.** A window's rows are already JSON, so a spool file is a copy. A Parquet writer in the node would parse every row on the
node's heap. DuckDB takes about a second of CPU to start, so it packs every 15 minutes. DuckDB reads JSON's fractions as doubles, so decimals are quoted first.

**A query without a retention writes nothing until it is asked about.** Then the same files serve as a cache. A thousand small queries thus cost nothing.

**One job to a process, one database to a question.** Cancelling and the time limit are a kill, which works whatever DuckDB is doing, and costs the next question a second.
DuckDB's memory limit leaves some things out, so the process also watches its resident size. Opening a database takes 30 ms, and is done after the answer before.
It is locked to one directory, which has only the named queries' files. The parsed statement is checked too, so that no
file can be read by its path. `Relations` is the only place that turns names into rows, and a tenant's question runs on a copy of its own rows. With a filter in a view, the optimiser could try
a cast on another's row, and the error would show it. Filtering every version by the newest tenant column gave one tenant another's old rows, so the `Lineage` notes when that column last changed.

**Files carry their cluster's id.** A cluster that is formed anew knows none of the old queries, so it deleted a surviving `history/` as that of dropped ones. Adopting the files was considered: the backup
would have to promise a month that perhaps no disk has, and every question without a bound would then fail. They are set aside instead.

**A gap fails only the questions that could read it.** Failing all would make one lost minute cost a month. A poisoned row in the view would depend on the order in which the
optimiser applies filters. So the conditions on `window_time` alone are taken from the parsed statement, and run on each second of the gap. It errs towards refusing.

**PostgreSQL's protocol is written here,** as only a small part of it is needed. Parameters become literals, so a prepared statement goes the way of any other. DuckDB's own
`pg_catalog` shows settings and paths, so a script makes a small one.

**A transaction's changes wait in the session** and go as one script at `COMMIT`. Applying each at once would be simpler, but psycopg begins a transaction unasked, and its `ROLLBACK` would then lie.
What a script can't give is refused: a second table, or reading one's own changes. Like inserts are joined, since a script has at most 200 statements.

## Wrong guesses

- Streaming results from the driver, to stop at 8 MiB early. Running out of memory then came back as "Invalid result set". Results are now built whole, under the cap.
- That "up to the newest window" needs no check. A node that was cut off answered with no rows for the last 25 s, which reads as "no anomalies". A bound of 15 s only shortened the silence,
  and the deadline as a bound would fail every dashboard whenever a probe dies. So a question waits for the windows that had ended when it came. That costs up to one window's delay.
- That versions' columns could be joined by name. DuckDB then converts: `BIGINT` to `DOUBLE` rounds, and `TIMESTAMP` to `BIGINT` fails every question. A column is now its name and its type.
- That `::numeric` means the same. DuckDB rounds it to three places, which a JDBC parameter in simple mode showed. The PostgreSQL port respells it; HTTP has DuckDB's meaning.
- That small row groups make a look-up quick. Reading their descriptions took 45 of its 70 ms.

## Figures

[benchmarks/history](../benchmarks/history) generates 30 days of `anomalies`, skewed over 100,000 prefixes. Formats, in DuckDB alone on three cores of a busy machine, medians of six, in ms:

| Rows in a group | Compression, encodings | MB | One prefix | Top 20 rows | Top 20 prefixes |
| --- | --- | --- | --- | --- | --- |
| 32,768 | zstd, version 1 | 669 | 72 | 830 | 880 |
| 122,880 | zstd, version 1 | 660 | 74 | 720 | 610 |
| 122,880 | zstd, version 2 | 558 | 43 | 520 | 560 |
| 65,536 | LZ4, version 2 | 564 | 29 | 430 | 450 |

The last was taken, with Snappy, which more engines read. Files with a `DOUBLE` stay at version 1 for the same reason.

Through a node's line of questions, with 14 minutes of spool, three threads and every answer checked. Nine runs each, on a busy machine of 32 cores: its load was 45 to 60 at first, and about 30 later.
ClickHouse is Debian's 18.16, from 2018, with the rows loaded into a `MergeTree` in the same order; conda-forge had none. It took 23 bytes a row, and our files 11.

| Question | At first, ms | Later | Range | ClickHouse | Target |
| --- | --- | --- | --- | --- | --- |
| One that reads nothing, after the first (1.3 s) | 19 | 15 | 11 to 26 | | |
| The rows of one prefix | 115 | 81 | 61 to 138 | 26 | 100 |
| The busiest prefix, by day | 173 | **124** | 103 to 163 | 24 | 100 |
| The top 20 rows | 1,107 | 844 | 749 to 959 | 547 | 1,000 |
| The top 20 prefixes | 655 | 379 | 333 to 505 | 866 | 1,000 |

In between, whole files lost their filter on time. How much is due to that and how much to the load was not measured.
Two runs at a load of over 90, in which each question also verified 32 MiB, took 139 and 242 ms for one prefix, and 1,091 and 1,749 ms for the top 20 rows.
With 8 MiB, at a load of 70, the five took 12, 72, 123, 850 and 378 ms. What is left over DuckDB alone is probably the spool, which each question parses,
and the fresh database, which reads every file's description again.

With [checks of what is read](read-checks.md), on three cores of an otherwise idle machine, the five took 19, 114, 115, 1,030 and 511 ms. So the targets are narrowly missed.
Of a look-up, the checks take 5 to 10 ms, making the view and binding 13, the spool 8 and the footers 10. `date_trunc` took 45 of the busiest prefix's, in ICU's calendar.
A macro now does it in UTC: 0.6 s for 3.0 over all rows. One macro for each type refused aggregates as arguments, and any macro loses the skipping of files, so conditions keep DuckDB's own.

Two more changes brought the medians to 23, 100, 95, 567 and 451 ms at a load of 65, and the two look-ups to 86 and 77 in a second run on the same files. The first look-up in a new engine takes 180 to 270.

| Tried, in DuckDB alone | Gain |
| --- | --- |
| **`epoch` without ICU.** It was computed for all 52 million rows, before the top 20 were picked. | About 700 ms to 420. With no function at all it is 280. |
| **No threads that read ahead.** There were 128, beside the three that the cap allows. | A look-up from 29 to 35 ms to 21 to 27, and about as much from disk. A whole scan from disk may lose a sixth: 380 to 440 ms for 320 to 400. |
| A smaller buffer for the spool's lines; no progress bar; no log of reads; keeping freed memory in `malloc` | None that the noise let through |
| One scan of all files, with no union | About 10 ms, but only without the spool and the filter on time |

Writing: on a real node with one query of 20 rows a window, history's threads took 0.42 CPU-seconds in 329 s. Packing a day took 1.8 s on one thread. With an engine's start every 15 minutes, estimated at 1.5 s,
that is about 3 ms a second on each console node. Three nodes take 180 to 1,600 ms a second for 400,000 rows ([sizing](../docs/sizing.md)), so it should add 0.6 to 5%. That is arithmetic, not a run under load.

On four real nodes with a cluster retention of a minute: one was down for 90 s, one was killed three times, and one had a full disk for three minutes, while its console got all 272 windows on time. Afterwards each node's
history equalled that console's record. 50 heavy questions and one that ran out of memory, at once, got 50 answers and a 422, and no window was late. That cluster's load was light.

## Next

- `to_char`; PostgreSQL's own type names in `information_schema`; the count of a `DELETE` in a transaction; the notes of a window that has no rows.
- Grafana itself has not been run, and neither conda-forge nor Debian had it at a second look. The statements that its source builds, for its lists and its time macros, were sent through psql.
