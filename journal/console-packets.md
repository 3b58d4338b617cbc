# A console node's packets

## The problem

[On 390 one-core machines](where-the-time-goes.md), consoles and their results took 18 points of a console node's core before any load, and those nodes filled first. We did not know how that divided between the overlay and HTTP.

## The count

The overlay's part is from the simulator: 90 nodes, 12 console sites, 50 queries and few rows, with a label on each datagram. It is the mean of the 36 console nodes, over 10 s.

| Datagrams a second | Out | In |
| --- | --- | --- |
| Results and other small frames, inside the region and site | 49 | 42 |
| Small frames from other regions, and their copies on detours | 5 | 25 |
| Bare acknowledgements | 23 | 15 |
| Cursors | 14 | 8 |
| Pledges, beats, reports and probes | 7 | 8 |
| Relayed | 11 | 11 |
| **In all** | **109** | **109** |
| A node with no consoles | 77 | 77 |

So all of 50 queries' results, in two copies and with the witness's pledges, cost a console node about 65 packets a second more than any other. They already share packets, and a pass's datagrams already leave in one system call.
We had expected to find the waste here, and there is little.

The consoles' part was counted on 27 one-core machines, with 133 consoles a node that each read three queries on three connections: **2,500 packets a second,** from 1,241 writes for 400 windows. Two writes in three were statuses, and each write is acknowledged.

## What changed

The shipped page reads all its queries on one connection, and the lab didn't. That would not have helped: the node wrote for each query apart, even on one connection.
Now what a connection's queries have to say in one pass of the loop leaves in one write, and takes along the statuses that the next tick would send. The lab reads that way with `consoles: {shared: true}`.

| A node with 133 consoles, and a light trio | TCP segments a second, both ways | Its CPU, ms/s |
| --- | --- | --- |
| A connection for each query | 2,940 and 2,999 | 107 and 103 |
| **One for each console** | **1,692 and 1,726** | 92 and 102 |

Those are real processes with packets of 1,500 bytes, in turn, on a busy machine. It has no tunnel, so a packet is cheap there, and only the counts can be trusted. We did not run the old nodes with shared connections.

Programs that open a connection for each query get the same events as before, at the same cost.

## Not built

| Idea | Gain, by arithmetic | Why not |
| --- | --- | --- |
| One status between two windows, in place of two | A third of a lone query's writes | Gaps of 750 ms. A node that stands still for half a second would then break the promise of a status each second, and a test holds that. |
| A timer for each query, exactly 500 ms after its last write | 15% of them | 75 more wakings a second |
| gzip, with each window compressed once for all | One packet in nine on a shared connection | Most windows fit in one packet as they are. |
| Halves of large frames inside a region | 650 of a busy trio's 13,000 packets a second, and half of a region stage's input | The slower twin would set the pace, and a host withholds 40 to 80% of some machine every minute or so. The race is what hides that. |
