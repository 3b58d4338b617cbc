# Joiners that never caught up

A *joiner* is the new replica of a move, a split or a repair, until consumers read it.

## The problem

[On 390 machines](scale.md#half-of-the-target) a snapshot of `anomalies` took 11 to 16 s, and the new slices had not caught up 55 s later. The logs were lost. There were four suspects: the pacing of catch-up,
the joiner's share of CPU, frames that were no longer retained, and transfers that began again.

## Finding it

The lab can now pin each node to a core (`cores_per_node`). All runs here are single runs, on eight cores of a machine whose other cores were busy.

| Try | Result |
| --- | --- |
| Six nodes in one region, 245 MB of state, split in three | 14 s, and the repair 11.5 s. **Size alone is not the cause.** |
| The same with 50 queries at 3.5 million rows/s | Every core was full before any split, which shows nothing. |
| A third site across an ocean with a routing feed, and 2 s of queueing there, 8 s before the split | **43 s.** The slices had their state after 4 to 7 s, and 20 s later had not finished one window. |

The last is `scenarios/large-state.yaml`. A joiner subscribed to its input only once it had its state, and asked for it as catch-up. Nearly all of that input is from its own region, and came at once. But `anomalies` also reads every routing feed in the world.
A link that has queued once counted as narrow for five minutes, and on a narrow link catch-up starts at two packets a second and grows by 4% and a packet a second. A window needs all of its inputs, so 1.6 MB a second waited for some tens of kB.
The pace that was meant for a joiner that doesn't gain boosted only its tables.

We can't prove that this is what happened on the 390 machines. It fits: their tunnels held packets for seconds, there were twelve feeds, and a second snapshot is fetched when the lag passes its weight of about 30 windows.

## Options

| Option | Verdict |
| --- | --- |
| Send a joiner's backlog as live traffic once it fails to gain | Not built. [It was once so](replica-recovery.md#when-the-catch-up-lane-starves), and it floods a cable that really is narrow. |
| Keep the donor's input, and send it after the snapshot | Not built. It moves the backlog to the busiest node, and a split would have to divide it there. |
| **Subscribe when the snapshot is asked for, and hold the live frames** | Chosen. There is no backlog to fetch. The traffic is what the replica will cost from then on, and the producers divide each frame as they write it. |

| `large-state.yaml` | Europe's split, 235 MB | Its repair, 150 MB | North America, whose twin is across the ocean |
| --- | --- | --- | --- |
| Before | 43 s | Not reached | Split in 27 s |
| With the prefetch | 10 s | 11.6 s | Split in 19 s, **and repaired in 33 s** |
| And a link is no longer narrow once an unpaced burst has met no queue | 8.9 s | 10.6 s | Split in 6.7 s. The dead node had none of its slices. |

The second row still failed the scenario: no snapshot is offered over a narrow link, so that replica replayed at the same crawl. The last run held, with a worst window of 819 ms in the split and 639 in the repair.
Half of what is left is the donor's encoding and the transfer. `SlowSnapshotTest` has the same case in the virtual world.

A donor that dropped its run left the asker waiting for 10 s. It now refuses at once.

## Why a split made other queries late

Six one-core nodes with 50 queries were taken to 1.8 million rows/s, which is about all that they hold. The placer split the by-prefix job's global stage, and its windows took up to 2.8 s. Two things were wrong.

- **A joiner had to be on time.** Dividing its frames took the producer from 132 ms a window to 175 and 256, so the joiners' input was late, and so they never counted as caught up. For 14 s the producer fed both the old replicas and the new.
  Now it is enough to be level with the replicas that serve. Such a joiner also draws its input as live traffic.
- **Live windows were metered as background.** An unprotected stage that took over 50 ms a window shared a quarter of a busy core with every replay, though the placer splits only at 150 ms. [The metering had gained nothing](priorities.md#cpu-three-tries) where it was introduced, and niceness
  had done the work. Such stages now have a class of their own, after the cheap ones, up to half a second a window.

The same ramp then had a worst window of 2.3 s, but with 16% more CPU for the same rows and no split, since no node had room. So it compares nothing. `scenarios/busy-split.yaml` orders the splits at 70% of that load:

| | The splits took | Worst by-prefix window while they ran | Worst of the run | Cores |
| --- | --- | --- | --- | --- |
| With only the prefetch | 4.1 and 3.1 s | 1,622 ms | 1,751 ms | 3.8 |
| With both changes | 3.9 and 2.6 s | 1,289 ms | 1,485 ms | 2.9 |

The worst windows of both runs are the same three, at 14, 19 and 29 s, when `anomalies` is slow too. We take them for waits for a probe that has died. Without those, a split cost about 200 ms. The runs differ in more than the code: the placer also split `anomalies` in the first,
and in the second it had made one of the two splits during the warm-up. So the gain of each change is not shown on real processes, and the 3 to 4 s of the larger cluster were not measured again.

Two things are left. Dividing a placed stage's frame decodes it and encodes it again, which can cost the producer more than the split saves its consumer. And when only two nodes have room, both slices go to them, which gains nothing on one core.

## Repairs that took over 15 s

[The audit](machines-audit.md) saw 15.5 to 19.7 s while a site was stalled. A replacement replayed up to its twin's next window, which neither could compute, so it had no digest to compare, and the placer waited 10 s for one. It now starts one window earlier.
That is our reading of the code, tested only in the virtual world, and it helps only if the stalled site still gives its old windows.
The audit's other two cases remain: the placer's own death adds an election, and a slice whose node dies during a split is repaired only when the split has ended.

## `split.yaml`

It had failed with a window of 6.2 s. Here it failed with a node that sent no status for 1.8 s, and the log showed the cause. The placer priced CPU and crowding, but not that the old replica keeps its state until the new ones serve. It put a new slice beside it, the heap overflowed,
the split was given up twice, and the stage outgrew its nodes. A split for memory also waited for idle nodes and for calm, which only lets the state grow.

Now states count against a heap, and a split for memory goes to nodes with heap however busy they are. The first version required that heap, and two tests then got no split at all, so it is a preference. It also put both slices on the one free node, which left that as full as before: in `merge.yaml` it
stood still for 2 s as the next split's donor. Slices now go apart, unless that costs more: without the exception, a quarter of the new replicas went across an ocean, and that split took 20 s.

The scenario had expected the regions to be split in turn, which the [reconciler gave up](placer-liveness.md). It now wants both split 20 s sooner than before, no query paused, and no window over 1.5 s where it allowed 2.
It held in all three runs since, whose worst windows took 599, 1,405 and 625 ms. The second is the one that crossed the ocean.
Each also split a second time, needlessly: a state whose history is still filling passes for one that grows.

## `limping.yaml`

We expected the rule that a busy node is not limping. But it failed with the node 28% busy. Stalls were sampled by a timer that fires a second after it last ran, and a machine that runs for 300 ms in every 930 or so is awake for most such samples.
The mean dipped under the threshold, and any one dip began the 30 s again. The reports weren't logged, but in the virtual world the old code catches a period of 900 ms, and misses those of 950 and 1,000. The gaps between samples now vary, and sound seconds are subtracted from slow ones.

The rule about busy nodes was wrong too, on a host where all are busy. Load is now an excuse only if at least one in six of the nodes that are as busy is slow.
The scenario has held in both runs since, one of them with every core kept at 100% by other programs. The node was empty after about 40 s.

## Merging on real processes

`scenarios/merge.yaml` has a surge, a split for memory, and then five cool minutes. Its heaps are 160 MB.

| Run | Result |
| --- | --- |
| 1 | No merge. A simulation had filled the nodes' cores just when it was due, and a merge needs nodes with room. The donor of the second split stood still for 2 s. |
| 2 | **The split took 45 s, and a window 4.3 s.** Nine more nodes were starting on the same two cores, and both donors stood still for over a second. One had two full collections. The failed step ended the later ones. |
| 3 | Three slices became two in 4.2 s, and the run's worst window took 906 ms. The scenario failed, since it wanted one slice. |
| 4 | Held, on two cores of its own. Three slices became two in 4.3 s, and the worst window took 349 ms. |

That expectation was our mistake. The number of slices goes by the hottest second of the five minutes, and the merge begins as soon as that is cool enough, so a state that drains slowly is merged by half at a time. The scenario now wants fewer slices than at the peak.

**A donor's snapshots are not counted in its memory budget, and that is still so.** In run 3, encoding two halves of a 34 MB state took the heap in use after a collection from about 65 MB to 130. We take that for the cause of the stalls in runs 1 and 2. Encoding in pieces, as they are asked for, would bound it.

## The other scenarios

Each of these held in one run, on three cores: `repair` (about 7 s for each replica), `adapt`, `bad-placement`, `flaky`, `new-site`, `queries`, `shared-queries` and `neighbours/distinct`, whose worst window took 885 ms.
`split-at-peak` had worst windows of 658 ms in the split and 1,189 in the repair. `noisy` held too, and changed no catalog in half an hour.
