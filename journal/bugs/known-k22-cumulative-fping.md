# The agent overcounts cumulative `fping` output (mended while any host answers)

**Found by** a reading of the journal, as K22. With `fping -Q N,cumulative` and pings over ten intervals apart, each ping became many rows.

**Cause.** Cumulative intervals look like ordinary ones. A line that merely repeats was held back for ten intervals and then taken for an ordinary one, so that a dead host's losses would not wait for ever.

**Fix.** That guess is made only while no host has answered. The times of a host that answers differ between ordinary intervals, so waiting costs nothing there.
A second fault, from a tester's lead: with `-C`, the last line gave the right rows but left the intervals held, and the agent exited with 1.

**What can't be mended.** One dead host, pinged once an interval, prints `1/0/100%` for ever. Pinged once in N intervals with `cumulative`, it prints the same bytes for N intervals, and N has no bound.
Whatever reports the first host's losses in finite time overcounts the second for some N. We report them, since an outage that shows nothing is the worse fault. The agent refuses the input at the third growth of the total.
The same holds for a target that is listed twice in the first interval, and no feed repeats a withdrawal that the agent missed.

**Test.** `FeedsTest.norThoseOfAHostThatAnswersHoweverFarApartItsPingsAre` and `aRunThatPrintsEveryTimeEndsItsIntervals` failed before. The agent's `OpenBugsTest` has the rest, expected to fail.

**Cost.** None.

**Since replaced.** That fix held a steady host back for ever. See [agent-vouching](../agent-vouching.md); the tests are in `FpingTest`.
