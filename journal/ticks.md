# Blocks, ticks and a trio that sleeps

## The problem

A trio paid for syncs, messages and wakings, and hardly for rows. A sync with its hand-offs costs about 250 µs of CPU, a message 60, and a waking 150 to 200, against 3 µs for parsing a batch of 25.
Each member synced whenever it had something and a pacer allowed it, so a busy one synced 127 times a second, and one with 22 probes up to 89.

Figures here are from one trio on three cores of a busy virtual machine, one run each, as ms of CPU a second for a node. *Busy* is 500 probes that send every 100 ms and hedge blindly. *Light* is 67 that send every 250 ms, within 50 ms of each other.
Other work moved these figures by a quarter, so the counts are the better evidence.

| | Busy: CPU | Syncs a second | Mean receipt, ms | Light: CPU | Syncs a second | Mean receipt, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Release 0.4 | 360 | 127 | 40 | 114 | 89 | 11 |
| [One round](one-round-receipts.md), in ticks | 252 | 49 | 24 | 65 | 24 | 30 |
| And sleeping, with one sync for a plain window | | | | 61 | 20 | 14 |

## When to send and sync

With a tick of T, and a sync that is short beside it:

| Option | A receipt takes at worst | For each T: syncs; messages to a peer | Why, or why not |
| --- | --- | --- | --- |
| Each member on its own beat, and answers ride in the next block | 3 T | 1; 1 | A block just misses the peer's sync, and its answer just misses the message. |
| The same, with the message sent as a sync ends | 2 T | 1; 1 | |
| A peer's block starts everyone's round | T | 1; 2 | A resting loop reads that block late, so the members' rounds stay apart. |
| Ticks of the site's clock; sync 2 ms later, and answer at once (chosen at first) | T | 1; 2 | For the same delay it has as many messages as the second, and half the syncs. |

The first three were compared on paper only. The sync starts sooner once both peers' blocks are in. A block that comes late gets a sync of its own, so a starved trio does no worse than the second option.

A tick is 0, 4, 8 or 16 ms, by the trio's batches in the last second. They are powers of two so that members which count differently still meet. One sender that awaits each receipt settles at a short tick, and so is hardly slowed.
A tick doesn't grow beyond 16 ms under pressure: fixed costs are then about 4% of a core, and a longer one would bring receipts to the probes' hedge at 50 ms. A saturated loop's passes grow by themselves.

Two things must not wait for a tick. A window's last copies leave as soon as a member has them all. And answers *overtake* the block that is being gathered: if they took it along, its copies would start a sync between ticks, whose answers would take the next copies along.

Copies are answered in their order, so a block's answer is a count. Before, it was a key for each batch, and a lookup.

Seals still name batches, and not blocks. A hedged batch lies in two blocks, a member that merges has no blocks, and sets travel as one fingerprint anyway. Sorting, hashing and reading a window's set was under 2% of a busy node.

## Ticks that a peer ends, and clients that wait

[Whole nodes' profiles](whole-nodes.md) showed that the choice above was wrong for a light node. With probes that send within 50 ms of each other, it woke 238 times a second and synced about 33 times, where
four bursts need eight. Each request woke it and ran cold, and on a busy machine blocks often missed the 2 ms of gathering.

The third option had been turned down because a resting loop reads a peer's block late. That is only so if the *whole* loop rests. Clients' sockets are now in an epoll set of their own, which is a member of the loop's, so one
system call shuts them out while datagrams and peers still wake it. Netty has no getter for a set's descriptor, so that takes one reflective read. Without epoll nothing is held.

- The first batch after a quiet starts a tick, and the clients are held until it ends. Ticks no longer follow the clock: a burst of 50 ms takes two of 27 ms, where a grid of that length takes three.
- The first member whose tick ends says so with its block. Each peer then reads its clients and sends its own. A late member thus delays the round, and doesn't get one of its own.
- With 16 sources or more a tick is up to 27 ms, less if twice the usual round would take a receipt past 44. It is never shorter than before.
- While a window's last batches are due, a hold lasts a third of the time since its end, and at least 2 ms. Copies that leave early for a seal start no sync: the seal's covers them.
- A read-through marker, a long upload and a reply that had to wait for room each end a hold.

| Six light nodes, side by side on a busy machine, one run | ms/s | Wakings of the loop; of the sync threads | Median receipt, ms |
| --- | --- | --- | --- |
| 0.4 | 121 | 273; 286 | 13 |
| Ticks of the clock | 72 | 207; 93 | 13 |
| **Now** | 53 | 97; 37 | 26 |

The price is that last column. A sender that awaits each receipt, at a site with many other sources, gets about 35 a second.

Our first rule gave a millisecond to each source, however few, and shrank to no less than 16 under slow syncs. Two tests of closing failed: a probe that sends one batch at a time to a disk
that takes 110 ms had been just able to keep up. A slow disk gathers batches by itself, so a tick adds nothing there.

## Hedges

A member tells its peers which of its copies have had a receipt, as another count that rides on its next message. A hedge of such a batch is answered at once, with no word to the peers. Any other hedge joins the next block without its bytes.

Knowing a body before it is parsed takes a digest of every first copy, and a note at all three members. For a small body that costs about as much as the parse, which is 3% of a busy node. So small bodies are noted only while over a third of the requests are repeats.
We expect a few percent from each in a storm, and have not measured them apart. The dear part of a hedge is its HTTP request, and the cure for that is a receipt that comes before it.

## Sleeping

| What woke a quiet member | Now |
| --- | --- |
| A check of timeouts every 100 ms | It runs only while something is pending. A stall is a timer that comes late, and counts from the last event. |
| A timer and a record to acknowledge each burst of TCP records | A session's messages are acknowledged only along with others. A member whose receipt or seal is 60 ms overdue compares counts with its mate over the overlay, which finds a stalled connection about as soon as before. |
| Votes that ran beside every unanimous seal: two more syncs, and four to six messages | They wait 8 ms and two syncs, if the third member has judged the window alike. A member that is left out asks by its vote. |
| An idle trio never sealed unanimously, since only its first member said that the window was plain | A promise says so too. |

An idle window takes one sync at each member. None would need a lease on closing, and a new model, to save 0.25 ms a second.

The first version had a hole: a calm member sent no lazy acknowledgements, so one with a slow disk, which hears every seal before it has anything to say, lost its sessions every few seconds. The once-a-second upkeep now sends them.

Letting a light node's whole loop rest until its next tick, for 8 ms at most, cut its wakings from 254 to 188 a second and its CPU not at all.

## The log's first touch

The zeros ahead of the log take new pages of the cache. In a virtual machine that has never used those pages, that was 14% of a node at 2.5 million binary rows a second, or about 3 ms for a MiB. An hour later, when the machine's memory had all been used once, the same writes took a quarter of that.

| Writing and syncing 512 KiB at a time, in a small program, with memory that had been used | ms of CPU for a MiB |
| --- | --- |
| Zeros and records through the page cache | 0.82, 1.17 |
| The same, dropping each finished segment from the cache, so that its pages are used again | 0.92, 1.28 |
| Past the cache (`O_DIRECT`) | 0.29, 0.62 |

So we built the third for commits of over 128 KiB: `experiments/cost/direct-log.patch`. Three things had to be learnt. The JDK allocates an aligned buffer for each such write, which cost more than the write. A commit's last page must go through the cache, or the next commit reads it back.
And the scrubber must read past the cache too, or it takes the same pages.

In real nodes with used memory it gained nothing: the sync threads took 40 ms a second against 35 at 1.6 million rows, and 37 against 34 at 2.5, and receipts took 1 to 3 ms longer. It should save the 14% on a fresh machine, which we have not seen.
It would also make a replay read from the disk what is now in memory. It is **not shipped**. Dropping old segments from the cache is the next thing to try: it is three lines, and could keep the last minute.

## The shape for shards and buckets

This is how we meant the path to grow. [Shards](shards.md) says what was chosen.

**A shard is a `TrioMember`.** One already owns its log, index, sessions, ticker and seals, and shares with its node only `Messenger`, `Calls`, `ReadThrough` and `Hearing`. So a node with several shards is a node in several trios of the same three machines, each on a loop of its own.

- Ticks come from the site's clock and not from a peer, so all shards of a machine sync at the same moment with no word between them, and the disk can merge their flushes.
- Each shard needs its own connection to each mate. `SiteMessenger` keys them by node, and would key them by node and shard.
- `ReadThrough` and `Hearing` must stay one for the machine, since a source's request may wait in any loop. The read-through time is the least of the loops'. Outages must be judged over all shards' rosters, or a shard with three sources has one whenever two die.
- A request is parsed where its socket is, and handed to its source's shard: a `Batch` is immutable. Hand over all of a pass at once, and move a connection to the shard that its source belongs to.

**A bucket moves by time, not by state.** ([What was built](moving-buckets.md) needs no list in a seal.) Let sources hash to a fixed number of buckets, and let the catalog say "bucket b belongs to trio U for batches with `from` at or after T".

- Rivals must meet in one trio. Two batches that overlap and begin on either side of T would not. So the old trio keeps every batch that begins before T, and the seal in which it lets go lists, for each of the bucket's sources, how far those reach.
  The new trio refuses what begins earlier than that. A batch that begins before T, reaches past it and comes after that seal has to be confirmed by both.
- Claims, refutals and endorsements are local to a trio and never move. Nor do batches: the old trio answers resends and exports until they expire, and queries read it for 5 minutes more.
- A one-off with a key has no `from` until it is stamped. It must go to the old trio for as long as that remembers keys.

## Large batches

Serving one batch of 30 MiB to a peer held 210 MiB: the record, its content, a reply that doubled for its last few bytes, and two more copies. It now holds about 90. A large copy goes straight into its message, and a repeat reads nothing.
Pulls are still not budgeted against each other, and a batch still travels whole.

A large late batch's notice could miss its window for ever, since its request timed out before the lead had grown, and each resend began again. The lead now follows from the batch's size and from the misses that the log shows.
With 12 MB on a shared 100 Mbit/s, that gave a receipt after 9 s and 38 MB of log, where there had been none after 62 s and 306 MB. A notice that took over 8 s to copy still never arrived. [Pieces](pieces.md) have replaced all of this.
