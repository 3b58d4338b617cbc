# Consoles show different windows, with no force

**Found by** reasoning, and shown on real processes by an independent tester (a model).

A console site is cut off and left out. Then the cut shifts, so that it and a second site are on one side, while a window waits for a slow probe there. For three windows the consoles of both showed the second site's rows, and the others didn't.

**Cause.** The proof passed over a silent site unless some node that reports had heard it. The second site had, and was silent itself. The rule that passed over any node after 66 s of silence had the same hole.

**Fix.** [Quarantines](../quarantines.md). Nodes no longer report whom they have heard.

**Tests.** `ShiftingCutsTest.aSiteThatIsLongGoneMeetsTheNextOneThatIsLost`, with and without streams at the first site, and `drawnCutsShift`. All failed before. `CutModelTest` has the rules.
