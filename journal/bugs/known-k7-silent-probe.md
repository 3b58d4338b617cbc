# K7: one crash holds windows for 10 s if a plain probe falls silent with it (open)

**Found by** the audits, and shown on real processes by an independent tester (a model): 9 of 20 windows missed the deadline, and the worst took 10.1 s.

**Cause.** A probe that declares no failover time gets `failover_grace` when a member fails.

**Why it is not fixed.** Take two runs. In one, the probe died with the node. In the other, it is alive, its batch lies in the failed node's socket, and it will try another node after its own timeout, which it
never declared. The two live members see the same messages in both until that timeout. So a rule that closes the window within 2 s in the first run closes it in the second too, and the batch is late although its
source kept the rules. That trades a late window for a wrong one. We tried no code.

That is case (b). In case (a) the probe is alive, and its batch lies in a frozen node for 3 s. No other node has its rows, so no right window can be made sooner. [Case (c) is fixed](known-k7-forwarded-probes.md).

**Case (d)** is the same argument with a declared time. Braid's client declares 2.5 s while its site is slow, so its death with a node costs 3 s. We capped the time that a site allows at 1 s. The window
was then on time, and a live probe that took all of its declared time got three late windows (`DeclaredFailoverTest.aSourceThatTakesAllOfItsFailoverTimeIsNeverLate`), so we undid that. The site can do nothing. The client could
declare less, but [then it uploads every batch twice](../busy-site.md#a-longer-failover-time) just when the site is slowest. We didn't try a time between the two.

**Since then,** [closing by lease](../closing-by-lease.md) has made that the price of declaring nothing, and `late-rows/heads-up-buys-time` has replaced its script.

**Tests** then: `known-k7-silent-probe.py`, and `OpenBugsTest.aProbeOfASlowSiteThatDiesWithANodeMakesNoWindowLate` in `ingest`. Both are expected to fail.
