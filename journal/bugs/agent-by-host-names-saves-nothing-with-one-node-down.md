# An agent that knew its nodes by host names saved nothing if it started while one was down

**Found by** an independent tester of this round's fixes (a model). A site lent two nodes to a neighbour, and only the third could tell which site the agent meant. The same tester saw an agent refused by all its nodes after one
borrowed member had been replaced (`small-site-agent-refused-after-one-replacement`).

**Cause.** Our [fix for small sites](small-site-rows-land-at-its-neighbour.md) has the nodes work the site out from the sender's addresses. The sender forgot the answer between runs.

**Fix.** It keeps the site in its spool, with the addresses that it holds for.

That left a source's first run, which has a new spool, so the bug's script still showed it. The report proposed that the sender ask each address for its node's name. The node that is down can't answer, and the two lent ones fit both sites.
So a node that can't tell the site now lists the ingest nodes as the catalog spells them. The sender resolves those and its own, and lists its addresses in the catalog's spelling. `probe.py` does the same.
If the dead node's name doesn't resolve either, nothing can tell the two sites apart, and the refusal stands.

**Test.** `ClientTest.aSenderSpellsItsAddressesAsTheNodesDo`, which failed before, with cases in `SendersTest` and `PythonProbeTest`. `SiteNameTest.aLaterRunWithTheSameAddressesKnowsItsSite` was written with the first fix.

**Cost.** One small file.

**Rerun.** The script holds.
