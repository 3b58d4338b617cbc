# Work that nobody waits for

## The problem

On one-core machines, sixteen new replicas that each replayed 59 windows stopped ingest nodes for up to 0.9 s, and 50 queries ran 12
to 19 s late ([scale](scale.md)). Reading the code gave three causes. None was confirmed by a profile.

- The background lane was a thread of ordinary priority that never rested. A replay that didn't gain for 3 s moved to the live lane.
- A trio computed old windows for whoever asked, reading each from its log on the loop, as fast as it could.
- Every site stage read each window for itself. Fifty queries meant fifty reads on the loop. A stage that fell two windows behind
  moved to the one background thread, where it could only fall further.

## What was done

| Option | Verdict |
| --- | --- |
| A low priority for background threads | Not built. A starved thread holds up every safepoint, and so the loop. |
| **One task at a time, with rests that grow with the node's load, and none in a second's first 200 ms** | Chosen. Sixteen replays get a fifth of a node that is 70% busy (`SpareLaneTest`). |
| The same single file for costly queries | Built, and taken out. A large node has several background threads, and would have lost all but one. Two of 70 simulator seeds failed with it, with slow machines that the placer no longer noticed. |

A trio must know whether anybody waits for an old window. We first guessed that from the wants: nobody does, if some consumer wants
the newest. But a consumer that is 30 windows behind looks 64 ahead, so it wants the newest too. The overlay now says whether a
window is wanted as live traffic. Those that are go in the live lane, oldest first, so late stages fall into step and share reads.

A replica had three timers a second: review, upkeep and its spool's write. A console node had two and a sync for each query. Each
kind of node now has one timer for all of them, and stages without history skip the upkeep.

Fifty queries on nine nodes at 240,000 rows/s (`scenarios/many-queries.yaml`), on a shared machine with 32 cores, one run each:

| | 1efb5bc | ee017b1 |
| --- | --- | --- |
| Cores, all nodes | 3.34 | 3.06 |
| Largest node, MiB | 674 | 576 |
| p99, ms | 342 | 340 |

That is a small gain, and neither was late. The lateness came from having one core a node, which this run doesn't reproduce.

## What it did not cure

On one-core machines at 375,000 rows/s, a replacement's replay still made three windows 0.8 to 1.5 s late, and a node stood still for
726 ms. Its core was about half idle, so rests can't be the answer. Its heap had grown from 128 to 365 MB, and we suspect a collection
that touched the new pages. There was no log of collections to prove it. A background replay now holds 4 MiB ahead, not 24.

At 4 million rows/s one crash broke the deadline through its repair. The replacement asked its twin for a snapshot of 230 MB of state,
and the only live replica stood still for 3.6 s. The choice between snapshot and replay had counted bytes on the wire, and not the
twin's time. A twin now offers none above 32 MiB, about half a second's work. The replay that takes its place moves more bytes, and
was not timed at that size. The limit went when [encoding left the live path](key-ranges.md).

The rests and the two lanes have since been replaced by [one scheduler](overload.md).
