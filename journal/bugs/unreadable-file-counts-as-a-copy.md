# A file of history that couldn't be read counted as a copy

**Found by** a model that read the code.

**How it showed.** It was not seen on real processes.

**Cause.** A read error ended the scrub and left the piece in the list, so it was never fetched again.

**Fix.** Such a piece counts as lacking. Its file stays and is tried again, since the error may pass and it may be the last copy.

**Test.** `KeepingTest.aFileThatCannotBeReadCountsAsLackingUntilItCan`.

**Cost.** None.
