# Two fpings on one pipe gave lost pings that never were

**Found by** an independent tester (a model). 40 pings became 56, with 16 lost.

**Cause.** One's summary made the reader forget the other's pings.

**Fix.** `FpingLines` counts by target, and passes over only a summary that could be of the lines that it has seen. See [the design](../connectors-0.6.md).

**Test.** `FpingTest.soDoAnyTwoSideBySideWithTargetsOfTheirOwn`.

**Cost.** None.
