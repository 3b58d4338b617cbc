# A large change crossed each narrow link a dozen times, and held up the next

**Found by** CI. `StuckChangeTest.largeViewsCrossNarrowLinks` failed at 3 Mbit/s after unrelated fixes were merged: the third view of 0.9 MB was still not made after 60 s.

**Our wrong guess** was that one of those fixes had caused it. The same test with 16 seeds took 45 to 93 s for its slowest change, and half of them would have failed.
We take it that the test had passed by the luck of its seed, though we didn't sweep the older commit.

**Cause.** The placer pushed an agreed change to every node of a small cluster separately, so three copies shared each site's link. A moment later those nodes saw a newer
version in a header and fetched it, and the placer, which didn't count its pushes as transfers, sent three more. The next change's value queued behind all of them.

**Fix.** A change of 32 KiB or more goes once to each site that has a member, and to the other sites in runs of whole sites. Its first receiver passes it on, as it always did with a list of
further nodes, so 0.3 takes part. The placer counts the push as a transfer under way. Smaller changes travel as before.

**Test.** The one that failed, unchanged. The 16 seeds now take 11 to 32 s.

**Cost.** If a site's first receiver has just died, its neighbours must fetch the change. The placer answers that only after the time that a copy takes at 2 Mbit/s; other nodes answer at once.

**What is left.** Other members still answer fetches while the push is on its way, so a link can carry several copies.
