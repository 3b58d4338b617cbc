# Upgrading a running cluster

## The problem

An upgrade stopped every node. On nine nodes that made 18 windows late, the worst by 17 s, and it could be neither tried on one node nor undone. It was the first thing that kept a trial user away.
[The gate of 0.4](upgrade-gate.md) had shown what mixed releases cost: twenty conditions that no fault test ran. So nodes still keep no code for other numbers.

## What it does

A staged release starts beside each node, as a *standby*. It checks the data, warms up, and waits for the directory's lock. The old process then ends as if it were killed, so a handover is the crash that every test exercises.

| Part | Job |
| --- | --- |
| `Formats` | The three numbers. If any differs, the protocol must be higher, so that a converted catalog never meets an unconverted one. |
| `Rollout` | At the placer: takes one step for each call, from the reports |
| `Succession` | At each node: keeps the standby, and hands over by an order or for a committed `Switchover` |
| `Header.SWITCH_NOTICE` | Tells a node that was away. Its bytes never change. |
| `StagedReleases`, `Successor`, `Keeper` | The processes |

## Who decides

| Option | Verdict |
| --- | --- |
| The command asks every node, and decides | It would have to reach each node's HTTP port, and the simulator couldn't run it. Any caller could commit a switch that no node had checked. |
| A plan in the catalog, which the placer works through | It needs stored phases and a way to call it off, and goes on when the operator has pressed Ctrl-C. |
| **Each call takes one step at the placer** | Chosen. Only the switch is stored. A killed command or placer loses nothing but the memory of the last wave, and orders lapse after 2 s. |

These were weighed by reading. A wave is what `ok-to-stop` allows together, with one node of each site at most. The first is one node, and each is at most twice all before it, so 180 nodes need about seven if nothing objects.
A wave that doesn't come back stops the command.

A higher protocol in a datagram's header could have served as the notice, with no new message. But one node that was given a later release by hand would then take the whole cluster with it, unchecked.
So only a node whose catalog has the switch sends one. The header had four bits for the protocol, and now has an escape.

## Keeping the process's id

systemd, a container and the lab all know a node by its first process.

| Option | Verdict |
| --- | --- |
| The launcher stays as a supervisor | Every node would pay, and `kill -STOP` would miss the JVM from the first day. |
| `exec` the new launcher | It is cold: [13 s late under load](cold-start.md). |
| A class loader in the old JVM | It gets neither the release's JVM options nor its cache, and the old threads must all be stopped by hand. |
| Tell systemd the new id | It needs another unit, and does nothing for containers. |
| **The old process turns into a small shell** | Chosen. `exec` ends all its threads at once. Two pipes tie the shell to whichever process is the node, so later handovers add none. |

The cost: after an upgrade, signals other than those that end it don't reach the JVM through that id, until the next restart. The ports are closed and opened again, not passed on. They are shut for 0.13 s, and senders retry.

## A member that has just died

A start merges from both peers, since its disk may be old. A successor's can't be: it has the files of a process that ran a moment ago. So a member that was whole lets its successor do without one peer, unless [the log is damaged](bugs/damaged-successor-skips-a-peer.md), and a member of the catalog passes on that it remembers its votes.
Waiting for a fence instead would have left the seconds between a death and its fence uncovered.

`Model` and `CloseModel` have that step, and dropping "only a member that has merged" breaks a promise. `Model` first failed with the step. It let a member judge a window again whenever no unanimous seal existed *yet*, which is too much
once its predecessor's last words can still reach the peer that it did without. `CloseModel` has the real rule, and holds. 600 seeds of `RandomFaultsTest` with handovers around each fault passed.

## Where a switch's time goes

The first switch on real nodes stopped all three queries, and was 39 s late.

- **Spools kept frames of the old encoding,** and twins that computed them again disagreed. A spool's files now have the encoding in their names.
- **The conversion held each query at its first window,** as after a full stop. Replicas went back there, and nothing flowed until the placer had ended the versions. After a switch the hold now lies 40 windows ahead, and the new version prepares in the background.
  The catalog has the switch's time, so the conversion still depends on nothing else.

I had expected the cache's warm-up to make the standby warm. It didn't: the JVM compiles much only once the code has run. One node of three under light load, one run each on a busy machine:

| | CPU in the first 3 s, ms | Of that, compilers | Listens after, ms |
| --- | --- | --- | --- |
| The cache's warm-up alone, with a profiler attached | 2,430 | 1,240 | 740 |
| And the check's plans kept for the conversion | 1,530 | 780 | 510 |
| And a rehearsal: a private trio on loopback, started twice (**chosen**) | 840 | 360 | 130 |

The rehearsal costs about 1.5 CPU-seconds, 100 MiB and 15 s, so only a switch gets it. The limit is the 60 ms a second that a warm node takes, so a start still costs about four times that.

**Replicas hand over no state.** Their snapshots may have another encoding, and `anomalies` replays its 59 windows in about 1.5 s more than the other queries need. A long look-back over narrow links would take longer, as after a power cut. Tables start from their shares and checkpoints.

## Results

`checks/upgrades/under-load.py`, with each site's share of Lanternet's load, on six cores of a machine whose load was 50 to 150. One run each. No run had a lost or late row, a gap, a repeat or a window that differed from DuckDB's.

| Nodes | Upgrade | Took | Late windows | Worst, ms |
| --- | --- | --- | --- | --- |
| 15 | A canary | 19 s | 0 | 440 |
| 15 | Node by node | 76 s | 0 | 1,017 |
| 15 | Back again | 81 s | 0 | 1,484 |
| 15 | All at once, with the two faults above mended | 70 s | 12 | 12,000 |
| 12 | All at once, with the plans kept and the rehearsal | 73 s | 3 | 4,400 |
| 15 | The same with a site cut off throughout, which followed by itself | | 8 | 8,953 |
| 12 | A canary, node by node and back, with the placer killed every 25 s | 20, 155 and 78 s | 0 | 975 |
| 12 | Then all at once, with no fault, and the lab at most 109 ms behind | 60 s | 1 | 2,731 |

The run with the cut failed the lab's check all the same. Over two minutes after the switch the lab stalled for a second as a probe died, so another site waited for `outage_grace`, and `leave_out_after` left it out. The scenario allows that only for the site that is cut.

`LiveUpgradeTest` runs whole nodes in the simulator, with kills, pauses and a cut at drawn steps; 40 seeds passed. `checks/upgrades/planted` has six bugs, and it found each when that was written.
`as-a-service.py` runs the unit's command with no privileges, though not under systemd itself. An independent tester (a model) killed nodes, standbys, the placer and the command at their logged steps, on 9 to 12 nodes, and found nothing lost or wrong.

## A site that is lost at the commit

[The outside check](audit-0.7.md#upgrades) found that `leave_out_after` then did nothing, and guessed that the catalog's members were merging. They weren't: a successor inherits its votes. There were two other causes.

- **Every node was in doubt.** Results stand still, and then all nodes start, so none could say whether consoles have had the next window. Mates usually vouch for a node that restarts, but they had started too.
  Now a predecessor passes on how far each partition had come, and its successor vouches for itself (`Predecessors`).
- **The conversion's handover waited for the site's consoles,** and a query has one handover at a time. For a query that leaves sites out it now waits for no site. Its end lies ahead, so silent consoles starve there. This one was found by reading, since the simulator converts nothing.

| Option | Verdict |
| --- | --- |
| Put the switch off while results stand still | After the commit each node acts alone, so some would go and some stay. |
| Trust a successor's own report | Wrong: its replicas have lost their state, and may be behind what consoles have had. |
| Hand over the witnesses' pledges | They are up to five windows ahead, and would never come down. |
| **Hand over what was given** | Chosen. It is what the predecessor would have reported. |

In the simulator, results are live 8.8 s after the cut with `leave_out_after = '4 s'`, where they stood still until the site's return. In 24 seeds with a cut in the 6 s after the commit, consoles agreed.
On 12 real nodes with consoles at the cut site (`live-upgrade.py 9 4 switch edge changes`), results flowed and 3,297 windows were right.
Results must still wait if the lost site may have shown a window that no other console had before the switch, since what could give it again is gone. That is known from reading only.

Those seeds also showed a window that stayed stuck with no upgrade at all, when a console site was cut off. Its stand-in had been chosen at the lost site.

## Queries that keep changing

Each change started every standby again, with its rehearsal, so one change every 25 s kept the switch from coming. Now the node withdraws the verdict, and the same standby checks again, with the other plans in its cache.
That alone still fails if changes come faster than a check and a report. So once all standbys are warm, the placer refuses changes of queries until the last check is over. Freezing them from the start would have been simpler, but takes over a minute on 180 nodes.

## On 180 processes

**The question.** Under Lanternet's whole load, does going node by node make no window late, and a switch at most five, and is nothing lost when nodes, the placer and the command are killed or a site is cut off?
One machine can't answer it: 180 nodes take 97 GB, a standby beside each doubles that, and on 32 cores the switch would measure the queue for a core. So it needs separate machines, with a little over a core for each node.

**A second question, for the same machines.** In `come-and-go.yaml`, are results live 5 s after a site's loss, and 8 s after three? On 32 cores the lab itself fell behind, so that run's timing said nothing.

**The machines.** `checks/upgrades/on-machines.py` ran `lanternet.yaml` on 30 virtual machines of eight cores with six nodes each, and three of two cores for the site that was to be cut off. Ten more played 4,000 probes, with 400,000 rows a second, and 200 consoles.
Regions were 90 to 300 ms apart there and back, with no delay inside one, and no caps. Traffic went through tunnels that use the same cores, and such machines differ in speed by up to a factor of two. The lab was at most 156 ms behind.
Each row is one run. A window is late if any query's is, at any console. Calm windows took up to 0.9 s, for a probe's death.

| Faults | Upgrade | Took, s | Late windows | Worst, ms |
| --- | --- | --- | --- | --- |
| None | A canary | 23 | 0 | 869 |
| | Node by node | 108 | 0 | 1,230 |
| | Back again | 109 | 0 | 1,215 |
| | All at once | 75 | 1 | 2,488 |
| 30 kills of nodes as they logged a step, four of the placer, and 14 of the command | A canary | 36 | 0 | 898 |
| | Node by node | 265 | 0 | 1,085 |
| | Back again | 279 | 0 | 1,222 |
| | All at once; the placer died at the commit, and four nodes in the handover | 130 | 2 | 3,545 |
| A site cut off throughout, with `leave_out_after = '5 s'` | A canary | 25 | 0 | 889 |
| | Node by node | 121 | 0 | 1,671 |
| | Back again | 125 | 0 | 1,462 |
| | All at once | 108 | 2 | 3,336 |
| That site cut off at the commit | All at once | 99 | 11 | 12,085 |

The first run was made before the two changes above. The same cut with no upgrade cost 7 late windows, the worst after 8.6 s. The site had no consoles, and followed by itself when the cut was mended.

No batch lacked a receipt, no row of a probe that kept sending was late, and no console had a gap, a repeat or a window that differed from another's. About 580,000 batches of each run were exported, and were right.
1,965 answers were compared with DuckDB's, and all were equal: those around each switch and its change of plans, and a minute of five of the six passes node by node.

`lab check` fails the run with the site cut off throughout. Its consoles read on after the input had ended, and sites whose probes had all stopped were then left out. No window of the input left out another site.

- **I had expected more than five late windows,** from 0.84 CPU-seconds a node on shared cores. In the switch's busiest second the median machine was 52% busy, and the busiest 88%; before, they were 7% busy on average. Fewer cores were not tried.
- **The eight late windows on 15 nodes did not come back,** here or in the simulator, where that switch makes none late. Nothing was changed for them, so I take them for the busy machine's.
- A killed node that was not yet ready goes back to its old release, and stops the command. Its next run starts every standby again, which is most of the 265 s.
- Four of about 720 rehearsals failed for a port that was taken, three because the system had offered it twice. That is mended.

**Sites that come and go,** with 50 queries, on six more small machines so that three sites could be cut off apart. The lab was at most 34 ms behind, and its check held.

| Loss | Worst delay of `anomalies`, ms | Of any query | The scenario's limit |
| --- | --- | --- | --- |
| A site is cut off | 3,511 | 3,511 | 4,300 |
| A site is killed | 2,409 | 2,409 | 4,300 |
| Three sites in 5.6 s | 4,891 | **9,115** | 7,300 |

The limits bind only `anomalies`. One window of `worst_prefixes` was begun three times, since each time the next site went before it was done. All 50 queries were on time again within 5 s of the last loss. 8,300 answers equalled DuckDB's.

The five runs took 278 core-hours.

## What is left

- The check reads what the conversion reads, and plans every query. It doesn't read the logs through.
- If a conversion refuses at the switch though its check passed, that node starts on the old release again, and stays out until the cause is mended.
- A release that changes the encoding must itself read the stored snapshots, and run the stored plans for those 40 windows. `checks/upgrades/releases.py` shows the least that this takes.
