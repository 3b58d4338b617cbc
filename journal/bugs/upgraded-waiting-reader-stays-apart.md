# Readers of one `LATEST` stay apart after the upgrade (open)

**Found by** an independent tester (a model). They showed 606 and 332.

**Cause.** 0.5 began readers of one long window with different lateness apart, and the input that could level them has expired.

**Fix.** None tried.

**Test.** The script, which is expected to fail.

**Cost.** None.
