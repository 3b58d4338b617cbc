# What the simulator finds, and what it doesn't

## The storms did less than we thought

The first 3,400 seeds never split a stage, emptied a limping machine, released a site, restored a backup or restarted
nodes in turn, and hit the placer only by chance. Nothing said so, since a run counted only its faults and requests.

| Gap | Why | Now |
| --- | --- | --- |
| No split and no limping | Offloaded work took no time by its own clock, and the placer needs 30 calm seconds | Work can time itself. Some seeds toil until the placer acts, and the storm breaks at that moment. |
| Release was left out | It makes sources late, which the check forbade | A source is pardoned from the order until it has caught up |
| A source that ever fell silent could always be late | One flag for the whole run | The same pardon. A window may miss only sources that were late for it. |
| Small frames, aligned batches, one trio a site, no `LATEST` | Cheapness | Each is varied in a share of the seeds |
| Two kinds of failure were allowed in 1 seed of 20 | They were thought unfixable | Both were fixed ([closing](window-closing.md), [suspension](suspension.md)), and the allowance is gone |

`--census` now counts what took effect: in the world, in the catalog and in the nodes' own metrics. `SimulationTest` fails
if its seeds miss an effect or one of the main operations. From 1,277 default seeds at `c6c8e40`:

| Effect | Times | Effect | Times |
| --- | --- | --- | --- |
| Datagrams lost, repeated, reordered | 292,181; 185,222; 186,336 | Queries created, replaced, dropped, restored | 448; 379; 677; 168 |
| Files that lost unsynced writes | 97,557 | Replicas moved | 5,917 |
| Bits flipped | 12,944 | Hot stages split or moved; limping machines acted on | 108; 56 |
| Writes refused by a full disk | 7,111 | Nodes added, removed; sites added | 610; 610; 667 |
| The placer killed, powered off or paused | 3,075 | Query versions for a suspension, a resume | 1,914; 1,194 |
| A replica that was catching up, likewise | 1,071 | Releases that let a source go; restarts in turn | 426; 946 |

Still not run: `catalog recover`, a restore into a new cluster, `stop-waiting`, a query that passes a limit (but see `OverloadTest`), merging a split
stage, and expiry. A clock's drift affects only the wall clock.

## What a seed costs

We hoped for a hot spot, and there is none. The old figure of 5 CPU-seconds a seed included the JIT's warm-up, about a
minute for each JVM. A warm default seed took about 3 s, in a profile where no method had over 6%:

| Part | Share of CPU |
| --- | --- |
| Operators and frames | 15% |
| AES-GCM, mostly in `Cipher.init` for each datagram (also 22% of all allocation) | 13% |
| The event queue | 6% |
| The reference run and the export check | 4% |

| Tried | Result |
| --- | --- |
| Huge pages, compact headers, a young generation of 200 MB or 1 GB (60 seeds, 2 threads) | 173 to 188 CPU-s, against 176 |
| A young generation of 5 GB for 14 threads | Pauses of about 0.12 s. With 10 threads and 1.5 GB they were 0.16 to 0.36 s, about one a second. |
| One copy of a datagram instead of two, no copy of sectors past a file's end, paths found by address | About 8% of the allocation. Not timed on its own. |
| A cheaper cipher, or sharing frames between twins | Not done: the run would no longer be the shipped code's |

A default seed now takes 2.0 to 2.5 CPU-seconds although it does more, so the aim of "several times cheaper" was missed.
The volume comes from the **small** shape, `--sites 2 --storms 1`, at 0.6 s. It found bugs that the default did not, since
two sites leave fewer paths; it can't show what needs a third site from the start.

## Sweeps

All on fresh seeds, but for the 320 that CI runs. The simulator's checks changed along the way, too.

| Commit | Shape | First seed | Seeds | Faults | CPU-s a seed | Failures |
| --- | --- | --- | --- | --- | --- | --- |
| `1efb5bc` | Small | 100,001 | 1,500 | 39,130 | | 2 `late-after-brief-cut`, 1 `suspended-console-overran` |
| `c6c8e40` | Default | 1,000,001 | 1,277 | 64,475 | 2.0 | 4 `late-after-brief-cut`, 1 `late-in-rolling-restart` |
| `73082e8` | Default | 1,100,001 | 1,137 | 55,991 | 2.0 | 7 `late-after-brief-cut`, 2 `late-in-rolling-restart`, 1 `late-through-no-fault`, 1 `no-progress` |
| `5f10fa3` | Default | 1,200,001 | 1,432 | 71,847 | 2.1 | 1 `late-after-brief-cut`, 1 `no-progress`, 1 `window-gone` |
| `ee017b1` | Small | 1,300,001 | 2,022 | 50,610 | 0.7 | 1 `window-gone` |
| `21c56d2` | Default | 1,400,001 | 564 | 27,477 | 2.5 | 2 `late-in-rolling-restart`, 1 `late-through-no-fault` |
| `f05e99c` | Small | 1,500,001 | 5,012 | 125,035 | 0.6 | 3 `invented-window`, 3 `late-in-rolling-restart`, 1 `late-through-no-fault`, 1 `window-gone` |
| `0dc9914` | Default | 1,600,001 | 1,146 | 57,881 | 2.4 | 1 `invented-window`, 1 `late-in-rolling-restart`, 1 `late-through-no-fault`, 1 `no-remedy` |
| `928d377` | Small | 1,700,001 | 4,971 | 122,596 | 0.6 | 2 `late-in-rolling-restart`, 2 `late-through-no-fault`, 1 `no-remedy` |
| `331b170` | Default | 1,800,001 | 633 | 31,987 | 2.4 | None |
| `091b5a4` | Small | 1,900,001 | 2,199 | 55,173 | 0.6 | 1 `consoles-disagree`, 1 `operation-stuck` |
| `ad4d317` | Default | 2,000,001 | 831 | 42,737 | 2.3 | None |
| `f985248` | Small | 2,100,001 | 5,836 | 147,543 | 0.5 | 2 `consoles-disagree`, 1 `late-through-no-fault` |
| `8336996` | Default | 1 | 320 | 15,436 | 2.6 | None |
| `8336996` | Small | 2,200,001 | 2,206 | 54,980 | 0.6 | 1 `late-through-no-fault` |
| `ba60e33` | Default | 1 | 320 | 15,962 | 2.2 | None |
| `ba60e33` | Small | 2,300,001 | 17,168 | 428,181 | 0.5 | 3 `late-through-no-fault` |
| `ba60e33` | Small | 5,000,001 | 2,200 | 55,464 | | None |
| `ba60e33` | Default | 6,000,001 | 400 | 20,024 | | 1 `late-through-no-fault` |

That is 51,174 seeds. Trial runs of uncommitted code are left out; two of them found the first two bugs below.
`8336996` was an overlay change that was taken back.

**The final code, `ba60e33`, ran 20,088 seeds, of which only 720 had the default shape, and 4 failed.** None had a wrong window, consoles
that disagree, a lost batch or a stall. In three (2309060, 2313047, 2314410), and in 2200342, a whole trio was cut from
its clients for 0.38 to 0.47 s just as a window ended, and a hedging source got a truthful late receipt. That is the
[guarantees'](../docs/guarantees.md) limit for a fault on the source's own path. The simulator allows it only for a source that uses one node at a
time (seed 1400458), and we did not widen that to make the count clean. Seed 2101093 met another stated limit: a disk was lost while it
seems to have held the only copy of an unacknowledged batch, and the resend was late.
The fourth failure, 6000372, was the same cut: a member of its trio had just been replaced, and we were wrong to suspect that.
Both kinds have [since been fixed](window-closing.md#the-last-known-late-sources).

## Bugs that these sweeps found

| Seed | What | Kept in |
| --- | --- | --- |
| 300181 | **A wrong window.** A placer lost its power just after proposing a planned end for a query. Its successor published that 8 s later, when consoles had passed the end, and a power loss made them forget. A planned end now always lies ahead. | `SuspensionTest` |
| 200066, 1501108 | A console had windows past a dropped query's end, when it was cut off or had lost its power | `OperationsTest`, `SuspensionTest` |
| 1900475, 2102504, 2103866 | **Consoles disagreed.** A query that reads only earlier windows needed no frame that a hold forbade, so a suspended site that had missed the news finished the window at the end. With that fix alone, the last two seeds take the same cut and pass. | `ChangeTest` |
| 1400138, 1500461 | Stopping one node stalled a query. The new rule that a final replica reads only other sites had left it one path, and `ok-to-stop` said yes. About 1 rolling restart in 30 had a late window. | `PlacerTest` for the placement, `OperationsTest` for `ok-to-stop` |
| 1000023 | A replica that was still replaying called itself caught up, so its twin was stopped | `RecoveryTest`. The test found that a replay's own frames could pass for proof, so a replica now also waits 2 s. |
| 1501775 | At a site with two trios, a source was late when the node that forwarded for it was cut off | `MembershipTest` |
| 1600433 | Requests that timed out one after another looked like a slow clock. The first guess, an excuse that ended too early, was wrong. | `BlameTest` |
| 1901894 | Two stand-ins served for ever, and the restarted replicas never began, so a drain hung | `RecoveryTest`. Two earlier attempts passed without the fix. A final replica at a site of the dead ones has only one stand-in, and so goes on asking. |

Other failures were the simulator's own. Consoles of a restored query took a stale node's "dropped" for final
(`no-progress`), or expected the windows of its dropped namesake (`window-gone`). And a probe that often falls silent makes
its trio seal late, which puts a split off for as long as it goes on (`no-remedy`); the placer means that, so such seeds now
have steady probes. Seed 1100513 came before closing was reworked. Seeds 1100674, 1100997, 1400295, 1500767, 1502507, 1600075, 1700125, 1700939, 1703359, 1704165 and 1704576 were put down to
causes above from their traces or their kind, and not replayed with the fix.

## Sweeps after closing on evidence

| Commit | Shape | First seed | Seeds | Failures |
| --- | --- | --- | --- | --- |
| `e2e222d` | Small | 100,000 | 1,308 | 1 `consoles-disagree`, 2 `gave-up-wrongly`, 2 `late-through-no-fault` |
| `a39a660` | Small | 200,100 | 260 | 1 `gave-up-wrongly` |
| `04a8e8d` | Small | 300,000 | 123 | None |
| `04a8e8d` | Default | 2,000 | 36 | None |
| `04a8e8d` | Small | 111 | 1 | 1 `operation-stuck` |
| `04a8e8d` with the change of `eccb278` | Default | 1 | 320 | 1 `invented-window` |
| `46a6e05` | Default | 1 | 320 | None |
| `46a6e05` | Small | 500,000 | Not counted: stopped after 37 CPU-minutes | None |

**The final code has passed far too few seeds to rule out failures at the earlier rate of about 1 in 300.** Its 320 default seeds are also those that
found the last failure. On a busy machine they took about 10 CPU-seconds each, against 2.2 above; we did not find out how much of that is the machine.

| Seed | What | Kept in |
| --- | --- | --- |
| 200317, 101146 | A resend made a restarted member await a dead source again, which cost 10 s and counted it as missing twice | `FoundBugsTest`, after a power cut and after a lost disk |
| 101289 | A new source counted as missing from a window that had all of its batches | `FoundBugsTest` |
| 111 | A drain hung. The replicas of a new shared job restarted before their first output. Nobody reads such a job until it is on time, so nobody said where they should start. They now start at the present. | `SharingTest` |
| 217 | The simulator's own fault. A regional feed that starts again takes its earlier run out of the catalog, and the check knew only the last catalog. It now compares that run with the reference too. | |

Two of them failed in the same window, so we suspected the expiry prelude, but no trace showed a part for expiry. A violation gave only a count
of missing sources. What settled each was a trace of whom each member awaits and whom each seal names, which `--trace` now has.
Late sources that use one node at a time (default seeds 1033, 1039 and 1066, on earlier code) were not traced, and did not recur in these sweeps.

## One storm at 1,000 nodes

`--sites 250 --storms 1 --seed 2`, just before commit `9ec05d0` and so not on the final code, passed: 140 faults and 22
confirmed operations in 15 s, among them 9 empty disks, 7 power losses of whole trios, a new site, a replaced node and a
dropped query. It took 45 million events, 9.5 CPU-minutes and about 11 GB. The delay was 643 ms at the median and 8.3 s
at worst. The placer was not hit, and no suspension took effect. Seed 1 had passed too, but had drawn only network and clock
faults, so a large cluster now gets every kind in each storm.

Seeds 1 and 3 passed at `79992af`, with 155 and 148 faults, and so did seeds 1 to 20 at 50 sites.

### The window that was "no longer kept"

One run of 1,000 nodes at 400,000 rows/s ended in `window-gone` ([scale](scale.md)). We first looked for it in the storms above. But
that run had drawn the query that returns most rows, which at that rate passes the limit of 10,000 and is stopped. A query that is
stopped while nodes are in doubt ends at the present, some windows after the last that it gave.

`OverloadTest` gives the same violation that way on five sites; the large run itself was not repeated. No computed window was missing,
but there were two bugs. Consoles were told that a window was no longer kept, and not why the query had stopped. And a node took the
windows that were never given for lost ones, and so **refused every earlier window too**, although it held them. A stopped version now
ends, for its readers, at the first window that no console node has.

## Planted bugs

A simulator that passes proves little until it has been seen to fail. Each patch in
[checks/planted-bugs](../checks/planted-bugs) breaks one rule. Each ran on small seeds from 1 on, at `21c56d2`.
Without a patch, all 100 passed.

| Bug | First seed | Seeds that fail | As |
| --- | --- | --- | --- |
| A stalled stage skips one input | 1 | 100 of 100 | Consoles disagree |
| A replay starts one window late | 1 | 92 of 100 | Twins differ, consoles disagree, a wrong window or no progress |
| No wait for a sync | 2 | 6 of 100 | A lost batch |
| A receipt on one copy | 25 | 5 of 100 | A lost batch |
| No merge after a restart | 13 | 4 of 59 | A good batch refused, or late |
| A query version ends before its gateways confirm | 98 | 1 of 100 | A window that belongs to no version |
| Paxos ignores an earlier vote | 14 | 1 of 100 | A change of machines that never finishes |

The last three are weak catches. Skipping the merge never showed as lost data. The Paxos bug did not show as two seals,
probably because two proposers nearly always propose the same union. The exhaustive model in
[ingest-agreement.md](ingest-agreement.md) is the evidence for those rules.

**One bug was missed at first.** The late replay passed 40 seeds unnoticed. A run lasts about half a minute and `anomalies`
looks back 30 s, so every replay began at the query's first window. Every run now has a query that looks back 3 s.

## Bugs that the first 3,400 seeds found

| Where | What |
| --- | --- |
| Overlay | After a receiver restarted, a digest meant for its earlier life landed on another stream. That stopped a query for good, with a node accused of differing from itself. |
| Overlay | Two nodes that opened a handshake at once could restart it for ever. The placement trials, which start whole members in one millisecond, met it in half of their runs. |
| Ingest | Sources that kept the rules got late windows, in about one seed in eight at first, for [several reasons](window-closing.md). |
| Results | Consoles were told that a query was dropped when it had only been handed to a new version. |
| Results | After a power loss, gateways forgot windows that they had handed out, and a [suspension](suspension.md) cut below them. |
| Control | A site could be suspended while *another* console site was out of reach, which then disagreed about a window. That is now refused. |
| Control | The cluster's time was kept as an offset from the placer's wall clock. When that clock stepped, a query's end was set five hours ahead. |
| Ingest | A member that waited to merge kept a peer's greeting after that peer had died and lost its disk, and later took on a closed window whose batches were gone. It now pings while it waits, and doesn't merge from a peer that has fallen silent. |

It missed two that real processes showed: a [new site's rows](catalog.md) going uncounted, because the reference had been
bent to agree, and [link delays that never rose](placement.md), because it doesn't judge placement.

It had faults of its own. Two overlapping "full disk" faults could leave a disk full for good. And a client lost its request
in a cut of 60 ms, and waited 3 s; it now resends after 200 and 600 ms, as TCP does.

## The planted bugs on release 0.3

All seven were found with `--sites 2 --storms 1`, and CI now repeats the search. The first failing seeds were 3 (a skipped input, and a late replay), 6 (an unconfirmed end of a version), 22 (no wait for a sync),
53 (a receipt on one copy), 143 (an earlier vote ignored) and 168 (no merge after a restart). Seeds change with every change to the nodes, so the search goes on until one fails, and then checks that it passes without the patch.

Seeds that fail with the patch are rarer than they look from those numbers, so the search now has 10,000 to go on with. It used to start fourteen JVMs, and
now swaps each patched class into one, which took 23 CPU-minutes for seven bugs, and later 18 for eight. An eighth bug makes the waits for dead probes add up. It fails 9 seeds of 60, by a check that
times every window once a storm is over. Until then only single faults had been timed.

## Why a seed seemed five times dearer

A default seed had been measured at 10 CPU-s against 2.2, and we suspected polling or timers in the nodes. There is no such cause.

| Small seeds, 200 of them, side by side on one busy machine | `c73b1ab` | `0f7268e` |
| --- | --- | --- |
| The JIT, once for each JVM | 220 CPU-s | 340 CPU-s |
| The seeds' own threads, for each seed | 1.5 CPU-s | 3.5 CPU-s |
| Events in a seed (12 seeds) | 189,000 | 293,000 |
| Windows delivered in a seed | 375 | 1,137 |

So the old release too costs three times what this journal says, when the machine is busy and the run is short. The rest is that a seed does more: three more queries, probes that come and
go, TCP within a site, and two preludes of about two virtual minutes (a quarter of the seeds' CPU). No method has over 4%, and datagrams and their timers are as many as before.

| Tried, 50 small seeds on one core | CPU-s |
| --- | --- |
| A young generation of 1 GB | 376 |
| One of 64 MB, huge pages and compact headers | 375 |
| That, with only the first compiler | 305 |

We kept what the seeds draw. A long sweep costs 2.5 to 3 CPU-s for a small seed and 8 or 9 for a default one. Closing bugs are ten times cheaper to find in `RandomFaultsTest`, which
runs a trio alone, so its probes now die too.

## Sweeps after endorsements

| Commit | Shape | First seed | Seeds | Failures |
| --- | --- | --- | --- | --- |
| `0f7268e`, before them | Default | 10,000 | 144 | 1 `gave-up-wrongly`, 1 `no-progress` |
| `0f7268e`, before them | Small | 20,000 | 200 | 1 `gave-up-wrongly` |
| `37a2741` | Small | 30,000 and 100,000 | 1,004 | None |
| That, with every wait timed | Small | 200,000 | 188 | None |
| `f79adf9`, less its journal | Default | 300,000 | 378 | 2 `gave-up-wrongly` |
| `be36dd7`, before a rebase | Small | 400,000 | 1,131 | None |
| `76d4bbd` | Default | 500,000 | 324 | 1 `no-progress` |
| `76d4bbd`, changed to draw more second trios and sources that use one node at a time | 2 or 3 sites, 3 storms, one query | 600,000 | 623 | None |
| `1840fd6` | Small | 700,000 | 805 | 1 `waited-too-long` |
| `1840fd6` | Default | 800,000 | 285 | None |
| `9dfab94` | Small | 1,000,000 | 1,770 | None |

All the `gave-up-wrongly` failures, with seeds 900553, 900630 and 900675 of `46a6e05`, were the nodes' fault: one member awaited a source that had gone, often for 10 s. The causes are in
[closing on evidence](closing-on-evidence.md#what-failed-on-the-way). So is that of a late source, default seed 9113 of `6993621`.
 Seeds 1033, 1039 and 1066 had its symptom, and no longer replay.

The other three were the simulator's own:

| Seed | What | Now |
| --- | --- | --- |
| 10034 | A probe died at a site that had yet to begin, and the run ended. A site whose only source is missing rightly waits for minutes. | Probes die only once their trio has begun |
| 500022 | One storm wiped both replicas of a checkpointed table whose input had expired, which [loses it](../docs/internals/replicas.md#baselines) | A storm harms at most one of those disks |
| 700472 | A deaf member held a dead probe's request for 930 ms. That stops its idle time, so `failover_grace` ended 257 ms later than the check allowed. | That wait is timed from the receipt |

## 19,126 small seeds of 2f30eb7

From seed 1,000,000, with `--sites 2 --storms 1`, until a limit of 53 minutes ended the sweep. It drew 498,000 faults and compared 21 million delivered windows. None was wrong. Ten seeds failed, and all have since been fixed.
They replay only on that commit.

| Seeds | Failure | Cause |
| --- | --- | --- |
| 1003819, 1008225 | `state-lost` | [Inherited checkpoints](latest-tables.md#inherited-checkpoints-were-a-weaker-copy-than-the-input). Both pass once the table is rebuilt from its input. |
| 1007179 | `lost-batch` | [An export trusted a damaged index](ingest-log.md#an-export-that-trusted-a-damaged-index). It passes with the fix. |
| 1003173, 1018881, 1004208, 1011562, 1018626 | `waited-too-long` | [False alarms](closing-on-evidence.md#false-alarms). We had suspected the check, and it was right each time. |
| 1015208, 1016787 | `late-through-no-fault` | The same page. Each was an outage that the members noticed too little of. |

## Sweeps after the false alarms

Most failures came from one seed in ten, or needed a second trio, so half of the CPU went to two variants that aren't in the repository. Both have one query, and a second trio in one seed of four. *Storms* has no prelude, and
*days* has only the ordinary day. A sweep was stopped at each new build, so we know its CPU time and not its count. A small seed takes about 2 CPU-s.

| Code | Shape | Size | Failures |
| --- | --- | --- | --- |
| `2f30eb7` | Small, from 2,000,000 | About 4,200 seeds | 1 `waited-too-long`, 1 `late-through-no-fault`, 2 `gave-up-wrongly`. Also 1 `lost-batch` and 1 `state-lost`, which we put down to the causes above and didn't replay with their fixes. |
| With the fixes as they came | Small | 210 CPU-minutes | 1 `state-lost`: [a checkpoint on one disk](latest-tables.md#inherited-checkpoints-were-a-weaker-copy-than-the-input) |
| The same | Storms | Over 130 CPU-minutes | 3 `late-through-no-fault`, 1 `no-progress`, and 2 of the simulator's own |
| The same | Days | Over 3,600 seeds | 1 `waited-too-long` |
| `8b02a93` | Default, from 1 | 320 seeds | None |

The causes in closing are [on that page](closing-on-evidence.md#false-alarms). The others:

| Seed | What | Now |
| --- | --- | --- |
| 4004440, storms | **A query stalled for good.** A power loss kept a spool's slot and lost its value. The window was wanted while the slot pointed past the file's end. As the file grew the slot looked sound, so nobody computed the window again, and nobody read it either. | Such a slot is cleared on disk. `WindowStoreTest` has the case. |
| 29, storms | The simulator's own. Half of a trio's sources were silent, but the check overlooked a dead one whose first batch had been held up past its own window. | It is silent until the window that its receipt promised |
| 4000215, storms | The simulator's own. A source fell silent before a new site's first window, and then left. The site rightly missed it there, although it had no rows to be late. | That is allowed if its own silence kept its last batch back. A source now also counts once at most, where a late and dead one had counted twice. |
| 7002547 of `4ab7408`, **open** | A trio was cut from its clients for 276 ms while one member was down. A hedging source lost both tries at each live member, and TCP's next came 2 ms too late. The other sources were held up for only 50 ms. | Unchanged. It is the guarantees' limit for a fault on the source's own path, which the check allows only to a source that uses one node. The source's next batch did arrive, so the trio could have known that it was alive. |
