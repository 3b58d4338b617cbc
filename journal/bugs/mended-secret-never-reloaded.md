# A secret file that was unreadable for a moment was never read again

**Found by** a second independent tester of the operator's tools (a model). Root put the new file in place with mode 600, and opened it to the nodes' group 4 s later. The deleted key's tokens went on working.

**Cause.** A watch loads a file when its time, size or inode changes. `chmod` changes none of them, and a failed load was not tried again.

**Fix.** It is tried at every poll until it works.

**Test.** `FileWatchTest.aFileThatCouldNotBeReadIsTriedAgainThoughItHasNotChanged`.

**Cost.** None.

**Rerun.** The script that showed it passes on real processes.
