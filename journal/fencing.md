# Restarting beside a dead member

## The problem

Every start merged from both peers. With one member dead, another's restart stopped its site, and so every global query: 86 s in one run, until the dead one
returned. `nodes replace` was refused too, because the restarted member was "still merging".

## The design

Two members that miss the third shut it out, and may then start from each other. A fence is a value that only advances (epoch, attempt, phase), kept in the log, where
it shares the room that is held back for votes.

| Question | Options | Choice |
| --- | --- | --- |
| How do the two take over each other's promises and marks? | Inherit them while running, as a start does. Or wait until every window that either had closed is sealed on both. | Wait. Inheriting would change on-time sets that were already announced. It costs a window or so. |
| Who may vouch? | Only a member that has run since the fence. Or the later of the two disks. | The disks. At most one is old, and an old one is always behind. So both fencers can lose power together. |
| What is sent to the fenced member? | A notice, or nothing | Nothing. Any message from it starts the lifting. It may still pull history. |
| Can one fencer lift alone? | | No. It could then return on an old or empty disk, and the other would vouch for a fence that no longer held. |

The last answer is the price: while a fence stands, losing a fencer stops the site even if the third comes back. That is why the fence waits for 10 s, longer than a restart.

## Why the stuck fence stays

A and B fence C off, B dies, and C returns. A and C then wait, though A has everything. That takes two deaths in one trio, of which the first lasts until the second. With one fault a fence costs nothing.

No rule among the three alone can end the wait. Suppose that A and C go on.

| History | Then A and B start, while C is down | They must |
| --- | --- | --- |
| A and C have saved more, and A's disk then goes back to the time of B's death, or is lost | B has the standing fence, and A has nothing later | Wait, since only C has those batches |
| C never returned. B and A failed, and A's disk is as above. | The same bytes | Go on, which is what a fence is for |

Each history harms only one disk. So one of two waits must stay: this one, or that of two fencers that both restart, as after any power cut beside a dead member. The second is the likelier, since one event causes it.

A fourth party can tell the two apart, and the catalog does [wherever a seat can be lent](lent-seats.md#the-stuck-fence-again). It could also do so for a region with no other node, by noting that the fence is over.
That needs a stored note, a step of the placer and a new model, and makes every such site wait for the catalog after a long power cut. In the trials there it shortened the mean stop from 598 to 357 s, and prevented one of 149. It is not built.

## What the model found

The model has one fact that two members agree on, two epochs, any number of restarts, and one disk at a time that goes back to nothing or to a backup. It has 1.05 million states. My first
form let any pair fence in any epoch and had not finished after five minutes. It found two holes in rules that I had believed, and that 50 random runs of the real code had passed:

| Hole | Story | Fix |
| --- | --- | --- |
| A forgotten attempt | A prepares, is backed up, loses its disk and recovers. B later prepares the same epoch, while A has gone back to C. A returns on the backup, and the two halves make a fence. | An attempt has a random name. |
| Two pairs in one epoch | B loses its disk, and takes on A's stale attempt, which sorts after the fence that B had with C. B merges from C, which still vouches. | A start merges from a peer only once both have the same fence on disk. |

## What the random runs found

A member that starts beside a dead one has heard only two clocks, and the middle of "mine, mine and yours" is mine. With a wrong clock it refused good batches as from the future.
It now takes the site's time, as its peer knew it, for the third clock.

A fenced member that came back while one fencer was dead could no longer copy from the other, which left batches on one disk. It now pulls history without a session.

## Replacement

The placer gives a dead member's seat to a spare after ten minutes, but only if both others report that they have fenced it off. Without a fence, replacing it would be the operator's
override with nobody to weigh the risk.

## On real processes

One member died for good, and the other two restarted in turn after 3 s, one on an old disk. All runs shared four cores with other work, at a load of 60 to 130 on 32. None gave a wrong,
missing or lost result.

| Sites | Worst window at the two restarts | From listening to merged | Note |
| --- | --- | --- | --- |
| 3 | 6.5 s, the worse of the two | 0.2 and 1.0 s | Passed |
| 3 | 7.0 and 6.6 s | 1.2 and 0.9 s | Failed on timing: nodes were starved during warm-up, and windows were 16 s late before any fault |
| 10 | 17 s, over the whole run | 3.9 s | Failed on timing. The JVM alone took 8 s to listen. |

Two more runs of ten sites never got all their nodes ready. Three runs that cut a busy site's power for 2 s were starved too, and say nothing about the merge. None of this has been measured on a quiet machine.
