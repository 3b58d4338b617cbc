# Readers of one `LATEST` stay apart after the upgrade (open)

**Found by** an independent tester (a model). They showed 606 and 332.

**Cause.** 0.5 began readers of one long window with different lateness apart, and the input that could level them has expired.

**Fix.** None can be right. The later reader needs the sums of the expired seconds as its own lateness counts them. Take two histories that differ in one row of such a second, which came late, but within only one reader's lateness.
Suppose that the first reader didn't wait. Then the row is in one history and not in the other, and its panes have it in neither. If it did wait, the row is late in one and punctual in the other, and its panes have it in both.
Either way all that is stored is the same, and the later reader's right sums differ. Copying the other's panes would replace a result that says `partial` by a wrong one that soon doesn't.

Giving both one lateness, as the upgrade's table says, does level them: in the script's case both then showed 518.

**Test.** The script, which is expected to fail.

**Cost.** None.
