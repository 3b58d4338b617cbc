# Closing by lease

This replaces [Closing by one short rule](one-short-rule.md), and keeps its read-through times, polls and outages.

## The problem

Closing tried to tell a dead probe from a held-up one by what the nodes did not hear. A probe got half a second if every node could vouch that it would have
heard it, and longer otherwise. That took 3,574 lines, and was wrong both ways. The README listed five ways in which a sound probe got late rows. On 390 machines,
58 of 62 waits "because a node has failed or hears no source" were at sites with no failed node, and five single probes each held every query for 3 s.

A node that is cut off from its senders sees what it would see if they had died. So no rule can give an undeclared probe a short wait from facts alone, and we built none.

## The rule

A source's lease is its grace and its declared failover time, or `failover_grace`. It doesn't depend on the nodes' health. A source that declares 0 asks for its
failover time with a heads-up, when a window lacks a receipt. A member that has read all that reached it for a whole lease asks its peers, and each answers with one number: what is left of the lease there.

`Hearing`, `ExpectedRequests`, `Soundness`, `SeatlessWitness`, `ClockLag`, `IdleTime`, `ReceiptTime`, `Evidence` and `GraceVerdict` went. The outage detector lost its five states, and keeps two medians:
how long half of the sources have been silent, and how far half are behind.

## What the model found

`LeaseModel` has a source that owes two batches, and members that may be slow, refuse, or be cut off from their senders. We wrote it before the code, and its first three runs failed.

| Run | What broke | Outcome |
| --- | --- | --- |
| 1 | A heads-up went only to the slow node that had the batch. | We said that it must go to another node. |
| 2 | It went to one other node, which was slow, and then the next batch went there too. | A sender tells at least two. |
| 3 | One node was cut off from its senders, and the second held the batch for longer than the lease. | Two faults. A holder's veto would only race the first answer, so this is a stated limit. |

It also shows that peers must hear of a slow answer. A receipt can take just under the failover time, and the next batch then needs that time again if the holder dies. 0.6 assumed that peers held a request as long as this member last had.
Now the holder sends a few bytes with its next block, and only for a source that is behind.

## The budget

Every batch renews a lease, so something else must end the wait for a slow clock or a narrow uplink.

| Option | Outcome |
| --- | --- |
| A fixed deadline for each window, put off by the time that members held the source | On paper only. A member that is slow and then dies takes that credit with it. |
| Two leases of holding, and time in which the lag shrinks is free | Built first. It made rows late in 10 or more of 200 seeds of `ProbeHabitsTest`, all with long failures beside probes that go back to the failed node, and keep up. |
| Half a minute of being behind, of which two leases may be further behind than the lease | Chosen. Those seeds pass, and a probe that loses ground goes in under 3 s. |

Each of these cost a failing test before it was right:

- **Held time counts twice.** A probe that needs 110 ms of its own for a batch of 250 keeps up with quick receipts, and falls behind with slow ones.
- **A gain is measured against the best lag since the worst,** and repays what was spent since. Against the last batch, an uneven slow clock gains half of the time. Without repayment, a backlog that comes in bursts pays for every pause.
- **A silence that outlasted the lease is free.** The source is still awaited only because the site excused it.
- **A budget that has been spent for a grace takes no more credit.** Nine slow clocks at a slow site were otherwise given up on one or two at a time, for 20 s.
- **A source that is not awaited spends too,** up to its limit. Otherwise a rolling restart made the trio await a slow clock again.

## Wrong guesses

- We deleted the pings of a waiting member along with the check that they served. Four tests of full disks then never ended their wait: with no batches to copy, those pings were how members heard that each other's disks were full.
- We deleted the fetch past a quiet peer as rare. With two members cut from each other, one in a hundred ordinary days then held a window for seconds.
- Half of the sources "a little overdue" first counted the dead ones. One dead probe of four, and one that was 220 ms late, then restarted the wait for ever.
- A heads-up went to the shard that the catalog named. Two trios agree on a move before the catalog records it, and seed 32 of `RandomFaultsTest` had a late probe in between.
- We measured a newcomer's lag where its gapless coverage ended. One that took the nodes in turn beside a failed one then passed for a slow clock, in a seed of the simulator. Its newest batch now counts, and one that is under 2 s behind has a lease to spend.
- The budget first counted a heads-up three times: in the lag that is free, and in both leases. An independent tester (a model) held a window for 19 s, with heads-ups and batches of 1 ms.

## Leads

Two suspicions from reading, about `checkIfGone` and a clock that steps back by 400 ms, were about code that no longer exists.
Two notes said that a lone source's gap got `failover_grace` with no failed node. That is now the rule for a source that declares nothing.

## What it costs

In virtual time, from a window's end to its seal:

| A probe dies that | 0.6, all nodes sound | 0.6, beside a failed or unused node | Now |
| --- | --- | --- | --- |
| Sends heads-ups | | | 0.5 s |
| Declares 500 ms | 0.5 s | 1 s | 1 s |
| Declares nothing | 0.5 s | 10 s | 10 s |

Two kinds of probe that 0.6 waited for now get late rows. One is cut off from one node after another for over 10 s, by cuts that each take eight senders. The other loses time at a failed node with every batch, for over half a minute.

## A dead source at a move, beside a frozen node

`EverydayMovesTest` allowed one seed 12.5 s where the others had 11, as a known fault: the wait for a source that is coming over began again when its old trio lost a member.
With leases it took 13.3 s. We first suspected the budget, and four trials of its rules each gave the same 13,303 ms. The cause was a deleted guess: members used to ping each other
while a window waited. Without that, the old trio was idle, and noticed the frozen node 1.1 s later.

A link knows only how long an answer has been owed, so the failure can't be dated back. Instead a peer's failure is now no excuse at all, since the lease already has the time to fail over.
That seed is within 11 s like the rest.

## Late rows that were left

**Agents behind nginx.** `late-rows/held-agents-behind-nginx` had failed once under load, with 33 late rows, and its logs were gone. We suspected the proxy's tries. But the script wrote rows, with their times, from the moment
at which it launched the agents. With 30 busy loops on its four cores for their first 9 s, 249 rows were late, all from before the freeze, and each agent said why: they were over 5 s old when it first read them.
33 rows are what three agents that start in 5.55 s would lose. The script now waits until the site awaits all three. We can't prove that the first failure was this one.

**A forwarded probe that held a window for 15 s,** before the lease. The same script now gives 10,049 ms, and `ProbeHabitsTest` pins that in virtual time.

**Heads-ups** could make a lease 5.5 s, and now 5. A declaration still can, since the interface promises `grace` and the declared time.

**A close that outlives its batch** was [proved lost by the number of its batches](window-closing.md#a-close-that-outlives-its-batch), which others could make up. We had tried to note the keys, and the greeting grew too large.
But the close already has a fingerprint, and no proof of a *loss* is needed. A seal without a vote had just its batches on all three disks, so any *difference* from the merged set shows that there was none. `Model` now checks that
in both directions. A dispute's loser leaves the set at different moments at each member, so where there may be one, the number still decides.

We then meant to call the rest a limit that no design removes, and could not write down the two histories. A test showed why. A member that has not heard of a new source judges the window without it, and closes on the word of a peer that has the batch.
If that peer loses its disk, and the taker its power, the one close that is left matches what is left. [Counting who backs a close](backed-closes.md) has since ended that, by neither of these.

| Cure, on paper | Why not yet |
| --- | --- |
| Judge again whenever an awaited source hasn't covered a closed window | A roster that is rebuilt from marks can await a source that had lapsed. That would give a window two seals. |
| A member's word that it has judged counts only at a peer that holds the batches which it judged by | Sound, we believe. It adds a fetch to closing whenever rosters differ, and needs a model with a source in it. |

**A probe that starts in an outage.** Seed 7220328 of `RandomFaultsTest` gave a sound one late rows. Its first batch had waited 4.9 s for the trio, so it passed for a slow clock, with only a grace to spend. Then it lost 3 s at a failed node,
and was given up on half a second later, while it was catching up ten times as fast as time passed. Giving every such newcomer a whole lease mended the seed, but nine slow clocks then held a cold site for too long in `FallingBehindTest`.
Now its last grace starts again with each batch that gains, until it has been behind for a lease.

Seed 9000294, one of 1,800 fresh ones, was a sibling. Its probe began while all nodes stood still for 5 s, made up 5 of its 7 s in a quarter of a second, and then met a starved node. Its lag stayed at 2,003 ms, and 2,000 would have earned it a lease.
A newcomer may now stay behind for as long as it has made up, up to a lease. A slow clock makes up nothing.

**A slow answer to a batch that had its receipt.** A change of timing made `MembershipTest` wait 730 ms too long for a dead probe. A member that had been cut off took the probe's last request for new, and its word of a slow answer
started both peers' leases again. That word now names the batch, and renews nothing at a peer that knows of an earlier receipt.

## Why the package is not half its size

The target was 1,787 lines, and it has about 2,890. We had expected the lease to leave many rules with nothing to do, and [took 33 out](../experiments/closing/drop-a-rule.py), one at a time.

| Without it | Rules |
| --- | --- |
| A test has late rows, or loses a window | A brief cut starts leases again; peers hear of a slow answer; time to fail over is free; a failure starts the long wait again; a batch that overtakes another renews; so does any behind a queue; finished sources vouch only for those that they outlasted; a woken member settles first; a shorter declaration binds late |
| A test waits too long, most by 5 s or more | Sources that died earlier, have moved, have finished since, or are kept out, in the count of an outage; asking past a quiet peer; a batch that is not due; the span that a moved source brings; sending a window's last copies at once |
| A count of missing sources, or of messages, is off | Two rules on batches that come at the last moment; an idle trio's turns |

That is 20. The other 13 passed singly in 23 of the classes that concern closing, and together gave late rows in one of `RandomFaultsTest`'s usual seeds. We didn't find which. They are about 70 lines, and each answers a failure that an earlier entry describes, so they stay.

The lease replaced only the question of which nodes are sound. What is left is who is awaited (850 lines), the read-through clock and the time that a member held a source up (760), the outage of half (200), the lease and its budget (400), and the rounds that ask the peers (650).
Halving that means giving up a promise. The cheapest, by our estimate, are a declared time for forwarded sources (120 lines) and the naming of sources that are late by habit (110).

## Requests that come out of a cut one by one

Seed 200 of the simulator cut a site from all its senders for 3 s. TCP then sent each stuck request again 3.15 s after it was made, so one probe's batches came steadily, 3.15 s late. Had it stayed silent, it would have had `failover_grace`.
But its budget measured that lag against its declared lease of half a second, and was spent in four batches. The budget now goes by the lease that the owed batch really has.

## A drawn probe that can't keep up

`ProbeHabitsTest` fails with seed 9102312, one of about 2,300 fresh ones at 9b04d680, and at a8312d63 too. Its probe has one batch in flight, makes one every 100 ms, and goes back to the failed node with each.
That costs 79 ms, and the receipt 30 more, so it falls behind by a tenth of the time. After 17 s it is 1.9 s behind and has spent its budget, and three windows are late.
That is the documented case of a source that keeps going back to a failed node. The test means to draw only probes that keep up, but leaves 20 ms for a receipt. I have not changed it.

## A slow clock's heads-up

No drawn test of ingest had slow clocks or narrow uplinks, so `ProbeHabitsTest` got a second draw. It adds up to three of each, and puts a quarter of the other clocks off by up to half a grace. 18 of its first 10,000 seeds had a sound probe late, at 19bea03a.

The nine that we read were alike: a probe that sends once a second and declares 0, by a clock that is 166 to 243 ms slow. Its lease began half a grace before its batch was due, and so ended 250 ms after. Its heads-up leaves 100 ms after the batch, by its own clock, and came just too late.

Starting every such lease 150 ms later would have cost each death that much. The lease now lasts until 150 ms after the batch is due by the source's own clock, as its last batch showed it, up to half a grace. Nothing changes for a source that lags by under 100 ms.

## Fresh seeds

These ran on the ingest code of f44a9fd8, which has that fix. No sound probe was late in any.

| Test | It draws | First seed | Seeds | Failed |
| --- | --- | --- | --- | --- |
| `ProbeHabitsTest`, the second draw | Every habit, slow clocks, narrow uplinks and one fault | 71000000 | 10,000 | 0 |
| `ProbeHabitsTest`, the first | Every habit, and one fault | 63000000 | 3,000 | 0 |
| `OrdinaryDayTest` | A probe's death beside a fault | 64000000 | 2,000 | 0 |
| `RestartedSiteTest` | Scripts through restarts | 65000000 | 1,000 | 0 |
| `SaturatedSiteTest` | Two kinds of overload | 66000000 | 600 | 0 |
| `RandomFaultsTest`, the plain draw | Overlapping faults | 62000000 | 1,000 | 0 |
| `RandomFaultsTest`, all seven | Also races, fences, churn, moves, shards and handovers | 67000000 | 1,400 | 1, [a damaged mention](bugs/damaged-mention-hides-a-late-batch.md) |

With that fixed, at 77d14702, all seven draws passed 2,100 more seeds, 300 each from 68000000.

A narrow uplink here is a delay of up to two thirds of a batch's span, with one batch in flight. It keeps to the node that last answered.
