# Small frames, and where a window's time goes

## The account

A healthy window took 96 ms more than the floor, and nobody knew where. [A trace](../benchmarks/window-trace/README.md) of 45
processes at 1efb5bc, on a busy machine, followed the critical path of `anomalies` through 29 windows. The floor was 146 ms.

| Step, ms | Median | Mean of the slowest tenth |
| --- | --- | --- |
| The seal | 48 | 86 |
| Reading the log, and the wait for a worker | 1 | 8 |
| Site, region and final stages | 2, 2, 1 | 7, 5, 28 |
| Three hops, beyond their paths' delay | 5 | 23 |
| The paths' delay | 162 | 148 |
| Rendering | 1 | 1 |
| In all | 224 | 306 |

We had suspected pacing and coding. They cost nothing to speak of: the time went to [the seal](window-closing.md) and to
[the way through the region stage](placement.md). Under faults the overlay did have a share. In a cut, frames went round by
Brazil or Japan when Colombia was about 40 ms nearer. A lost packet left a frame to the farther twin, at 30 ms.

## What was tried

In the virtual world, at 0dc9914, over three seeds. Frames are ready at different moments, within 100 ms. The older tests had made
them all at once, so small ones always got ahead of the bulk, as they never do in a real cluster. The figure is the p99 of what a
fault adds to a stream's own healthy delay. `experiments/overlay` has the losers.

| Choice | Fault | Without | With | Price |
| --- | --- | --- | --- | --- |
| Draw only among the quickest relays | Atlantic cut | 63-118 | 63 | Flows crowd, so [relays grant room ahead](detours.md#the-herd) |
| Bulk waits up to 200 ms on a narrow cable | The cut, with detours capped | 130-135 | 73-74 | Large frames' p99 891-933 becomes 927-989 |
| The same | Caps at four times the traffic | 37-41 | 10 | 546-613 becomes 601-610 |
| Send twice once the node sees loss | 5% across the Atlantic, 2% elsewhere | 22-58 | 0 | 4% more bytes under loss |
| Only one of two senders keeps a copy on a detour | Atlantic cut | 63 | 63 | Saves 0.6 of 3.8 Mbit/s in a job like Lanternet's |

Three things went wrong on the way.

- The second window of a capped cut was 230 ms late. Receivers had seen no symbol for 500 ms and asked both senders for whole
  frames, which doubled the load on the detours. Once both senders have the frame, they now wait a second.
- The quickest relay is drawn again while it is cut off, which left a flow with no standby for the next cut: 449 ms against 264.
  A failing standby is now backed by one more.
- The second copies fed [a collapse under tight caps](catch-up.md#when-the-protection-is-the-flood).

## Packets

Two nodes with many streams between them paid four packets for each frame: the frame, the cursor, and an answer to each.

| Packets a second, there and back | Before | Now |
| --- | --- | --- |
| 3 streams | 6 and 6 | 3.7 and 1.6 |
| 50 streams | 73 and 72 | 12.7 and 1.6, for at most 8 ms of delay |

Whole members in the simulator, 49 nodes with few rows, at 0dc9914 with the old overlay and the new (one seed, mean per node):

| | Packets a second to other sites | Inside the site | kB/s | The overlay's timers a second |
| --- | --- | --- | --- | --- |
| 3 queries | 47 to 30 | 50 to 42 | 16.4 to 13.3 | 47 to 29 |
| 50 queries | 325 to 130 | 81 to 55 | 57.6 to 33.5 | 80 to 67 |

We considered putting cursors on the acknowledgements, unanswered. Under a one-way cut the first acknowledgement is the one that
is always lost, so they stayed reliable, and go in one round for all streams. What is left with 50 queries is mostly the frames
themselves, which different queries send to different nodes.

## On real processes

The outside checker with 45 processes on an idle machine with 32 cores, three runs of each commit in turn, through five spells of 11 to
19 windows. The later commit also has changes to the seal, the placer and the node's warm-up, which account for the healthy gain.

| `anomalies` at the slowest console, ms | 1efb5bc: median window | worst | 0dc9914: median window | worst |
| --- | --- | --- | --- | --- |
| Healthy | 211-220 | 226-246 | 195-196 | 200-203 |
| 1% loss, 5% across the Atlantic | 215-218 | 250-262 | 201-203 | 209-214 |
| A flapping link | 224-229 | 230-245 | 213-218 | 219-223 |
| Atlantic cut, detours capped | 287-300 | 407-422 | 241-260 | 377-419 |
| Detours die in turn | 271-296 | 307-313 | 294-299 | **468-494** |

The last row has one window that got much worse in every run, and the capped cut's worst hardly improved. The virtual world showed neither.
In a traced `ocean-cut`, such windows fell on the bursts of routing changes, when that stream's frames grow from 700 bytes to 8 KB
and travel as bulk. These runs had a burst in both spells. Our reading is that the sender with no copy also had no standby, and
that a flow new to bulk went ahead of the small frames. The patch `standby-for-both` changes both. We later ran the checker's whole `dead-detour`
with and without it, three times each in turn on an idle machine, just before 45dd6a6. The slow window was gone from both, so the patch stayed out:

| `anomalies`, whole run, ms | p99 | Worst |
| --- | --- | --- |
| Without | 301, 303, 310 | 339, 306, 342 |
| With | 313, 307, 306 | 319, 348, 381 |

We don't know which of the changes in between removed it, or whether only the shorter scenario's timing of bursts and cuts provokes it.

With only Oceania left as a way round, the paths alone take about 270 ms.
