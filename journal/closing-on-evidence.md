# Closing on evidence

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
