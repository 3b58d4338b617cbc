# An agent that knew its nodes by host names saved nothing if it started while one was down

**Found by** an independent tester of this round's fixes (a model). A site lent two nodes to a neighbour, and only the third could tell which site the agent meant. The same tester saw an agent refused by all its nodes after one
borrowed member had been replaced (`small-site-agent-refused-after-one-replacement`).

**Cause.** Our [fix for small sites](small-site-rows-land-at-its-neighbour.md) has the nodes work the site out from the sender's addresses. The sender forgot the answer between runs.

**Fix.** It keeps the site in its spool, with the addresses that it holds for.

**What is left.** The bug's script still shows it, since it starts a new source, which has a new spool. A source's first run can still meet that refusal. It saves nothing wrong, and its message says to name the site.

**Test.** `SiteNameTest.aLaterRunWithTheSameAddressesKnowsItsSite`, written with the fix.

**Cost.** One small file.
