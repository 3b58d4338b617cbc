# Duplicates from a target 100 ms away counted as pings

**Found by** an independent tester (a model). 6 pings gave 12 rows.

**Cause.** fping prints such times in whole milliseconds, and that rounding was held against a duplicate.

**Fix.** The rounding now counts for it, if the two times differ.

**Test.** The script of this name, and `FpingTest.soItIsWhereTimesAreWholeMilliseconds`.

**Cost.** With `-i 1`, a far target's second mention can pass for duplicates until one of its replies is faster than the first mention's.
