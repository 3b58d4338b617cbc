# Sources that pipelined bad batches and didn't read the receipts ended the node

**Found by** an independent tester of the gateway (a model). Each connection sent 64 batches whose rows were all bad, and a receipt that lists 10,000 rows has 450 kB. A few dozen connections used up the node's direct memory.

**Cause.** A connection looked at its socket's room only when it took a request, and nothing counted replies.

**Fix.** Every whole reply of over 4 KiB is charged to one budget until the socket has taken it, so the control API's are covered too. One that doesn't fit becomes a 503, after which it is safe to ask
again. So that the deaf can't keep the budget from everyone else, they are reset after 3 s while it is half used.

**Test.** `UnrulyClientsTest.receiptsThatNobodyReadsStayWithinABudget`.

**Cost.** A client that pipelines dozens of wholly bad batches may get 503 for some, though it does read.

**Rerun.** The script that showed it passes on real processes.
