# Late spells

## The problem

Once results were live again, `status` said only that nothing was wrong. Someone on call could not tell what had happened in the night.

## Options

They were weighed by reading, and only the last was built.

| Option | Verdict |
| --- | --- |
| Stamps that travel with each frame | Exact, but frames are the same on every replica. Stamps would need a side channel through the coding, the guesses and the combiners, paid for in every window. |
| The placer samples its diagnosis, and keeps spells in the catalog | Its reports are seconds old, so it would miss a spell of one window. And the worst incidents are those with no placer. |
| A console node asks each stage afterwards for its times | Exact, but every replica must keep them, and the ones that matter may be dead. |
| **A console node keeps what it is told anyway** | Chosen. While a window is overdue, it already asks upstream which sites hold it up. The answer now has one more byte, the kind of wait. No message is added, so nothing multiplies in an overload. |

## What it can't tell

When and how long are exact, by that node's clock. The shares are samples, 400 ms apart, and an answer is older by one question for each stage. So each counts for the time before it.
Trios are not asked, so "seal" includes the site's stage and its uplink. A site that is cut off counts as "seal", or as "network" if a replica there is the only one that the next stage may read. Its name is right in both cases.

`IncidentsTest` has a cut site, slow replicas and a console node's own cut. In each, the right share is at least three quarters of the worst window's delay.
