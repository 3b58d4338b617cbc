# Probes with slow clocks took turns at keeping their site 4 s behind (fixed in virtual time, not confirmed by the checker)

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

## The other causes

We put the scenario's mix into virtual time: 30 right clocks and 9 slow ones, each with one batch in flight, a cold start, and uneven receipts. Windows stayed 4,347 ms late.
A window is given up on only when all its slow clocks have used up their grace at once, so a rare restart of each one's idle time is enough. A temporary log of every restart showed three causes.

1. **A wavering lag.** Each rise of 100 ms passed for the site's doing, which was new with the [fix for a busy site](behind-at-a-busy-site-is-late.md), and each dip for a backlog that shrinks.
   Now, for a source that has never been within `grace` of the present and is within `grace` of its least lag, only new ground counts, won or lost.
   That fixed the test which was expected to fail, and left the mix at 4,347 ms.
2. **A clock that was never measured.** A member that learnt of a source by fetching its first batch, as happens in a cold start, took its least lag to be 0 for good.
   So it saw a right clock that the site had put 4 s behind. It also never saw that source up to date, so an old fault could leave only `failover_grace`. That may explain the 35 above; we didn't check.
   Now the first batch that is not fetched sets the lag. The mix then took 4,159 ms.
3. **A wait that was counted twice.** A hedged batch waits at two members, and each took the other's wait off the idle time as well as its own. With receipts of about 100 ms, none was left.
   Now the overlap counts once, for a source whose lag wavers. The mix then took 1,373 ms.

**Tests.** In `FallingBehindTest`, `aSlowClockIsGivenUpOnHoweverUnevenItsReceiptsAre` and `aBusySiteGetsRidOfManySlowClocksAndOfNoRightOne` failed before. The second is the mix. Its first limit was a guess of 1 s, from 12 s after the cold start.
The last slow clocks go just about then, so we set it to the promised 2 s. `aRightClockWhoseFirstBatchWasHeldUpAtASlowSiteIsNeverLate` passes before and after, and guards the other side.

**Cost.** Nothing changes for a source that a member has seen within `grace` of the present. One that it hasn't, and whose lag stands still, is given up on like a slow clock.

**What is left.** A member that restarts takes every source in its log for a right clock, since the backlog of an outage must not pass for a slow one. So a slow clock that is awaited when two members restart may stay so.
That has since been shown in virtual time. With syncs of 40 ms, one slow clock was gone within 7 s, but was still there after 40 s if all three members had restarted. With syncs of 20 ms it went in both cases.
A fix needs each source's least lag on disk, since the members that knew it have all forgotten; we tried no code. `aBusySiteGetsRidOfASlowClockThatWasAwaitedWhenItRestarted` is expected to fail.

## The checker's runs: no confirmation

`island` has not passed with these fixes. *Short* is `island` cut to 15 s after its warm-up, with no faults, bursts or silent site, and fewer dropouts. The runs were on three fresh virtual machines of 32 cores.
*Withheld* is the time for which their CPUs waited for the host's. No run that ended had a wrongly late batch, or a wrong, missing or lost window.

| Machine | Scenario | Code | Withheld, s | On time | Median delay | Broken |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Short | Fixes 1 and 2, with the temporary log | 246 in 112 s | 0% | 17 s | R7, T1 |
| 2 | Short | All three, with the log | 528 in 118 s | 0% | 25 s | R7, T1, V2 |
| 2 | Short | 0.3 | 1 in 82 s | 100% | 0.75 s | None |
| 3 | Short, after touching 48 GiB | All three, on top of e9dc5930 | 420 in 295 s | 0% | 19 s | R7, T1 |
| 3 | `island` | The same | 608 in 258 s | 0% | 58 s | R7, T1 |
| 3 | `everyday`, 986906844 | The same | 33 in 400 s | No result: our own limit of 400 s ended it, and we have no output | | |

`dead-mate` was not run, for lack of time. The three machines took about 15 core-hours.

In the failed runs the sites saved about 150,000 of the 200,000 rows a second, or fewer, and right clocks were behind too. The median receipt took 67 to 94 ms, against 28 on 0.3. So those runs show a shortage of CPU, which giving up on slow clocks can't mend.
Machine 1's log did show the third cause on real nodes. `island` gave up under `failover_grace` in 142 log lines, with 1,047 answers of 503.

**We don't know whose shortage it is.** The host withheld CPU in every such run of the new code, and not in the one of 0.3. We guessed that a machine's first run pays for untouched memory, but touching it first didn't help,
and a second run did no better. It may be other tenants. It may also be that the new code needs more CPU or more wake-ups, or that waiting for more probes feeds the [hedging storm](../hedging-storm.md). Then a regression remains.
[Later runs of both in turn](../checker-runs.md#is-the-new-code-slower-than-03) showed that `island` fills the machine on 0.3 too, and that the new code takes about 5% more CPU.
