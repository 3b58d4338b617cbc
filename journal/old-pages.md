# Old pages, and what a slow disk or a client can make grow

A tester kept one-core trios 15 to 55% busy, and stopped them with ordinary requests. Three of the finds had one cause, and two had another.

## Old pages are read off the loop

A member finds its records by *page*, eight windows of the index. At 8,000 batches a second, reading one takes about 0.1 s. That was done on the loop, and three were kept.
A batch of 120 s touches 15, and is looked up about ten times at each member, so each look read all 15 again. Exports and catching up read each page once, but with no pause.

| Option | Why not, or why |
| --- | --- |
| Keep more pages | A page of 128,000 entries takes 15 MB, and the longest batch has 38. |
| Give every page an outline as it ages | Every member would pay for that every 8 s, for a rare request, and a restart would lose them. |
| Index each source's records on disk | It is the right structure for rivals, but changes the stored format, and does nothing for exports. |
| Make every lookup asynchronous | Disputes, receipts and seals ask in the middle of a decision. Each would gain states in which a batch could be lost or doubled. |
| **Bring the pages first, and leave the lookups alone** | Chosen. Only it was built. |

`OldPages` reads a page on a worker, and adds what was appended meanwhile. A source's batch, a peer's copy, a comparison, an export, a sealed window and the idempotency keys each wait for that.
A copy that waits lets the others pass, and is then asked for again, as a large one is.

A lookup that still finds no page reads it on the loop, as before. So an answer never depends on what is in memory, and a caller that forgets to wait costs only time. `braid_ingest_loop_read_entries_total` counts that, and
`OldPagesTest` holds it at zero. A damaged index is still mended on the loop.

At first only requests and copies waited. On real processes no window was late, but a member still stood still for 1.3 s. In the virtual world with slow reads, a seal named the long batch before a peer had its pages, and the peer fetched it.
So fetched records wait too. Reads for saving take turns with protected queries. At the priority of ingest, 15 in a row would keep a one-core node's live windows waiting.

A long batch needs the outlines of all its pages at once, and they didn't fit: 8 bytes a key and 150 a source made 1.6 MB a page, or 15 pages in their 24 MB. They now hold salted hashes, 4 and 8 bytes, or 0.55 MB.
A false "perhaps" costs one read. The first draft didn't salt the keys' hashes, so one long batch in 30,000 would have been refused by every member for good.
A long batch that overlaps its own source in every page would still have needed them all whole. So an outline also keeps what overlaps the last 64 such batches, and one beyond those gets 429.

**Costs.** An old batch's receipt waits for the reads at its member, and then for those at a peer. A hint to the peers could overlap the two, but needs a new message. Reading is not quicker, and an outline adds to it.

**Still on the loop,** and growing with a window or a page:

- A late batch's receipt reads the seal of each of its windows, 128 kB at 8,000 batches a second.
- An export and a comparison go through a page's entries, and a window's read decodes its batches.
- A page that took late records while it was in memory is made an outline when it leaves.
- A notice that reaches a member before its late batch reads that batch's first page.

## Catching up gives way

A protected query's old windows ran at the priority of its live ones, though the manual put them a class lower. On a link, the oldest window went first, so a backlog that somebody waited for went before every live frame.

Work on a window that is over 10 s old now runs with the unprotected queries. Such a frame goes after the live ones of its own priority. In the virtual world, a backlog of 22 MB on a link of 8 Mbit/s made the worst live frame take 26.2 s, and now 0.9 s.

The sender goes by its clock. A flag in the subscription would be exact, but changes the protocol. With the clock, a query with over 10 s of lateness counts as a backlog too, and goes after other live frames.
The lane for catch-up was no option: it goes after unprotected queries, and may starve. For the same reason a protected backlog still goes before unprotected live frames.

## Shares

| What grows | Bound, for each shard | Beyond it |
| --- | --- | --- |
| Records that wait for a sync | Its part of a sixteenth of the trio's smallest heap, from 24 to 256 MiB | Sources get 429. At twice that the member is stuck: it takes no copy, and fetches them later. |
| Idempotency keys, 13 bytes each where they took 110 | Its part of an eighth of that heap | New keys get 429. None is forgotten early. |
| Batches that wait for old pages | 16 MiB | Sources get 429. A copy reads its pages on the loop. |
| Outlines | 24 MiB, or twice that for the pages of one batch | The least used goes. |
| Whole old pages | Three, and one for each export or comparison under way | The least used goes. |

All count towards the heap's sum, so that caches and queries make way. The bounds themselves don't shrink with a full heap, or queries could stop a trio from saving.

One bound for unsynced records would not do. Three equally slow members would all reach it, and each would end its sessions. With two, they slow their senders first, and only one that lags behind its peers drops out.

Keys lie in sorted arrays, one set for each 16 windows. A hash table of numbers would take up to 32 bytes a key, and stop the loop as it doubled. Searching the seals themselves takes no memory, but 300 reads for each request.

Clients' connections now leave half of the descriptors, up to 16,384, where they left 512 at the worst. With a limit of 4,096 a node takes 1,536 connections, and not 3,072. The files themselves still have no bound but the number of queries and replicas.
