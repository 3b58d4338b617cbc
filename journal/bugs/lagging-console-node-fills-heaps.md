# A console node that caught up on large results ran both final replicas' nodes out of memory (open)

**Found by** a second independent tester of the core (a model). With results of 3.7 MB, one console node was paused for a minute. Seconds after it woke, the two healthy nodes that served it had died.

**First guess at the cause.** It asked for 64 windows ahead, whatever their size. Each sender read them from its spool at once, and kept them until they had crossed the link.

**A fix that was not enough.** `FrameReceiver` allows no more than 8 MiB ahead, going by the largest recent frame, and at least two windows. Live feeds and backfills both go through it.

**Test.** `LargeResultsTest`: 34 MB were allowed before.

**Cost.** Catching up on large results moves at most 8 MiB in a round trip. The bound is for each console node, so a sender still holds that much for each one that catches up at the same time.

**The script still shows the bug.** We took it for fixed on the strength of the test, and of one rerun that said nothing because its cores were busy. In two later runs both healthy nodes died again. In the one whose logs we kept, that was 2.6 and 3.7 s after the third woke.
The script's verdict was "unclear" there too, because a line that only prints after the restart tripped over an error reply. That hid the crash from the summary. We took the line out, and the verdict is as it was.

**What the logs say.** `ams-2` has no consoles. Its heap went from 199 MB to full in about 4 s, and it failed while reading its spool (`WindowSegment.read`). `lon-2` failed while encoding a `Found` answer (`VersionFeed.answer`).
The woken node ran no replica of those queries, so `PeerFrameFetch`, which still allows 64 windows at once, is not the cause here.

**Leads, untested.**

- A new `FrameReceiver` guesses 1 MiB a frame, so a backfill starts with 8 windows, or 30 MB, for each query.
- A cancelled `Transfer` keeps its frame for as long as any of its symbols is in a link's queue.
- `Found` answers have no budget, and a `Fetch` is asked again every 0.3 to 0.4 s whether or not an answer is on its way.

A heap dump of `ams-2` would settle it. `experiments/findings/core/lagging-console-node-fills-heaps.py` is expected to fail.
