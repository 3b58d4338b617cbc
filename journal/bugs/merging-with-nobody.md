# `ingest-merging` said that it waited to merge "with []"

**Found** earlier in this round; I have no record of by whom. A test showed it on a node with slow syncs.

**Cause.** The text named the peers that had not been heard or merged from, and a start also waits for its own disk, and for a peer that has fallen silent since its greeting.

**Fix.** The warning and the 503 say which of these it is.

**Test.** `RecoveryTest.aStartThatWaitsForItsOwnDiskNamesNoPeer` failed before the fix.

**Cost.** None.
