# What it costs to file a batch

## The problem

At 20,000 small batches a second, a member spent most of its time waiting for memory. Each batch left five objects that lived for seconds, which the collector traced and copied, and filing one followed a chain of maps and lists.
A bare program that parses, copies once and syncs takes 11 to 13 µs for a batch of 25 on a shared stream, and 25 to 33 by HTTP. A third copy adds 5 to 12. So the roofline is about 1 to 1.5 million rows per CPU-second on shared connections,
and 550,000 to 830,000 by HTTP, with no query.

## What was tried

One trio on three cores of a busy machine, at 700,000 rows a second on shared connections, with no churn. Each line is one run, with a figure for each step of 12 s. Other work moves these by a tenth or more.

| | Rows per CPU-second | The collector, % of a core |
| --- | --- | --- |
| Before | 529,000; 459,000 | 2 to 3 |
| Entries in arrays, each source's records chained by place, and the newest bytes in chunks that are used again | 634,000; 623,000. Another run: 559,000 | Under 0.5 |
| The same, with the JVM's default limits on inlining | 615,000; 698,000 | |

The last is not shipped. It may gain a tenth, and triples the compiler's work at a start.

Two more changes are shipped whose own gains we have not measured. A peer's block is filed 16 copies at a time, after touching their slots and sources, so that those waits overlap; they were 5% of a node.
And a window that is not in memory is read in stretches on all cores, where 180 MB had taken 23 round trips in a row.

With all of them, and the longer ticks of the same release, `lab cost --cpus` on three cores gave these in one run of three steps each. None was saturated, and every compared answer was right.

| | Rows per CPU-second | At rows a second | Target |
| --- | --- | --- | --- |
| `json25` | 438,000. Release 0.4: 270,000 | 900,000; 600,000 | 500,000 |
| `shared25` | 670,000 | 1.5 million | 1 million |
| `binary`. We stopped this run before its answers were compared. | 4.3 million; 3.5 million | 7 million; 4.5 million | 4 million |
| `binary`, before the arrays, with churn | 2.2 to 2.5 million | 2.5 million | 4 million |

## Where the rest goes

In % of a node on shared connections, with the arrays: filing peers' batches 12 and its own 11, parsing 11, operators 11, receipts 8, clients' sockets 8, closing 5, syncs 5, gathering 4. No method has over 4, and that one reads the clock.
By HTTP, the kernel takes 17 to send the receipts. With binary batches the operators take 37 and the syncs 10, of which 3 are the zeros ahead of the log; filing is 4.

So the next large step is not in these structures. A peer would have to store a block as one record, and the roster and the seal work on blocks, which hedges and merges [make hard](ticks.md).
Smaller ones: one reading of the clock for each block, and a source's state in one object.
