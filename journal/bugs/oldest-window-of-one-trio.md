# An export's 410 named an oldest window that was gone too

**Found** by reading, while I looked for a wrong first `oldest_window` that had been seen after lost disks. I found no record of that case, so it may have been another.

**Cause.** At a site with several trios, the first one that lacked some of the range gave the answer. After `accept-loss` another trio keeps far less, and a client that asked again from that window got 410 again.

**Fix.** The export asks the other trios too, and names the latest of their oldest windows.

**Test.** `LostDisksTest.theOldestWindowOfASiteIsOneThatAllItsTriosKeep` failed before the fix.

**Cost.** Such a 410 waits for the site's other trios.
