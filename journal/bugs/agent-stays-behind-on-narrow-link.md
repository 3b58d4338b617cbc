# An agent stayed behind on a narrow link after one short stall

**Found by** an independent tester of this round's fixes (a model). On 128 kbit/s, 80% full, agents were still behind 75 s after a stall of 6 s. Those of 0.3 caught up in 30 s.

**Cause.** Two of our fixes added bytes just when receipts were slow: [the hedge to a single address](proxy-with-dead-machine-starves-agent.md), and [more batches in flight](slow-receipts-starve-a-writer.md). A slow receipt alone doesn't tell a silent node or a long path from a full link.

**Fix.** A single address gets a hedge only once a later batch of about the same size has been saved, which a full link doesn't allow. Further batches go in flight only while under 8 KiB are, which is 2 s of the slowest link that we serve.

**Test.** `SendScheduleTest.aSingleAddressGetsAHedgeOnlyOnceALikeBatchHasOvertaken` and `slowReceiptsPutNoMoreLargeBatchesOnALinkThatMayBeNarrow`, which failed before.
The first replaces a test in which one batch alone was hedged; that is now wrong by design.

**Cost.** Behind a proxy, a batch at a silent node waits for the next one's receipt, about 250 ms.

**Rerun.** The script holds, and so does that of the silent node behind nginx. On 64 kbit/s with batches of 1 kB, the agents caught up within 45 s, a little after those of 0.3, and had 593 to 725 late rows against their 570.
