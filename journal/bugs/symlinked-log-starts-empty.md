# A log behind a symbolic link was taken for empty at every start

**Found by** an independent tester of ingest (a model). Each member's `ingest/trio-NAME/` was moved to another volume and linked back. After all three restarted
together, they were ready and exported nothing.

**Cause.** `DataDirectory.list` walked without following links. Tables and results are listed by the same call.

**Fix.** It follows links. A log that 0.3 wrote through a link began again at segment 0 with every start, and the store takes a segment's number for its
identity, so it read the wrong bytes from such a log. Segments now get ascending numbers as they are opened. No file is renamed.

**Tests.** `ShellTest.aDirectoryThatIsALinkListsItsFiles` and `StoreTest.segmentsThatShareANumberAreAllRead`.

**Cost.** None. Windows that a trio of 0.3 sealed a second time, after it had overlooked all three logs, are not mended.

**Rerun** of the case that showed it, once, on real processes: the batch is still there.
