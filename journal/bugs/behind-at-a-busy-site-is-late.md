# At a busy site, probes that kept the rules got late rows

**Found by** the outside checker's `island` scenario on 0.3: 313 and 295 batches in two runs, from probes that had fallen 2 to 5 s behind.

**Cause.** We found one by reading. A source's idle time started again only when it gained on the present. A probe that waits for each receipt can't gain while
receipts are slow, and the moments between a receipt and its next request added up to a grace. In `island` every probe has one batch in flight, because
6,000 of them share 20,000 descriptors.

**Fix.** The count also starts again for a source that is further behind than it has been, and would have kept up with a site that answered at once. It must
also have lost 100 ms, or have been idle for at most half of the time. A slow clock does neither.

**Test.** `FallingBehindTest.aSourceThatSlowReceiptsPutBehindIsNeverLate` failed before, at syncs of 80 ms and 110 ms between a receipt and the next request.
Three more cases there check that a slow clock, a drifting one and a probe that is slow by itself are still given up on.

**Cost.** A probe that a slow site has put behind now delays windows, where it used to lose rows. So can a slow clock, while receipts take over half of its period.

**What failed.** Three runs of two sites on four cores, with one batch in flight, broke no promise on lateness before the fix. Two of them had busy loops beside them. In the
first two runs the whole site fell behind, which counts as an outage and protects every probe.
