# One old comment kept a whole backup from being restored

**Found by** an independent tester (a model). A stream of 0.5 had `/* from /data/*.csv */` and a second comment.

**Cause.** A restore planned the backup's texts as a new script, with the checks of spelling that 0.6 added.

**Fix.** It falls back on the meaning of a stored text. A query does so only if that meaning has the backup's fingerprint.

**Test.** `RestoreTest.textsThatOnlyANewScriptMayNotHaveAreRestored`, which failed before, and `copies/one-comment-refuses-a-whole-restore`.

**Cost.** None.
