# Snapshots of volumes passed for a power cut, though the placer knew better

**Found by** us. It was a known issue.

**How it showed.** Two or three members went back to snapshots, and sealed windows again without their rows. No node warned. After two lost disks, `stop-waiting` did the same.

**Cause.** The catalog noted a trio's seals only once a member had been away for 10 s. Members that all started didn't even wait for that note.

**Fix.** The placer [notes how far a trio was when it stopped](../copied-logs.md#snapshots), and such members wait for a current catalog. [Some cases have no witness](../copied-logs.md#what-is-left).

**Test.** `LostSealsTest`. `CoincidingFaultsTest.twoOldDisks…` and `LastResortsTest.consolesAgreeAfterATrioHasStoppedWaiting…` have no placer that knows, and are still expected to fail.

**Cost.** A version of the catalog whenever a trio stops or is cut off. A site that restarts while it is cut off seals about 2 s later. If the disk that is left has missed a window, only `accept-loss` reopens the trio.
