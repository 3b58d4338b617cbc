# An old disk's fence shut out the only live peer

**Found by** an independent tester of ingest (a model). A member's disk was copied while it fenced off the third. The third returned, the other fencer died and was fenced off, and the member restarted on the copy. The site saved nothing for 90 s, until the test ended.

**Cause.** The later fence overrides the earlier, but fences travelled only in sessions, and the old one forbade a session with the live peer.

**Fix.** A member that hears a peer which it shuts out, and has no session with its mate, asks that peer for its fence by a new call. It follows a later epoch only: one begins after both fencers of the one before have stopped vouching.
A peer that shuts the asker out doesn't answer. The call waits until the cluster is upgraded.

**Tests.** `FencingTest.aMemberRestartsOnADiskThatHoldsAnEarlierFenceWithTheDeadOne`. `FenceModel` has the new step, and stays safe. It had missed this case twice over: it asks only for safety, and its second fence never shut out the mate of the member with the backup. Now it may.

**Cost.** One call a second while a fence is stuck. The model takes longer, about 8 s.

**Rerun** of the case that showed it, once, on real processes: the site saved again.
