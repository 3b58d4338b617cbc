# How a trio agrees

## The problem

Two disks must hold a batch before its receipt, and all three members must agree for ever on what a window held. A member may
come back with an empty or an old disk and not know it. The seal is on every window's critical path.

Raft was ruled out before any code: with Ratis a failover stalled writes for 0.4 to 0.9 s, and a member voted from an empty
disk. So the trio has no leader, one Paxos instance per window, and four rules:

1. A member syncs its own copy, promise or vote before it asks a peer, and counts itself in the quorum.
2. A receipt says "on time" only on two on-time copies. Otherwise it waits for the seal.
3. Only closed members promise, and a promise carries the on-time set. A member votes only for batches that it holds.
4. Every start merges from both peers.

## Closing as a promise, and the fence that it needs

Plain Paxos after closing costs four serial syncs: two promises and two votes. I made closing itself a promise to a standing
ballot of the first member, and let a follower decide on its own vote plus the proposer's. That leaves the close and two votes.

Both shortcuts are unsafe alone. An unasked promise can be in flight while its sender loses its disk, merges from two peers that
have not closed, and reopens the window. So members talk in sessions. On hearing of a peer's new life a member draws a new
epoch, which the old life can never echo, and forgets all that the old life said. The sessions turned out to pay for themselves
elsewhere: order within one makes "I have nothing more" a one-word answer, and a lost message needs no retransmission code,
only a new session and a comparison.

## What the model found

`ModelTest` has one window, one batch, two ballots, one disk that comes back with any part of its contents, one more restart, and a
last message from each ended life that may be delayed for any time. It had 4.9 million states. Its first form let any message be
delayed, and had passed 27 million states and a minute when it met its first violation, too slow for a test.

I had believed the four rules and the fence were enough. The model showed two holes, and a third came up while I was writing it.
None had appeared in 1,200 random runs of the real code.

| Hole | Story | Fix |
| --- | --- | --- |
| A vote without its batches | A starting member inherits a vote, and the voter loses its disk before the batches are pulled. The two then seal a batch that nobody has. | A vote is inherited only after its batches. |
| The same, from damage | A damaged log keeps a vote and loses its batch. | Such a vote is withdrawn after the merge. |
| An inherited vote decides | A member that had promised a higher ballot inherits a lower vote, which then matches its peer's. | A vote decides only if it equals the promise. |

Dropping any of the conditions in `Rule` breaks a promise. One I could not make fail: with the fence in place, "counts itself in
the quorum" is redundant (4.8 million states, no violation). The code keeps to it anyway.

## Overlapping the two syncs of a receipt

Read literally, rule 1 puts two syncs in a row before every receipt. With 180 nodes on one disk a sync takes about 7 ms, so that
alone would use up a 15 ms target.

- My first version sent the copy at once and took the peer's unprompted answer. It relied on the fence, and broke the rule.
- Now the copy still leaves at once, and the peer syncs it, but the peer answers only when *asked*, and the taker asks after its own
  sync. The rule holds, the syncs overlap, and the price is a two-byte message and one local round trip.

I expected the fence to let promises go unsynced too, for a seal in one serial sync. It halves the seal's delay on a slow disk, from 30 to 15 ms
in the virtual world, but the model breaks it as soon as a restart and a lost disk overlap. It is kept in `experiments/unsynced-promises/`.

At first only the first member had a standing ballot. With it dead, the other two promised different ballots and paid a fourth sync: 39 ms
against 30 with 10 ms syncs. Now each has one, and members promise that of the first who answers promptly: 31 ms.

## A quicker seal

A trace of 45 real nodes at 100,000 rows a second, on a shared machine, gave these medians in milliseconds after a window's end:

| | Last batch taken | First close | Third close | Proposer's vote | Second vote | Sealed and read |
| --- | --- | --- | --- | --- | --- | --- |
| Any site | 14 | 17 | 21 | 24 | 28 | 31 |
| The slowest of 15 | 18 | 23 | 28 | 33 | 42 | 46 |

Nearly half passes before ingest has the last batch. Each sync or hop then costs 3 to 5 ms, and about twice that when the machine is busy.
Handing the window to its site stage costs under 1 ms. When a member freezes, the sources' own hedge of 50 ms comes first.

**Three equal sets need no vote.** If all three members close with the same batches, every union is that set. So a member
that hears as much decides after one sync, with rule 1 intact, while Paxos runs on in case one is slow. The window must be *plain*:
nobody given up on, and no catalog version to announce, which is now fixed when a member judges.

I first required only that nobody had voted for another set. The model broke that in 18 steps: a damaged disk keeps a vote and
loses its batch, a restarting peer inherits the vote, and it wins later. So a member takes part only in windows that no earlier
life of it can have touched, which with batches up to 10 s ahead means from 12 s after its start. The model then had 6.2 million states.

**The proposer is the first of those that have judged,** not the first that answers. Two members always choose alike, and a
slow one isn't waited for. A trace had shown a take-over that began 120 ms after the close, so a turn is now 15 ms and two
syncs and round trips, not 25 and three. Members no longer join a peer's higher standing ballot, which would only break up a pair.

**A member's last copies of a window leave at once,** without waiting for a sync to start.

In the virtual world, with syncs of up to 10 ms (median and worst, in ms):

| The first member is | First release | Now |
| --- | --- | --- |
| Healthy | 31, 37 | 17, 21 |
| Dead | 32, 40 | 32, 41 |
| Frozen for 55 ms across each window's end | 60, 64 | 33, 40 |
| Killed in the first 30 ms after a window's end | 95, 117 | 31, 93 |

Real nodes gained much less. In one run of 45, windows took turns among five variants, 270 seals each, before the proposer's change:

| Variant | p50 | p90 | p99 |
| --- | --- | --- | --- |
| The first release's path | 35.0 | 50.9 | 65.0 |
| With the [second judgement](window-closing.md#starting-again-from-evidence) | 38.9 | 63.2 | 113.8 |
| And unanimity | 35.0 | 52.1 | 71.4 |
| And early copies (shipped) | 33.4 | 48.9 | 69.9 |
| That without the second judgement | 34.1 | 52.0 | 76.8 |

So the speed-ups pay for the safer close, and little more. The last row should have been the quickest, which shows that a difference of 1 or 2 ms
is noise. The load also has a period of 5 s, which may favour a variant. I had expected unanimity to save 12 ms, but it waits
for the slowest of three members, and on a shared machine one is usually late. The scripts are in `experiments/seal-delay/`.

## What the seal is made of

Every step stamped, on 45 real nodes at 100,000 rows a second, with a load of about 20 on 32 cores. 840 seals at 79992af, in
milliseconds after the window's end:

| Median | First batch taken | Last batch taken | First judgement | First close | That close synced | First seal |
| --- | --- | --- | --- | --- | --- | --- |
| Any site | 3.1 | 12.6 | 14.2 | 16.4 | 20.7 | 29.6 |
| The slowest of 15 | 4.9 | 22.8 | 26.1 | 29.8 | 34.2 | 48.0 |

No timer is on the path, and the loop's rests come to 0.0 ms. A member syncs three times on the way, and `fdatasync` itself takes 1.5 ms.
The rest looks like waiting for a processor: all 1,000 probes send at one instant, and each hop between threads or members takes about 2 ms.
The last 9 to 14 ms are the wait for the slowest of the three members, or for two votes.

The window in which all sources say `last` is the slowest of a run. In three runs a site took its last batch after 123 to 149 ms, against 10 to 40 in the
windows before, and sealed as quickly as ever from there. We suspect compiled code that meets `last` for the first time, in the nodes or the load generator, and have not shown it.

We tried four changes. Windows took turns among them within a run, with 430 to 1,750 seals for each, on a machine with a load of 40 to 150.
A console waits for the slowest site, so the table gives the change in that site's median, and in brackets in any site's.

| Change, ms | Run 1 | Run 2 | Run 3 | Run 4 | Why not |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 139 (73) | 113 (66) | 85 (52) | 91 (49) | |
| Sync the close on the loop | -12 (0) | -7 (-6) | -5 (-3) | | A slow disk would stop the overlay and every replica on the node. |
| Start the close's sync beside a running one | -2 (+4) | -10 (-13) | 0 (0) | | No steady gain |
| The last batches wait up to 30 ms for the close's sync | +1 (+10) | -7 (-20) | -2 (-8) | +3 (-6) | It halves the syncs, and helps only the sites that nobody waits for. A window's slowest receipt goes from 37 to 45 ms. |
| Sync before judging, [for safety](window-closing.md#the-last-known-late-sources) | +17 (+13) | +6 (+5) | | | It is slower. |

None was shipped. Halfway through run 3 the third looked like a gain of 13 ms, and we built it properly for run 4. None was measured on an idle
machine, or on one machine for each node. In runs 1 and 4 the machine was at times so starved that nodes stood still for a second or two.
Run 1 missed the deadline in 6% of its windows. Run 4 fell behind in its last minute and had not caught up a minute later, when it was stopped. The trace leaves out seals after 240 ms.

## Cost

The first profile, of one trio at 160,000 to 220,000 rows/s in batches of 25 on a busy machine, gave ingest 30% of the Java samples, at 80,000 rows per
CPU-second for the whole system. One member had also fetched 157,000 records for 247,000 receipts of its own: under load a peer looked silent for 40 ms,
and members then pulled what was already on its way. So:

- A stalled window now asks a peer only for named sources' newer batches, and missing records are asked for after 30 ms, not 2, while both peers answer.
- After a burst of six, syncs are 4 ms apart, and copies leave only when a sync starts. Votes are never held back.

The machine was too loaded to measure the gain of these two on real nodes. A second profile still gave ingest 32% of the samples.

## Fingerprints instead of lists

A window of 67 probes has 270 batches, or 4.3 kB of keys, and a round sends a set six times or more. Members nearly always hold
equal sets. So a set travels as its size and a SHA-256 of its sorted keys, and is spelled out only when the receiver can't match it.
I rejected a sum of keys here, since a source could aim at a collision, and 8-byte prefixes, which are not exact.

## Recovery by comparison, not by cursor

Log shipping with cursors was my first thought. An old disk reuses positions, so cursors would need a history of lives, and they say
nothing about damage. Instead the index keeps a sum of keys for each page of eight windows. A member compares sums and pulls what
differs. One mechanism serves an empty disk, an old one, a missed message, a damaged record, a replaced member and an export's proof
that it is complete. A day is 10,800 pages, about 110 kB to compare. These sums only find missing copies and never decide a window.

A member may skip over seals that it lacks only if they are on two disks. I first planned to skip to any peer's frontier, and saw
on paper that the only copy of a seal could then be lost while the votes behind it were forgotten.

## Mistakes in the log

- Overlap checks scanned a whole page whenever a source sent out of order. With 2,000 probes that was 26% of all samples. A page now
  builds an index by source the first time that it is needed.
- The scan at a start stepped over every gap. After a power loss, a later sector could survive an earlier one, and a window stayed
  closed without the batch that had covered it. Progress notes now say how far the file was synced: a gap before that is damage, and one
  after it is a torn tail.
- A damaged index was rebuilt by a scan on every read, and the records that the scan skipped were never fetched again. One test took 107 s
  and failed; it now takes 3 s.
- `storage` had a second record log, which served only `AtomicFile`. It is gone, and that file's bytes are unchanged.
- A member with a full disk kept pulling batches that it could not store.

## How a seal is decided in 0.5

| Case | How the seal is decided | Syncs in a row |
| --- | --- | --- |
| All three close with the same batches | At once: no other union exists. Not in a window that gives up on a source, nor in a member's first 12 s. | 1 |
| Any two have closed, and the third is late or differs | One round of Paxos. Closing doubles as a promise to the first of the members that have judged the window, so a slow or dead one is passed over. It votes, and then one other does. | 3 |
| That member fails meanwhile | The next one proposes, after 15 ms and two syncs and round trips | 5 |
