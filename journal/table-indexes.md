# Tables that cost only their changes

## The problem

`loss-by-origin.sql` keeps every peer's routes, works out each prefix's origin from them, and looks measured prefixes up in that. One real routing
table from two peers stopped it at the limit of 128 MiB. Made `protected`, it took 280 ms a window with no changes, since both aggregates and the join's index
were built afresh each second. A split gave every slice the whole table, and `status` said nothing. Only a join on exactly a table's key looked into it in place.

## Options

| Option | Verdict |
| --- | --- |
| Pass insertions and retractions through the operators | Not built. `ARG_MAX`, `MIN` and rankings can't subtract, so each would need every value kept beside it, and every operator a second way of working. |
| Compute a prefix's origin when it is looked up | Not built. It needs the least memory, but 120,000 measured prefixes would send 480,000 routes through two aggregates in every window, after the last input. |
| **Run the ordinary operators again on the groups that changed** | Chosen |

The operators between a table and its reader keep some columns apart: here `prefix`. Rows that agree on those are a group, whose output depends on nothing else.
An index on the table notes which groups changed. Their old output is taken out of a second table, and their rows go through the usual operators, 8,000 at a time.
No aggregate needed new code, and snapshots have the same format, since a derived table is rebuilt from its source. If no column survives, as in a count of all routes, the chain is cut at the
last grouping on the way, and one group is the whole: any change then costs what every window used to. The same indexes serve joins on any columns, such as rules by prefix or by region.

I first let a join look through a filter into an index on other columns than the key. A filter that keeps one rule of 30,000 would then pair every row with them all before dropping them, and pass
the limit on pairs. So a filter is applied at look-up only if the key is unique, and is otherwise a derived table.

**Rows are packed** as keys already were, into the bits that have been seen to vary, with texts in dictionaries. A route takes 16 or 24 bytes in place of 56 and two strings. Times get 42 bits at once, or each carry would repack the table.
The fixed limit became 1 GiB before packing, as the time no longer grows with the size.

**Division by address.** A slice has a range of the hash of address blocks: IPv4 /16s and IPv6 /32s. A prefix that is shorter goes to every slice, which is about 1 in 100, and counts once when snapshots are merged.
Plain ranges of addresses were not built, since routes and measurements both crowd into a few. Only joins with a table are divided so. The look-back of `anomalies` is small, and all the /48s of one network would land in one slice.

The first version divided nothing, and gave right answers: the planner passed over inputs that come from every region. Only the memory figure showed it. A test now asserts that too.

## What it gained

`TableSpeed`: one stage with a million prefixes from each of 4 peers, a fifth IPv6, and 80,000 measurements a window. Medians of seven windows, in ms of one thread on a busy machine. Every window equalled plain maps.

| Changes in a window | 38dce010, limits lifted | Now, two runs | 2 slices | 4 slices |
| --- | --- | --- | --- | --- |
| None, and no measurements | 556 | 0.0, 0.0 | 0.0 | 0.0 |
| None | 650 | 9.4, 6.1 | 5.6 | 3.1 |
| 500 | 754 | 8.7, 6.8 | 5.8 | 3.4 |
| 20,000 | 704 | 36, 28 | 19 | 10 |
| 300,000 | 883 | 278, 220 | 114 | 67 |
| MiB in the largest slice | 609 | 270 | 134 | 78 |

A change costs 0.7 to 0.9 µs. It waits for memory about twelve times: the key, the old row, two indexes and their links, and the prefix's other routes. Sorting changes by address would not help, as rows are numbered by arrival.
That work is done while the window is still open, because a table's changes come a second early. Four slices hold 29% each, and not 25, since hash tables grow by doubling.

`benchmarks/full-table/run.py`, three real nodes with default settings: the table loaded at 100,000 routes a second, then three bursts of 300,000 changes in one second. The worst window took 0.11 s during the
load and 0.03 s in the bursts, and all 99 were right. Each replica held 228 MB. On six nodes with two slices they held 112 and 116 MB, the worst window took 0.14 s, and again all were right.

With shares in bounded parts, the worst window of the bursts took 0.07 and 0.04 s in two runs, and 0.43 s with two slices on four nodes. A window with no change took 2 ms, its 2,000 look-ups included.

The price: snapshots are no longer sorted, and take 37 MiB in place of 27. Sorting needed a second copy of the table, unpacked.
