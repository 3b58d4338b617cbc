# Closing on evidence

[One short rule](one-short-rule.md) has since replaced "lately used", the heartbeats and the reports of held requests.
This replaces most of [When a window closes](window-closing.md), which tells how the first rules grew.

## The problem

A member used to guess from its own health whose fault a source's silence was. Any strain excused every source that used it for 10 s, a
dead one too, and the excuses renewed each other. With steady probes nobody noticed. With 3% of them dropping out, one node failing at
a time left 62% of windows on time. On busy nodes a site stopped sealing with no fault at all: the wait filled the index, the full index
refused batches, and each refusal renewed the wait.

## What replaced the guesses

| Fact | How it is measured | Why this way |
| --- | --- | --- |
| Read-through time | A marker takes three passes of the loop, and then waits for the bodies that were read before it | A loop that sleeps in `epoll` looks the same as one that is frozen there, so only a timer that has come round is evidence. A marker goes every 100 ms, and every 10 ms while a window has waited for over 80 ms. |
| Idle time | Each member counts it for itself, on its own monotonic clock | No clocks are compared. A poll returns counts, and the asker applies the three rules. |
| Failover time | The member that takes a batch tells its peers when the value changes, and in each new session | The member that knew it is the one that has died. It is not in the log, so stored formats are unchanged. |

Two things go beyond the design on paper.

- **Peers must hear how long a member held a request.** A source with one request at a time, at a member whose receipts take 400 ms, loses
  ground with every batch and never hedges. The other two would see no gain, and give up on it. We first sent the holder's own count, for the peers to
  adopt if lower. But a member that keeps refusing counts nothing, and so kept a slow clock alive for ever. It now sends the time held, and only for a source that is losing ground.
- **A cut has to be noticed.** Read-through time says nothing about requests that never arrived. A member that hears from nobody for 180 ms, with
  heartbeats due, doesn't count that time, and nor does one whose own sources fall silent together.

We considered letting every failure restart a member's count, which needs no list of gaps. On a busy machine brief hiccups would then restart it
for ever, so short gaps are subtracted, and only a long one restarts the count, twice at most.

## What failed on the way

| Found by | Cause | Fix |
| --- | --- | --- |
| 46 of 300 random seeds | A restarted member rebuilt its sources from the log, took their old batches for fresh ones, and so testified that it had lost nothing | Only a batch taken live says what a source's usual lag is |
| The first real run, on starved cores | The old deadlock by a new route. Sources that the full index refused looked silent, half of them silent was an outage, and an outage restarted the count for one dead probe. It held a window for 140 s. | Sources eight windows ahead say nothing about this window. A refused source isn't silent until its `Retry-After` has passed. |
| The same run | A stall, or a peer that was slow for 600 ms, voided the declared failover time | Neither loses a request, so they only stop the clock |
| 1 of 600 seeds | A failure stops excusing a source after 10 s, but its 3 s of failing over still counted then | The count starts again when a source reappears after more than its grace |
| 1 of 240 simulator seeds | A site with five sources lost its clients for 995 ms, just under the test for an outage | A member that hears no request at all needs only 400 ms |
| 1 of 1,200 simulator seeds | A site with four sources lost its clients for 447 ms, and no member had two sources of its own to miss | A member that hears no request also looks at its peers' sources |
| About 1 of 1,000 | A site lost its clients for 618 ms, just after most sources had sent. They were only 368 ms overdue, but TCP had lost all three tries of the last one's request. | With no request for a whole grace, two fifths of that is overdue enough |
| 2 of 160 simulator seeds | After a power cut, a resend of a dead source's last batch passed for its announcement, and cost 10 s | A starting member reads who was given up on from the seals |
| A test written from the trace of such a seed | The same at a member with an empty disk, which gets the older seals only after it has started | It looks at the seal that follows a batch before it takes that for an announcement |
| 1 of 1,300 simulator seeds | A release reached one member alone, which lacked a new source's later batches. The seal had them all, but counted the source as missing since they began in mid-window. | A source that only one member gave up on, and that has no batch in the window before, owes nothing before its first batch |
| 1 of 865 simulator seeds | The same when a restart had spread one member's list to another, so that "only one gave up" was no sign of a newcomer | The roster remembers where a source's run began |
| 2 of 1,065 | A trio restarted between closing a window and sealing it. Members then awaited the dead source from the *next* window, so the seal that named it changed nothing, and it cost 10 s again. | A start takes the window from the batches' marks |
| 1 of 865 | A member closed two windows on its peers' votes, and judged the third before it had their seals | It gives up on a source that was silent before the window only once it has the earlier seals |
| 1 of 600 churning seeds of the trio alone | The same at a member that had judged those windows before it heard of the source | The same, and a seal that names a source counts unless the source has been back since |
| 1 of 144 | A resend through a peer carried its old mark to a member with an empty disk, which then awaited a dead source alone | The peer clears the mark. And as a cure for every such state, a member drops a silent source that three seals in a row have done without. |
| 2 of 100 | A member fetched a dead source's old batches while it still awaited it, and marked them with the present window. Its next start took that for a sign of life. | A fetched batch keeps the mark that it came with |

## False alarms

A sweep of 19,126 [simulator](simulator.md) seeds left five windows that waited too long and two late sources, and a further sweep added more. A trace of each
member's evidence, and of every stretch of time that it didn't count and why, explained each within minutes. Most had one root. A member's signs of an
outage are guesses when its trio has few sources, and every guess stopped every clock.

The simulator times a dead probe's window in one seed of ten, and with batches of 250 or 300 ms only. So we wrote `OrdinaryDayTest`, which does only that on a trio alone, at 45 CPU-ms a seed
and with batches of up to 1 s.

| Code | Seeds of `OrdinaryDayTest` that fail |
| --- | --- |
| Before | 89 of 2,000, most by 10 s where 0.6 s is allowed |
| With doubts, heartbeats to both peers, and a peer's sources overdue only up to its last message | 3 of 2,000 |
| The same with heartbeats in a ring and asked for when missed | 14 of 4,000. At least three were the test's: it now allows for a held request. |
| With the third member asked for a quiet peer's sources instead (chosen) | 0 of 4,000, and later 1 of 6,000: 0.9 s for 0.6, beside a cut between two members that never got a detour |

A later sweep of 12,000 seeds found one such again: seed 10328 waits 0.9 s for 0.6. The two members that are cut from each other lack half of the sources' batches for 300 ms longer than the third does,
and don't count that time. No deadline is missed, and shortening it would mean counting time in which half of the sources are missing, so we left it.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 1004208, 1018626, 2002772 | Brief alarms added up over 10 s. With batches that straddle windows, half of the sources are "missing" for 100 to 200 ms of most windows, and a member that had gone on took that off the older window's count. | Such a moment is a *doubt*. It stops the count for `grace`, which one lost segment can use up, and not for `failover_grace`. |
| The new test | Heartbeats go round the trio. With batches of 500 ms or more, a member whose predecessor had failed heard nobody for 400 ms, and testified that it had been cut off. That voided the declared failover time. | It asks both peers after 210 ms. Heartbeats to both would have doubled what is [a fifth of a light node's work](batch-cost.md#a-light-node-pays-for-being-awake). |
| 1011562 | Two members were cut from each other, and each took the other's sources for an outage. | A member that sees half of the sources fall overdue while one peer is quiet fetches their batches from the other. Leaving that peer's sources out of the count failed when sources moved between the two, and would have hidden real outages. |
| 1003173, 1018881, 5000899 | A member that had been cut off answered a request which the source had long since got saved elsewhere. Its report of the time held wiped out the dead source's silence. | The report says until when. It ends at the next batch that another member took, and isn't sent if the holder was alone and the source could fail over. |
| 1016787 | A whole site was cut off for 6 s while an old window waited. The sources were eight windows ahead, so their silence was ignored, and then all four were given up on. | It is ignored only while the index is nearly full. The test for that used to mimic a full index, and now fills it. |
| 1015208 | A cut of 384 ms showed only when the others' next batches were overdue, so 100 ms of it didn't count. TCP's retry came 3 ms too late. | The doubt reaches back to the last batch heard. |
| 4203496 | A site was cut off for 831 ms, and a source's own member was paused for most of that and noticed nothing. The other two had, but the source didn't use them. | `grace` needs two members that weren't shut out. A cut that two members sleep through can still pass unnoticed. |
| 2003070 | A forwarder's way to the trio took a detour of 245 ms, which counted against a source that sends one batch at a time. | The forwarder measures the trip and passes it on. |
| 4203848 | A forwarder's large packets were dropped. It held a batch for 3 s, and meanwhile told the trio in small ones that it had read everything. | It has read only up to its oldest batch that the trio hasn't answered. |
| 4001216 | Two of a trio's three sources had just left, so the third one's silence was less than half. | Sources that left before all the others fell silent aren't counted. Leaving out every source that has left would hold the last window of a run for 5 minutes if one probe had just died. |
| 2003564 | A restarted trio had forgotten a source that it had given up on, and took its backlog for an announcement. | It looks at the 16 seals before such a batch. |
| 2003646 | A resend carried the old mark of a source that had left to a member with an old disk. | The mark is cleared for those too. |

One fix was wrong at first. We ended every report of a held request at the source's declared failover time, since the source has turned to a second member by then. But
that member reports nothing if it already has the copy. With slow disks at all three, a source was then late after 18 batches. No seed showed that; we found it by
reading, and it is now in `DeclaredFailoverTest`.

## The site's clock

A peer's clock was the highest reading of the last 2 s. When every message queued for longer, both estimates fell back, the median with them, and
good batches got a final 422. Now each side reports its best one-way reading, which bounds the peer's clock from both sides, and a member takes the
value in those bounds that is nearest its own clock. Queueing widens the bounds and moves nothing. A member that hasn't yet learned the site's time
answers 503, not 422. The clock stands still rather than run backwards, for up to a minute: without that limit, ten seconds of a wrong time server
would stop a site for as long as the error was large.

## A storm of hedges

With the waits mended, 4,000 probes that send every 100 ms still put the largest site 12 to 23 s behind. The cold start makes receipts slower than the probes' 50 ms
hedge. Every batch is then sent twice, most second requests are abandoned with their connections, and the loop is too busy to get back under
50 ms. A third of the loop's samples were in accepting and closing sockets.

| Option | p99, one run of 30 s each, same seed | Time that the machine's host withheld |
| --- | --- | --- |
| A second thread for clients' sockets ([adopted later](hedging-storm.md)) | 24.9 s | 436 CPU-s |
| That, and the next | 11.0 s | 181 |
| A window's newest bodies first, 16 to a pass (chosen) | 0.77 s | 2.5 |

At full length the chosen option then gave 1.3 s, with every window on time. The last column spoils this comparison, so it doesn't show what the new order gains by itself. It does show that the second thread is no cure when the machine has no CPU to
spare: it took half of the loop's work, and added hand-offs. On eight starved cores, neither option ended the storm. The idea of the new order is that, in a queue of sources that wait for
receipts, most receipts stay quick and only the starved ones are hedged.

Not built: answering a repeat at once from a peer's copy. It would halve the cost of a hedge, but a peer's request for a second copy doesn't carry its vote on overlaps.

## What remains

- A machine that has no CPU left in a storm of hedges stays behind until it has.
- While two members refuse requests without learning their sources, no idle time runs, so a dead probe holds its window until they stop, or for `outage_grace`.
- A source that declares nothing, catches up elsewhere and goes back to a frozen member can still be late.
