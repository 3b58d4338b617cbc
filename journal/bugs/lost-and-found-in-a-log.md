# A log on a volume's root couldn't be listed

- **Found by:** An independent tester (a model), by reading. It was not shown on real processes.
- **Cause:** Listing a directory entered `lost+found`, which only root may read, and any failure ended the node.
- **Fix:** That directory is passed over.
- **Test:** `ShellTest.aDirectoryThatIsALinkListsItsFiles`. It may run as root, so it shows only that the directory isn't entered.
- **Cost:** None.
