# Behind a proxy, one silent machine made all of an agent's rows late

**Found by** an independent tester of the clients (a model), with the manual's nginx and one frozen node. After 60 s, 155 of 680 rows counted.

**Cause.** nginx dealt every third request to the silent node, and never marked it down, since the client gave up first. With one address there was no hedge, so each such request held one of four places for 3 s.
The agent saved 2.7 batches a second and made 4.

**Fix.** A single address gets the hedge too, [once a later batch has passed](agent-stays-behind-on-narrow-link.md). The timeout of a request whose batch was saved meanwhile doesn't count against that address: it would have made the site look busy, and so put off the next hedges. `probe.py` hedges likewise.
We left the manual's nginx block alone. Passing a request on after a short timeout would count a one-off twice, and cut exports.

The tester then showed a second way: a node that is cut off answers 503 with `Retry-After`, which paused the only address, and so the sound nodes too. An address that has given receipts is now asked again at once, up to five times in a row.

**Test.** `SendScheduleTest.oneBadNodeBehindAProxyPausesNothingButAnOutageDoes`, `aSingleAddressGetsAHedgeOnlyOnceALikeBatchHasOvertaken` and `PythonProbeTest.aProxyWithASilentNodeAndARefusingOneCostsNoRow`, which failed before.

**Cost.** Where other clients' requests come between, both tries can reach the silent node, and that batch still takes 3 s.

**Rerun.** With the frozen node, 680 of 680 rows counted, and the worst window took 0.2 s. With the cut-off node, all counted too.
