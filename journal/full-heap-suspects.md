# A query that ends its node

**The problem.** Queries' memory is counted, and a worker that finds the heap full pauses its query. But if memory that nobody counts fills the heap, the node's loop may find it full first, and the node ends.
It starts again, replays the same rows, and ends again. 0.6's note blamed the largest query at work, which was a guess, and [went with the rest](function-processes.md#the-note-of-a-dying-node). After that one row could stop a node for good.

The options were weighed on paper, and the last was built.

| Option | Verdict |
| --- | --- |
| Count everything | It is the aim, but the next operator will forget something. |
| Queries in processes of their own | It removes the kind, and puts a copy of every frame on the critical path. |
| Stop the largest query at work | It once [hit a bystander](bugs/full-heap-blames-a-bystander.md), and what isn't counted doesn't show in a size. |
| Pause all that were at work, for ever longer | A heavy query is always at work, and would be paused as long as the culprit. |
| **Note all that were at work, and let further deaths tell them apart** | Those that were at work in every death start one after another. The order turns round each time, and the turns double, for a culprit that is slow to reach its row. One that is left alone after three deaths stops. |

A task that has just found the heap full counts as at work for 5 s more, since it may unwind before the loop dies. Nobody is noted if what is counted fills two thirds of the heap.

The price is up to three deaths where 0.6 had one, and a pause of some seconds on that node for bystanders, protected ones too.

`FullHeapTest` kills a node whenever the culprit may run, beside a bystander that is always at work, in both orders: three deaths, and only the culprit stops. The note itself has not been seen on a real node, since no query is known that does this.
A query that leaks slowly, and is at rest when the loop dies, is not noted.
