# Answers lacked the rows that a new site had acknowledged

**Found by** an independent tester (a model). The count stayed 0 for a minute, with status 200.

**Cause.** A new trio's first window lies ahead, and its late rows arrive in that one. `PartMaker` saw the present sealed, and didn't ask about arrivals.

**Fix.** If the seals are ahead of the clock and an arrival may be waiting, it waits for the next seal, or refuses and names the site.

**Test.** `CoverageTest.aTrioWhoseFirstWindowLiesAhead…`, and the script of this name.

**Cost.** Questions that include a new site which has rows are refused until it opens, for up to two minutes.
