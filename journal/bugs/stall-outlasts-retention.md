# After a stall longer than the retention time, a console never got its windows

**Found by** an independent tester of the core (a model), as a lead from reading, and shown in the simulator. With a retention of 60 s, a site was cut off for 400 s. A console node that missed the first 4 s after the heal told its console that the held windows were no longer kept.
A stall of 140 s didn't show it, and neither did one in which no console node was cut off.

**Cause.** Results expired by their distance from the newest window. The node skipped to where its peers were, and so passed its own console's place at once.

**Fix.** A window that a node passed less than about a minute ago doesn't expire there.

**Test.** `LongStallTest`, which failed before the fix.

**Cost.** After such a stall, nodes keep more results for a minute. A node that is cut off for longer than that may still find them gone.
