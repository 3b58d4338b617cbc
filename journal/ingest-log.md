# The log: full disks, a quick start, and a free loop

## Full disks

With three full disks, `braid status` advised a shorter retention, and the catalog had no room to store it.

| Option | Why, or why not |
| --- | --- |
| Stop bulk writers at a floor of free space | Does nothing when another program fills the volume. |
| Pad the catalog's files and overwrite them in place | Every change would write the padding, on every node. |
| A file of zeros beside each, given up when a write fails (chosen) | Free until it is needed. The room is taken back in the same turn of the loop, before a log can have it. |

The cap by size is 70% of the volume. I also considered a share of "own size plus free space", which needs no setting on a shared volume. Another program that kept
writing would then have made a trio delete all its history, where a refusal loses nothing.

A log can't drop what the placer has not declared safe, and the placer did that only as the retention time drew near. Members now report the window that they will need to keep from at 85% of the cap. The placer
advances the safe window by that, and refuses queries that would start before it.

After a failed `fdatasync`, Linux marks the pages clean and goes on serving them, so the restarted node read its tail, synced it without error, and could still lose it with the power. A start now writes
everything after the last known sync again. The virtual disk can fail a sync in this way.

## A quick start

At peak load a restarted trio took 8 to 14 s to merge. `benchmarks/trio-restart/RestartCost.java` restarts a virtual trio with 2,000 probes and 8,000 batches a second, and counts the real CPU time. The figures are
for all members together, in the second and third rounds of one JVM, on a machine with a load near 100, so they are good to about a third.

| All three were off | Opening the logs, ms | Merge, ms | Sent, kB |
| --- | --- | --- | --- |
| Before | 467, 391 | 539, 857 | 6,100, 5,325 |
| Compare by slices of 125 ms, and scan the last segment once | 279, 261 | 745, 831 | 143 |
| Learn who is awaited from the live windows and the newest segments, not from 16 to 24 windows | 306, 119 | 139, 129 | 143 |

I had expected the comparison to be the cost: a member sent every key that it held of a page, 1 MB, with each request. Slices cut the traffic 40 times, which matters where each byte is also encrypted and sent, and did nothing for the
CPU here. The profile then showed 39% in rebuilding the roster, most of it reading old pages. Reading only the live windows lost a source that was awaited on the strength of an old batch, which a test caught, so the newest
segments' entries for older pages are read too.

When one member was off for 7 s, the merge took 0.6 to 1.0 s and 11 MB both before and after. That is the storing of 40,000 missed batches.

## What left the loop

| Work | Where it is now |
| --- | --- |
| Writing records, zeros and a finished segment's index | The thread that syncs. Reads of those records come from the two buffers. |
| Reading old windows, for replay, exports and peers | A worker, ahead of their use |
| Scrubbing | A background worker that checks files in order, and loads an index only where it finds damage |

Still on the loop: loading an old page's index, creating a segment, and zeros for a burst that outruns those ahead. The gain was not measured on a stalling disk.

I left the copies of a batch on its way to a peer's log. Since site mates talk over TCP there are about ten plain copies of a few kilobytes, which by arithmetic is some 3 µs of a batch's 300.

## An export that trusted a damaged index

Small seed 1007179 ended in `lost-batch`: one member's export lacked an acknowledged batch that both its peers held. Bits had been flipped in a record and in the index of
its page. An export first compares each page's sum of keys with a peer's. The sum comes from the segment's footer, which was intact, so the comparison passed. Only then was the page read, its
index rebuilt from the records, and the damaged record dropped without a trace. Results were never at risk, since a seal lists its batches.

Reading every page's index before the comparison would have made each long export read its indexes twice. So the store counts the pages that turn out smaller than their sum, and an export fails if that
count has changed since it began. The next try sees the lower sum and fetches the batches. With 600 flipped bits, the test got 11,571 of 11,640 batches and no error before the change.

Racing seeds 10527 and 10573 of `RandomFaultsTest` then failed on that very message, and we first made the tests' exports try again. But those members had no flipped bits. A start counts a record that
replaced another twice, so the sum was off with nothing lost. Now only a page whose index had to be rebuilt counts, and the tests try again only where a fault has flipped bits.
