# On a narrow uplink, one burst jammed the client for good

**Found by** an independent tester of the clients (a model). At 1 Mbit/s, three minutes after a burst of 1.9 MB, the agent had uploaded 23 MB and 733 batches were waiting.

**Cause.** Four batches and their hedges shared the link, so none was answered within the fixed 3 s, and each was sent again at once.

**Fix.** `Uplink` takes a timeout for congestion. The bytes in flight are then limited to what the link has been seen to carry in 2 s, and a large request's time doubles until it is enough.
`probe.py` had the same fixed time. It now doubles it too, and sends such batches one at a time.

**Wrong turns.** The first design sent any slow batch alone. On paper, that never catches up over a wide link with a round trip of 600 ms, so it became a window of bytes.
With a least window of 32 KiB, the test's link of 64 kbit/s still jammed: two batches of 12 kB fitted the window, and not the 3 s. It is 16 KiB now.
The test's first bound left out what the first eight requests still send after they are closed, and one case missed it by 0.2 s of 50. The bound now counts that.

**Test.** `UploadTest.aLargeBatchThatNeedsLongerThanTheUsualTimeGetsIt` timed out before the fix. `SendScheduleTest` sends backlogs over modelled links from 64 kbit/s to 20 Mbit/s. `PythonProbeTest` covers the probe.

**Cost.** After a timeout, and until the source has caught up, a batch that doesn't fit the window has no hedge.

**The node's part.** It answered 408 to a body that came at under 32 KiB a second for long, so no large batch could cross a link of under 256 kbit/s. The least rate is now 4 KiB a second (`HttpLimitsTest`).
A silent body is still [ended after 10 s](dead-uploads-shut-the-site.md), but one that trickles may hold its share of the budget eight times as long.

**Rerun.** In the tester's script the agent caught up, and the whole run took 59 s.
With 160 kbit/s and a burst of 80,000 rows, it caught up after 80 s.
