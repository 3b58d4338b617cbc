# A node with a full disk ended when it gained a log

- **Found by:** An independent tester (a model).
- **How it showed:** It exited with 70 as its trio got shards, and at each start after that.
- **Cause:** A log's first file was created with no handling of a full disk. The virtual disk never refused a new file.
- **Fix:** A segment's file is created when there is room. Until then the log is one that is full. The virtual disk now refuses new files too.
- **Test:** `LayoutFaultsTest`, with `FILL`.
- **Cost:** None.
