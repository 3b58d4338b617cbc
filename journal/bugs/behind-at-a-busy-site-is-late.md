# At a busy site, probes that kept the rules got late rows

**Found by** the outside checker's `island` scenario on 0.3: 313 and 295 batches in two runs, from probes that had fallen 2 to 5 s behind.
In `island` every probe has one batch in flight, because 6,000 of them share 20,000 descriptors, so slow receipts put probes behind.

**Two causes.**

1. A probe that had dropped out was awaited again only within `grace` of the present. At a slow site no probe gets there. Its batches counted while the windows waited for the
   others, and became late when those caught up first.
2. A source's idle time started again only when it gained on the present. While receipts were slow it couldn't, and the moments between a receipt and its next request added up to a grace.

**Fix.** A source that is back is awaited once it reaches the oldest open window. And the idle time also starts again for a source that would have kept up with a site that answered at
once, if it has lost 100 ms or was idle for at most half of the time. Both need the source to be further behind than it has been, which a slow clock is not.

**Tests.** In `FallingBehindTest`, `aSourceThatIsBackAndAheadOfASiteWhichIsBehindIsAwaitedAgain` and `aSourceThatSlowReceiptsPutBehindIsNeverLate` failed before their fixes.
Three more cases check that a slow clock, a drifting one and a probe that is slow by itself are still given up on.

**Cost.** A probe that a slow site has put behind now delays windows, where it used to lose rows. So can a slow clock, while receipts take over half of its period.

## How it went

Three runs of two sites on four cores made no row wrongly late. In two of them the whole site fell behind, which counts as an outage and protects every probe.
We found the second cause by reading, and took it for the answer. No real run has shown it.

Then we ran `island` cut to 45 s, with its first two faults and 8% of probes dropping out, on a quiet machine of 32 cores. All six runs were valid.

| Code | Wrongly late, in three runs | Other promises broken |
| --- | --- | --- |
| 0.3 | 0, 0, 0 | Statuses and time, in all three |
| With the second fix, and [giving up on unseen sources](dead-probe-in-an-overload.md) | 14, 6, 0 | Statuses and time, in the first |

All 20 were from probes that had dropped out earlier. Those that we saw were up to 4.9 s behind, and were late for the end of one window after another. That pointed to the first cause.
We infer that 0.3 passed because it never gave up on those probes while half of the site was behind.

**Rerun, with both fixes.** One valid run of the unchanged `island` on 707046e4 (seed 62007741, 32 cores) broke S3 in none of 4,483,854 checks, and had no wrong, missing or lost window. It still fails T1 and R7, as 0.3 did: no window was on time, even before
the first fault, the median delay was 36 s and the worst 74 s. The host withheld some CPU. We have no run of 0.3 with that seed, so we don't know how much of the delay comes from awaiting slow probes that used to be given up on.

**What is left.** A probe that is back, but has yet to reach the oldest open window, is not awaited: that would hold every window for its whole backlog. The checker excuses such a probe for
only 3 s after its backlog is saved, so it may still report one.
