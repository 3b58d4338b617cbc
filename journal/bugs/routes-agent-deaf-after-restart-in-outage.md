# A routing agent that restarted during an outage read nothing until the site was back

**Found by** an independent tester of the clients (a model). The changes that its feed sent meanwhile were never spooled, and a feed doesn't repeat them.

**Cause.** One of our own fixes: the agent asks the site where the stream's `peer` column is, before it opens its input.

**Fix.** After 3 s it goes on with the columns that its spool records. A stream only gains columns, so those are still good. A first run has none, and still waits.

**Test.** `FeedsTest.aRestartedAgentDoesNotWaitForTheSiteToTellItsColumns`, which timed out before.

**Cost.** None.

**Rerun.** The script holds.
