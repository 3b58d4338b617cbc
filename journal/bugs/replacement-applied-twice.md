# A replacement took effect twice when the placer crashed (open)

**Found by** the simulator's new `TextCheck`, in 1 of 1,973 small seeds: `bin/braid simulate --seed 31000986 --sites 2 --storms 1 --storm-seconds 15 --trace` on f5ec154e. It has not been shown on real processes.

**How it showed.** The placer was killed 10 ms after `CREATE OR REPLACE QUERY` was sent, and a second replacement was sent meanwhile. Under the next placer, the first text ran as version 11 from window 744.
The request was answered with version 13, from window 747. So the answer names a later first window than the one from which the text ran. The second replacement got 503, "everything runs as before".

**Likely cause, from the trace alone.** The dead placer had already put the handover in the catalog. The node that held the request sent it again to the new placer, which took it for a new one.
We didn't check whether version 12 was the second text, and whether it gave windows despite its 503.

**Fix.** None yet. A request could carry an id that its handover keeps, so that a repeat joins the first.

**Test.** None that lasts: the seed replays only on that commit.
