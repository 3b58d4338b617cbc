# A console node that caught up on large results ran both final replicas' nodes out of memory

**Found by** a second independent tester of the core (a model). With results of 3.7 MB, one console node was paused for a minute. Seconds after it woke, the two healthy nodes that served it had died.

**Cause.** It asked for 64 windows ahead, whatever their size. Each sender read them from its spool at once, and kept them until they had crossed the link.

**Fix.** `FrameReceiver` allows no more than 8 MiB ahead, going by the largest recent frame, and at least two windows. Live feeds and backfills both go through it.

**Test.** `LargeResultsTest`: 34 MB were allowed before.

**Cost.** Catching up on large results moves at most 8 MiB in a round trip. The bound is for each console node, so a sender still holds that much for each one that catches up at the same time.
