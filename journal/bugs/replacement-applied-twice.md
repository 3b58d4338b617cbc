# A replacement took effect twice when the placer crashed (open)

**Found by** the simulator's new `TextCheck`, in 1 of 1,973 small seeds: `bin/braid simulate --seed 31000986 --sites 2 --storms 1 --storm-seconds 15 --trace` on f5ec154e. It has not been shown on real processes.

**How it showed.** The placer was killed 10 ms after `CREATE OR REPLACE QUERY` was sent, and a second replacement was sent meanwhile. Under the next placer, the first text ran as version 11 from window 744.
The request was answered with version 13, from window 747. So the answer names a later first window than the one from which the text ran. The second replacement got 503, "everything runs as before".

**Likely cause, from the trace alone.** The dead placer had already put the handover in the catalog. The node that held the request sent it again to the new placer, which took it for a new one.
Version 12 was probably the second text. It began and ended at window 747, so it gave no window.

**Fix.** None yet. A request could carry an id that its handover keeps, so that a repeat joins the first.

**Test.** None that lasts: the seed replays only on that commit. Two scripted attempts did not show the bug. They killed the placer 1 to 40 ms after the request, or as the catalog changed, and sent a second text through another node.
