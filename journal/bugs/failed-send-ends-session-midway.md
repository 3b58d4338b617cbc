# A failed send ended its session in the middle of the caller's loop

**Found by** an independent tester of ingest (a model), as a suspicion from reading. I showed the order of calls, but not the crash that it should cause, which needs 48 MiB unacknowledged or a message that the overlay refuses.

**Cause.** Any send can flush, and a flush that failed ended the session at once. That empties lists, such as the one that `Endorsements.step` is sending from, and the exception would stop the node.

**Fix.** The link drops what follows, and ends the session in a task of its own. To the peer that is a loss like any other. So no caller has to care.

**Test.** `PeerLinkTest` failed before the fix.

**Cost.** None.
