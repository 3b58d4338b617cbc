# A swapped machine kept its seat over TCP, and a window was sealed twice

**Found by** an independent tester of the overlay (a model). Five windows showed 5 rows each at two nodes, and none at the third.

The cause, the fix and the test are those of [swapped-machine-wakes.md](swapped-machine-wakes.md).

**Rerun** of the case that showed it, once, on real processes: no node showed a window that lacked acknowledged rows.
