# Long windows, and starts in raw history

**The problem.** Windows ended at an hour, since a replica kept every second and a new one replayed them all. A query could start only within the log. So a day's baseline or a monthly report could not be a query.

## Where the panes live

| Option | Verdict |
| --- | --- |
| In the replicas, with checkpoints | It works for any input, but a sum over sites can't be taken apart. A month's window would then wait for every lost site, and could have no regional feed. |
| In Parquet, summed by DuckDB at a restart | A second implementation of every aggregate, which must agree to the bit. It needs raw history, and reads a month at each restart. |
| **As a [table](one-table.md)** | Chosen. Where a site stage makes the partial sums, each trio keeps its own, as it does its share of a `LATEST`. Other panes get a baseline. |

That needed no new protocol. Seeding, copying from a mate, holding the log, splits, suspensions and mends all worked in the first simulated run. It also means that checkpointed tables stay: loss by customer over a month is a sum over a join.

The one difference is that **a sum can't take a change twice,** and baselines had relied on that in three places. The checkpoints of one baseline could be of different windows; for panes they must be of one.
A table that every slice has whole was seeded once for each slice. And one share served any lateness; panes are summed from the delayed log, and the lateness is in their id.

Panes pass only to the next version of their own query. Sharing them, as a `LATEST` is shared, would make a new query's first month depend on who else ran, and `braid run` could not agree with it.
The exception is [panes that fill a `LATEST`](bugs/latest-of-a-long-window-differs.md), which depends on that anyway.
A long aggregate also shares no calls and takes no filters from the query around it, so that editing the rest keeps the id. A replacement that would lose a month's sums is refused, where a short window would only say `partial`.

The price is that all three members run the site stage once more for their shares, and rewrite those each minute.

## The old end

A window that slides by the second can't be exact without each second's sums. Reading the old end from history would double the input, need a retention, and not work for `MAX`.
I first meant to refuse such windows, but "this second against the last day" is the commonest wish. So the start is rounded down to a pane, and `window_start` says so. The new end is always exact.

There is one size of pane for a window, and no ladder of seconds, minutes and hours. The growing pane takes each second as it comes, so finer ones would never be read.

[One region's stage](../benchmarks/long-windows/PaneSpeed.java), with a count, a sum and a maximum for 10,000 prefixes. CPU time of one run on a busy machine:

| Slide | Size | MiB | Dearest window, ms | Snapshot and restore, ms |
| --- | --- | --- | --- | --- |
| A second | A minute, as before | 5.6 | 21, while cold | 56 |
| A second | Ten minutes, as before | 50 | 48 | 469 |
| An hour | A day | 3.5 | 5 | 33 |
| A minute | A day | 125 | 116 | 1,708 |
| A day | 31 days | 4.1 | 4 | 37 |
| An hour | 31 days | 65 | 61 | 975 |
| 31 days | 31 days | 1.5 | 1 | 4 |

The dearest window is the one in which a pane leaves, since maxima are then merged again, at 8 ns a stored row.

## Replaying raw history

A read that the log has let go is answered from the member's own files, so site stages and compactions needed no change. The node decodes them itself: it wrote them, and DuckDB runs only in other processes.

My first design fixed a window in the catalog before which all members read Parquet. But the log must then be held from there for hours, and one at its size limit would stop live windows.
So members may differ in where they read a window, and both ways must give the same frame. Rows do. `missing_sources` didn't, and under a lateness it depends on empty batches, which files lack.
The footer now has the gaps of the sources that were given up on, and the stretches that late batches filled. A column that was added later had values in the log and none in the files: on real nodes its sums were all 0, and two members that differed would stop the query.
Refusing a start from before the column would not do, since a site that is cut off writes such files for as long as it hasn't heard. So files keep each row's other fields as JSON, and a member writes no batch that has a column it doesn't know.

Results expired by their numbers, so a replay would have overtaken its own readers and its archive. Windows from before a query's creation now age from that moment.
A drop ends a replay where it is, and not at the present.

**Speed.** One light query at one trio replayed 193 and 183 windows a second. The work is microseconds, but a window takes two hand-offs at its site, and a busy loop rests 3 ms after each pass.
It no longer rests while background work is coming back, which gave 805 and 852: a month in under an hour. Across an ocean, 64 windows in flight would allow about 200 a second; that was not run.

## On real processes

[Six nodes](../checks/campaigns/long-windows.py) on three cores ran five queries through a split, the death of both replicas, a lost disk and a power loss, after the log had expired. Then they replayed all five from Parquet, through another power loss.
Two runs came to the end, with three hours of history and with one that had late rows. Every window equalled its replay, and each that was exported equalled `braid run`.
Three others stopped short, since cold nodes on full cores paused queries for too long. `braid run` gave 70 days of a 31-day window in 27 s, all right.

## Wrong guesses

- That a restored pane has each key once. The growing one is saved in pieces, and a key was given back twice. Random plans with panes of two seconds found it.
- That any node can say how far a query has come. Only the placer hears that, so the list of queries showed 0% throughout. It is in `status` now.
- That late rows could be compared with a table's start as they arrive. While they pass a stage the window is their own, so those from before a baseline were dropped, in 1 simulated seed of 50.

## Shares in bounded parts

A share was eight parts, however large. Each was read, merged and sent outside any budget, so a table that gained 10 MB a second killed nodes of 384 MiB seven times in two minutes.
Metering those steps would only have stopped the compaction, and with it the log's expiry. Now a range of keys is halved while its rows weigh over 4 MiB, and halves that fit together again are joined.
That depends on the rows alone, so members with different checkpoints still send the same bytes. The same run then had no death.

## Next

- A replay takes each second through every stage, though a month's `TUMBLE` gives rows in one of them. Trios could sum the panes alone, and the empty windows be skipped.
- A replica with no twin fetches every trio's whole share, and keeps only its slice's keys.
- A table with a primary key has no past beyond the log, so a query that reads one can't start in history.
