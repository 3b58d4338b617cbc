# A torn spool file was sent as measurements that nobody made

**Found by** an independent tester (a model). One block of zeros gave 1,366 saved rows with wrong round trips.

**Cause.** The files had no checksum, and any bytes are a valid column of numbers.

**Fix.** [The name has one](../spool-files.md#the-checksum-is-in-the-name). A file that fails it is set aside and reported.

**Test.** `SpoolTest.noFileWithAChangedBitOrAMissingEndIsRead`.
