# What a row costs in ingest

## The problem

In 0.6, at 4,800 binary batches of 125 rows a second for each trio, ingest took 1,209 ns a row in all three copies. The target is 600. **It takes about 920.**

We profiled one such trio with one query, by `benchmarks/node-cost/profile`. The virtual machine had up to five times as much work as cores, and the same build's figures move by a fifth with that. Each column is one run.

| ns a row | a8312d63, three shards | Six, part filled; filled | Now, twice | The floor, as measured |
| --- | --- | --- | --- | --- |
| The kernel's `send` and `recv` | 207 | 206; 280 | 180; 199 | About 190 |
| Writing and syncing | 170 | 179; 282 | 107; 103 | About 70, the kernel's part |
| Parsing, and the digest | 35 | 36; 38 | 37; 35 | 35 |
| HTTP, and the reply | 160 | 175; 181 | 153; 143 | |
| Index, roster and receipts | 234 | 272; 300 | 196; 186 | |
| Messages to peers | 128 | 155; 224 | 120; 115 | 25, for the cipher |
| Closing and sealing | 73 | 86; 97 | 43; 40 | |
| The rest of a member's passes | 170 | 206; 290 | 96; 93 | |
| **Ingest** | **1,177** | **1,315; 1,692** | **932; 914** | **320** |
| The loops' other work: wakings, overlay, control | 316 | 359; 519 | 195; 188 | |

The second column ran beside the third, on cores of its own. So a row is at three times what the kernel, the cipher and the digest need.

## Shards were the largest cost

We had expected the index. But a trio of this size had filled all its shards, and each has its own round of a sync and four messages in every tick. A node woke 1,400 to 2,550 times a second, and now about 500.

| Option | Outcome |
| --- | --- |
| Start shards later | Placement takes them for the sign of a busy site, and would have sent a region's second replica over an ocean. |
| Run light shards on one loop, with one sync and message for all | Not built. Each has its own log and connection. |
| **Start them as before, and fill them at an eighth of what one loop holds** | Chosen. Spare ones took 4 to 9 ms/s of a node. Markers and the count of an outage leave them asleep. |

The price is headroom: a load that leaps from just below the threshold may grow eightfold before one loop is full, where it was twentyfold. Above the threshold nothing is cheaper.

A member first judged by three times its own load. One starved run showed that probes crowd at a member, which filled the shards for good. The placer now adds up the three.

## Smaller steps

We have each one's share of a profile, and no run of it alone, but for the last.

| Change | Before |
| --- | --- |
| A waiting window sends a marker for each look, and every 10 ms only behind busy parsers. It weighs no lease before one can end, and sorts delays only if half of the sources have one. | About 60 ns a row. Probes that take turns make every window wait. |
| Receipts of sources that declare 0 don't shorten the tick, since those don't hedge blindly. | Ticks were near 16 ms, and may now be 27. A round costs a member about 0.9 ms. The median receipt took 34 and 45 ms, against 29 and 34. |
| No list of a trio's nodes is made for each request. | 19 ns a row |
| The key of marks is set up once. | 1.4% of a light node's loop |
| A repeated head is recognised whatever its mark. | By `benchmarks/node-cost/marks.py`, echoing marks added 13 to 18 µs to a batch, and now 2 to 7. |

## What stands in the way

No method has over 2%. A batch is filed three times, and each time its source's name is decoded, hashed and followed through about eleven cold cache lines. Its bytes are copied into new arrays two or three times at each member.

| Next step, not built | Our estimate, ns a row |
| --- | --- |
| Number a session's sources, and keep their state in arrays | 60 |
| File a copy from its message, and a message from its record | 40 |
| Ticks of 40 ms where all sources declare 0 | 70 |
| Use expired segments again, in place of writing zeros | 20 |

Those would leave about 730. The rest needs fewer requests, as on shared connections, or a block that is filed as one entry.

A light node's profile is flat too, and ingest is about half of its loop. We found nothing there worth a fifth, and did not run the outside checker's `everyday`.

## A pause at 70% of capacity

The target is to be on time 5 s after a trio has stood still for 2 s, with the shipped senders. **We could not show that.** A trio on one core held 259,000 rows a second in small JSON batches, so we ran three at 181,500, with two pauses each.
One was starved of its core throughout, and one was 18 s behind before its first pause. In the third, windows were on time again about 5 s and 8 s after the pauses, and no row was late. Arithmetic clears the backlog in 4.7 s.

That run's node answered 77,000 heads-ups beside 211,000 batches. Once receipts take 100 ms, every source sends two for each window, which is half as many requests again, just when the site is short of CPU. Beyond its capacity the ramp's trio
answered 148,000 beside 203,000, and saved a fifth of its best rate. We suspect that heads-ups are the cause, and have not separated them from the busy machine. The first thing to try is one heads-up for several windows, while the sender is seconds behind.
