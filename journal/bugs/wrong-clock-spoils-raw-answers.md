# One wrong clock hid the newest raw rows

**Found by** an independent tester (a model). A clock 3 s slow left out rows with receipts, and one 30 s fast failed every question.

**Cause.** `PartMaker` took the present from its own node's clock.

**Fix.** It takes the trio's clock, the middle one of three, as sealing does. After a member has said that nothing is sealed, the next question begins with another.

**Test.** `CoverageTest.theSitesClockSays…`, and the script of this name.

**Cost.** One more call to the loop for each part.
