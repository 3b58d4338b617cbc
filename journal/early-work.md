# Work while the window is open

## The problem

All of a window's work began at its seal. Machines were three quarters idle, yet the heaviest of 50 queries reached its consoles 320 ms after the seal, over a distance of 57.
Among thousands of probes some die every second, so most windows first wait out a `grace` of 500 ms. In that time every row of the window is at hand, and nothing was done with it.

## The design

[The manual](../docs/internals/replicas.md#early-work) has the steps. One rule makes them safe: early work is a cache, and each cache is checked against the thing itself.

| Cache | Its key | Checked in |
| --- | --- | --- |
| Batches read before the seal | Their keys, against the seal's | `Previews.split` |
| A site's table, and its guess | The very batches, the key ranges and the missing sources | `Fold.end` |
| A guess that has travelled | The digest of the frame | `RacingSubscription.deliver` |
| A later stage's guess | The bytes of each input that it assumed | `Assumptions.check` |

So late rows, lost members, restarts and changes of queries have no code of their own. Each can only cause a miss.

## What each step gains

`experiments/early-work` lets the windows of one run take turns, so that all meet the same busy machine. Two trios take 1.19 million rows a second for 50 queries, on 32 cores shared with other work, at 64436c84.
Times are from the seal to the last console node, for the slowest query. The distance is 57 ms, or twice that where a result goes by way of the other site. All 50 answers that were checked equalled DuckDB's.

| Median (worst), ms | A probe is awaited; seal at 553 | Windows | None is; seal at 275 | Windows |
| --- | --- | --- | --- | --- |
| Nothing early | 320 (477) | 6 | 385 (508) | 14 |
| Fold | 234 (386) | 10 | 266 (391) | 10 |
| And guess at the site | 192 (359) | 5 | 267 (715) | 16 |
| And send ahead | **117** (651) | 11 | 262 (300) | 9 |
| The same, with every guess made to miss | 235 (359) | 14 | 272 (357) | 6 |

In the window of 651, the other site, which awaited nobody and guessed nothing, took 460 ms for its own stage on a starved machine. Of 144 guesses at sites, 141 hit, and all 1,195 of the later stages'.
At a third of that load on four cores, the first column was 292, 208, 194, 140 and 173.

Lanternet's p99 through faults, with 60 sites, was not measured here: its 180 JVMs were not ready within three minutes on the shared machine. A try with 30 sites, at a load average of 150, broke down in its warm-up: receipts took up to 9 s, several sites stopped sealing under `outage_grace`, and consoles got no later window. The nodes had 8 cores between them. No other cause was found, and none was ruled out.
The target of 750 ms is close to a floor, since a dead probe's seal comes at about 550 and the farthest console is 150 away.

**The roofline** is the seal and the distance. A confirmed stage takes 0.1 to 0.2 ms from its last digest to its own. The rest is four loops in a row, each of which may be resting for 3 ms, holding a packet for 8, or writing 50 results to consoles.

## Choices

- **A guess passes no hold.** The first plan sent guesses through the same holds and pledges as frames. None is needed, since only the frame's digest can make a guess count, and that passes them all. A wrapper that forgets guesses costs time only.
- **The receiver keeps every guess until the window is decided,** and the sender makes at most three. Keeping only a sender's newest needs guesses to be numbered, and a restarted sender would then confirm symbols that had been thrown away.
- **The live runner guesses, and rewinds.** A second runner would need a copy of the history, which for `anomalies` is 30 windows. Rewinding at once and computing again at the seal would double the work of a hit. Slides can subtract their open window, as they do their oldest.
- **Only sites that await somebody guess.** The others' frames come as early as a guess would. A later stage mixes both, so most windows add few packets.
- **The roster says when.** A fixed time, as in the prototype, suits one stagger of probes. A quiet spell would come by chance at a small site. When over two sources and a thirty-second of them are overdue, a node has probably failed, and their batches will come.
- **A guess includes the missing sources,** since they are in the frame's bytes.
- **Early work has its query's own priority.** At a lower one, a protected window would wait at its seal for a task that had been pushed aside. It gives way by not beginning.
- **Misses are rationed, and not the load.** A first rule stopped guessing on a busy machine. But hits cost nothing more, and background work fills any machine.
- **One window at a time.** The prototype folded two, and its peak memory rose by a quarter. Folding first began 400 ms before the end, which is just when a held window's digests travel, so it now begins at 200. That gain was not measured by itself.
- **Previews don't cut long batches.** Cutting takes the stream's columns, and a member may lack the newest until it is allowed to read the seal.

## Checks

In 150 simulated storms, sites had 4,666 hits and 4,162 misses, later stages 4,091 and 3,292, and 296 folds were dropped. Random plans give the same frames when each window is first computed from other windows' input.

`EarlyWorkTest` holds that one dead probe gives a hit at every replica, by way of combiners too.

| Planted bug | Seeds that fail |
| --- | --- |
| `unconfirmed-guess-escapes` | 17 of 24 |
| `fold-keeps-unsealed-batch` | 3 of 12 |
| The same in `Previews.split` | 0 of 174, so `PreviewTest` makes the case |

A member holds a batch that the seal lacks only if it was cut off, and by its return nobody wants its frame. The simulator's folds are dropped because their previews have expired.

## What remains

- Stages with tables, `LAG` or sessions can't rewind. Most tables are read a window behind, so it would be enough to leave them out of the rewinding.
- Windows that await nobody gain only from folding. Their later stages could be fed with partial sums, at the price of more bytes.
- A console node could render a large guess ahead.
- A guess that fails in a later stage costs that run its state. Stages above 60% of a limit therefore don't guess.
