# Resaved RIS Live messages were misread, and three limits of the feeds

**Found by** the [manual's checks](../manual.md) of resaved files, and while writing the [feeds](../feeds.md).

**Cause and fix.** A RIS Live message of an unknown type was skipped in silence, and is now a bad record. An AS number written as `6939.0` gave a null origin, and is now 6939.

**Test.** `AgentTest.aResavedRisMessageKeepsItsOriginAndAnUnknownTypeIsRefused` failed before the fix.

**Cost.** A type that RIS Live may add is reported as skipped until the agent knows it.

**Not fixed, because the input doesn't hold the answer.**

- `fping -Q N,cumulative` with pings over ten intervals apart prints the same lines as an ordinary run against a dead host, which `FeedsTest.aDeadHostsLossesAreNotHeldBackForLong` must count.
  A longer wait only moves the limit, and delays real losses.
- In a run's first interval, a repeated target may be listed twice or begin the final summary. The lines can be the same.
- A live feed doesn't repeat a withdrawal that it sent while the agent was away. Withdrawing all routes at each reconnection would remove the many that still hold, and the feed doesn't announce them again.

`LiveSocketTest.aRouteThatIsWithdrawnBetweenTwoConnectionsDoesNotStay` shows the missed withdrawal, and is expected to fail. A fix needs a second source, such as a dump of the peer's table, which that test's mock would then have to serve.
