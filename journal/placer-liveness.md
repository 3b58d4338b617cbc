# A placer that finishes its work in a troubled cluster

## The problem

[On 1,000 machines](scale.md) three stages stayed at one slice for eight minutes, one of them with 1.7 s of work for each window, and 81 busy nodes were
emptied as limping. Each rule behind that had come from a run on 30 to 50 machines, where trouble is rare and a split's replay was a likely cause of it
([pacing](pacing.md)). Among 1,000 there is always a dead node or a late trio, so "wait for quiet" means "never".

The placer's log of the 159-node run showed two more faults, which nobody had noticed because that run held.

- **Work was measured by the wall clock.** A stage that waited for a busy core looked hot. One was said to take 968 ms a window, and another went from 1 slice to 8 at 250 ms. More slices
  mean more streams and more dividing of frames at the trios, so the nodes got busier, and the next stage looked hot too.
- **Slices piled up.** Four slices' eight replicas went to five nodes, and eight slices' sixteen to ten. Slices on one core take turns, so such a split gains nothing.

`LivenessTest` reproduces the faults in the control tests' virtual world: 120 nodes with one core each, whose replicas fall behind when they need more than it has, and a node of the region
failing every 8 s. All six of its tests failed before the change.

## What replaced what

| Before | Now | Why |
| --- | --- | --- |
| A split was called off when any node of its region failed, or a busy trio sealed late | Only when one slice has lost both its new nodes | Other nodes' trouble says nothing about this split, and the stage is the likeliest cause of lateness. |
| It began after 30 s of quiet in the region | At once, unless a third of all nodes stall. An overloaded stage or an operator's order doesn't wait even then. | The same |
| One failure paused all splits for 1 to 8 minutes | That zone alone waits 5 s, doubling to 80 | |
| One split of a stage with history in the whole cluster | One in each region | Regions share no machines, so taking turns only made the last one wait for four others. |
| All new replicas had to catch up | One for each slice | With 32 new replicas, the slowest of 32 nodes decided. |
| 30 s of heat before any split | 10 s, or 5 s from half a second of work a window | CPU time is far less noisy than the wall clock. |
| Growth was looked for over 30 s | Also over 90 s, as a ratio, and it outlives a split | A load that rises in steps was "only a step" each time. |
| A node that lagged or stalled was limping | Not if it is over 80% busy. It then sheds work, as a move for a gain. | |
| Moves for a gain needed 30 s with no failure or link change anywhere | At the sites that they leave and join | Otherwise no overloaded node of a large cluster ever sheds anything. |
| Repairs and splits were planned in one background task with the search for gains | Apart, and not in the background | The search takes up to a second at 1,000 nodes, and far longer on a busy placer. |

## What went wrong on the way

- The first version still gave a split up when any one of its new nodes died. The test failed at once: the placer had picked a node that had died two seconds earlier, and was not yet missed.
  With 16 new replicas among 24 nodes that is the usual case. Hence "one for each slice", for losses as well as for readiness.
- We first let a cost alone keep slices apart. A stage that has outgrown its heap then still got two slices on one node, so those keep their hard rule.
- We planned a new kind of move to relieve an overloaded node. It wasn't needed: the search for gains already prices overload, and had only been waiting for a calm that never came.

## What the real runs then showed

On [159 nodes](scale.md#a-fifth-of-the-target-and-beyond), starting from one slice, the placer split most zones a step ahead of the ramp. The by-prefix job's p99 at the last step fell from 3.5 s to 1.7. Splits had also
begun to copy state by then, but that job has none. On [390 nodes](scale.md#half-of-the-target) no split was called off and no node was called limping, yet the load didn't hold. A placer that never waits has faults of its own.

| Seen | Rule |
| --- | --- |
| Past its capacity, the smaller cluster went on to 16 slices, about five of them on each of the few nodes with room | A split that isn't urgent gives a node two slices of a zone at most, and is halved or dropped if that doesn't fit. |
| With the hot trios behind, their consumers went to 16 and 32 slices, and reported as much work as before | A stage that has caught up with its input and is late all the same isn't split, unless it needs half a second a window. Its producers are the bottleneck. |
| A move for a gain and a split of the same zone fetched state from the same two replicas | The split cancels the move. |

Each has a test in the virtual world, and none has been run on real machines. We don't know why the slices' work didn't fall. Windows that a new slice recomputes for a late consumer may be counted with its live ones.
Merging was tested only in the virtual world, since no run had five cool minutes.
