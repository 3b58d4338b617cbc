# Retained site frames

## The problem

A new replica or slice of `anomalies` replays 30 windows of site frames, and a site stage kept three. So every split, move and repair had the trios read 30 windows of
rows from the log and aggregate them again, on the nodes whose load had caused the split.

## Options

| Option | Verdict |
| --- | --- |
| Spool site frames to disk, like a placed stage's | Not built. Segments live for minutes, so every frame would be written back beside the log's syncs, for each query. |
| **Keep the consumer's history of frames in memory** | Chosen. It is 46 frames for `anomalies`, within an eighth of the heap for the node. A restarted member has none, and its mate has. |
| Lay frames and state out by key group, and copy pieces | Not built then. It needs a way to split every operator's state, which [came later](key-ranges.md). Retained frames now serve a replica that has nobody to copy from. |

## What it took

In the virtual world, splitting a region with 60 windows of history cost its two trios 84 extra runs of the site stage even with the frames retained. A new subscription
briefly asks the third member too, which rests and so retains nothing. It now waits 200 ms before it computes an old window that doesn't follow one of its own, and by then a mate has
given it. That left 14 runs, all of live windows.

The first form of that rule applied to every member, and began its wait again whenever the window changed. On real nodes with 224 MB heaps, large frames had pushed the history out of the cache, eight new slices asked
for different windows, and a replay crawled at three windows a second. Changing the rule did not speed that run up (see below), but a wait that can begin again for ever is wrong. Now a member never waits for windows that it served itself, and the wait begins again only when a mate has met the want.

Retained frames that a new slicing wants are divided one at a time. Queued together, they would have stood before the next live window.

## Dividing without decoding

A profile of a busy site had a quarter of its site stages' time in dividing frames for slices: each frame was encoded, decoded, and encoded again in parts. The stage now keeps its output rows for
the moment that it takes to divide them. The bytes must equal those made from a retained frame, since two members may go different ways, and the random plans check that.

`experiments/engine-speed/SliceSpeed.java`, for one site with 400,000 rows a window and four slices:

| CPU for a window, three rounds on a busy machine | Whole | Divided from the frame | Divided as written |
| --- | --- | --- | --- |
| 120,000 prefixes | 34 to 46 ms | 45 to 58 | 49 to 52 |
| 2 million | 52 to 57 | 63 to 81 | 76 to 81 |

So the gain, if there is one, is below the noise. I had guessed that decoding was most of the cost. It must be in gathering the rows and encoding them a second time. Skipping the whole frame would save
that, but the next split needs it. Key groups in the encoding would remove both.

## A surge on real nodes

`scenarios/surge.yaml` has twelve nodes, and on three cores it is overloaded. The worst window of `anomalies` first took 36 to 42 s with these changes, against 22 s for 0.2. That was not a fair
comparison: only 0.2 had its ahead-of-time cache, and the machine was quieter. With both caches, the same three cores and the same seed, one run each:

| Code | Worst window | On time |
| --- | --- | --- |
| 0.2 | 16.4 s | 75% |
| With retained frames (0f7268e) | 23.3 s | 70% |
| And with an outgrown stage split 3 s sooner (06b48320) | 16.2 s | 81% |

Every answer was right. With 224 MB heaps only about eight large frames fit, so most of the history is computed again, and retention gains nothing here.

## Site stages, as built

A site stage has no state and is not placed. A member of the trio computes a window from its sealed log when a consumer
wants it. All consumers ask the same two members, and stages take turns at which member rests. The third stands in when
one of the two is silent or behind. It compiles the stage and computes one window in advance, so that it starts warm.
A member reads each window once for all the stages that want it. However far they fall behind the seals, it holds the batches of
a few windows only.

A stage whose scan takes over 100 ms divides each window's batches among the node's cores, and merges what they give. Its frames are the same for any number of cores.

A member keeps as many of a stage's frames in memory as the next stage has history, if that is five minutes or less. A replica that has nobody to copy its state from replays
those, which costs the trio no second pass over its rows. Retained frames take an eighth of the heap at most. What isn't
retained, as after a restart, is computed from the log, which `braid_site_windows_replayed_total` counts.
