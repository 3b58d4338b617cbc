# The page ignored both gateways for good

**Found by** an independent tester of the gateway and the console (a model). A click on another query, within 2 s of a drop, gave one window and then "No gateway answers".

**Cause.** A retired connection woke from its wait after the `end`, and removed the subscriptions that newer connections had made at the same gateway.

**Fix.** A retired connection, or an aborted stream, touches no feed. The wait after an `end` now stops when the page wants other queries.

**Test.** `PageEvidenceTest.thePageListensOnAfterAQuickWayFromAnEndedQueryToAnother`, in Chromium.

**Cost.** None.

**Rerun.** In the tester's script the page stayed live through three drops.
