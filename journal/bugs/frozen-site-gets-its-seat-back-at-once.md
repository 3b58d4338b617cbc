# A site that had been frozen got its catalog seat back at once, and not after a minute

**Found by** an independent tester of control (a model), on real processes.

**Cause.** A node's time up was reset only if its mates had called it down. When a whole site is frozen, nobody does.

**Fix.** It is also reset when the node had been out of reach.

**Test.** `MembersTest.alsoIfThatSiteWasFrozen`, which failed before.

**Cost.** None known.
