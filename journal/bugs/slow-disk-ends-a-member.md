# A slow disk ran its member out of memory

**Found by** an independent tester (a model), on real processes. Syncs of 4.5 s ended a member with 384 MiB within 11 s.

**Cause.** Records stay in the heap until their sync ends. Only large batches were refused for that, and copies never.

**Fix.** They have a share. Past it sources get 429, and past twice that the member takes no copies, and fetches them later. See [old pages](../old-pages.md).

**Test.** `HeapBoundsTest.aMemberWithSlowSyncsStopsTakingCopiesAndFetchesThemLater`, and [the script](../../checks/regressions/limits/slow-disk-ends-a-member.py).
