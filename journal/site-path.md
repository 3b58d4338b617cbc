# A short path for ingest inside a site

## The problem

A batch reached a peer's log through the overlay. Every 1,452 bytes were built into a datagram, sealed, tracked, opened, joined and
acknowledged, under the session's own acknowledgements. That suits an ocean and is wasted on a rack.

One trio on a shared four-core slice of a virtual machine, profiled with async-profiler. Shares of all three nodes' CPU:

| | Binary, 1,000 rows a batch, 1.6 million rows/s | JSON, 25 rows, 200,000 rows/s |
| --- | --- | --- |
| The overlay, both ends, with encryption and system calls | 23% | 16% |
| Filling the log with zeros ahead | 12% | under 2% |
| Writing and syncing the log | 13% | 16% |
| HTTP | 9% | 24% |
| Parsing and checking | 2% | 5% |
| The engine, both replicas | 18% | 4% |

## The roofline

A binary row is about 13 bytes. It crosses a socket three times, is hashed once, encrypted and decrypted twice, and written three times. At
some gigabytes a second for each, that is about 60 ns. Two replicas of `anomalies` need 160 to 220 ns ([cost](cost.md)). So the roof is about
4 million rows per CPU-second, before any sync or request, and the target of 5 million needs a faster engine. A small JSON batch pays for a read and a write of its socket, about 20 µs on a virtual
machine, which alone caps batches of 25 at about 1.2 million rows per CPU-second. The table says that no transport can give more than a fifth.

## The options

Both were built under one interface, with one record for each pass of the loop, sealed once. `experiments/site-transport` has the loser.

- **TCP.** The kernel cuts, paces and repairs.
- **Batched datagrams.** A record is cut into equal pieces that cross the kernel as one run. One acknowledgement a pass lists the gaps.

Nine trios of one-core cloud machines, 400,000 binary rows/s each, 1,500-byte packets. The machines' network runs through a tunnel that uses
the same core. Each option ran on three trios, and then on three others. The loss hit the receipts to the probes too.

| | Overlay | Batched datagrams | TCP |
| --- | --- | --- | --- |
| The JVM, % of a core, in each trio | 23, 22, 30, 33, 29, 30 | 20, 21, 21, 21, 18, 25 | 25, 22, 26, 19, 19, 21 |
| The whole machine | 62, 64, 62, 63, 67, 69 | 44, 51, 48, 56, 63, 60 | 60, 55, 65, 53, 46, 51 |
| Worst window under 2% loss, ms | 384 to 699 | 346 to 613 | 331 to 492 |
| Worst window with a member frozen for 6 s, ms | 551 to 1,720 | 459 to 1,620 | 347 to 2,727 |

**The first round misled us.** It showed batched datagrams ten points ahead of TCP in every trio, and we were about to switch. The second
round moved each option to other machines, and the advantage stayed with the machines. On the same machines, batched datagrams and TCP are
within two points, and each saves the JVM about a fifth against the overlay. Neither loss nor the frozen member separates them.

We chose TCP. To ship, the datagrams would need congestion control and authenticated acknowledgements, which is a second overlay.

## When a connection stalls

TCP takes 200 ms to repair a lost tail, and can't detour. So a message is kept until it is acknowledged, and goes by the overlay if the
connection ends. The receiver remembers how many each ended connection delivered, so none comes twice.

The first version ended a connection after 200 ms with no acknowledgement. Cold JVMs then broke 11 connections at one node in 20 s: a busy
peer looked like a bad path, and was sent everything twice by the costlier way. Now the sender says by the overlay what it is owed. If that
arrives and the data doesn't, the path is at fault. A busy or frozen peer reads both together.

That left a busy *sender*. Near capacity, two runs ended a sound connection. The notice counted the messages that had been given to Netty, which keeps what a full socket won't take. A sender that then spent 20 ms
on something else didn't refill the socket, so the receiver saw the notice and no data. `BusySiteMateTest` makes that happen on real sockets, and 40 MB went again by the overlay. The simulator couldn't, as its sockets take everything.
A notice now counts the bytes that the kernel has taken, and any byte that arrives is progress, where a whole record of 256 KiB had to.

## Why not TLS

`SecureConnection` and `RecordCipher` are 220 lines that do what TLS does, so we set out to replace them. `experiments/site-tls` gives the CPU for both ends, with no socket. These are the ranges of three runs on a busy machine.
The libraries got AES-128, and ours is AES-256.

| | A process's first connection, ms | 200 bytes, µs | 4 KiB | 256 KiB | Proves the cluster's secret |
| --- | --- | --- | --- | --- | --- |
| **Ours (kept)** | 41 to 48 | 0.9 to 1.1 | 1.3 to 1.8 | 38 to 70 | Yes |
| The JDK's, set up by Netty | 850 to 964 | 1.8 to 2.2 | 3.0 to 3.8 | 117 to 126 | No: it needs certificates |
| BoringSSL, through Netty | 632 to 982 | 1.5 to 2.0 | 2.3 to 3.0 | 62 to 105 | No, likewise |
| Bouncy Castle, TLS 1.2 with a pre-shared key | 178 to 281 | 1.4 to 1.5 | 2.9 to 3.0 | 153 to 166 | Yes |

TLS cuts a block into records of 16 KiB. We expected that to decide, and it doesn't: it comes to an estimated 7 to 11 ns more for a binary row of about 440, and to nothing for small batches.
The start does. The first two take most of a second on the loop of a node that has just restarted, with clients waiting. The ahead-of-time cache would save some of that, which we didn't measure.
They would also need certificates made from the secret, which the JDK can't write, or a proof of the secret inside the session, which is the handshake that we have. Bouncy Castle fits, but is three times as dear for a block, and adds 9 MB of jars to save 100 lines.
The overlay seals its datagrams the same way, so the cipher code would stay in any case. What we do without is forward secrecy: whoever learns a secret can read traffic that was recorded under it.

## The log's zeros stay

We guessed that `fallocate` or direct I/O would save the 12%. CPU for one write and sync, in µs, from a small C program, one run:

| Bytes | Zeros ahead | Append | `fallocate` | `fallocate`, direct |
| --- | --- | --- | --- | --- |
| 8 KiB | 106 | 196 | 188 | 143 |
| 32 KiB | 94 | 190 | 149 | 109 |
| 128 KiB | 175 | 177 | 164 | 119 |

Most of the 12% is probably the first touch of each page, which would only move to the real write.

## Pipelining

A connection served one request at a time, so a second's four batches needed four connections or four round trips. Batches on one
connection are now saved side by side, and receipts that are ready together leave in one packet. The lab doesn't pipeline, so no figure here includes it.

## What it gave

`braid lab cost` on eight-core cloud machines, which are slower than the one in [cost](cost.md). Each pair ran on one machine. Thousands of rows per
CPU-second at the last step that held, with that step's millions of rows a second. Changes to the engine and the log are in the new figures too.

| | Release 0.2 | Now | Target |
| --- | --- | --- | --- |
| JSON, 25 rows | 320 at 0.89; 241 at 0.68; 241 at 0.68 | 246 at 0.68; 278 at 0.89; 273 at 0.89 | 600 |
| JSON, 1,000 rows | 1,156 at 4.6; 1,032 at 4.6 | 1,078 at 4.6; 1,013 at 4.6, and 858 at 3.6 in a later run | 2,500 |
| Binary | 1,235 at 4.1; 1,162 at 4.1; 1,426 at 5.3 | 1,568, 1,533 and 1,680, all at 6.9 | 5,000 |

Binary gained about a quarter, of which about a seventh shows at equal load. JSON gained nothing that these runs can show, and all three targets are
missed. Small batches are bound by their sockets and syncs. A node also still has one thread for all its sockets.

Lightly loaded nodes got dearer. The outside checker's `healthy` has 45 nodes at 100,000 rows/s. On eight cores, release 0.2 used 2.4 and 2.9 cores, and this code
3.3, 3.4 and 4.4. The machine that gave 2.4 gave 3.3, and the one that gave 2.9 gave 4.4. Most of that came from [the training of the ahead-of-time cache](idle-cost.md),
and not from TCP. The new figures in the table above may have had that poorer cache too.
