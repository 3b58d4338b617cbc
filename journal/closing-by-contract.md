# Closing by contract

This amends [Closing by lease](closing-by-lease.md).

## The problem

Independent testers (models) showed eleven faults of closing on real processes, and two in what a site reports about it. Six lost sound probes' rows, most with one ordinary fault or none.
The lease was meant to be a contract, and still rested on guesses:

| The guess | What it did | Now |
| --- | --- | --- |
| The next span is the longest of the last 10 to 20 s. | A probe that slowed down was late. | A second, or what `Braid-Span-Ms` declares |
| Two long batches are a habit. | A slow disk made such batches, and their probes got only a grace. | Long batches spend the budget, less what nodes caused. |
| A source is back if it is current at one instant. | A restarted probe was dropped between two batches. | It is back if a batch since that window came promptly. |
| An outage has the thresholds of the first source's stream. | It was missed, or never ended. | Each source is judged by its own stream. |
| Half a minute behind is too long. | It overruled a lease of two minutes. | Three leases, if that is more |
| Whoever finished shows that the site can be reached. | Carriers of late rows outvoted six probes. | Only a source that ran beside the silent ones, and covered the window that they lack |
| The last rule that a member waited under still holds. | A stopped trio reported a lease for ever. | Only a lease that was seen to run out in the last second |

## Choices

**How a span is declared.** A header, beside the failover time, so no stored format changes and 0.7's senders go on working. A field of the batch would have changed its identity. An option of the stream would help senders that can set no header, but it is a feature.
A declared span binds only after the run's first 2 s, as the guess did, since an agent that has just started is still loading its classes. A source that comes from another shard brings its declaration in the placeholder, so the item that passed on a guessed span went.

**How a carrier is known.** By its name, `late-rows-` and a UUID. A flag in the batch would have been tidier, but would have left 0.7's agents, and the spools that they wrote, with the bug.

**Sources that send seldom.** We tried to keep the rule of two long batches, leaving out time for which a node had held the request. But a reply that is lost on its way makes the same batches, and no node sees that. So they spend the budget like any source that is behind.
One that pauses for longer than its lease would never have been charged, since such silences were free, and would have cost 10 s at every pause. It is now charged the lease that it held, [however it divides that time into batches](bugs/sender-of-bursts-holds-windows-for-ever.md).

**Held requests.** A holder's veto in the poll would race the other peer's answer, or make every death wait for a frozen member. So the holder tells its peers every 50 ms, only while a window waits for that source, and each word starts the lease again. They keep no state for it, so a holder's death needs no handling.
The word names the batch. A peer that knows of a receipt ignores it, or one slow disk would add seconds to every death of a probe that had hedged.

**Half must have been heard.** With spans declared, a new hole opened on paper. When a site is cut off, a source that declares 250 ms runs out of lease before those that declare nothing are even overdue. So no lease ends until most sources have been heard since the batch was due.
That is evidence and no guess, and it costs nothing where most send four times a second. We first thought of running every lease by the time at which the median source was last heard, which would add 125 ms or more to each death. Two things went wrong with it:

- A slow clock renews its lease with each batch, so half were never heard since. `FallingBehindTest` waited 2,755 ms where 1,000 are allowed. A spent source now goes by when its batch was due.
- Probes that are due at one moment were heard a rounded millisecond before it. A seed of `OrdinaryDayTest` waited 894 ms for 600. There is a margin of 10 ms.

**One guess came back.** We first deleted every use of past spans, so a source that declares none was overdue only after a second. All of ingest's tests passed, since their probes declare spans. Seeds 5369 and 5373 of the simulator then had sound probes late:
a whole site was cut off for 0.54 or 0.76 s, and nobody was overdue. Asking that half be heard 150 ms after the batch was due would mend the first, but adds 0.4 s to a death beside probes that send once a second, and doesn't give the long lease that TCP's back-off needs in the second.
So an outage is still noticed by the sources' recent pace. That guess can only make a wait longer, and no lease rests on it.

**A lease's end stays at the site.** The report still has only the trio's name, and the placer already drops old reports. The member decides whether the wait has an end: not in an outage, nor while it can save nothing, lags by a second, or has stopped looking.

## The model

`WaitingRule` is the manual's section in 100 lines, with none of ingest's code. From what was sent and what failed, it gives the batches that must be on time, each window's `missing_sources`, and the time by which it must close.
`DrawnContractsTest` draws two streams' graces, paces that change, crashes and restarts under one name, sources that wait for each receipt, carriers, and one slow disk, failed member or outage. Beside a fault it allows a dead source `failover_grace`, so the shorter bounds there are still `OrdinaryDayTest`'s.

We wrote it after the fixes. Of its first 400 seeds, 11 failed through its own mistake: it began after the window in which a slow source had crashed. Seed 383 found a real fault. A probe that had been given up on restarted in an outage, and its receipt promised a window that nobody waited in.
An empty batch after a gap now begins a run. Any batch after a gap would have been simpler, but a backlog with four batches in flight has gaps all the time, and would hold windows.

Seed 101155, one of the next 1,500, found another. A source that used a grace of 8 s was given up on in an outage, since the others had been heard after its first second. Half must now have been heard since its grace ran out.
Seeds 200965 and 201434, of the next 2,400, found a third. A probe restarted within the window of its crash, and the lease for its gap ended before its new run's next batch was due. The lease now starts by the newest batch in the window.
Three more failed because the model didn't allow for trouble that begins while a window waits for others.

At 583111f9 an earlier form of the draw failed 2 of its first 100 seeds. With all fixes, 10,000 fresh seeds from 300001 had no late batch and no wrong count. Three closed a window later than the model and its 300 ms of slack allow, all after an outage: 301171 by 2 ms, 302339 by 256 ms and 305810 by 492 ms. They had [one cause](bugs/gap-renews-lease-twice.md), which is fixed.

## What it costs

From a window's end until it is given up on, by the rule's arithmetic, for a probe that sends four times a second and dies:

| It declares | 0.7 | Now |
| --- | --- | --- |
| 0 and a span of 250, as the shipped senders do | 0.5 s | 0.5 s |
| 0 and no span, as 0.7's senders do | 0.5 s | 0.5 to 1.25 s |
| 500 ms and a span of 250 | 1 s | 1 s |
| 500 ms and no span | 1 s | 1 to 1.75 s |
| Nothing | 10 s | 10 to 10.75 s |

The most is for a probe whose last batch ended just before the window did. With a quarter of a second of distance, the fourth row then touches the deadline. [The cost at full size](cost-of-the-contract.md) shows why no shorter lease will do.

An undeclared source that sends every 5 s on a stream with the default grace holds windows for about 40 s before it gets only its grace, where it was 15. It does so again once two members have restarted. `status` names it after three batches.

The protocol has a span in each forwarded batch, poll and declaration, and one item in place of another. Nothing that is stored has changed.

## Three seeds of the simulator

All were run with `--sites 2 --cores 0 --storms 1 --storm-seconds 15` at 583111f9. Each passes there once only its check is mended.

| Seed | It said | What happened |
| --- | --- | --- |
| 91400281 | `never-arrived` | Nothing was lost. A whole site started under clocks that were 6 s ahead, and its clock then stood still until they were right. The notice went into window 12 while the world was in 6, and the batch arrived there. The check read only up to 8. |
| 91400640 | `waited-too-long` | A probe fell silent with two batches at a dead node. Their hedges came 700 ms later, and each started its lease again. |
| 91401064 | `waited-too-long` | A dying probe's last request needed a seal, and was sent again until that came. Its receipt promised the next window, which then gave it a lease. Until that receipt it had not been silent. |

## What stays open

**A probe whose own path is cut** ([script](../checks/regressions/late-rows/known-n18-cut-path-makes-a-probe-late.md)). In one history, its packets are dropped for 3 s from some moment. In the other, its machine loses power at that moment. For those 3 s every node gets the same bytes at the same times, and no connection is closed.
The second must give the window within 2 s, and the first must not give it without the probe. The probe's own choice is a longer failover time, which its death then costs.

**A site's only probe** ([script](../checks/regressions/late-rows/known-n26-only-probe-dies.md)). In one history it loses power, and in the other the site's uplink to it is cut for four minutes. Again the nodes see the same. The second is an outage of all the site's sources, which must lose no row, so both wait.
`leave_out_after` ends that wait for a query that prefers it.

A process that dies on a live machine does differ, since its connections are closed. But [a live one closes them too](cost-of-the-contract.md#a-closed-connection). It would not change the second script either, whose probe keeps no connection.

**An undeclared probe's 10 s** stay. 5.5 s would cover one failover, but not a probe that two cuts follow (`ChasedProbeTest`), nor a stall of 6 to 10 s, which 0.7 rides out. A stream can set `failover_grace`.

**A site whose clock is ahead.** In seed 5671 of the simulator, a whole trio started under clocks that were 6 s fast. A probe that had been given up on then never seemed to reach the present, so it was not awaited again, and a window lacked its rows and counted nobody missing. Its clock is not within half a grace of the site's, which the promise needs.
