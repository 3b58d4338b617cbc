# A node that woke carried out commands that had timed out long before

**Found by** an independent tester of the overlay (a model). Two commands timed out at a frozen node and were typed again at another. Later the operator made the opposite changes.
When the node woke, it dropped the new query and reinstated a revoked token.

**Cause.** A change had no deadline. One that starts when the request is read doesn't help, since the wait was in the kernel.

**Fix.** A request can wait in four places, and each now has its rule.

- In a node's socket: for 2 s after a stall of 5 s, a node refuses changes with 503. The gateway also drops a request whose client has hung up.
- At the forwarder: it counted tries, and had some left when it woke. It now counts time too.
- On the way to the placer: clocks can't be compared, but every message names its sender's version. The placer ignores a change from a sender that lacks a version which is 5 s old.
  A caller that still waits asks again each second, with its newest version.
- In the placer's queues: an edit is refused if its turn comes more than 30 s after the request.

**What is left.** A virtual machine whose clocks stood still with it notices no stall. Its own old version still keeps a forwarded request from undoing later changes, unless
it hears of those before it reads the request; and a client that has hung up is noticed either way.

**Test.** `AbandonedChangeTest`, for the first three. All four of its cases failed before.

**Cost.** A command that arrives within 2 s of a node's waking has to be repeated.

**Rerun.** The script that showed it passes on real processes.
