# A site that loses its share of a table

## The problem

An independent tester (a model) rebuilt a site by the runbook: suspend, `accept-loss`, resume. The query over a `LATEST` then stopped with `state-lost`, and the advised replacement started the whole table afresh.
The sound site's 100 keys were gone, with `partial` false. A table was named by its first window alone, so the only way to get an empty share at one trio was to get one at all of them.

## Options

| Option | Verdict |
| --- | --- |
| The trio begins its share again by itself | No. Replicas that run still have the old rows, and one that starts later doesn't, so twins would differ. Nothing would tell the windows. |
| `accept-loss` records one window for the trio, and all its shares begin there | No. A share can be lost alone, as when a query starts in the past and one trio's raw history has a gap. The trio's sound shares would go with it. |
| **The catalog records a window for each lost share, and each version keeps the ones that it was made with** | Chosen. A share that begins again has another name, so no replica can get it in place of the old one. |

Members report the shares that they can't give. Once one has heard from both mates that they can't either, the placer records the window from which that member's log is whole.
A resumed site stays left out while that is open, so the runbook's steps stop nothing. A version that counts the lost share stops with `share-lost`, which keeps its tables for the replacement.

## What went wrong on the way

- I first left the stop to the placer alone. A second after the loss, the final stage had told consoles that their next window was gone. The member now gives the query up at once, as it did before.
- A regional feed that had stopped never started again with the same plan. One that stopped for a lost share now does.
- A member with raw history doesn't know that it lacks a share until it tries to build it, and a young table has no checkpoint due. It now tries at once.

## Checks

`LostShareTest` follows the runbook, refills the site, lets the input expire and restarts every replica from the shares. It also covers an operator who skips the suspension, and a long window, which names the site only while it looks back to the loss.
