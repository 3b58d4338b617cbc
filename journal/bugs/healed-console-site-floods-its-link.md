# After one cut, a console site flooded its own link

**Found by** an independent tester (a model). A link of 2 Mbit/s carried 0.15. After a cut of 30 s it was offered 30 to 77, and its consoles stayed 44 s behind.

**Cause.** A console node that is behind asks a peer every 400 ms. Each answer was sent as a live message, ahead of all frames, and a peer queued up to 2 MiB of them, mostly for the same windows. Stored rows are five times as large as their frames. So the answers kept the frames out, and the node went on asking.

**Fix.** An answer of over 16 KiB to another site is catch-up, which takes only what live traffic leaves. A peer gets one such answer at a time for a version.

A further message, "the answer is coming", would also stop the node from asking other peers meanwhile. It wasn't needed, and a node that died after sending it would delay its asker.

**Test.** `NarrowConsoleLinkTest`, whose three cuts failed before. In the script of this name, consoles are now on time within 20 s, and the link is offered 3.8 Mbit/s in the first 10 s and under 1 after that.

**Cost.** Large missed windows come from other sites at the pace of catch-up. **Left:** `BurstRate` still sends a longer live queue faster. Tables and snapshots [have since left it](../fetches.md).
