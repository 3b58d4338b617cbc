# A replacement took effect twice when the placer crashed

**Found by** the simulator's new `TextCheck`, in 1 of 1,973 small seeds: `bin/braid simulate --seed 31000986 --sites 2 --storms 1 --storm-seconds 15 --trace` on f5ec154e. It has not been shown on real processes.

**How it showed.** The placer was killed 10 ms after `CREATE OR REPLACE QUERY` was sent, and a second replacement was sent meanwhile. Under the next placer, the first text ran as version 11 from window 744.
The request was answered with version 13, from window 747. So the answer names a later first window than the one from which the text ran. The second replacement got 503, "everything runs as before".

**Cause.** The dead placer had already put the handover in the catalog. The node that held the request sent it again to the new placer, which took it for a new one.
Version 12 was probably the second text. It began and ended at window 747, so it gave no window.

It was worse than that seed showed. A repeat could undo a later replacement that had been confirmed, and a repeated drop took the next query of that name, with its tables.
The second replacement's 503 was a fault of its own: the answer looked only at the newest version.

**Fix.** Each change that came through another node leaves its request's id in the catalog, for two minutes at least or 1,024 changes. A placer that finds the id there makes no edit, and only answers. That holds for every kind of change.
A script is answered with the first version that has its text, among those made since it was served.

**Test.** `RepeatedRequestTest`, whose three cases failed before the fix. Two earlier attempts had not shown the bug: they killed the placer and sent a second text, but the repeat came first.
What it took was to cut off the node that held the request until the second change was done. A try at the wrong 503 without a crash passed before the fix, and was not kept.

The fix broke `OperationsTest.takesCommandsWhileEveryDiskIsFull`: each command now made the catalog a few bytes longer, and its reserve on a full disk was taken back only in whole steps of 4 KiB. It now takes back whatever fits.

**Cost.** A small section in the catalog. A placer of 0.3 drops it, so a repeat can still happen during an upgrade. A replacement that the next placer calls off now gets 503, where its repeat used to try again.
