# `braid export` of a sound site failed while the table trio was down

**Found by** an independent tester (a model), on real processes.

**How it showed.** It exited with 2, naming a table that no query read.

**Cause.** It asked for a whole backup just to list the sites.

**Fix.** All commands that need the catalog ask for it without rows, in one method. An export's file and directory are now also synced, since a power loss could leave a short file under the final name.

**Test.** `ExportCommandTest`, whose mock node now refuses to read tables. The sync has no test.

**Cost.** None.
