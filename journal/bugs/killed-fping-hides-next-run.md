# A killed `fping -Q` hid pings of the next run

**Found by** an independent tester (a model). 9 of 909 pings were missing, and the agent exited with 0.

**Cause.** Any summary with at least as many pings as the reports passed for their totals.

**Fix.** A summary that can't include the last report counts whole. One that is over an interval beyond the reports has the bytes of one run with SIGQUIT, so the pings in doubt are refused by name. The script's 9 are still not counted. See [the rule](../connectors-0.6.md).

**Test.** `FpingTest.pingsThatASummaryFarBeyondTheReportsMayRepeatAreRefused`, and every pair of recordings.

**Cost.** A quiet run that got SIGQUIT exits with 1, and its file is refused. A summary that is just what the totals would be stays a known issue.
