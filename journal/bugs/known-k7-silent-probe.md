# K7: one crash holds windows for 10 s if a plain probe falls silent with it (open)

**Found by** the audits, and shown on real processes by an independent tester (a model): 9 of 20 windows missed the deadline, and the worst took 10.1 s.

**Cause.** A probe that declares no failover time gets `failover_grace` when a member fails.

**Why it is not fixed.** Take two runs. In one, the probe died with the node. In the other, it is alive, its batch lies in the failed node's socket, and it will try another node after its own timeout, which it
never declared. The two live members see the same messages in both until that timeout. So a rule that closes the window within 2 s in the first run closes it in the second too, and the batch is late although its
source kept the rules. That trades a late window for a wrong one. We tried no code.

This covers cases (a) and (b). It doesn't cover (c), where a forwarded batch's declared time is ignored, or (d), the 3 s at a slow site. Nobody worked on those.

**Test.** `experiments/findings/history/known-k7-silent-probe.py`, expected to fail.
