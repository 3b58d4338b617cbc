# A source could be dropped with no window saying so

**Found by** the simulator, once a reviewer (a model) had given `missing_sources` a lower bound: seed 29000214 of 455 small ones. After a release, two probes' rows were late for five windows.
Their receipts said so, but the first of those windows had `missing_sources: 0`, and none counted them. It has not been shown on real processes.

**Cause.** The members gave up on a source in window W, stopped awaiting it, and judged the overdue windows after W at once. Its last batch for W came a moment later, before W was closed.
A seal doesn't name a source that covers its window, so W didn't, and nobody awaited it in W + 1.

**Fix.** A member awaits such a source again when it sees that the seal doesn't name it. After giving up on a source it waits for that seal before it judges the next window.

**Test.** `LastMomentBatchTest` sends the batch at 25 moments around a release. Before the fix, at least one of them left no window that missed the source.

**What failed on the way.** The wait changed the run of seed 5996 in `AwaitedSourcesTest`, which then counted a dead probe twice. A member had been paused with the probe's first request in its queue, and awaited it on waking, though a seal had named it meanwhile.
It looked for that name only in the window of the probe's newest batch. It now looks in the later ones too. The test is unchanged.

Naming the source in W all the same was not tried: W would count a source whose rows it has, which is [another bug](known-k31-one-source-too-many-missing.md).

**Cost.** A site that is behind waits for one seal after each window that gives up on a source. One that is on time doesn't, since its next window has yet to end.
If every window gives up on a source and seals take over a second, the site falls further behind until one of those ends.
The first form ended the wait after 750 ms to prevent that, which left the bug for just those slow seals. Nodes of 0.3 do as before.
