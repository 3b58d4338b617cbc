# A renewed `token_file` was not read

**Found by.** An independent tester (a model).

**How it showed.** Every node went on posting with the old token, and no alert was taken.

**Cause.** Only the cluster file was watched.

**Fix.** `FileWatch` also watches the files that the loaded settings name: `token_file` and `ca`.

**Test.** `FileWatchTest.aRenewedTokenThatTheClusterFileNamesIsRead`.

**Cost.** None.
