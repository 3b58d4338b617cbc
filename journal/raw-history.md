# Raw rows in history

**The problem.** After an incident the first question is about rows that no query had summed. The log has them, at 15 to 18 bytes each on three disks, for a day, and only as batches.
The targets were 8 bytes a copy, and a tenth of the main job's CPU. [History](history.md) has the parts that results share, and [the manual](../docs/history.md) the result.

## Writing

**The node writes the Parquet itself.** For results DuckDB does, but at 400,000 rows a second a tenth of the main job is 280 ns a row, for all copies together.
These are four million [generated measurements](../benchmarks/history/Measurements.java) of 66 probes, on one thread of a busy machine. DuckDB's times start from a table that is already loaded.

| Writer | ns a row | Bytes a row |
| --- | --- | --- |
| DuckDB, in the order of arrival | 330 | 10.9 |
| DuckDB, each group sorted by target | 970 | 9.1 |
| Ours from the batches, each group sorted by target | 150 to 190 | 7.8 |
| The same, gathering addresses in a loop of their own, and looking texts up before the sort | 140 to 160 | 7.8 |

The rows hold about 5.5 bytes of entropy, half of it in the target. Sorted, a target's text shares most of its predecessor's, and takes 2.2 to 2.8 bytes. The time and the source then cost 2.8, where they would have cost about 1.3.
An address in two columns, network and host, would need no sort, but other engines would have to join them, and binary would have to be formatted in SQL. Neither was built.
Parquet's own library writes the descriptions, and zstd compresses. Only the encodings are ours, since they work on whole columns that the batches already are.

A row passes through some 150 bytes of memory and 200 instructions, so the floor is near 40 ns. The profile is flat: a quarter is the sort and its cache misses, and a quarter the addresses' text.

**Two members write, each from its own log.** One writer and a copy would cost less CPU, but needs a leader, and a handover when it dies. Three would cost half as much again. The third member
writes a block only if a keeper doesn't confirm that it has it, so there are two copies before any log lets go. No agreement is needed: files are spans of *arrival* windows, which are sealed,
and a late row changes no file. The log is the write-ahead log, so the open file is never synced, and a question copies it.

**A full disk releases the log.** Holding it would fill the disk and stop live windows. The rows are then lost after the cluster's retention time if no member has room, with a warning throughout, and the gap is named.

**A stream without a retention costs nothing** until it is asked about: no thread, buffer or native library. The same files are then a cache of the log.

## Asking

**The statement is divided on DuckDB's parsed tree.** Each place that reads a stream becomes a part. DuckDB can export an aggregate's state and combine states, so no aggregate is reimplemented.
Parts travel as DuckDB's own files: through Parquet a 128-bit sum came back as a double. A rewriting counts only if it binds and gives the same types, and otherwise plainer rows are sent.

**A site first seals the present,** so a row with a receipt is in the next answer. That is why no question takes under about a second.

## Wrong guesses

- That a rewriting which binds is right. A `WHERE` that was left behind in a subquery found its column in the outer `SELECT`, and gave 3,615 for 140,384. Names that the part lacks now rule it out.
  [Random questions](../benchmarks/history/Divisions.java) then found one more: in `HAVING`, DuckDB may take a name for an alias although it is a column.
- That right answers show that sums run at the sites. At first every such rewriting failed, and the fallback hid it. `DividerTest` looks at the parts.
- That a site which seals nothing can answer about earlier times. It can give receipts for late rows meanwhile, and 406 such rows were missing. It now looks for notices that are not sealed.
- That one chunk at a time would do for a part. 30 MB over 80 ms took 23 to 33 s, and one late chunk lost all. Nor did rounds of eight. The overlay triples a sender's allowance only after a second that used it up,
  and the pause between rounds left some unused. A sliding window of about a second's chunks, together with compressing them, which halves this part, took `large-part.py` from 18 to 25 s (the first, 45) to 7 to 11 s (20), on three busy cores. Refills use it too, where they fetched one chunk at a time.
- That a node may check every file as it starts. A month of raw rows is terabytes. But a check at first use and weekly was too little: a bit that was flipped in between
  gave a wrong value, since DuckDB checks nothing. See [read-checks](read-checks.md).
- That a log which has no room could be held to its seals less the retention time. Full disks stop the seals, so it would never have expired.

## Figures

All are from a machine of 32 cores with a load of 30 to 55 from other work.

| Cluster | History's threads, cores | The rest | Share | Bytes a row |
| --- | --- | --- | --- | --- |
| 15 nodes, 33,000 rows a second, as light as Lanternet's | 0.032 | 0.74 | 4.3%; 5.7% of the rest without the compilers | 7.3 to 7.6 |
| [One trio](../benchmarks/history/heavy.yaml), 400,000 rows a second in JSON batches of 25 | 0.137 | 1.10 | **12%** | 7.4 |

Each is one run. Writing starts no process. Its share of compiling and collecting is not counted. Larger or binary batches make the main job cheaper, and the writer hardly, so the share is then higher.
The next step for that is one writer, with the second keeper fetching over the site's TCP connections.

[Questions](../benchmarks/history/RawSpeed.java) at one trio, on three threads, with every answer compared. Medians of three, in seconds, without the wait for the seal. ClickHouse is Debian's 18.16, with plain `String` columns, at 19 bytes a row.
Loading the whole hour outran its merges, so it has five minutes.

| Rows | Question | Braid | DuckDB alone | ClickHouse |
| --- | --- | --- | --- | --- |
| An hour: 1,440 million | Sums by source | 8.7; the first took 10.6 | 7.7 | |
| | The 20 targets with most loss | 26.6 | 26.2 | |
| Five minutes: 120 million | Sums by source | 1.0; the first took 2.7 | 0.7 | 1.7 |
| | The 20 targets with most loss | 2.8 | 2.2 | 0.7 |

At the heavy trio, [50 heavy questions and one that ran out of memory](../benchmarks/history/crowd.py) got 30 answers, twenty 429s and a 422. The worst window took 588 ms, and 596 ms in a run with no questions.
With no retention, a first question there copied 108 s of the log in 21 s, and the worst window took **1,779 ms**, probably since old pages of the index are read on the loop. With rests between reads it took 20 s, and the worst window 471 ms; one run each.

[Six nodes under faults](../benchmarks/history/faults.py), with logs that keep a minute: in two runs of ten minutes there were 6 kills, 5 power cuts as files were being finished,
16 lost disks, each with a kill as soon as its first file was back, and 5 nearly full disks. All 549 answers about raw rows equalled the receipts, and all 529 about results a console's record. Nodes without room refused 19.
Answers also stayed whole through `nodes replace`, and through adding a trio and retiring it, after the logs had expired.
PyArrow 25 and Polars 1.44 read a node's 50 million raw rows with the same sums as DuckDB. Spark and Trino were not tried. Files have since gained [checksums](read-checks.md), and only DuckDB has read those.

### With checks of reads, and sliding downloads

- The hour took 13.2, 9.1 and 10.0 s by source, against 7.6 to 8.1 for DuckDB alone. The targets took 34, 47 and 53 s against 29, 81 and 47, while other work came and went.
- The crowd got 40 answers, ten 429s and a 422 on an idle machine, where the worst window took 276 ms. On a busy one it took 472 ms in one run, and **5.5 s** in the run before, whose logs were not kept.
- The writer added 13 to 14% at that trio. One writer and a copy over the overlay would save little, at an estimated 90 ns a row for the packets against 130 for writing.
  [The whole job](../benchmarks/history/share) on 60 nodes took 4.25 cores before its stream got a retention, 5.67 in the half minute after, and 4.01 later. The lab lagged in that one run, and called it invalid.
- A part of 100 MB after compression crosses 80 ms in 21 s, the question included, with six nodes on three cores. Over [cables of 4 Mbit/s](../benchmarks/history/narrow.yaml), a question that sent about 1 MB from each of four sites took 38 s, and the worst live window 342 ms. Catch-up speeds up only slowly on a narrow link.
- [A month of one light site's files](../benchmarks/history/RawMonth.java), 2,170 with 17 billion rows, ran out of 512 MiB. Parts now cache no footers, and the log of reads is no longer held on the heap. The search for late rows then takes 4.5 s, and one for a source 15 s. Counting all rows passes the 60 s.

### Three more crowds

| The heavy trio and the lab had | Nodes' cores before any question | History's share of the rest | Worst window |
| --- | --- | --- | --- |
| Three cores | 1.21 | 13% | 1.4 s, and 0.24 before the questions. 14 answers, and 37 times 429. |
| Three cores, beside two busy loops | 0.94 | 9% | The trio lacked CPU before any was asked, and fell over 15 s behind. Questions got 503 for unsealed windows. |
| Eight cores, shared at a load of 45 | 1.21 | 11% | **13.9 s.** It was as far behind in the first window measured, 8 s after the questions came, so the run doesn't show which came first. |

So starving this trio is enough to make it late, which may explain the 5.5 s, but doesn't prove it. Niceness doesn't wholly shield it either.

### A full disk at the node that is asked

It has nowhere to gather the parts. Memory or the temporary directory would only move the shortage, and the reserve is for live windows. So it refers the whole question to another console node, by the same kind of order
as a part, and fetches the answer, which has 8 MiB at most. The parts are then made twice, and progress stands still, but only for a question that really didn't fit.

## Next

- **`SCHED_IDLE` for the engines.** The kernel would then take their cores for free ones. They would also get a fifth of their present share of a full machine.
- **Sums through joins and `WITH`.** They run at the sites only in the `SELECT` whose `FROM` is just the stream. A small table could be sent along with the part.
- **Without a retention, a question about yesterday copies the log up to the present,** to find the late rows. The log's mentions could say which windows have any.
