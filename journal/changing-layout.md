# Changing a layout with one node dead

## A seat's move

The heir needed both peers to merge, and the leaver had already retired. One crash in between stopped the trio for good.

| Option | Why, or why not |
| --- | --- |
| The heir merges from the leaver and one peer | It needs a third session, with a node that isn't a member, in every part of recovery. |
| Give the seat back, and let the leaver start afresh | A start needs both peers too. |
| Give it back if the heir says that it has not merged | It may merge just afterwards, or forget its word in a restart. Then the heir and one peer, and the leaver and the other, are two quorums. |
| **The heir takes no part until the catalog switches to it. The leaver keeps its state, as if cut off.** | Chosen. The catalog orders the switch and the undoing, so nobody else has to decide. |

`SeatModel` came first. It refuted my first version: a member that has yet to hear that an earlier attempt went back lets the heir merge, and then returns to the leaver.
So an heir is named only while it and both others have reported the present version.

The price is that only two members count from the naming to the switch: one report and one round of the catalog. Members report each step at once. A crash in that time holds the trio until the next version, which takes about a second, or an election if the placer has died.

## A trio's first start

Queries counted a new trio before its members had started, and a first start needed all three.

| Option | Why, or why not |
| --- | --- |
| Let any two blank members begin | If one has lost its disk and the other never started, they would seal the third's windows again. |
| Start the trio first, and count it once it seals | Its first window must be the one from which all queries count it, and that isn't known yet. It would need two first windows in every receipt, notice and export. |
| Take the trio out of the queries again | The placer can't know that it has given no receipt. |
| A node that saw the trio unopened may skip the merge | One that starts on an old disk sees the same. |
| **The catalog names the processes that ran at the opening** | Chosen. Each draws a number at its start. One that finds its own there has had no earlier life in the trio, and so has nothing to merge back. |

It waits 0.7 s for the third, so that all three disks usually begin together. A cluster's very first trios still need all their members, since no placer has heard of them.
