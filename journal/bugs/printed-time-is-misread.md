# `agent --print` wrote times that `braid run` misread

**Found by** an independent tester of the clients (a model), by reading. A column with `9999-12-31` was read back as a day in 1978, one with `1970-02-01` as 2054, and others were refused.

**Cause.** Times were printed in milliseconds, and the reader tells a number's unit by its digits.

**Fix.** A time outside 1973 to 2286 is printed as a date.

**Test.** `AgentTest.aPrintedTimeIsReadBackAsItself`, whose six cases failed before.

**Cost.** Those times are now text in the output.
