# From a site's loss until every node knows

## The problem

On [465 machines](where-the-time-goes.md), the worst window after a small site's loss took 9.4 and 12.8 s, where `leave_out_after` was 2 s. The decision came 2.1 and 3.2 s after the hold, and once took 4.8 s more to reach Oceania.
The loss of the placer's site took [9 to 14 s](after-a-loss.md#the-floor). The targets are 3.5 and 6 s. This page is about the decision; the replay after it has its own.

## The floor

A site reports 0.4 s into each second, and its silence counts from the last report. So 2 s of it end 1.4 s after the first window that is held up.
With the simulator's distances a round of votes takes 0.16 s, and the way to the farthest site 0.15.

| Step | The least | 0.7 | Now |
| --- | --- | --- | --- |
| The site is missed | 1.4 | 1.4 to 1.6 | 1.4 |
| The hold is agreed | 0.16 | Two rounds | One |
| It spreads, and is confirmed | 0.3 | 0.3, and 0.15 of gathering | 0.64, for [the last calls](#the-wrong-guess-a-quicker-decision-costs-nothing) |
| The decision is agreed | 0.16 | Two rounds | One |
| It spreads | 0.15 | 0.15 | 0.15 |
| Seconds after the window's end, if work costs nothing | 2.2 | 2.7 to 2.9 | 2.5 |

So round trips were never the trouble. It was the placer's CPU, the slowest node, and the election.

## How we looked

`benchmarks/growth/Outage.java` prints when each version reached the first node, half, nine in ten and the last. At 155 sites and 50 queries, code was charged three times what it took on a busy machine.
Times are in seconds from the loss, and each row is one run. The replay is 0.7's in all of them.
All figures are simulated, but for [those from 465 machines](#on-465-machines). A comparison on 21 real nodes was given up, since they were starved of CPU.

| Loss | Build | Hold agreed | Decision agreed | All know | Worst window |
| --- | --- | --- | --- | --- | --- |
| A small site, seed 1 | Before | 2.9 | 4.5 | 4.7 | 4.5 |
| | After, with no last calls | 1.7 | 2.6 | 2.7 | 2.5 |
| A small site, seed 2, on a far busier machine | Before | 2.8 | 4.9 | 5.1 | 5.3 |
| | After | 1.7 | 3.3 | 3.5 | 3.5 |
| The placer's site, seed 2 | Before | 8.4 | 16.8 | 17.1 | 17.7 |
| | After | 3.9 | 4.7 | 4.8 | 4.7 |

## What we changed

| Cause | Change | Its own gain |
| --- | --- | --- |
| **The proof read every node's whole report, about eight times for each query.** Each version also sorted every query's trios on every node, and had the placer encode every query. | Reports are indexed by query, a group's proof stops at the first query that lacks a word, and the rest is done once. | At 155 sites, the placer's passes took 180 ms, not 510. The task that begins the hold took 0.3 s as charged, not 1.1. |
| **The placer's site was missed only after an election of 3 to 5 s, and then 2 to 7 s more.** | Members poll that site as the placer polls any other, and vote at once. The successor counts [the 2 s that they all waited](bugs/new-placer-counts-its-own-cut-as-a-sites-silence.md), reaches the heads directly, and acts as soon as it has heard all other sites. | At 15 sites with free work, three seeds' worst windows took 3.2 to 3.5 s, not 7.9 to 12.3. On the first, which took 3.3, it took 4.7 without the early vote and 5.6 without the counted wait. |
| The decision waited for every node that was up. | If no console node is in doubt, it waits only for those and the final replicas: about 80 of 465. | With one other node paused for 2.8 s, it follows the hold by 0.8 s, not 2.4. |
| A return waited for every console node, and was tried again after 30 s. | It waits for one trio to obey the hold, which is the proof for a console node that is cut off. So a console site that is lost meanwhile no longer blocks the next hold. | With a console node whose syncs take 6 s: under 3 s, not 37.6. |
| Each version took two rounds of Paxos. | The promises are gathered at the first poll, and again once the hold is agreed. A ballot still counts for 4 s at most, so a restarted member's merge is as before. | 0.13 s for an ordinary loss, and 0.35 s for the placer's site, at 15 sites. |
| Control messages over 4,000 bytes were paced. | Up to 32 KiB go at once. | Ten of 5 kB on a way that had been narrow: under 60 ms, not 190. |
| Other versions went between the hold and the decision. | None does for 3.5 s. A second site that is missed meanwhile joins the decision. | Such a version cost 0.7 s in seed 2 above. Two sites take two versions, not four. |
| Only some nodes confirmed a drop at once, though it waits for all. | All do. | 10 sites: under 1.5 s, not 3.1. Reports come half as often at 155 sites. |
| `status` looked up the queries of every trio. | Only of a late one. | Not timed again. It was the one part that grew with the square of the trios. |

We did not send one copy over each ocean. A relay needs a handshake, and is one more node that may be slow. The 31 copies for a region have 130 kB.

`HoldModelTest` has the rules on whose word is needed. `QuickDecisionTest` draws pauses, restarts and cuts around each hold; 84 seeds passed, and 28 of `ShiftingCutsTest`.

## The wrong guess: a quicker decision costs nothing

A site that is heard again before the decision stays. So the slow decision had been a grace, which hid that silence counts from a report up to a second older than the fault.
`benchmarks/growth/Scares.java` cut a site off for 1 to 2 s, 40 times. None of those should be left out.

| Build | Left out | Worst window, s |
| --- | --- | --- |
| Before | 11 | 3.3 |
| The quicker decision | 27 | 2.9 |
| Polls go on for 0.6 s, and the decision waits for them | 19 | 3.3 |
| **For 0.8 s** | 7 | 2.5 |

That gives back 0.35 s where work costs nothing, so an ordinary loss at 15 sites gains little: 1.88 to 1.93 s, against 1.93 to 2.00. At 155 sites the confirmations take longer than the polls.

In 60 trials each, neither build held or left out a site for an ocean's cut, or for 30% loss at the placer's site.
When the placer's own site was cut off for up to 1.2 s, there were 11 needless holds, not 3, and two elections, not none. No site was left out, and no window was late.

## The design that lost: an earlier hold

[The patch](../experiments/early-hold.patch) takes the hold after two unanswered polls, 0.4 s sooner. But a detour around a cut often takes longer than that.
It held every query in 6 of 12 ocean cuts and in 3 of 12 cuts of one link, against none. With the last calls it would gain nothing unless the confirmations are slow.

## On 465 machines

One run of `many-sites.yaml` at b9a289e6, which has the quicker replay too. Times are in seconds after the end of the first window that was held up.

| Loss | Hold agreed | Decision agreed | Worst window | With 0.7 | Target |
| --- | --- | --- | --- | --- | --- |
| A small site, the cluster's first loss | 2.8 | 4.1 | **4.85** | 9.4 | 3.5 |
| The same again | 1.9 | 3.0 | **3.78** | 12.8 | 3.5 |
| The placer's site | | | 5.64 | Not run | 6 |
| Three sites, 6 to 7 s apart | 2.9 for the third | | 3.6, 3.5 and 5.1 | Not run | 6 |

**The target of 3.5 s is missed, by 0.3 and 1.35 s.** The decision was drafted 0.8 s after the hold was agreed, and took 0.4 s to be agreed. The consoles had the window 0.7 s later.
In the first loss the site should have been missed at about 1.55 s, and no other version was under way. So 1.25 s passed until the hold, against 0.3 in the second. We suspect that the placer's code was cold, and did not trace it.

## What stands in the way

- **A slow console node holds the decision up.** The lost site may still reach it, and the two can finish a window together. `HoldModelTest` finds a wrong cut as soon as it is passed over.
  If the lost site has consoles, every node that is up must confirm, as before.
- **After all power was lost, queries still wait for the slowest machine.** Every node has restarted, so none can say that no console had the last windows. Those need the slow trio's rows, and it gives none until all three members have merged.
  Going on would take a gap in the results, or two answers for a window. `QuickDecisionTest` has the case, as expected to fail.
- The placer's loop is still full between the hold and the decision at 155 sites. It reads 155 groups' reports, follows the hold as any node does, and proves 50 queries one by one.
- In a cluster's first minute a new placer has not seen the lost site seal, and waits for that minute's end.
