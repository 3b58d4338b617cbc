# A far node can't read a large table through jitter (open)

**Found by** an independent tester (a model). 5 of 8 reads of 40,000 rows got 503, which 0.5 answered.

**Cause.** By reading: a read has 6 s even while parts keep coming, and [fetches](../fetches.md) now start slowly.

**Fix.** None tried. The pacing stays, since an unpaced fetch made protected queries late.

**Test.** The script, which is expected to fail.

**Cost.** None.
