# Nodes paused queries for a load that those didn't cause

**Found by** our own runs of `long-windows.py`.

**Cause.** 50 ms of unprotected work a second was enough for blame, whatever compilers and ingest used. And paused queries came back only once the node was quick again, so slowness with another cause kept them out until they were stopped.

**Fix.** Queries are paused only while the unprotected ones use an eighth of the process's CPU. After 30 s they are tried again whatever the load.

**Not taken.** Pausing nothing on a cold node, or waiting between halvings. The first [made every query late for longer](../priorities.md#a-restart-on-full-cores), and the second leans the same way.

**Tests.** `LoadShedderTest.queriesThatAreASmallPart…` and `queriesComeBackThough…`.

**Cost.** A lasting overload meets a trial every 30 s.

**Runs.** `neighbours/restart.yaml` ran twice on a machine with twice as much work as cores. Pinned to four of those, the three nodes got one core together and took 35 s to start, and it failed: even the protected query never caught up, and the rest were still paused after a minute. Unpinned, it held. We ran neither without the change, so they don't show what it gains. `distinct.yaml` held.

**Left.** Heavy unprotected queries still give way while a cold node's cores are full, and then have that time to catch up. `OverloadTest.anUnprotectedQueryGoesOnWhile…` is expected to fail.
