# Probes with slow clocks took turns at keeping their site 4 s behind (partly fixed)

**Found by** running the outside checker's `island` (seed 62007741) on 0.3 and on 62c8bfcb, in turn, on one quiet machine of 32 cores. Both runs were valid.

| Code | On time, where that is demanded | Batches wrongly late | Windows given up on after over 1.5 s, at the two largest sites | Nodes' cores |
| --- | --- | --- | --- | --- |
| 0.3 | Met 99% | 131 | 30 | 14.1 |
| 62c8bfcb | 0% | 15 | 61 | 14.9 |

The logs had window after window waiting 4.0 s for one probe. In that scenario, 1% of the clocks are 4 s slow. The long delays of the later windows are the scenario's own: it cuts a region off.

**Cause.** [Our fix for late rows at a busy site](behind-at-a-busy-site-is-late.md) awaits a source again once it has reached the oldest open window, if it is 100 ms further behind than it has ever been.
Uneven receipts do that to a slow clock too. So whenever one slow clock held the site 4 s behind, the others came back, and the site never got rid of them all.

**Fix.** The extra lag must also exceed the source's least lag, less `grace`. That is the part which a right clock can't explain. For a source that has ever been within 600 ms of the present, nothing changes.

**Test.** `FallingBehindTest.slowClocksThatWereGivenUpOnDoNotComeBackWhenTheSiteIsBehind` had windows of 4,152 ms before. Its first form passed, since its receipts varied too slowly.

**Cost.** A probe with a right clock that has never been near the present, and was given up on, must come nearer before it is awaited again.

**Rerun: this was not the whole cause.** One valid run of `island` on aff7d516 had no wrongly late batch, and no wrong, missing or lost window. But it was still 0% on time where that is demanded, and
broke R5 (4 times), R6 and R7. Waits of about 4 s for one to four probes went on until second 12, where on 0.3 they had ended in the warm-up. It also gave up under `failover_grace` 35 times, against 3 before,
with 567 answers of 503 against 37. We didn't trace that. The 15 late batches of the earlier run were not traced either, so one clean run doesn't show that they are gone.

**What is left.** A slow clock that has never been given up on stays awaited while its lag wavers by 100 ms, since each dip looks like a backlog that shrinks. We suspect that the second
[fix for a busy site](behind-at-a-busy-site-is-late.md) widens this. The same stricter threshold there would take that protection from a right clock that joins a slow site, and so make rows late. We didn't try it.
`aSlowClockIsGivenUpOnHoweverUnevenItsReceiptsAre` is marked as expected to fail.
