# Agreeing on the catalog

## The problem

The catalog is small and changes rarely, but every node needs it, any member may come back with an empty or old disk, and
a wrong "there is no cluster" would be as bad as a wrong vote.

## One Paxos instance for each version

Version V+1 is decided among the members of V, with the code that seals windows. There is no log and no leader in the
agreement: a node needs only the newest version, and changing the members is an ordinary version. The placer is a field in
the catalog, so a takeover is one too. A change costs two round trips, which nobody waits for but an operator.

## The starting rule for restarts had a hole

The design said that a restarted member merges from three of the other four. On paper, that fails:

1. P asks for promises to a high ballot. M promises, loses its disk, and merges from B, Q and E, which P has not reached yet.
2. Q gets a lower ballot accepted by Q, E and M.
3. B's promise now reaches P, which counts P, M and B as a majority that has accepted nothing, and chooses another value.

A trio doesn't have this problem, because it merges from both peers, and so from the proposer.

| Cure | Cost |
| --- | --- |
| Merge from all four | One dead member blocks every restart |
| Pass around each member's count of restarts, and drop answers from earlier lives | An empty disk doesn't know its count, so that needs a protocol of its own |
| A ballot expires after 4 s by its proposer's monotonic clock; a member that can't hear everyone asks again 5 s after its start | Assumes that clock rates differ by less than a quarter |

We took the last. With everyone up, a restart takes one round trip. An answer from a member that has an empty disk itself
counts only if all have answered. This race was found by reasoning, and no test has produced it. `ChaosTest` aims pauses,
one-way cuts, power loss, and empty and old disks at the members while changes race. It passed 100 seeds of 40 faults each.

## A bare majority after a power loss

If A and B of three members return, they wait for C. They must. In one history all three lost power together. In another A went first, B and C confirmed a change, and B came back on a copy of its disk from when A went.
The two disks are the same in both, so going on would lose a confirmed change through one old disk. `CatalogAfterPowerLossTest` has both histories.

| Option | Why not |
| --- | --- |
| Members note each other's heartbeats on disk | It finds older copies, but not one from the moment at which A went. |
| A change needs all the members | One dead member then stops every repair. Shutting it out first is itself a change that an old disk forgets. |
| Ask the nodes that are not members | They hear of a change only after it is confirmed. Waiting for them makes them members. |

## Forming only once

The first members follow from the cluster file. A majority of them is not enough to form a cluster: after the file has
been edited, or those machines reinstalled, they may all be blank while the real cluster runs. A majority of all nodes is
not enough either. Write seven new sites into a file with three, start them before adding them, and the old nodes drop
their packets as strangers'. So the founder needs a "no catalog here" from most nodes and from one at every site. The
price is that a site that is down at first start holds up formation, and the nodes say which.

The same roll call gives the median clock, so a founder whose clock is an hour ahead doesn't set the first window.

## Sending only what changed

At 250 sites and 50 queries the catalog is some hundreds of kilobytes, and a move changes a few dozen bytes. It is cut into
sections, each marked with the version that last changed it. "The sections newer than yours" then serves as the Paxos
value, the push down a tree of fan-out 8, the catch-up over any gap and, from version 0, the file on disk. Unchanged
sections keep their decoded objects, so a move doesn't look like a new topology or plan to the rest of the node.
Every control message carries its sender's version, and that is the whole repair protocol.

## Adding a site gave wrong answers

The first version opened a new site's trio at once, and gave each query a new version when the site sealed on time. For
`anomalies` that version starts a minute ahead, to gather its history. In that minute the site's probes got on-time
receipts for rows that no window counted or named. The lab found it on real processes. The simulator should have, but when
site additions were put into it, its reference was changed to count each version's own list of trios, and so it agreed with
the mistake. It again counts every acknowledged row that a window doesn't name as left out.

| Cure | Why not |
| --- | --- |
| Count the site three seconds later, and replay the history | Every region replays at once, in competition with live frames |
| Name it as left out until it counts | Naming it takes a new version too, with the same minute |
| Open the trio at the window where the last query begins to count it | Chosen. Receipts call earlier rows late, which is true. |

## A drop waits for every console site

A drop used to excuse console sites that were cut off, since with no successor there is no second answer to disagree with.
The simulator found one: create the name again, or restore it. A cut-off node had run past the agreed end, and others then
gave those windows under the new query. Now the windows stop at once, but the end is fixed only when every console site has
answered or been suspended. The price is that the name stays taken during an isolation.

## Backups hold SQL, not bytes

Every node has the catalog, so losing all copies means losing the cluster, and old placements and window numbers would be
of no use in the next one. A backup is therefore what people wrote, and restoring plans it again. The other disaster, most
members gone for good, has its own command, which leaps a million versions so that no number is used twice.
