# A large change of the catalog flooded narrow links

**Found by** `StuckChangeTest`. It showed once other changes had shifted its timing. On links of 3 Mbit/s a script took 31 s, and a revocation after it 24 s.

**Cause.** While a large change was being pushed, each node that lacked it asked every sender that had it, and each sent a copy over the same link.

**Fix.** A node that has just got such a change leaves the push its time. After that it sends one copy to a site, where the asker passes it on. If that is lost, another of the site's nodes gets the next.

**Test.** `StuckChangeTest.largeViewsCrossNarrowLinks`, unchanged. Its slowest request now takes 9.5 s.

**Cost.** A site that misses the push of a large change can wait 4 s more for each megabyte.
