# Knowing who has the last copy

In 0.5, each command that gives up a disk had its own list of what a node holds. None knew the files of kept results, and the one for raw rows trusted a flag. `Inventory` now answers for all of them.

## What a node says of its history

| Option | Outcome |
| --- | --- |
| "Caught up", after a round of fetching, as in 0.5 | A round can end in silence or on a full disk. |
| "Caught up", once it has no gap | Rejected on paper. A gap that nobody can fill would block every restart and every repair of the trio until it expired. |
| "Caught up", once every peer has said that it has nothing more | Rejected on paper. The dead member whose seat is to be lent never says so. |
| Ask each node for its spans when a command needs them | Rejected on paper. It takes two rounds, since only the leaver knows whose files it has, and pages that are polled need it too. |
| Report the gaps, and let the placer compare | Chosen. A sound node has none, so the report hardly grows. |

A node must stay if it has a window that all others lack. One that is down is taken to have every window. That is the only rule, so a gap that all share keeps nobody.

Moving a seat deletes no raw history: the former member keeps its files until both keepers have them. So the placer's own moves need no word from the inventory, and the old flag only paces them.
The former member is guarded like any other holder, and `site trios` names it.

A drain can't refuse, since it is also what one does to a slow node. It waits for what is on its way out, and says what else the disk is needed for.

`checks/campaigns/disks.py` draws an operator's steps on real nodes, and destroys each disk that the commands release. On 0.5, seed 31 loses kept results within 25 steps.
At d4c1b238 it lost nothing in 500 steps, which took two hours. Among them were 252 swapped disks, 30 crashes, 29 removed nodes, 15 retired trios and 5 retired sites. The commands refused 73 of the 500.

At d4c1b238 these campaigns held too, once each: `restores.py` (200 tables over links of 150 ms, with kills), `recovered-catalog.py`, and `stopped-upgrade.py` from 0.5.

Three of the testers' leads are no loss or wrong answer, by reading. A raw refill and the log's copy share a narrow link, and the guards wait for both. A long `HOP` keeps input longer, never shorter.
A raw row keeps the `-0.0` that was sent, which questions compare and group as 0.

## Results wait for history

The first idea was to hold a query's results from the first window that is in no file. On an empty disk that is 30 days ago, and the node would try to compute all of them again.
So a hold crosses a hole only while the catalog still keeps that hole's input. An older hole's windows were on other console nodes before the input went, and those hold them for their own histories.

An ended version left the catalog by age, and its windows with it. It now stays while any console node reports that its history needs them.

Holding has to end somewhere on a disk that is filling, or live windows would stop. History leaves a reserve, and held results and logs may use half of it.
