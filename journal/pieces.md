# Large batches in pieces

## The problem

Nodes with 384 MiB of heap died of batches near the limit of 30 MiB, and removing three copies one by one had not stopped it. And a 12 MB change to a table never landed at 100 Mbit/s: each try was a whole new
copy, which missed its window too, so five requests wrote 529 MB.

`LimitsTest` would not fail on demand: it passed four times, three of them beside two spinning processes. So we wrote `checks/large-batches/flood.py`, which killed a node in one of two runs. Its heap dump had eight arrays of 28 MiB:

| Holder | Arrays |
| --- | --- |
| The log's two buffers | 2 |
| A message to each peer, and a buffer that was being filled | 3 |
| A record that had been read back | 1 |
| An export's line; a parsed request | 1; 1 |

Arrays of numbers, as in decoded columns, took 92 MiB more. Each holder had a limit, and each limit let one batch of any size through.

## Options

| | Why, or why not |
| --- | --- |
| One budget, with a lease for each copy | Nobody can say when a stage has let go of a batch, and a slow export would stop ingest. A restamp would still be a whole copy. |
| The window waits for an announced stamp or notice | A backlog must hold no live window. |
| Save the rows first, and then a small record that names them | Seals, refills and expiry would have to know of records that need others, and the models with them. |
| **Pieces that are named by their digests, below the protocol** | Chosen. A member holds a record with all its bytes or not at all, as before, so no model changed. |

The first three were weighed on paper only.

## How it works

- A large batch is a head of 2 KiB and a list of pieces. That is all that a copy, a pull, a waiting receipt or a sealed window holds. Whole records of 0.4 are cut as they are read.
- **The receiver asks,** for 2 to 64 pieces at a time, and for fewer once they queue for 25 ms. So one path serves copies, repairs and refills. Pieces leave the session's order, so a member doesn't give up on a source whose pieces are coming.
- **Cuts count from the end.** A new stamp or a notice changes only the front, so the second try finds the other pieces in place, and needs no word about the first. A relay had its stamp in every part, and now has it in its head.
- Notices of small batches point at those batches' own records. A segment stays while another has borrowed from it, which costs little, since the log is in the order of arrival.
- Readers get a batch that is still on disk, with its checksums just checked. A stage decodes one at a time, under the queries' budget. Exports, comparisons and the cutting of long batches each take turns.
- A node outside the trio has no log for pieces, so it sends and fetches plain ranges, and a member takes in one such batch at a time.

The first version let an export that retried hand out a batch unchecked. The test with a flipped bit found it.

## Figures

One run each, on a busy machine. The cap covers all of the loopback, so the upload and both copies share it. Sizes include the zeros ahead of the log.

| | Before | Now |
| --- | --- | --- |
| A table's load of 12 MB at 100 Mbit/s | Never; 529 MB | 4 s; 21 MB |
| A late batch of 12 MB at 100 Mbit/s | 9 s; 38 MB | 4 s; 15 MB |
| The same two at 15 Mbit/s, each at its first request | | 22 s and 24 s |
| The flood: 48 batches of 29 MiB, two queries, three exports, a pause and an empty disk | A node died | All saved, and each on-time one counted once. At most 96 MiB survived a full collection. |

A notice also no longer waits for a tick, or lengthens it. With `benchmarks/arrivals/cost.py`, a late batch's median receipt took 13 ms for 25 rows and 20 ms for 1,000, where it had taken 29. Release 0.4 took 15 and 14 a minute later.

## What is left

- There are four budgets and not one: requests, exports, queries and forwarding. Their worst cases add up to more than 384 MiB, since queries may take half. We have not seen them coincide.
- Batches of up to 256 KiB are still in memory for their whole window.
- A piece that rots in the moment between its check and its decoding fails that export, or that stage's task.
- A table's request gives up after 20 s. Its retry has other numbers in a few columns, so it should find most of its pieces, but that was not run.
- A forwarded batch crosses to its trio again at each try.

## The rules, as built

A batch of over 256 KiB lies in the log as *pieces* of 64 KiB. A peer fetches those that it lacks, as fast as its disk and the link allow, while other batches pass. The request and its source's window wait meanwhile.
Rows that the trio stamps, and a table's changes, may miss their window in that time. Their next try shares the pieces, and so takes no longer than a small batch.

A large batch is whole in memory only to be parsed or decoded. Requests and exports take turns at that, and a query counts it against its memory.
