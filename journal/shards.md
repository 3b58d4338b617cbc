# A node that uses more of its cores

The target was that four cores a node hold three times what one does. **They hold 2.8 to 3.2 times as much small JSON, and 3.1 times as many binary rows,** by one run each on four cores.
That took two steps. Client loops and divided site stages gave 1.6 to 2.2 times, and [shards](#shards) the rest.

## The problem

A trio held 0.92, 1.33 and 1.11 million rows/s of small JSON on one, two and four cores a node, and 6.3, 12 and 12 million in binary batches. The one loop was full while other cores idled, and a site's stage ran on one thread.

## Options

| | Divides | Adds to the protocol | Costs a light node |
| --- | --- | --- | --- |
| A shard is a whole `TrioMember`, with a fixed number of them | Everything | Outages judged across rosters; a fence, a merge and a seal for each shard; a migration | A sync and two messages a tick for each shard |
| The same, with a number that follows the load | Everything | That, and a hand-over of sources between shards | Nothing |
| Shard the half of `TrioMember` that works on batches, with one seal | Nine tenths of the loop | Seals made of parts; sessions for each shard; the same hand-over; a migration | Nothing |
| **Client loops and divided site stages, around one `TrioMember` (built first)** | All but the filing of batches | Nothing | Nothing |

The first two were proposed in one entry and the third in another. Both need a trio-wide map from sources to shards, since members must agree where rivals meet. A fixed map makes 180 light nodes dearer, and a map that changes
needs the hand-over that moves buckets between trios, which did not exist then. All three also need what the fourth builds, so that came first. It stores and sends nothing new. So members may have any numbers of cores, and another after a restart.

We then hoped that the fourth would reach the target once filing was cheaper. It doesn't. Filing went from about 10 µs a batch to 7, and the target needs under 4.

## What each step gave

`benchmarks/cores/measure` on a quiet 32-core virtual machine, with `anomalies`, skewed keys, and 4% of the probes dying, dropping out or joining. So nearly every window waits for a dead probe. A figure is the last of steps 15 or 20% apart
at which every window was on time, in millions of rows a second. Answers of that step equal DuckDB's. Each is one run.

| | JSON of 25 | The same on shared connections | Binary, 1,000 |
| --- | --- | --- | --- |
| One core, before | 0.86 | Under 0.79 | 4.5 |
| Four cores, before | 0.99 | Under 1.19 | Not finished |
| Four, with client loops and divided stages alone | 1.19 | 1.29 | Not finished |
| One core, after, with [cheaper filing](pieces.md) and sets | 0.85 | 1.38 | 6.8 |
| Two cores, after | 1.25 | 1.96 | 7.9 |
| Four cores, after | 1.70 | 2.26 | 14.8 |
| Four, after, without client loops | Under 1.09 | 1.70 | |

The first three rows had a shorter warm-up, and their binary logs were on the one disk, where the later ones were in memory. The binary runs ended in a stall on [fresh pages](#the-logs-zeros), and so did one without divided stages, which therefore says nothing.
On a busier machine whose memory had all been used, four cores held 18.4 million, which was that run's last step.

## Client loops

A client loop has its own HTTP state, tokens' cache, queue and parsers. It reaches ingest through an `Inlet`, whose calls of one pass travel as one parcel. A body keeps its place in the queue until ingest has its batch, so the queue's
order and refusals still govern overload, and its oldest time covers the hand-off.
Limits on memory stay the node's. At first each loop had its own places for large parses, so that eight loops could have taken eight times the heap.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What leaves the loop? | The whole request | Only system calls, as the second thread did. It handed over each read and each write, and left HTTP and parsing behind. |
| When does one start? | When the loop's own CPU is half a core, and it reads 2 MiB of batches a second | When the loop also *waits* for a core. That started the second thread on every node of a busy machine. |
| Who gets a connection? | Connections move, by their recent bytes | Only new ones. A relay's few connections were then never shared out, which is one reason why they fell behind with a core idle. |
| A WebSocket always has batches unanswered | It moves between two messages, and replies follow it | Holding it until they are answered. Under overload that takes seconds, in which its sources seem silent. |
| Other requests | The connection goes back to the node's loop | Thread-safe endpoints |

**The read-through time** is the least of all loops'. A marker passes the node's loop, which accepts, and then the others. A moving connection can leave one loop before the marker and reach the next after it. So a move counts
as under way until the next loop has read the socket, and a marker that overlaps one waits for it and goes round again. A loop that takes over a second to answer makes the node count as stopped. Hearing and outages are judged where they were, over the whole node.

The simulator gives each start of a node up to two client loops, with the shipped inlets, and pauses one alone. It doesn't run their HTTP. A marker that skipped the client loops passed 150 seeds, probably because
the drawn probes try other nodes. `PausedClientLoopTest` has some that don't, and fails on it. On real processes, `benchmarks/cores/faults.yaml` kept every promise through a pause, a kill and an empty disk, with
plain requests at 2.4 million rows/s, shared connections at 3.6 and binary batches at 3. The loops came and went meanwhile.

They cost CPU where they run: shared connections at 1.5 million rows/s took 2.58 cores with them and 2.48 without. A light node has none. Side by side on a starved machine, one took 152 ms/s and 174 wakings, against 160 and 219 with the second thread.

## Divided site stages

Each share of a window's batches is scanned by a runner of its own, as far as the first operators that gather rows. One runner then absorbs the others' tables, and sorts and encodes once. Merging encoded frames
would have needed no change to the engine, but sorts and encodes each share too.

Members divide differently, so both the frame and the window at which a limit stops a query must not depend on it. Three counts had to be carried over besides the rows: a join's pairs, digits of sums that cancel out within a share, and the
rows that a result leaves out. We missed the third, and the random plans did too. The simulator found it in 7 of 24 seeds, as twins that disagreed.

A share is at least 50 ms of scanning. There are at most √(scan ÷ merge) of them, by measured costs, so a stage whose keys hardly repeat stops dividing. With 50 queries over 2 million prefixes, scans were 39% of the nodes' CPU, absorbing 5%, and the
serial sorting and encoding 7.5%. Dividing that by key range is the next step, if frames come to be the limit.
That trio had eight cores a node on a busy machine, and ran the later stages too. It held 2.85 million rows/s in batches of 125, and fell behind at 3.4 while its loops waited for cores. Its answers were not checked.

## Why a trio fell behind with its loop at 60%

We first took the loop's average for the limit. But it is the pauses. A receipt that takes 400 ms makes its probe declare a failover time of 2.5 s. If that probe then dies, its window waits for 3 s. So with probes that come and go, capacity ends where
the receipts' tail begins. A stressed loop spent nearly half of its time in bursts that visited every batch of a window, and repeated them the longer the window waited:

| % of the loop, at 50,000 batches a second | Before | After | How |
| --- | --- | --- | --- |
| Answering polls about a few dead probes | 14 | Under 1 | Their own batches are looked up |
| Comparing members' sets, and finding who is missing | 12 | 1 | Sorted sets are merged |

We also tried the compiler's default limits on inlining at one member of three, and saw no gain. That run was on a busy machine, and short.

## The log's zeros

A new segment began with 64 KiB of zeros, so the loop wrote those of its first commits. At 150 MB/s that is twice a second. Where pages are slow to touch, commits then grow, and the loop ends up writing nearly all zeros: it went from 48% to 89% in one step.
A log of over about 20 MB/s now has its next segment filled ahead, on another thread. At 4 million rows/s, the loop then spent none of its time on zeros, against 5% before.
We have not seen that raise the capacity. The one later run, on a busy machine, held 14.8 million and fell behind at 17 with its loop at 39% and its sync threads' time doubled.
In that run and in one with JSON, a connection between two members was ended as stalled, so that their copies went by the dearer overlay. That was probably [a false stall](site-path.md#when-a-connection-stalls).

## Shards

The loop's profile was then flat, and mostly waited for memory. With 17,000 probes: peers' copies 26%, its own batches 21%, receipts and answers 10%, closing and reading a window 15%. No further piece was worth moving alone,
so whole members had to run on loops of their own. [Moving buckets](moving-buckets.md) now gave the hand-over.

| | Hand-over | Cost to the rest of the system |
| --- | --- | --- |
| More trios on the same three nodes, as we had planned | Moves | Each new one renews every query, and adds a frame to every stage, a share to every table and a raw history. Their seats would have to move together. |
| **Shards inside a trio, joined at each node (built)** | The same moves | None. `Seat` and `JoinedLog` present one log and one state. |

| Question | Chosen | Rejected, on paper |
| --- | --- | --- |
| When? | All at once, at a tenth of a core of load, which is about a twentieth of what one loop holds | From the start: a light node would sync for each. At 40% of a loop: a move takes 18 s, and the load can double in one. |
| For how long? | For good | Taking them away at night. They would be missing in the morning, and their logs answer resends for a day anyway. |
| How many? | Three for four cores | One for two. Filing was two fifths of a profile, so those loops would be full before the machine. |
| How does a batch get there? | Through the node's loop | From each client loop to each shard. That saves a hop of about 5% of the CPU, but hearing, refusals and the marker would each need a copy for every pair. |
| Connections | Each loop's own. The first byte names the loop, and the socket moves there. | A port for each, which operators would have to open |

The first shard runs on the node's loop, by plain calls, so a light node has no further thread, timer or file. That loop also relays, so its shard gets fewer buckets, and none from eight shards up.
A new shard needs all three members to start. So it counts for nothing until a move to it is planned, and that waits until all three have sealed with it.

**What stays whole.** There is one `Hearing`. A marker passes every shard's loop, and a body keeps its place in the gateway's queue until its shard has it, so one loop that stands still is a node that does.
Each look for an outage adds up a `Tally` from every shard.

### What they gave

`benchmarks/cores/compare`, on a quiet 32-core virtual machine, with the load and the checks of [the first table](#what-each-step-gave). The logs were in memory, and 60 GB of that had been touched beforehand. Steps are 15% apart, in millions of rows a second.

| | JSON of 25 | Binary, 1,000 |
| --- | --- | --- |
| One core | 0.90 and 1.04 | 5.5 |
| Four cores, the same code with shards turned off | 1.89 | The run outlasted its time limit |
| Four cores, three shards | 2.88 | 17.2 |

One core had held 6.8 million binary rows in the first table, and four 14.8. Against those, the ratio is 2.5, and shards gain binary batches a sixth. We don't know what ended that run.
JSON ended for lack of cores. At 2.88 million a node used 2.8: client loops 1.38, two shards 0.78, its own loop 0.29 and workers 0.21. A row then takes 13 to 28% more CPU than on one core.
More than four cores a node were not measured. By the profile, the relay would fill the node's loop at about 16.

They are dearest just past the threshold. At 5,000 batches a second, three nodes used 1.57 cores with six shards each, and 0.83 with one. That is one run each on a busy machine, soon after the moves.

### What the tests found

`-Dingest.shards=3` runs any of ingest's tests on a sharded trio, and every fourth seed of the simulator has shards. All five faults were in the joints.

- **A window without a shard's rows.** We had argued that no node can overlook a shard, since a member that has lost a move with its disk learns no seal until it knows that again. But a flipped bit takes a node back to the older copy of its catalog,
  with its log intact. Until it has merged, it now counts every shard that is on its disk.
- **Two waits added up across a move,** to 17 s. A source that died just after crossing was excused for as long as the old shard waited for another. That was as true between trios, but those seldom move buckets.
- **Five deaths of 21 passed for a queue,** being half of one shard's sources. We had thought that each shard could take its own median.
- **A declared wait of 1 s took 10.** Behind a queue, sources are behind at every window's end. Shards that had gone on told that to the one that waited, each second. A trio with one roster never looks at a later window.
- **A relayed line of an export counted twice when it was posted back.** It went to its own source's shard, and its batch was at the relay's. Such a line now asks every shard first, which also mends sites with several trios.

### Tests that fail with shards

With three shards, 22 tests failed. To see one: `bin/braid test -pl modules/ingest -am -Dingest.shards=3 -Dtest=FallingBehindTest`.
To tell a shard's own limit from a fault in the joints, we ran the doubtful ones again with all buckets at the second shard.

One that looked harmless, a dead probe's wait that was too short, meant late rows. A node that refuses a live request may also be leaving connections unaccepted, so it must vouch for no source. Only the refused source's shard heard of it. Now all do.

Sixteen still failed before 0.6, none through a wrong row or wait. Three now allow for shards. The others measure one shard's limits or costs, or lay out their own, and say so with `TestSite.unsharded`.

The first two below have [since been mended](saturated-closing.md#the-last-three-ways-to-late-rows).

| Still failing | Verdict | Evidence |
| --- | --- | --- |
| `FallingBehindTest.aRightClockWhoseFirstBatch…` | **Late rows** | In 3 of 90 variants, and in none without shards. None either with `MEAN_OF_RECEIPTS` cut to a third, but that only fits three shards. The greatest of the shards' means would stay high once a shard is idle. |
| `OrdinaryDayTest`, seeds 363, 702 and 2157 | **A wait of up to 363 ms too long** | 3 of 2,598 seeds, and none of 3,000 without shards. All cut two members from each other. The cause is unknown. |
| `RoomTest.aSmallDisk…` | A warning comes twice, and less of the disk stays free | The rest of the test passes with 3, 8 and 16 shards. |
| `SavingTest.aFlood…`, `ArrivalsTest.aBackfill…`, `LongBatchTest`, `BoundedWaitsTest.sourcesThatAreRefused…` | Limits are each shard's | They pass with all buckets at one. |
| Two of `TicksTest`, `ClosingTest.anIdleTrio…` | Cost | Idle, three times the syncs and messages. With 48 probes, 11 times the syncs, probably since each shard's ticks are shorter. |
| `RoomTest.theLastResort…`, `aBurstTooShort…` | The disk doesn't stay full when the test expects | In the first, room comes free and batches are saved for another minute. The second ends after about five minutes, with no disk full. |
| Two of `IdentityTest`, three of `ShardsTest` | Fixture | They change a bucket's shard without a move. |
| `ArrivalsTest.rowsFromBefore…`, `ClosingTest.aSiteWithoutSources…` | Fixture | A sharded site starts a second later. The first fails so without shards too. |
| `ProbeHabitsTest`, `FallingBehindTest.soDoesOneWhoseProbesStay…` | Harmless | Warnings come in another order, and an expected failure passes. |

### Limits

- A trio that goes from idle to more than one loop's load at once is overloaded until its shards are filled, which takes about 40 s and all three members.
- One-offs stay at the first shard.
- Limits such as the late bytes in a window are each shard's.

## Nodes that share a machine

A node reports a hash of its kernel's boot id. Addresses can't tell, since containers on one host have their own. Nodes with one id divide that machine's cores, so 180 nodes on one test machine get no shards.
Machines that were restored from one snapshot of memory would also pass for one.

A default trio is formed before any node runs, so that goes by the hosts in the addresses. We don't move a member by ourselves when the reports say otherwise, since its sources know it by its address. `status` names the trio instead, if its site has another machine.
