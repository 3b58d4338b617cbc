# A receipt needs two machines

Receipts counted nodes, and only a warning stood between that and the promise.

| Option | Why, or why not |
| --- | --- |
| Refuse layouts that share a machine | Addresses don't show it for containers, and those move. The check has to be where the receipt is made. |
| Let no two members of one machine form any quorum | Starts and fences need that pair. Nothing else that they decide can lose an acknowledged batch. |
| **A receipt needs one copy under another boot id** | Chosen. Each status names its machine. A member with no such peer counts as alone, so windows wait for the sources that it refuses. |

The demo and the tests run on one machine, so that has to stay possible.

| A trial is | Why, or why not |
| --- | --- |
| A setting | Every existing file for one machine would break, and the setting would be copied to production. |
| A trio whose three members share a machine | That is the worst layout of all in a real cluster. |
| A cluster whose running nodes share one | Deaths would make it a trial. |
| A cluster that has never been seen on two machines at once | Chosen for 0.6. But a real cluster whose containers all began on one machine passed for a trial, and nothing said so. |
| **A cluster on loopback addresses, or whose nodes have `BRAID_TRIAL=1`** | Chosen for 0.7. The variable is in no file that would be copied, and counts only while all nodes share a machine. The verdict is stored in the catalog, so 0.6's trials go on. |

A trial ends when the placer sees two machines. A member that has met a peer on another machine doesn't wait for that.

The placer lends no seat to a node on a member's machine, and orders its moves so that seats don't meet on the way. It obeys a list that puts two on one machine, with a warning, and never one that puts three there.
