# One second of large changes left a table unreadable

**Found by** our own runs on small heaps. Three clients each inserted 12 MB in one second, on heaps of 256 MiB. Every later read got 503, and the log could not expire.

**Cause.** A compaction can stop only between windows. It ran a whole window at once, and kept the changes unpacked, where they count four times their weight.

**Fix.** A table with a primary key runs each batch by itself. `GatheredChanges` keeps the changes of a heavy window packed, in eight ranges of keys, and `PartMerger` unpacks one range at a time.
The parts depend on the rows alone, so members with different heaps still come to the same bytes.

| Option | Why not |
| --- | --- |
| Keep every window packed | Keys that change every second would take room for each change. |
| Refuse changes past a limit for each second | Each member takes its own, so they would have to agree first. It would not free a table that is stuck already. |
| Read the log once for each range | It takes eight passes, and the window's batches are still read whole. Not built. |

**A second cause** showed in `customers/many-full-tenants-refuse-backups`. A checkpoint that had gathered some changes had no room to run a batch of 16 MiB beside them, and tried the same windows again for ever.
It now saves the windows that it has gathered, so the heavy one comes by itself. This part has no Java test.

**Tests.** `isolation/second-of-changes-blocks-a-table` and `HeavySecondTest.aSixthOfTheHeap…` failed before. The script also held with five writers, which is 60 MB.

**Cost.** A compaction reads each window's frame once more, to weigh it.

**Left.** A second's changes must fit in the heap while they are packed. `HeavySecondTest.soIsMostOfTheHeap` is expected to fail. A `LATEST` still runs its whole window at once, since it may sum the rows.
