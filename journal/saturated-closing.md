# Closing at a saturated site

[A queue lengthens the waits](#a-queue-lengthens-the-waits) has since replaced the rule under "Late rows": no site is called saturated any more.

## The problem

Two faults pulled in opposite directions. Beyond its capacity, a site gave up on sound probes. Just below it, a site did not give up on slow clocks, and stayed 4 s behind: that is
why the outside checker's `island` failed even when it had CPU enough.

## Late rows

We logged the evidence behind each verdict, and ran `scenarios/pause-at-peak.yaml` on one core. The probe that was given up on had been heard 326 ms before, and was 58 s behind like all the others.
Its later batches were arriving. The one that the window lacked was waiting in the probes' shared pool of connections, where no node could see it. Most probes had covered that window, so the members
called themselves sound, and gave it 500 ms.

Read-through times cover only what has reached a node's sockets. But a slow node fills every queue in front of it: a pool, a proxy, the kernel's backlog. We had guessed that the kernel's was the cause; it was not needed.

`SaturatedSiteTest` puts such pools before three nodes in virtual time. Seeds with late rows:

| Rule | Late |
| --- | --- |
| As it was: the short waits start again while half of the sources have not reached the *window's end* | 9 of 200 |
| Also while half are over a second behind the *present*, when any batch is a sign of life | 0 of those 200, and 9 of 1,500 with probes that join meanwhile |
| **Also while half are 250 ms later than their own least lag and the node's queue explain** | 0 of 1,500 |

The last row compares each source with itself, since a fleet that always sends 300 ms late must not pass for a saturated one. It takes three sources: with two, a dead probe and one that
was failing over cost `OrdinaryDayTest` 0.7 s more.

The price is that a probe which dies at a saturated site holds its window for `failover_grace`, or until half a second after the site has caught up. We kept that limit. Without it one dead probe would stop
all results for as long as an overload lasts. So a probe is still late if none of its requests reaches any node for 10 s.

The same run on one core now gives up on nobody. The checker can still count late rows against a starved site in one way, which we saw once, in an invalid run. A probe that returns from its own silence is awaited only once it has reached the present, and the checker
forgives it for just 3 s. Awaiting it sooner is what used to let [backlogs stop a site](one-short-rule.md).

## Slow clocks

`benchmarks/storm/islet.json` is `island`'s busiest site by itself. On one core, its nine slow clocks held it for 37 s. A window gave up on them only if each had been idle for a `grace` at the same moment,
and uneven receipts kept starting one or another's count again. Three patches in `IdleTime` had only made that rarer.

`ClockLag` replaces them. It finds each clock slow by itself, and the finding stands until the source gains. A source that has never been near the present is slow once it is back at its least lag,
although receipts were quick enough for a backlog to have shrunk by a `grace`.

| First tried | Why not |
| --- | --- |
| Two seconds at the same lag | A right clock whose receipts take just a span stands still too |
| And a long pause after one receipt | A member that gets only the hedges sees pauses that aren't there, and in time every member has |
| And quick receipts at that moment | When the site recovers, receipts are quick before the source has had time to gain |

A first batch that is over 2 s old, with no trouble at the site, gets no allowance for slow receipts.

`rough-day.json` then showed slow clocks coming back, each time for a window, or for 10 s at a saturated site. We first blamed a restarted member that takes them for new, and a queue that seems to explain their lag. Both were real, but the long waits came
from clocks that were 90 s slow. Those had never been awaited, so during a fault any hedge of theirs passed for a first batch that had been held up. A clock that is known to be slow now joins in none of these ways.

A slow clock that declares nothing still costs the long wait while some node hears no source, or refuses requests unread. A sound probe that loses as long at that node with every batch looks just the same, and is promised
that wait. Those tests stay marked as expected to fail.

## Cuts at one node after another

The simulator's cuts between a node and its senders had been spaced out after a seed failed. They overlap freely again.

No system can keep such a probe on time and also keep the promised waits. Take two runs. In the first, a probe dies while node A is cut off. The other probes fail over to B or C for a batch or two, and go back to A when it returns.
In the second the probe lives, and B and C hear nobody in between because they are cut off too, just as it tries them. Every node gets the same bytes at the same moments. The first run has one failure, so its window must close after `failover_grace`, and then so does the second's.

So the simulator pardons a probe only if it uses one node at a time, has met such a cut at two nodes with one batch, and has spent its whole `failover_grace` on that batch. Every other promise holds through these cuts.

## The outside checker

One run each, on 32 cores. *Withheld* is the time for which the machine waited for its host's CPUs. No run had a wrong window or a wrongly late row.

| Scenario | Code | Broken | On time, where demanded | Nodes' cores | Withheld, s |
| --- | --- | --- | --- | --- | --- |
| `island` | 0.4 | R4, R7, S1, S5, T1, V2: it never caught up | 0% | 11.1 | 2,173 |
| | Before this entry | T1 | 0% | 11.5 | 228 |
| | After it, and with longer ticks | R6, R7: one node gave no status for 1.4 s, once, as the cut healed | 100%; p99 726 ms | 9.4 | 96 |
| `backlog-returns` | The same | None | 100%; p99 759 ms | 1.3 | 10 |

## What remained

- **`rough-day.json` fails its deadline.** With 800 probes on three cores of a machine that was 95% busy, 41% of windows were on time, and nothing else broke. A restart amid returning backlogs saturates the site, and one silent probe then held a window for 22 s:
  the long wait starts again at failures. We have not measured how much of that is the new rule's price. Backlogs yield only to their own node's queue, and should yield to a busy machine too.
- **Twice capacity.** With the trio on one core, we raised `overload-blind.yaml`'s surge to 2.75 million rows a second. It saved 1.29 million, of about 1.4 that lighter loads extrapolate to. But its queries stood still meanwhile,
  and it then saved only 0.7 to 1.1 million. It was not on time 60 s later, where the target is 43 s. One run, with no late row for a sound probe.
- **`busy-site-faults` fails on a busy machine.** It passed before, with `naive-probes`, on a machine that was 30% busy. Afterwards the machine had a load of about 70 on 32 cores. One run fell over 70 s behind, and we ended it.
  The next was invalid by the checker's own lag, and 96.7% on time, with its late windows at the restart. So a regression is not ruled out.
  A valid run (seed 816688591) was 80% on time, with nothing wrong or lost. The machine was 77 to 92% busy during the 12 s pause, and one window waited 19 s, until 10 s after the pause's end. That looks like the long wait for a dead probe,
  though the site kept saving all its load. Another (seed 565476210) was all on time, with a p99 of 1,181 ms under faults. It reported lost batches, but its nodes' data had been deleted by mistake while they were read back. On an idle machine that seed passed, at 1,186 ms.
- The package has grown to 3,080 lines, with the buckets' moves.

## A queue lengthens the waits

We logged each member's evidence while a window waited, with `busy-site-faults` on starved cores. That run collapsed, so it was not the same 19 s, but it showed two ways to the long wait.

- **Saturation was a switch.** With half of the probes 250 ms behind, no short wait ran. In virtual time, a queue of 300 ms beside a paused node made a dead probe cost 10.1 s.
- **A pass that accepted 1,024 connections counted as a refusal of any source,** though the kernel holds 4,096. In a storm that happened every second or two. Each one stopped the long wait, which so began only as the storm ended. That fits "10 s after the pause's end".
  Now only a whole backlog's worth counts, and connections that are left for the next pass hold the read-through time back.

The switch became a number. The clock of every wait runs behind by the delay that half of the sources have. A dead probe behind that queue of 300 ms now costs under 1.65 s, and `failover_grace` is no longer the limit for a probe that is queuing.

| Tried | Outcome |
| --- | --- |
| The delay, unbounded | A site that is 95 s behind would wait that long for each dead probe, though its probes are heard five times a second |
| Up to `failover_grace` | 2 of 500 seeds with late rows at under a tenth of the needed capacity, where a pool's timeouts make a lottery |
| **Up to that, and 20 times the source's silence** | 0 of 600, and 0 of 600 with the earlier loads |
| Measured from the read-through time | That time can leap between two surveys, and the clock leapt with it. One real run had 154 late batches, which we put down to this without a trace. It is measured from the present. |
| By gapless coverage, not by the newest batch | Safer in queues with no order, but a site's only source that had left a gap held every window |
| The longest delay of the last second, in place of starting the short waits again | Would have deleted a case, but 1 of 500 ordinary days waited too long |
| Without "any batch is a sign of life" | 20 of 200 seeds late in queues with no order, against 3 |

Pools that pick at random still make a probe late in 9 of 300 seeds, and did in 8 under the old rule. One request loses the draw for a second while most probes are punctual, and to the nodes that is its own silence.

## Clear cuts

The argument above about cuts at one node after another holds for a few senders only. If eight requests fail to come to one node, while most sources are heard elsewhere, that was a cut. It now starts that node's count of `failover_grace` again, twice at most, as a crash does.
It leaves the short waits alone, since probes that herd away from a node look the same, and a dead probe would then cost 6 s beside a dead node. The simulator's sites are too small for a clear cut. Its pardon now also needs the request that got through to have left that late, or met a cut.

## Slow clocks in a rolling restart

`rough-day.json` was now 76 to 81% on time. We had blamed saturation. The trace showed one window in each run waiting 9 to 15 s for sources that should not have been awaited at all.

| They came back because | Now |
| --- | --- |
| A restarted member presumed every clock right, for good | Only while the source stays awaited |
| It took a backlog for a new source's first batch, and its peers followed its mark | A peer that knows better doesn't follow |
| A clock that was 90 s slow had been held up, gained, and so was no longer known to be slow. Its next hedge passed for a first batch. | Only a source's first 2 s of batches can announce it |

The three tests of undeclared slow clocks still fail. We found no rule that ends them and keeps the promise to a sound probe that loses time at a failed node with every batch.

## Full disks that stayed full

`RoomTest` hung with ticks of 4, 5, 6 and 16 ms, but not with 3 or 10. Ticks only moved the moment at which the disks filled. The first member to find itself stuck had a window closed, and that started the other two members' five minutes again. They now lend their headroom on its word.

## The outside checker, after these changes

One run each, with [a pacer of backlogs](hedging-storm.md#backlogs-set-storms-off) that has since gone. None had a wrong window or a lost batch.

| Scenario | Machine | Outcome |
| --- | --- | --- |
| `island` | Otherwise idle | Passed, on 8.1 cores |
| `naive-probes` | 70 to 80% busy | Passed |
| `backlog-returns` | The same | All on time, with a p99 of 775 ms, but 32 late batches |
| `busy-site-faults` | 20 busy loops | No verdict: our time limit ended it as it read the batches back, as it did the older code's run |
| `bad-night.json` | 70 to 97% busy | 81% on time, and nothing else broke. Its window of 8 s is not traced. An invalid run also had 22,215 late batches, probably of probes that returned to a site which stayed behind. |
| `rough-day.json` | Mostly over 95% busy | Both runs were invalid, and behind from their start. One never caught up. |

One further run of `busy-site-faults`, on a machine so full that the checker called it invalid, was 26% on time. A dead probe held a window for 15 s, after two nodes had made refusals that name nobody, probably from full accept backlogs.

## The last three ways to late rows

All of this is in virtual time.

**A newcomer that passed for a slow clock.** We had blamed shards. We drew sites of two to seven probes, with a newcomer whose receipts and turns just fill its span, and it happened without shards too.

| Receipts count as slow by | Seeds with late rows |
| --- | --- |
| The mean of the trio's last 32, in place of each shard's | 6 of 600, four of them with no shards |
| That, over a second at most | 1 of 600 |
| **That, or the source's own last receipt** | 0 of 2,000 |

**A probe that returns with one batch in flight.** With syncs of 100 ms, a live receipt took about 100 ms and a late one 300. So a backlog of 250 ms batches that goes first only grows.

| Option | Why not |
| --- | --- |
| Wait for it | Windows would be held for longer than it had been away. That is how backlogs used to stop a site. |
| Write the notice with the batch | A notice that one member holds can be sealed, while its batch loses to a rival. Both would count. |
| Give the receipt before the notice | A crash in between leaves rows that never arrive, unless a list of them survives it. |

The last two could be made safe by changing the seals or the recovery, which we didn't build. They would move the limit from half a span to a whole one.
The cure that is left is the sender's: live batches first, as the Java client does, and `status` now says so. Testing that cure found a real fault. While a member held a backlog's request, the probe's next live batch
waited behind it, and that counted as the probe's silence: up to 6 late windows with syncs of 100 to 200 ms. Such a request now stops its wait, if it was sent before the live batch was due.

**A chased probe** meets several faults, and [looks the same as a dead one](#cuts-at-one-node-after-another) beside a single fault. `ChasedProbeTest` has the bounds. We measured what waiting for it costs:

| Rule | Outcome |
| --- | --- |
| Eight missing requests are a cut, as it is | None of 1,500 days with one fault waits for over `failover_grace` |
| Four | 2 do, for up to 13 s |
| Two | 12 do |
| Every failure starts the wait again | A dead probe still held its window after 48 s of flapping |

## What 6,000 seeds found

| Symptom | Cause |
| --- | --- |
| A dead source was not counted as missing | Batches that come between one member's giving up and the closing have no mark. A start now also goes by an earlier mark, if no seal since names the source. |
| A dead probe cost 1.4 s | It had moved as a newcomer, and the guess that it sends once a second went along as a fact |
| Two deaths became an outage | A shard that had gone on forgot the sources that had finished |
| Up to 850 ms, where `WaitCheck` allowed 750 | The check was wrong. A quiet node must wait for TCP's second retry, or one short cut makes rows late. It also ignored a resend, and half of the sources being held up. |
| Over 14 s for a probe that died as it moved | Open. We guessed that later moves excused it, but counting only its own move's departures didn't help. |

The long waits with shards beside a cut between two members had a like cause: only the shard whose window waited asked the third member for its sources' batches. Now all do.
