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

`LiveUpgradeTest` runs whole nodes in the simulator, with kills, pauses and a cut at drawn steps; 40 seeds passed. `checks/upgrades/planted` has four bugs, and it finds each.
`as-a-service.py` runs the unit's command with no privileges, though not under systemd itself. An independent tester (a model) killed nodes, standbys, the placer and the command at their logged steps, on 9 to 12 nodes, and found nothing lost or wrong.

**180 processes were not measured:** that run takes longer than the quiet machine allows. With 5.6 nodes on each core, 0.84 CPU-seconds a node come to nearly 5 s before any backlog, so I expect more than five late windows there.

## On 180 processes

**The question.** Under Lanternet's whole load, does going node by node make no window late, and a switch at most five, and is nothing lost when nodes, the placer and the command are killed or a site is cut off?
One machine can't answer it: 180 nodes take 97 GB, a standby beside each doubles that, and on 32 cores the switch would measure the queue for a core. So it needs separate machines, with a little over a core for each node.

**A second question, for the same machines.** In `come-and-go.yaml`, are results live 5 s after a site's loss, and 8 s after three? On 32 cores the lab itself fell behind, so that run's timing said nothing.

## What is left

- The check reads what the conversion reads, and plans every query. It doesn't read the logs through.
- If a conversion refuses at the switch though its check passed, that node starts on the old release again, and stays out until the cause is mended.
- A switch waits while queries keep changing, since each change starts the check again.
- A release that changes the encoding must itself read the stored snapshots, and run the stored plans for those 40 windows. `checks/upgrades/releases.py` shows the least that this takes.
