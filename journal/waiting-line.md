# Two more attempts on the storm of hedges

[The earlier ones](hedging-storm.md) missed the targets, and so did these. **Nothing here is shipped.** The patches are in `experiments/overload`.

Figures are from `benchmarks/storm/run`, whose probes send 8 batches a second and keep 7 in flight. The machine was shared: its load went from 15 to 116, and a batch's cost up to threefold with it.
None of this ran on a quiet machine, or with a core for each node.

## What a storm costs, and must cost

One profile of a stuck trio on two cores, which saved 13,000 batches a second and took as many connections. In µs for each saved batch, over the three nodes:

| | Accept and register | Close | Read | Reply | All else | Sum |
| --- | --- | --- | --- | --- | --- | --- |
| Measured | 19 | 27 | 7 | 24 | 63 | 140 |
| Estimated least, if each hedge has a new connection | 7 | 14 | 5 | 12 | 42 | 80 |
| Estimated least, if it has an old one, and is answered | 0 | 0 | 6 | 24 | 50 | 80 |

A calm batch costs 55 to 70. So while every batch is hedged, a storm can't save as much as calm does. Either the hedges end, or about three quarters is the limit.

## Pacing the receipts

A probe that is behind sends a batch only when it gets a receipt, so receipts can be the admission control. Members saved everything at once, answered fresh batches first, and held the other receipts for up to 2 s.

It lost. With 700 probes and each trio on one core, side by side, the paced one ended 8 s behind and the other 3. New connections did fall by half. But a client gives up after 3 s, so each of its 7 requests must be answered every 2 s or so,
and those slow batches were already 44% of the load. Their deadlines also came in waves. Spreading them evenly ended 4 s behind, and plain turns 7.

## A waiting line that the members share

If both answers to a batch come within 50 ms, its probe needs no new connection. So a member reads everything, but saves only 256 batches at a time, and tells its peers which are waiting. A peer leaves its own request for such a batch alone,
and answers it on the word of the first receipt. A tie goes to the member that took the source's last batch, since each move costs a probe 7 connections. The line counts in the read-through time.

With 1,100 probes on two cores, which are about 40% busy when calm, and two pauses of 2 s. The two sides ran alternately:

| Late windows | With the line | Without |
| --- | --- | --- |
| The prototype | 6 | 9 |
| The whole of it, against the code of a19d894f | 7, 14, 16 | 10, 7, 16 |

In its good seconds it does what was meant: 219,000 rows with 189 new connections, where the other side saved about 140,000 with 10,000. But that state is no more stable than calm. Once one member falls behind, it gets the new connections, and the other two go on without it.
With the trio on one core of a full machine it ended 10 s behind, against 7. `pause-at-peak.yaml` failed on both sides, and was behind before its first fault; it ended 22 s behind with the line, and 20 without.

- We scaled the places by the measured round trip, for distant members. In a storm that is 30 to 90 ms of waiting for a processor, which undid the limit. The three runs count it only between sites.
- **The next thing to try** is in the patch, and has never run: places are freed only when the *busiest* peer has answered. Nor have we isolated ending a tick early, which the prototype didn't do.
- With 3 places and the line always armed, `RandomFaultsTest` and 40 simulated seeds passed. One of 40 seeds of `SaturatedSiteTest` had no late row, but a window of 2.1 s well after the overload. We didn't trace it.

## Late batches, not explained

Two runs gave up on sound probes after their grace and declared failover time: 230 late batches with the pacer switched off, which is the shipped behaviour, and 1,405 with the line. In both, the probes' core was about 95% busy.
That program hedges only when it has no reply to read, so it may itself have broken the 500 ms that it declares. We timed that in one later run, which had no late batch: a round of hedges took up to 4.8 s.
So that is the likely cause, but a fault of the nodes is not ruled out. It also means that these storms had fewer hedges than real ones. The program now hedges amid replies too, and reports its longest round.
In one run with 600 probes, a pause and a restart on two busy cores, that was 332 ms. The trio fell 31 s behind, and no batch was late.

## The compilers

- **A node's first storm compiles some 200 more methods,** which take 12 to 27% of the CPU. Many close connections, which the training's probes hardly do. `training-hang-ups.patch` has them do it. It ran only together with the line, so its gain is unknown.
- With `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`, optimised code met 4 surprises in that storm, and not 57. The compilers took as much all the same, and the warm-up 12% more.
- **The warm-up** makes about 7,000 quick compilations and over 2,000 optimised ones. It took 11 to 19 CPU-seconds, and one build's nodes alone ranged from 12 to 19. So these runs can't say whether it has got worse.
- **A restart** took 5.4 CPU-seconds a node in its first 9 s, and had saved nothing: 1.5 for the quick compiler, 1.3 for the optimiser, 1.7 on the loop and 0.4 for the JVM's start. The loop's profile is flat.
  With the trio on one core, the first receipt came after 12 and 19 s as shipped, 16 with the quick compiler later, 12 with it alone, 15 with both and less inlining, and 12 with both compilers later. That is all noise.
