# A window that a power loss had torn counted as held

**Found by** `MendTest.soItDoesIfAReplacementWasWaiting`, once other fixes had changed the nodes' traffic, and so which writes the power loss tore. A console was told that a window was no longer kept.

**Cause.** At its start a console node took its newest window from the file's slots, without reading the values. A slot had reached the disk and its value had not. The node reported that window as held, so the placer ended the failed version after it, and the rerun didn't cover it.

**Fix.** `WindowStore.soundEnd` reads the last 16 windows, and the node goes on from the first that is torn.

**Test.** That test, and `WindowStoreTest.aWindowThatAPowerLossHasTorn…`. It was not shown on real processes.

**Cost.** A node reads up to 16 windows of each version as it starts.
